package jobbatch

import (
	"slices"
	"strconv"
	"testing"
)

func TestJobsThatRunTogetherComeFromAllOverTheList(t *testing.T) {
	for _, c := range []struct{ jobs, lanes int }{{0, 16}, {5, 16}, {17, 16}, {100, 1}, {10_000, 160}} {
		var list []Entry
		for i := range c.jobs {
			list = append(list, Entry{Path: strconv.Itoa(i)})
		}
		var order []int
		for _, e := range interleave(list, c.lanes) {
			i, _ := strconv.Atoi(e.Path)
			order = append(order, i)
		}
		if len(order) != c.jobs || len(slices.Compact(slices.Sorted(slices.Values(order)))) != c.jobs {
			t.Fatalf("%+v: not every job runs once: %v", c, order)
		}
		if (c.lanes == 1 || c.lanes >= c.jobs) && !slices.IsSorted(order) {
			t.Errorf("%+v: the order changed for no gain: %v", c, order)
		}
		const perStripe = 100
		for together := range slices.Chunk(order, c.lanes) {
			stripes := map[int]bool{}
			for _, i := range together {
				stripes[i/perStripe] = true
			}
			if len(stripes) < min(len(together), c.jobs/perStripe)/2 {
				t.Fatalf("%+v: %d jobs in a row read only %d stripes", c, len(together), len(stripes))
			}
		}
	}
}
