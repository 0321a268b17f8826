package grade

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/record"
)

func TestEachMomentOfATraceGoesToOneUse(t *testing.T) {
	const s = time.Second
	trace := []record.Moment{
		{User: 50 * s},
		{At: 4 * s, User: 52 * s, System: s, Waited: 9 * s}, // several threads waited at once
		{At: 6 * s, User: 53 * s, System: s, Waited: 9 * s, OnDisk: true},
		{At: 10 * s}, // it restarted
	}
	for _, c := range []struct {
		from, to time.Duration
		want     Spent
	}{
		{0, 10 * s, Spent{Computing: 3, Sending: 1, NoCore: 1, Disk: 1, Waiting: 4}},
		{2 * s, 5 * s, Spent{Computing: 1.5, Sending: 0.5, NoCore: 0.5, Disk: 0.5}},
	} {
		var got Spent
		if got.add(trace, c.from, c.to, 1); got != c.want {
			t.Errorf("from %v to %v: %v, want %v", c.from, c.to, got, c.want)
		}
	}
}
