package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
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
		if found := vouchers.jobsIn(c.id, step.clients, nil, b); len(found.jobs) != step.jobs || found.forged != step.forged {
			t.Errorf("step %d found %+v", i, found)
		}
	}
}
