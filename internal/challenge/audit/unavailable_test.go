package audit

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// revoting has the last f auditors confirm every claim, with the given mask of silence.
func revoting(r *rig, silent uint32) {
	r.adjust = func(seat int, c *Config) {
		if seat < 5 {
			return
		}
		c.Edit = func(at batch.Origin, _ *challenge.Plan, body *batch.Body) {
			var votes []batch.Votes
			for _, b := range r.batches(func(b *batch.Batch) bool { return len(b.Claims) > 0 && b.Epoch == at.Epoch }) {
				tag := batch.NewTag(batch.Seed(r.Auditors[seat], r.Genesis.ID(), at.Epoch, at.Slot), b.ID())
				votes = append(votes, batch.Votes{Origin: b.Origin(), Confirmed: batch.AllClaims, Silent: silent, Tag: tag})
			}
			body.Votes = batch.NewVoteList(votes)
		}
	}
}

func TestAHungDisksCopiesAreUnavailableUnpaidAndNotLost(t *testing.T) {
	withRig(t, 2, 20, 43, func(r *rig) {
		var back atomic.Bool
		hung := []mesh.ItemID{r.items[0].ID, r.items[2].ID, r.items[4].ID, r.items[6].ID}
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(slices.Contains(hung, t.Item) && !back.Load(), mesh.NoAnswer)
		}
		revoting(r, 0) // liars say that they were refused
		r.startAll()
		for range 4 {
			if r.verdict(); slices.ContainsFunc(r.state.Placements, func(row verdict.PlacementRow) bool { return row.Lost }) {
				r.t.Fatalf("verdict %d has %+v", r.table.Epoch, r.state.Placements)
			}
		}
		var rest uint64
		for i := 2 * len(hung); i < len(r.items); i += 2 {
			rest += r.items[i].Size
		}
		totals := must(verdict.FindTotals(r.table))
		if row := r.rows[0]; !slices.Equal(r.lostItems(), hung) || row.Lost != 0 || row.PassingBytes != rest || totals.PassingCopies != 36 {
			r.t.Errorf("the verdict has %+v, the row %+v and the totals %+v", r.state.Placements, row, totals)
		}
		back.Store(true)
		r.verdict()
		if r.verdict(); len(r.state.Placements) != 0 {
			r.t.Errorf("with the disk back the verdict has %+v", r.state.Placements)
		}
	})
}

func TestLiarsCannotMakeARefusedCopyMerelyUnavailable(t *testing.T) {
	withRig(t, 2, 60, 43, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Item == r.items[0].ID, mesh.BadData) }
		revoting(r, batch.AllClaims)
		r.startAll()
		if r.verdict(); len(r.state.Placements) != 1 || !r.state.Placements[0].Lost {
			r.t.Errorf("the verdict has %+v", r.state.Placements)
		}
	})
}

func TestAnUnavailableCopyIsLostOnceItsProviderOwnsUpAndNoWithdrawalLetsItPass(t *testing.T) {
	withAdmissions(t, 2, 60, 43, func(r *rig) {
		item, tips := r.items[0].ID, new(exam.Tips)
		r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Item == item, mesh.NoAnswer) }
		r.adjust = func(_ int, c *Config) { c.Tips, c.Transport.(*prober).confirmsSilent = tips, true }
		r.startAll()
		if r.verdict(); len(r.state.Placements) != 1 || !r.state.Placements[0].Unavailable {
			r.t.Fatalf("the verdict has %+v", r.state.Placements)
		}
		for _, catalog := range []uint64{r.Genesis.Catalog.Seq, batch.Withdrawal} {
			admission := batch.Admission{Epoch: r.table.Epoch + 1, Catalog: catalog, Items: []mesh.ItemID{item}}
			admission.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
			if err := tips.Admit(admission, 7); err != nil {
				r.t.Fatal(err)
			}
			if r.verdict(); len(r.state.Placements) != 1 || !r.state.Placements[0].Fails() || r.state.Placements[0].Lost == (catalog == batch.Withdrawal) {
				r.t.Fatalf("verdict %d has %+v", r.table.Epoch, r.state.Placements)
			}
		}
	})
}

// While a provider moves, a closed address makes silence of what the other refuses.
func TestALossDuringAMoveIsMarkedOnceTheMoveIsOver(t *testing.T) {
	withRig(t, 2, 20, 43, func(r *rig) {
		var over atomic.Bool
		deleted, hung := r.items[0].ID, r.items[2].ID
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			if t.Item == deleted && over.Load() {
				return mesh.BadData
			}
			return outcomeIf(t.Item == deleted || t.Item == hung, mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		r.verdict()
		if loss := r.state.Loss(0, deleted); loss == nil || !loss.Unavailable {
			r.t.Fatalf("during the move the verdict has %+v", r.state.Placements)
		}
		over.Store(true)
		r.verdict()
		r.verdict()
		if gone, silent := r.state.Loss(0, deleted), r.state.Loss(0, hung); len(r.state.Placements) != 2 || !gone.Lost || !silent.Unavailable {
			r.t.Errorf("after the move the verdict has %+v", r.state.Placements)
		}
	})
}

func TestLiarsNeitherMakeAnUnavailableCopyLostNorKeepItSo(t *testing.T) {
	withRig(t, 2, 20, 43, func(r *rig) {
		var back atomic.Bool
		var listed atomic.Pointer[batch.Claim]
		item := r.items[0].ID
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Item == item && !back.Load(), mesh.NoAnswer)
		}
		revoting(r, 0)
		revote := r.adjust
		r.adjust = func(seat int, c *Config) {
			if revote(seat, c); c.Edit != nil {
				vote := c.Edit
				c.Edit = func(at batch.Origin, plan *challenge.Plan, body *batch.Body) {
					if vote(at, plan, body); listed.Load() != nil && at.Slot == 0 {
						body.Claims = []batch.Claim{*listed.Load()}
					}
				}
			}
		}
		r.startAll()
		r.verdict()
		for range 3 {
			r.verdict()
			loss := r.state.Loss(0, item)
			if loss == nil || !loss.Unavailable {
				r.t.Fatalf("verdict %d has %+v", r.table.Epoch, r.state.Placements)
			}
			listed.Store(new(docket.ClaimOn(batch.Lost, loss.Target)))
		}
		var refuted bool
		for _, b := range r.batches(func(b *batch.Batch) bool { return b.Author < 5 && b.Epoch == r.table.Epoch }) {
			for v := range b.Votes.All() {
				if refuted = refuted || v.Refuted != 0; v.Confirmed != 0 {
					r.t.Errorf("auditor %d confirms a claim that changes nothing, so liars may make it for good", b.Author)
				}
			}
		}
		back.Store(true)
		r.verdict()
		if r.verdict(); !refuted || len(r.state.Placements) != 0 {
			r.t.Errorf("with the disk back the verdict has %+v; refuted: %v", r.state.Placements, refuted)
		}
	})
}
