package batch

import (
	"iter"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The lists here stay in their encoded form, which is part of the batch's own
// bytes. Decoded, a liar's could take ten times as much memory, all epoch long.

// JobList is the job records that a batch carries.
type JobList struct{ data []byte }

// NewJobList packs records.
func NewJobList(records ...job.Record) JobList {
	if len(records) == 0 {
		return JobList{}
	}
	var w wire.Writer
	job.AppendRecords(&w, records)
	return JobList{w.Buf}
}

// Len returns how many records the list has.
func (l JobList) Len() int {
	if l.data == nil {
		return 0
	}
	return wire.NewReader("jobs", l.data).Count(MaxJobs)
}

// Records unpacks the list.
func (l JobList) Records() []job.Record {
	if l.data == nil {
		return nil
	}
	return job.ReadRecords(wire.NewReader("jobs", l.data), MaxJobs)
}

func (l JobList) write(w *wire.Writer) {
	if l.data == nil {
		w.Count(0)
	}
	w.Fixed(l.data)
}

func readJobs(r *wire.Reader, v Version) JobList {
	start := *r
	count, tagged := job.SkipRecords(r, MaxJobs)
	if tagged && v < V5 {
		r.Failf("this version cannot carry a tagged job")
	}
	if count == 0 || r.Err() != nil {
		return JobList{}
	}
	return JobList{start.Take(start.Left() - r.Left())}
}

// GroupList is Groups by rising code. No run is in two.
type GroupList struct {
	data []byte
	runs []int32 // of each group
}

// NewGroupList packs groups.
func NewGroupList(groups ...Group) (l GroupList) {
	var w wire.Writer
	for _, g := range groups {
		w.Count(g.Result.code())
		g.Runs.write(&w)
		l.runs = append(l.runs, int32(g.Runs.Len()))
	}
	l.data = w.Buf
	return l
}

// Len returns the number of groups.
func (l GroupList) Len() int { return len(l.runs) }

// All yields the groups in order.
func (l GroupList) All() iter.Seq[Group] {
	return func(yield func(Group) bool) {
		r := wire.NewReader("groups", l.data)
		for _, runs := range l.runs {
			if !yield(Group{resultOf(int(r.Uint())), Stretches{takeSet(r, MaxRuns), takeSet(r, MaxRuns), int(runs)}}) {
				return
			}
		}
	}
}

func (l GroupList) write(w *wire.Writer) {
	w.Count(l.Len())
	w.Fixed(l.data)
}

// readGroups reads groups of runs below limit, none of which has the usual result.
func readGroups(r *wire.Reader, limit int, usual Result) GroupList {
	count := r.Count(codes)
	if count == 0 {
		return GroupList{}
	}
	start, runs, taken := *r, make([]int32, count), make(bitmap, (limit+63)/64)
	for i, last := 0, -1; i < count && r.Err() == nil; i++ {
		res := readResult(r)
		if res.code() <= last || res == usual {
			r.Failf("results are repeated or out of order")
		}
		last, runs[i] = res.code(), int32(readStretches(r, limit, taken).Len())
	}
	if r.Err() != nil {
		return GroupList{}
	}
	return GroupList{start.Take(start.Left() - r.Left()), runs}
}
