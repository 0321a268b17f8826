package docket

import (
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// BenchmarkSettle settles an epoch with 21,000 jobs, and makes its sections.
// Every auditor claims some losses in each of its turns but the last slot's, and
// all confirm them.
func BenchmarkSettle(b *testing.B) {
	for _, auditors := range []int{30, 100, 300, 1000} {
		b.Run(fmt.Sprint("auditors=", auditors), func(b *testing.B) {
			c := &court{t: b, items: catalogtest.Items(120_000, 40_000, 1), epoch: 1}
			c.Mesh = catalogtest.New(b, auditors, catalogtest.Providers(40_000), c.items)
			c.id = c.Genesis.ID()
			var jobs []job.Record
			for i := range 21_000 {
				jobs = append(jobs, c.record(mesh.ProviderID(i%100), fmt.Sprint(i)))
			}
			for _, each := range []int{0, 1, 11} {
				c.benchmark(b, c.fill(jobs, each))
			}
		})
	}
}

// fill makes an epoch's batches, and returns how many losses they confirm.
func (c *court) fill(jobs []job.Record, each int) (lost int) {
	auditors := len(c.Auditors)
	c.batches = nil
	for slot := range 10 {
		earlier := c.batches[max(0, len(c.batches)-auditors):]
		for author := range auditors {
			n := slot*auditors + author
			e := batch.Evidence{Jobs: batch.NewJobList(jobs[n*len(jobs)/(10*auditors) : (n+1)*len(jobs)/(10*auditors)]...)}
			for i := 0; i < each && slot < min(9, NewAccount(auditors).Turns()); i++ {
				e.Claims = append(e.Claims, c.claim(batch.Lost, lost))
				lost++
			}
			var votes []batch.Votes
			seed := batch.Seed(c.Auditors[author], c.id, 1, mesh.Slot(slot))
			for _, on := range earlier {
				if len(on.Claims) > 0 {
					votes = append(votes, batch.Votes{Origin: on.Origin(), Confirmed: 1<<each - 1, Tag: batch.NewTag(seed, on.ID())})
				}
			}
			e.Votes = batch.NewVoteList(votes)
			c.add(author, mesh.Slot(slot), e)
		}
	}
	return lost
}

func (c *court) benchmark(b *testing.B, lost int) {
	size := 0
	for _, signed := range c.batches {
		size += len(signed.Bytes())
	}
	for _, vouchers := range []*Vouchers{new(Vouchers), nil} {
		in := c.input()
		in.Prev, in.Vouchers = new(State), vouchers
		settle := func(b *testing.B) {
			found, err := Settle(in)
			if err != nil || found.State.Sections()["placements"].Len() != lost {
				b.Fatal("wrong findings", err)
			}
		}
		b.Run(fmt.Sprintf("lost=%d/vouched=%v", lost, vouchers != nil), func(b *testing.B) {
			settle(b)
			b.ReportAllocs()
			for b.Loop() {
				settle(b)
			}
			b.ReportMetric(float64(size)/1e6, "MB")
		})
	}
}
