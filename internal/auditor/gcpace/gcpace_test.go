package gcpace

import "testing"

func TestGarbageDoesNotGrowWithWhatLiarsMakeUsHold(t *testing.T) {
	for live, want := range map[uint64]int{0: 50, 48 << 20: 50, 120 << 20: 20, 1 << 30: 15} {
		if got := gcPercent(live); got != want {
			t.Errorf("%d MiB live may grow by %d%%, want %d%%", live>>20, got, want)
		}
	}
}
