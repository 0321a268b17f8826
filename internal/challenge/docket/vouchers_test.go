package docket

import (
	"fmt"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An auditor that runs ahead of late verdicts checks records under an older charter.
func TestABatchIsCheckedAgainUnderOtherClients(t *testing.T) {
	c, vouchers := newCourt(t), new(Vouchers)
	b := c.add(0, 0, batch.Evidence{Jobs: batch.NewJobList(c.record(1, "a"), c.record(2, "b"))})
	listed, tag := job.ClientsOf(c.Genesis.Charter), job.Tag(c.Genesis.Charter.Archive)
	for i, step := range []struct {
		clients job.Clients
		jobs    int
		forged  bool
	}{{nil, 0, false}, {listed, 2, false}, {listed, 2, false}, {job.Clients{tag: c.Auditors[0].Public().Sign}, 0, true}, {listed, 2, false}, {nil, 0, false}} {
		if found := vouchers.jobsIn(c.id, Counting{c.Genesis.Charter, step.clients, nil, nil}, b); len(found.jobs) != step.jobs || found.forged != step.forged {
			t.Errorf("step %d found %+v", i, found)
		}
	}
}

func TestLotsCountTheSameJobsWhereverAForgeryIs(t *testing.T) {
	c := newCourt(t)
	records := make([]job.Record, 2*lotSize+batch.MaxJobs)
	for i := range records {
		records[i] = c.record(mesh.ProviderID(i%testProviders), fmt.Sprint(i%(len(records)-10)))
	}
	for _, forged := range []int{-1, 0, lotSize + 1, len(records) - 1} {
		spoilt := slices.Clone(records)
		if c.batches = nil; forged >= 0 {
			spoilt[forged].ClientSignature[0]++
		}
		for i, list := range slices.Collect(slices.Chunk(spoilt, batch.MaxJobs)) {
			c.add(i/2, mesh.Slot(i%2), batch.Evidence{Jobs: batch.NewJobList(list...)})
		}
		in := c.input()
		inLots, err := Settle(in)
		in.Vouchers = new(Vouchers)
		byBatch, again := Settle(in)
		if err != nil || again != nil || !slices.Equal(inLots.Providers, byBatch.Providers) || inLots.Providers[0].Jobs == 0 {
			t.Errorf("with record %d forged, the findings differ: %v, %v", forged, err, again)
		}
	}
}
