package audit

import (
	"testing"
	"time"
)

func TestShortGapsAreALapseWhenTheyCouldFailAProvider(t *testing.T) {
	const answer, tick = 5 * time.Second, 100 * time.Millisecond
	for _, c := range []struct {
		gap, every, slot time.Duration
		lapsed           bool
	}{
		{4 * time.Second, 5 * time.Second, 30 * time.Second, false},
		{6 * time.Second, time.Hour, 30 * time.Second, true},
		{9 * time.Second, time.Hour, 6 * time.Minute, false},
		{11 * time.Second, time.Hour, 6 * time.Minute, true},
		{6 * time.Second, 3 * time.Minute, 6 * time.Minute, true},
	} {
		var g gaps
		start := time.Unix(0, 0)
		for heard, since := start, time.Duration(0); since < c.slot; since += tick {
			if since%c.every > c.gap {
				heard = start.Add(since)
			}
			g.note(start.Add(since), heard, answer)
		}
		if g.lapsed(answer, c.slot) != c.lapsed {
			t.Errorf("%+v: the gaps add up to %v", c, g.total)
		}
	}
}
