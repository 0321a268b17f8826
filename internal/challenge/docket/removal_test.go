package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// paidAfterRemoval returns how many jobs count if some auditors carry a record that was due just before its client's
// removal, so many epochs after that took force. The rules change from before to rules 7 for that epoch.
func paidAfterRemoval(t *testing.T, before uint64, auditors, carriers, epochs int) uint32 {
	c := newCourtOf(t, auditors)
	c.Genesis.Charter.Params.Rules = before
	c.settle()
	rec, next := c.record(1, "a"), *c.Genesis.Charter
	next.Archive[0]++
	c.settleWith(func(in *Input) { in.NextCharter = &next })
	c.Genesis.Charter = &next
	for range epochs {
		c.settle()
	}
	next.Params.Rules = 7
	for carrier := range carriers {
		c.carryJobs(carrier, rec)
	}
	return c.settle().Providers[1].Jobs
}

func TestOneAuditorIsEnoughForARemovedClientsRecordForTwoVerdicts(t *testing.T) {
	for _, auditors := range []int{4, 7, 10} {
		for epochs := range job.LateEpochs {
			if paid := paidAfterRemoval(t, 7, auditors, 1, epochs); paid != 1 {
				t.Errorf("with %d auditors, %d epochs after the removal, %d jobs count", auditors, epochs, paid)
			}
		}
	}
}

func TestNobodyGetsARemovedClientsRecordCountedAfterTwoVerdicts(t *testing.T) {
	for _, before := range []uint64{6, 7} {
		for _, carriers := range []int{1, 2, mesh.Faulty(testAuditors), testAuditors} {
			if paid := paidAfterRemoval(t, before, testAuditors, carriers, job.LateEpochs); paid > 0 {
				t.Errorf("it was removed under rules %d, and %d auditors get %d jobs counted", before, carriers, paid)
			}
		}
	}
}

// See journal/limits/backdated-records.md.
//
// Known issue (harm): A job is never paid if its client is removed, and for three epochs neither its three auditors nor
// those to which its provider repeats the record get it into a verdict.
// To avoid it: Do not remove a client while auditors are cut off.
func TestKnownBugARemovedClientsRecordIsLostIfNobodyCarriesItForThreeEpochs(t *testing.T) {
	knownbug.Expect(t, paidAfterRemoval(t, 7, 7, job.Witnesses, job.LateEpochs) == 0, "the record is not paid")
}
