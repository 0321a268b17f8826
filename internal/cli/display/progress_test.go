package display

import (
	"testing"
	"time"
)

func TestProgressGivesTheTimeLeftOnlyWhileTheTotalIsKnown(t *testing.T) {
	p, start := new(WorkProgress), time.Now()
	p.Expect(100, 0)
	for second, want := range []string{"10 done so far, 0 B; of 100, 0 B", "20 done so far, 0 B; of 100, 0 B; about 8s left"} {
		if got := p.line(workAmount{items: uint64(10 + 10*second)}, start.Add(time.Duration(second)*time.Second)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	p.Expect(0, 0)
	if got := p.line(workAmount{items: 30}, start); got != "30 done so far, 0 B" {
		t.Errorf("got %q", got)
	}
}
