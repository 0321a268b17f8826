package gcpace

import "testing"

func TestGarbageDoesNotGrowWithWhatLiarsMakeUsHold(t *testing.T) {
	for live, want := range map[uint64]int{0: 50, 48 << 20: 50, 120 << 20: 20, 1 << 30: 15} {
		if got := gcPercent(live, 0); got != want {
			t.Errorf("%d MiB live may grow by %d%%, want %d%%", live>>20, got, want)
		}
	}
	if got := gcPercent(240<<20, 192<<20); got != 10 {
		t.Errorf("with 48 MiB in memory and 192 in files, the heap may grow by %d%%", got)
	}
}
