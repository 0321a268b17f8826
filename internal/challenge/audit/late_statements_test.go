package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// No statement gets through after the first verdict, and no other verdict comes for four epochs.
func TestWhileVerdictsAreLateADaemonIsJudgedOnTheRestAndPaidForNoMore(t *testing.T) {
	onRig(t, rigMeshUnder(t, rules.Newest, 2, 40, 4), func(r *rig) {
		gone := r.heldBy(0)[:30]
		r.refuse(gone, r.at(1, 2))
		r.startAll()
		r.until(1, 0.5)
		r.stateTo(allSeats, gone)
		r.verdict()
		r.until(3, 0.5)
		r.stop(6)
		r.start(6)
		r.until(6, 0.5)
		for r.table.Epoch < 6 {
			r.verdict()
			r.expectNoFailures(r.table.Epoch)
			r.expectUnpaid(gone)
		}
	})
}

// The statement is carried in epoch 2, whose verdict comes five epochs late. One auditor restarts meanwhile.
func TestAStatementThatNoVerdictHasCountedLastsWhileVerdictsAreLate(t *testing.T) {
	onRig(t, rigMeshUnder(t, rules.Newest, 2, 40, 4), func(r *rig) {
		gone := r.heldBy(0)[:30]
		r.refuse(gone, r.at(3, 2))
		r.startAll()
		r.verdict()
		r.until(2, 0.7)
		r.stateTo(allSeats, gone)
		r.until(4, 0.5)
		r.stop(6)
		r.start(6)
		for _, b := range r.batches(func(b *batch.Batch) bool { return b.Author == 6 }) {
			r.runners[6].Acknowledged(b.Header) // as from its disk
		}
		r.until(7, 0.5)
		for r.table.Epoch < 6 {
			r.verdict()
			r.expectNoFailures(r.table.Epoch)
			r.expectUnpaid(gone)
		}
	})
}

// See journal/bugs/scoring/skips-ran-out-in-outages.md.
//
// Known issue (harm): A daemon whose disk goes missing while the auditors wait for the archive's word is failed and unpaid until verdicts are on time again,
// though it names the missing copies and those verdicts list them.
// To avoid it: Give the word promptly, or run the archive's service, which does.
func TestKnownBugCopiesThatAreFirstNamedInAnOutageAreStillAskedFor(t *testing.T) {
	failed := false
	onRig(t, rigMeshUnder(t, rules.Newest, 2, 40, 4), func(r *rig) {
		gone := r.heldBy(0)[:30]
		r.refuse(gone, r.at(3, 0))
		r.startAll()
		r.verdict()
		r.held.Store(true)
		r.until(2, 0.7)
		r.stateTo(allSeats, gone)
		r.until(4, 0.5)
		r.verdict()
		r.verdict()
		row := must(r.table.ProviderRows())[0]
		failed = row.Standing != verdict.Passing && len(must(verdict.FindAbsences(r.table))) == len(gone)
	})
	knownbug.Expect(t, failed, "a daemon is failed for copies that the verdict lists: %t", failed)
}

func TestAnAuditorCarriesNoMoreCopiesInAnEpochThanAVerdictHasRoomFor(t *testing.T) {
	withStatements(t, func(r *rig) {
		places := make([]uint64, 4*verdict.MaxCarried)
		for i := range places {
			places[i] = uint64(i)
		}
		r.start(0)
		for epoch := mesh.Epoch(1); epoch <= 2; epoch++ {
			r.until(epoch, 0.5)
			r.runners[0].config.Tips.Stated(epoch, 0, batch.NewStatementParts(0, r.Version.Ref().Seq, places))
			r.until(epoch+1, 0.4)
			carried := 0
			for _, b := range r.batches(func(b *batch.Batch) bool { return b.Epoch == epoch }) {
				for _, part := range b.Statements() {
					carried += part.Copies.Len()
				}
			}
			if carried > verdict.MaxCarried || carried < verdict.MaxCarried-batch.WindowCopies {
				r.t.Errorf("its batches of epoch %d name %d copies", epoch, carried)
			}
		}
	})
}
