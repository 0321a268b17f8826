package batch

import (
	"iter"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Limits on a slot's results.
const (
	MaxRuns   = 1 << 22
	MaxPasses = 127
)

// Result is what one run saw in one slot: some passes, then perhaps the
// failure that ended the run. The zero value is "not asked".
type Result struct {
	Passes uint8
	End    mesh.Outcome // NoAnswer or BadData, else NotAsked
}

// Passed is the result of a slot with its one ordinary challenge passed.
var Passed = Result{Passes: 1}

// Challenges returns how many challenges were made.
func (r Result) Challenges() int {
	if r.End.Failed() {
		return int(r.Passes) + 1
	}
	return int(r.Passes)
}

// Outcome returns what the given attempt, counted from 0, met.
func (r Result) Outcome(attempt int) mesh.Outcome {
	switch {
	case attempt < int(r.Passes):
		return mesh.Pass
	case attempt == int(r.Passes):
		return r.End
	}
	return mesh.NotAsked
}

// codes is one more than the largest code of a result.
const codes = (MaxPasses + 1) * 4

func (r Result) code() int {
	if !r.End.Failed() {
		return int(r.Passes) * 4
	}
	return int(r.Passes)*4 + int(r.End)
}

func resultOf(code int) Result { return Result{uint8(code / 4), mesh.Outcome(code % 4)} }

func readResult(r *wire.Reader) Result {
	res := resultOf(int(r.UintUpTo(codes - 1)))
	if res.End == mesh.Pass {
		r.Failf("a run cannot end in a pass")
	}
	return res
}

// Results holds a result for every run, compressed: the usual result once, and
// for each other result the runs that had it. Read them through a Series.
type Results struct {
	Runs  int
	Usual Result // never a failure
	// Ended counts the runs that no group lists, and that were nonetheless not
	// asked, because they had failed in the author's earlier batches.
	Ended  int
	Groups GroupList
}

// Group is the runs that share an unusual result.
type Group struct {
	Result Result
	Runs   Stretches
}

// Compress packs one result for each run, relying on no other batch.
func Compress(all []Result) Results { return compress(all, nil) }

// compress leaves out the runs in ended, if given, that were not asked.
func compress(all []Result, ended bitmap) Results {
	res := Results{Runs: len(all)}
	listable := func(yield func(run, code int) bool) {
		for run, r := range all {
			if code := r.code(); (code != 0 || ended == nil || !ended.has(run)) && !yield(run, code) {
				return
			}
		}
	}
	var counts [codes]int
	res.Ended = len(all)
	for _, code := range listable {
		counts[code]++
		res.Ended--
	}
	usual := 0
	for code := 0; code < codes; code += 4 {
		if counts[code] > counts[usual] {
			usual = code
		}
	}
	res.Usual = resultOf(usual)
	var members [codes][]int
	for run, code := range listable {
		if code != usual {
			members[code] = append(members[code], run)
		}
	}
	var groups []Group
	for code, runs := range members {
		if len(runs) > 0 {
			groups = append(groups, Group{resultOf(code), NewStretches(runs)})
		}
	}
	res.Groups = NewGroupList(groups...)
	return res
}

// Unusual yields every run that a group lists, group by group.
func (rs *Results) Unusual() iter.Seq2[int, Result] {
	return func(yield func(int, Result) bool) {
		var u unpacker
		for g := range rs.Groups.All() {
			for _, w := range u.unpack(g.Runs) {
				for run := range w.All() {
					if !yield(run, g.Result) {
						return
					}
				}
			}
		}
	}
}

// Range returns the results of count runs from first on, as far as the batch
// alone tells. Its failures are exact, but the Ended runs show as Usual. Runs
// past the end are "not asked".
func (rs *Results) Range(first, count int) []Result {
	out := make([]Result, count)
	for i := range min(count, rs.Runs-first) {
		out[i] = rs.Usual
	}
	var u unpacker
	for g := range rs.Groups.All() {
		fill(out, first, Listed{g.Result, u.unpack(g.Runs)})
	}
	return out
}

// At is Range for one run.
func (rs *Results) At(run int) Result { return rs.Range(run, 1)[0] }

// usualRuns returns how many runs had the usual result.
func (rs *Results) usualRuns() int {
	n := rs.Runs - rs.Ended
	for _, runs := range rs.Groups.runs {
		n -= int(runs)
	}
	return n
}

func (rs *Results) sum(of func(Result) int) int {
	total := rs.usualRuns() * of(rs.Usual)
	for g := range rs.Groups.All() {
		total += g.Runs.Len() * of(g.Result)
	}
	return total
}

// PassedRuns returns how many runs passed at least one challenge.
func (rs *Results) PassedRuns() int {
	return rs.sum(func(r Result) int { return min(int(r.Passes), 1) })
}

// Challenges returns how many challenges were made.
func (rs *Results) Challenges() int { return rs.sum(Result.Challenges) }

// Size returns the length of the encoding.
func (rs *Results) Size() int {
	var w wire.Writer
	rs.write(&w)
	return len(w.Buf)
}

func (rs *Results) write(w *wire.Writer) {
	w.Count(rs.Runs)
	w.Count(rs.Usual.code())
	w.Count(rs.Ended)
	rs.Groups.write(w)
}

func readResults(r *wire.Reader) Results {
	rs := Results{Runs: int(r.UintUpTo(MaxRuns)), Usual: readResult(r), Ended: int(r.UintUpTo(MaxRuns))}
	rs.Groups = readGroups(r, rs.Runs, rs.Usual)
	if rs.Usual.End.Failed() || rs.usualRuns() < 0 {
		r.Failf("the usual result is a failure, or more runs have ended than are unlisted")
	}
	return rs
}
