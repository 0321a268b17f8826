package datagram

import (
	"testing"
	"time"
)

func TestAServerNapsOnlyWhileThatGathersRequestsAndNeverTooMany(t *testing.T) {
	for perSecond, want := range map[int]time.Duration{1: 0, 100: 0, 1000: longestNap, 32_000: 2 * time.Millisecond} {
		var p pace
		for range perSecond {
			p.add(1, time.Second/time.Duration(perSecond))
		}
		if got := p.nap().Round(100 * time.Microsecond); got != want {
			t.Errorf("at %d a second it naps for %v, want %v", perSecond, got, want)
		}
		if p.add(0, paceMemory); p.nap() != 0 {
			t.Errorf("it still naps after %d a second have stopped", perSecond)
		}
	}
}
