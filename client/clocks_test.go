package client_test

import (
	"testing"
	"time"
)

func TestAClockThatWasResetHidesNoOverdueVerdict(t *testing.T) {
	for age, overdue := range map[time.Duration]bool{90 * time.Minute: false, 5 * time.Hour: true} {
		w := newWorldOfAge(t, age)
		w.pass(1)
		w.skew.Store(int64(-24 * time.Hour))
		if v := w.latest(); v.Overdue() != overdue {
			t.Errorf("%v after the founding, verdict 2 is overdue: %v", age, v.Overdue())
		}
	}
}
