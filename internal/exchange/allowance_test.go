package exchange

import (
	"testing"
	"time"
)

func TestAnAllowanceIsOverdrawnByTheWholeCost(t *testing.T) {
	a := NewAllowance(time.Second)
	a.Spend(time.Minute, 3500*time.Millisecond)
	for after, want := range map[time.Duration]time.Duration{0: -2500 * time.Millisecond, 3 * time.Second: time.Second / 2, time.Hour: time.Second} {
		if got := a.Balance(time.Minute + after); got != want {
			t.Errorf("%v later the balance is %v, want %v", after, got, want)
		}
	}
}
