package batch

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// slowNumbers reads Rice-coded numbers a bit at a time, as docs/reference/protocol.md says.
func slowNumbers(r *wire.Reader, most int) (numbers []int) {
	count, shift, data, at := int(r.UintUpTo(uint64(most))), int(r.UintUpTo(22)), r.Bytes(MaxBytes), 0
	bit := func() int {
		if at++; at > 8*len(data) {
			r.Failf("the data runs out")
			return 1
		}
		return int(data[(at-1)/8] >> ((at - 1) % 8) & 1)
	}
	for len(numbers) < count && r.Err() == nil {
		n := 0
		for bit() == 0 {
			n += 1 << shift
		}
		for i := range shift {
			n += bit() << i
		}
		numbers = append(numbers, n)
	}
	if at <= 8*len(data)-8 {
		r.Failf("a byte is left over")
	}
	for at < 8*len(data) {
		if bit() == 1 {
			r.Failf("a one is left over")
		}
	}
	return numbers
}

// A stretch is the runs from first up to end.
type stretch struct{ first, end, code int }

// slowResults is the same for results. It returns the stretches in order.
func slowResults(r *wire.Reader) (runs, usual int, listed []stretch) {
	runs, usual = int(r.UintUpTo(1<<22)), int(r.UintUpTo(511))
	unlisted, last := runs-int(r.UintUpTo(1<<22)), -1
	for range r.Count(512) {
		code, skips, lengths := int(r.UintUpTo(511)), slowNumbers(r, runs), slowNumbers(r, runs)
		if code%4 == 1 || code <= last || code == usual || len(skips) != len(lengths) {
			r.Failf("a group is malformed")
			return 0, 0, nil
		}
		next := 0
		for i, skip := range skips {
			s := stretch{next + skip, next + skip + lengths[i] + 1, code}
			listed, next, unlisted = append(listed, s), s.end+1, unlisted-(s.end-s.first)
		}
		last = code
	}
	slices.SortFunc(listed, func(a, b stretch) int { return a.first - b.first })
	for i, s := range listed {
		if s.end > runs || i > 0 && s.first < listed[i-1].end {
			r.Failf("a run is out of range or in two groups")
		}
	}
	if usual%4 != 0 || unlisted < 0 {
		r.Failf("the usual result is a failure, or too many runs have ended")
	}
	return runs, usual, listed
}

// matchSlowReader reports whether data starts with valid results. A few bytes can
// list millions of runs, so it reads ranges only at the edges of some stretches.
func matchSlowReader(t *testing.T, data []byte) bool {
	fast, slow := wire.NewReader("results", data), wire.NewReader("results", data)
	rs := readResults(fast)
	runs, usual, listed := slowResults(slow)
	if (fast.Err() == nil) != (slow.Err() == nil) || fast.Left() != slow.Left() {
		t.Fatalf("%x is read with the error %v, and slowly with %v", data, fast.Err(), slow.Err())
	}
	if fast.Err() != nil {
		return false
	}
	var w wire.Writer
	if rs.write(&w); !bytes.Equal(w.Buf, data[:len(data)-fast.Left()]) {
		t.Fatalf("%x encodes again as %x", data, w.Buf)
	}
	codeOf := func(run int) int {
		if at, _ := slices.BinarySearchFunc(listed, run+1, func(s stretch, end int) int { return s.end - end }); run >= runs {
			return 0
		} else if at < len(listed) && listed[at].first <= run {
			return listed[at].code
		}
		return usual
	}
	b, edges := &Batch{Body: Body{Results: rs}}, []int{0, runs}
	for i := 0; i < len(listed); i += 1 + len(listed)/3 {
		edges = append(edges, listed[i].first, listed[i].end)
	}
	for _, edge := range edges {
		first := max(edge-100, 0)
		again := ReadLast([]*Batch{b, b}, first, 200)
		for i, got := range rs.Range(first, 200) {
			run := first + i
			if want := codeOf(run); got.code() != want {
				t.Fatalf("%x: run %d has the code %d, want %d", data, run, got.code(), want)
			}
			if again[i].End.Failed() && !got.End.Failed() {
				t.Fatalf("%x: run %d fails in a series, and no group lists it", data, run)
			}
		}
	}
	seen := make([]uint64, (runs+63)/64)
	for run, got := range rs.Unusual() {
		if run < 0 || run >= runs || seen[run/64]>>(run%64)&1 == 1 || got.code() != codeOf(run) {
			t.Fatalf("%x: run %d is out of range, or has two results or a wrong one", data, run)
		}
		seen[run/64] |= 1 << (run % 64)
	}
	return true
}

// stretchedResults encodes results that come in stretches of many lengths.
func stretchedResults(r *rand.Rand) []byte {
	var all []Result
	for longest := 1 << r.IntN(10); r.IntN(30) > 0; {
		all = append(all, slices.Repeat([]Result{{uint8(r.IntN(3)), mesh.Outcome(r.IntN(4) / 3 * 2)}}, 1+r.IntN(longest))...)
	}
	var w wire.Writer
	rs := Compress(all)
	rs.write(&w)
	return w.Buf
}

func TestDamagedResultsAreReadAsASlowReaderDoes(t *testing.T) {
	r, valid := rand.New(rand.NewPCG(1, 1)), 0
	for range 300 {
		data := stretchedResults(r)
		for range 50 {
			damaged := bytes.Clone(data)
			damaged[r.IntN(len(data))] ^= 1 << r.IntN(8)
			if matchSlowReader(t, damaged) {
				valid++
			}
		}
	}
	if valid < 1000 {
		t.Fatalf("only %d damaged results were valid, so the test proves little", valid)
	}
}

// FuzzResults skips the header, whose hash would hide the body from the fuzzer.
func FuzzResults(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(stretchedResults(rand.New(rand.NewPCG(seed, 2))))
	}
	f.Fuzz(func(t *testing.T, data []byte) { matchSlowReader(t, data) })
}
