package auditor

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
)

func TestWhichClockGivesWay(t *testing.T) {
	const month = 30 * 24 * time.Hour
	start := time.Now()
	// check is by one of ten auditors, whose clock is off by own. Some of the others' are a month ahead.
	check := func(g *clockGuard, own time.Duration, ahead int) error {
		now := replica.Now{Wall: start.Add(own)}
		offsets := slices.Concat(slices.Repeat([]time.Duration{own - month}, ahead), slices.Repeat([]time.Duration{own}, 9-ahead))
		return g.check(&snapshot{replica.Status{Auditors: 10, Quorum: 7, Connected: 10}, now, offsets}, now, time.Minute)
	}
	for _, tc := range []struct {
		name    string
		vouched bool
		own     time.Duration
		ahead   int
		audits  bool
	}{
		{"it alone jumps", true, month, 0, false},
		{"it jumps with five others", true, month, 5, false},
		{"six others jump", true, 0, 6, true},
		{"a quorum jumps", true, 0, 7, false},
		{"it jumps with a quorum", true, month, 6, true},
		{"it starts with a wrong clock", false, month, 3, false},
		{"it starts while four are wrong", false, 0, 4, true},
	} {
		var g clockGuard
		if tc.vouched {
			if err := check(&g, 0, 0); err != nil {
				t.Fatal(err)
			}
		}
		if err := check(&g, tc.own, tc.ahead); (err == nil) != tc.audits {
			t.Errorf("%s: got %v", tc.name, err)
		}
		if err := check(&g, 0, 0); err != nil {
			t.Errorf("%s, and all clocks are then set right: got %v", tc.name, err)
		}
	}
}
