package batch

import (
	"math/bits"
	"slices"
)

// A Series reads one author's batches of an epoch, in order of slot. Results
// mean what a Series says, since a batch need not list the runs that ended in
// an earlier one. The zero value has read nothing.
type Series struct {
	// Scratch, if not nil, is memory that s shares with other series. A group is then
	// valid only until the next call on any of them.
	Scratch *Scratch
	plans   []endedRuns
}

// Scratch is where a Series unpacks a batch. The zero value is ready.
type Scratch struct {
	unpacker
	groups []Listed
}

// endedRuns is the runs that have failed in the batches that share a plan.
type endedRuns struct {
	catalog uint64
	runs    int
	bitmap
	total int
}

// Listed is a Group, unpacked.
type Listed struct {
	Result Result
	Runs   []Word // by rising index
}

// Reset readies s for another author, and keeps its memory.
func (s *Series) Reset() { s.plans = s.plans[:0] }

// Resume readies s for an author whose batches so far all follow one plan. Ended has
// a bit for each run that failed in them, and may be nil.
func (s *Series) Resume(catalog uint64, runs int, ended []uint64) {
	s.Reset()
	e := s.ended(catalog, runs)
	copy(e.bitmap, ended)
	for _, word := range ended {
		e.total += bits.OnesCount64(word)
	}
}

func (s *Series) ended(catalog uint64, runs int) *endedRuns {
	i := slices.IndexFunc(s.plans, func(e endedRuns) bool { return e.catalog == catalog && e.runs == runs })
	if i < 0 {
		i = len(s.plans)
		s.plans = slices.Grow(s.plans, 1)[:i+1]
		s.plans[i] = endedRuns{catalog: catalog, runs: runs, bitmap: append(s.plans[i].bitmap[:0], make(bitmap, (runs+63)/64)...)}
	}
	return &s.plans[i]
}

// Next takes the results of the next batch, which names a catalog version. It
// returns their groups, which are valid until the next call, and the result of
// the unlisted runs that have not ended. That is "not asked" if a batch that
// these results rely on is missing, since any of those runs may have ended in it.
func (s *Series) Next(catalog uint64, rs *Results) (usual Result, groups []Listed) {
	ended, listed := s.ended(catalog, rs.Runs), 0
	if s.Scratch == nil {
		s.Scratch = new(Scratch)
	}
	u := s.Scratch
	u.words, u.groups = u.words[:0], u.groups[:0]
	for g := range rs.Groups.All() {
		runs := u.unpack(g.Runs)
		if u.groups = append(u.groups, Listed{g.Result, runs}); g.Result.End.Failed() {
			ended.total += ended.add(runs)
			listed += g.Runs.Len()
		} else if rs.Ended > 0 {
			listed += ended.count(runs)
		}
	}
	if ended.total-listed < rs.Ended {
		return Result{}, u.groups
	}
	return rs.Usual, u.groups
}

// Read takes the next batch, and returns the results of count runs from first on.
func (s *Series) Read(b *Batch, first, count int) []Result {
	usual, groups := s.Next(b.Catalog, &b.Results)
	out, ended := make([]Result, count), s.ended(b.Catalog, b.Results.Runs)
	for i := range min(count, b.Results.Runs-first) {
		if b.Results.Ended == 0 || !ended.has(first+i) {
			out[i] = usual
		}
	}
	for _, g := range groups {
		fill(out, first, g)
	}
	return out
}

// ReadLast returns what a Series of batches reads in the last of them.
func ReadLast(batches []*Batch, first, count int) []Result {
	var s Series
	last := len(batches) - 1
	for _, b := range batches[:last] {
		s.Next(b.Catalog, &b.Results)
	}
	return s.Read(batches[last], first, count)
}

// fill enters a group's result in out, which holds the runs from first on.
func fill(out []Result, first int, g Listed) {
	for _, w := range g.Runs {
		if 64*w.Index+64 <= first || 64*w.Index >= first+len(out) {
			continue
		}
		for run := range w.All() {
			if run >= first && run < first+len(out) {
				out[run-first] = g.Result
			}
		}
	}
}

// Shorten returns rs without the runs that ended in the batches read so far, if
// that is shorter. Those batches must be sure to reach the input set, or the
// passes in rs are lost. rs must not have been shortened before.
func (s *Series) Shorten(catalog uint64, rs Results) Results {
	ended := s.ended(catalog, rs.Runs)
	if ended.total == 0 {
		return rs
	}
	if short := compress(rs.Range(0, rs.Runs), ended.bitmap); short.Size() < rs.Size() {
		return short
	}
	return rs
}
