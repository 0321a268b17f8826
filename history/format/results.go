package format

import "slices"

// The ways in which a run can end.
const (
	NoAnswer = 2
	BadData  = 3
)

// Result is what one run met in one slot. End is 0 if it did not fail.
type Result struct{ Passes, End int }

// Results are the codes of a batch, by run.
type Results []uint16

// unlisted stands for the code of a run that no group lists, until it is read.
const unlisted = 1 << 15

// At returns the result at a run's position.
func (r Results) At(run int) Result {
	if run >= len(r) {
		return Result{}
	}
	return Result{int(r[run] / 4), int(r[run] % 4)}
}

// Series returns a seat's batches in order of slot, and the results of each.
func (in *Inputs) Series(seat int) (batches []*Batch, results []Results) {
	overs := map[[2]int][]bool{} // by catalog and number of runs
	for _, b := range in.Batches {
		if b.Seat != seat {
			continue
		}
		codes, usual, ended := (&reader{data: b.Encoded}).results() // none, if an abstract left them out
		plan := [2]int{b.Catalog, len(codes)}
		if overs[plan] == nil {
			overs[plan] = make([]bool, len(codes))
		}
		codes.fill(usual, ended, overs[plan])
		batches, results = append(batches, b), append(results, codes)
	}
	return batches, results
}

// fill gives unlisted runs their codes, and adds the batch's failures to the runs that are over.
func (r Results) fill(usual uint16, ended int, over []bool) {
	known := 0
	for run, code := range r {
		if code == unlisted && over[run] {
			known++
		}
	}
	for run, code := range r {
		switch {
		case code != unlisted:
			over[run] = over[run] || code%4 != 0
		case ended > 0 && (over[run] || known < ended):
			r[run] = 0
		default:
			r[run] = usual
		}
	}
}

func (r *reader) code() uint16 {
	code := uint16(r.upTo(511))
	if code%4 == 1 {
		r.refuse("a result has an unknown end")
	}
	return code
}

func (r *reader) results() (codes Results, usual uint16, ended int) {
	runs := r.upTo(1 << 22)
	codes, usual, ended = slices.Repeat(Results{unlisted}, runs), r.code(), r.upTo(runs)
	last, listed := -1, 0
	for range r.upTo(511) {
		code, skips, lengths := r.code(), r.numbers(runs), r.numbers(runs)
		if int(code) <= last || code == usual || len(skips) != len(lengths) {
			r.refuse("a group of results is malformed")
		}
		last = int(code)
		for i, next := 0, 0; i < len(skips) && r.err == nil; i++ {
			start, end := next+skips[i], next+skips[i]+lengths[i]+1
			if end > runs || slices.Min(codes[start:end]) != unlisted {
				r.refuse("a run is past the last, or has two results")
				break
			}
			for run := start; run < end; run++ {
				codes[run] = code
			}
			next, listed = end+1, listed+end-start
		}
	}
	if usual%4 != 0 || ended > runs-listed {
		r.refuse("the usual result is a failure, or too many runs have ended")
	}
	return codes, usual, ended
}

// numbers reads Rice-coded numbers.
func (r *reader) numbers(most int) (numbers []int) {
	count, shift, data := r.upTo(most), r.upTo(22), r.bytes()
	at := 0
	bit := func() int {
		if at >= 8*len(data) {
			r.refuse("numbers run out of data")
			return 1
		}
		at++
		return int(data[(at-1)/8] >> ((at - 1) % 8) & 1)
	}
	for len(numbers) < count && r.err == nil {
		number := 0
		for bit() == 0 {
			number += 1 << shift
		}
		for i := range shift {
			number += bit() << i
		}
		numbers = append(numbers, number)
	}
	return numbers
}
