package docket

import (
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// carryJobs adds a V2 batch of records.
func (c *court) carryJobs(author int, records ...job.Record) *batch.Batch {
	h := batch.Header{Version: batch.V2, Epoch: c.epoch, Author: mesh.AuditorID(author)}
	b := batch.Sign(c.Auditors[author], c.id, h, batch.Body{Evidence: batch.Evidence{Jobs: batch.NewJobList(records...)}})
	c.batches = append(c.batches, b)
	return b
}

func TestALateRecordCountsOnceAndOnlyInItsLateEpochs(t *testing.T) {
	c := newCourt(t)
	underOlderRules := c.record(5, "a")
	c.add(0, 0, batch.Evidence{Jobs: batch.NewJobList(underOlderRules)})
	c.settle()
	c.Genesis.Charter.Params.Rules = 3
	var records, many []job.Record // Provider i's is first carried i epochs late.
	for p := range mesh.ProviderID(job.LateEpochs + 2) {
		records = append(records, c.record(p, "a"))
	}
	for i := range paidPerRow + 1 {
		many = append(many, c.record(6, fmt.Sprint(i)))
	}
	for late := range records {
		c.carryJobs(0, records[:late+1]...)
		c.carryJobs(1, records[late], underOlderRules)
		for i := 0; i < len(many); i += batch.MaxJobs {
			c.carryJobs(2+i/batch.MaxJobs, many[i:min(i+batch.MaxJobs, len(many))]...)
		}
		for p, found := range c.settle().Providers {
			want := 0
			if p == late && late <= job.LateEpochs {
				want = 1
			} else if p == 6 && late == 0 {
				want = len(many)
			}
			if int(found.Jobs) != want {
				t.Errorf("%d epochs late, provider %d has %d jobs, want %d", late, p, found.Jobs, want)
			}
		}
	}
}

func TestLateRecordsThatWereCheckedBeforeTheLastVerdictAreCheckedAgain(t *testing.T) {
	c, vouchers := newCourt(t), new(Vouchers)
	c.Genesis.Charter.Params.Rules = 3
	c.settle()
	earlier, paid, unpaid := c.state.Paid, c.record(1, "a"), c.record(2, "a")
	c.carryJobs(0, paid)
	c.settle()
	b, clients := c.carryJobs(0, paid, unpaid), job.ClientsOf(c.Genesis.Charter)
	vouchers.Check(c.id, Counting{c.Genesis.Charter, clients, earlier, nil}, b)
	if found := vouchers.jobsIn(c.id, Counting{c.Genesis.Charter, clients, c.state.Paid, nil}, b); len(found.jobs) != 1 || found.jobs[0].provider != 2 {
		t.Errorf("found %+v", found.jobs)
	}
}

func TestAJobIsPaidOnceHoweverOftenItIsCountersigned(t *testing.T) {
	c := newCourt(t)
	c.Genesis.Charter.Params.Rules = 4
	rec, paid := c.record(1, "a"), 0
	for c.epoch <= rec.Epoch+job.MaxDelay+job.LateEpochs {
		if err := rec.Countersign(c.Archive, c.id, min(c.epoch, rec.Epoch+job.MaxDelay)); err != nil {
			t.Fatal(err)
		}
		c.carryJobs(0, rec)
		paid += int(c.settle().Providers[1].Jobs)
	}
	if paid != 1 {
		t.Errorf("the job was paid %d times", paid)
	}
	for key := range c.state.Sections()[verdict.Cases].All() {
		if key[0] == paidRow {
			t.Fatal("the lists are in the section where the first release refuses them")
		}
	}
}
