package docket

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/hashsort"
)

// countReporters returns, for each position below size, how many auditors
// listed it in any of their batches. A batch's list rises.
func countReporters(authors [][]*batch.Batch, size int, listed func(*batch.Batch) iter.Seq[int]) []uint32 {
	reporters, last := make([]uint32, size), make([]uint16, size)
	for seat, batches := range authors {
		for _, b := range batches {
			for at := range listed(b) {
				if at >= size {
					break
				}
				if last[at] != uint16(seat+1) {
					last[at] = uint16(seat + 1)
					reporters[at]++
				}
			}
		}
	}
	return reporters
}

func countShutOuts(authors [][]*batch.Batch, providers []ProviderFindings) {
	for id, n := range countReporters(authors, len(providers), func(b *batch.Batch) iter.Seq[int] { return b.ShutOut.All() }) {
		providers[id].ShutOutBy, providers[id].ShutOut = n, int(n) > mesh.Faulty(len(authors))
	}
}

// findIdle returns, by seat, who listed false tickets according to more than f
// peers, or listed too few for the passes that it reported.
func findIdle(in Input, authors [][]*batch.Batch) []bool {
	idle := make([]bool, len(authors))
	for seat, n := range countReporters(authors, len(authors), in.idleSeats) {
		idle[seat] = int(n) > mesh.Faulty(len(authors)) || tooFewTickets(authors[seat])
	}
	return idle
}

// idleSeats yields the epoch's seats for those that b calls idle. Its own are of
// an older roster if its author ran ahead of late verdicts.
func (in Input) idleSeats(b *batch.Batch) iter.Seq[int] {
	known := in.Drawn[b.Catalog].Catalog.Charter().Roster
	return func(yield func(int) bool) {
		for named := range b.Idle.All() {
			if named >= len(known) {
				return
			}
			if seat, ok := in.Charter.Roster.Seat(known[named].ID); ok && !yield(seat) {
				return
			}
		}
	}
}

// shortDeviations is how many standard deviations too few tickets an auditor may list.
const shortDeviations = 6

// tooFewTickets reports a shortfall of more than six standard deviations, which
// an auditor that read all it reported meets in under one epoch in 10^9.
func tooFewTickets(batches []*batch.Batch) bool {
	expected, listed := 0, 0
	for _, b := range batches {
		passed := b.Results.PassedRuns()
		expected += passed / challenge.Odds(passed)
		listed += b.Tickets.Len()
	}
	short := expected - listed
	return short > 0 && short*short > shortDeviations*shortDeviations*expected
}

// countJobs counts each job that a client vouched for once. Honest auditors
// check what they carry, so after one forgery its author's records are not read:
// otherwise forgeries could cost seconds of signature checks. It returns the new verdict's lists.
func (e *Evidence) countJobs(in Input, authors [][]*batch.Batch) Paid {
	counting, lists, records := Counting{in.Charter, job.ClientsOf(in.Charter), in.Prev.Paid, in.Prev.Former}, [][]paidJob{}, 0
	vouchers, ofFormer := in.Vouchers, Carriers{}
	if vouchers == nil {
		vouchers = vouchInLots(in.Mesh, counting, in.Batches)
	}
	for _, batches := range authors {
		for _, b := range batches {
			found := vouchers.jobsIn(in.Mesh, counting, b)
			if found.forged {
				break
			}
			jobs := slices.Clip(found.jobs)
			for _, j := range found.former {
				if ofFormer.Add(j.id, b.Author, len(authors)) {
					jobs = append(jobs, j)
				}
			}
			lists, records = append(lists, jobs), records+len(jobs)
			if len(jobs) > 0 {
				e.carriers = append(e.carriers, carrier{b, jobs})
			}
		}
	}
	paid := make([]uint64, 0, records)
	for _, j := range distinct(lists, records) {
		if in.Charter.Rules().PaysEachJobOnce && in.Prev.Paid.hasSince(j.id, j.ran) {
			continue
		}
		if paid = append(paid, j.short); int(j.provider) < len(e.Providers) {
			e.Providers[j.provider].Jobs++
			e.counted = append(e.counted, j.paidJob)
		}
	}
	if batch.VersionUnder(in.Charter) == batch.V1 {
		return nil
	}
	return in.Prev.Paid.then(in.Charter, in.Plan.Epoch, paid)
}

// carrier is a batch, and those of its jobs that a client has vouched for.
type carrier struct {
	batch *batch.Batch
	jobs  []paidJob
}

// JobsOf returns the records that count for some providers, in the order of the batches that first carry them.
func (e *Evidence) JobsOf(providers map[mesh.ProviderID]bool) map[mesh.ProviderID][]job.Record {
	wanted := map[mesh.Hash]bool{}
	for _, j := range e.counted {
		if providers[j.provider] {
			wanted[j.id] = true
		}
	}
	found := map[mesh.ProviderID][]job.Record{}
	for _, c := range e.carriers {
		records := sync.OnceValue(c.batch.Jobs.Records)
		for _, j := range c.jobs {
			if wanted[j.id] {
				found[j.provider] = append(found[j.provider], records()[j.index])
				delete(wanted, j.id)
			}
		}
	}
	return found
}

// sortedJob is a job with the start of its ID at hand, which nearly always decides its place.
type sortedJob struct {
	short uint64
	*paidJob
}

// distinct returns each of the jobs in lists once, by rising ID. There are so many in all.
func distinct(lists [][]paidJob, total int) []sortedJob {
	all := make([]sortedJob, 0, total)
	for _, jobs := range lists {
		for i := range jobs {
			all = append(all, sortedJob{ShortID(jobs[i].id), &jobs[i]})
		}
	}
	all = hashsort.Sorted(all, func(j sortedJob) uint64 { return j.short }, func(a, b sortedJob) int {
		if a.short != b.short {
			return cmp.Compare(a.short, b.short)
		}
		return bytes.Compare(a.id[:], b.id[:])
	})
	return slices.CompactFunc(all, func(a, b sortedJob) bool { return a.short == b.short && a.id == b.id })
}
