package docket

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/hashsort"
)

// countReporters returns, for each position below size, how many auditors listed it in any of their
// batches. Place gives the position for each entry of a batch's list, or -1 to skip it.
func countReporters(authors [][]*batch.Batch, size int, list func(*batch.Batch) batch.Set, place func(b *batch.Batch, entry int) int) []uint32 {
	reporters, last := make([]uint32, size), make([]uint16, size)
	for seat, batches := range authors {
		for _, b := range batches {
			for entry := range list(b).All() {
				at := place(b, entry)
				if at >= size {
					break
				}
				if at >= 0 && last[at] != uint16(seat+1) {
					last[at] = uint16(seat + 1)
					reporters[at]++
				}
			}
		}
	}
	return reporters
}

func countShutOuts(authors [][]*batch.Batch, providers []ProviderFindings) {
	shutOut, itself := func(b *batch.Batch) batch.Set { return b.ShutOut }, func(_ *batch.Batch, p int) int { return p }
	for id, n := range countReporters(authors, len(providers), shutOut, itself) {
		providers[id].ShutOutBy, providers[id].ShutOut = n, int(n) > mesh.Faulty(len(authors))
	}
}

// findIdle returns, by seat, who listed false tickets according to more than f
// peers, or listed too few for the passes that it reported.
func findIdle(in Input, authors [][]*batch.Batch) []bool {
	idle := make([]bool, len(authors))
	for seat, n := range countReporters(authors, len(authors), func(b *batch.Batch) batch.Set { return b.Idle }, in.idleSeat) {
		idle[seat] = int(n) > mesh.Faulty(len(authors)) || tooFewTickets(authors[seat])
	}
	return idle
}

// idleSeat returns the epoch's seat for one that b calls idle. Its own are of
// an older roster if its author ran ahead of late verdicts.
func (in *Input) idleSeat(b *batch.Batch, named int) int {
	known := in.Drawn[b.Catalog].Catalog.Charter().Roster
	if named >= len(known) {
		return len(in.Charter.Roster)
	}
	if seat, ok := in.Charter.Roster.Seat(known[named].ID); ok {
		return seat
	}
	return -1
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
	counting, records := Counting{in.Charter, job.ClientsOf(in.Charter), in.Prev.Paid, in.Prev.Former}, 0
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
			if records += len(jobs); len(jobs) > 0 {
				e.carriers = append(e.carriers, carrier{b, jobs})
			}
		}
	}
	jobs, once := e.distinctJobs(records), in.Charter.Rules().PaysEachJobOnce
	paid := make([]uint64, 0, len(jobs))
	e.Counted = jobs[:0]
	for _, j := range jobs {
		if once && in.Prev.Paid.hasSince(j.ShortID, j.Ran) {
			continue
		}
		if paid = append(paid, j.ShortID); int(j.Provider) < len(e.Providers) {
			e.Providers[j.Provider].Jobs++
			e.Counted = append(e.Counted, j)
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
	for _, j := range e.Counted {
		if providers[j.Provider] {
			wanted[*j.id] = true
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

// distinctJobs returns each of the carriers' jobs once, by rising ID. They have so many in all.
func (e *Evidence) distinctJobs(records int) []CountedJob {
	carried := func(yield func(CountedJob) bool) {
		for _, c := range e.carriers {
			for i := range c.jobs {
				if j := &c.jobs[i]; !yield(CountedJob{ShortID(j.id), j.provider, j.ran, &j.id}) {
					return
				}
			}
		}
	}
	jobs := hashsort.Sorted(carried, records, func(j CountedJob) uint64 { return j.ShortID }, func(a, b CountedJob) int {
		if a.ShortID != b.ShortID {
			return cmp.Compare(a.ShortID, b.ShortID)
		}
		return bytes.Compare(a.id[:], b.id[:])
	})
	return slices.CompactFunc(jobs, func(a, b CountedJob) bool { return a.ShortID == b.ShortID && *a.id == *b.id })
}
