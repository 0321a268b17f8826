package line

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A thinLine takes a fixed time for each call, in order, even if the caller has given up.
type thinLine struct {
	perCall time.Duration

	mu       sync.Mutex
	idleFrom time.Time
}

// mute drops what would wait over a minute. Peers are dead by name.
func (l *thinLine) mute(ctx context.Context, name string) bool {
	l.mu.Lock()
	took := max(time.Until(l.idleFrom), 0) + l.perCall
	if took < time.Minute {
		l.idleFrom = time.Now().Add(took)
	}
	l.mu.Unlock()
	silent := took > limit || strings.HasPrefix(name, "dead")
	if silent {
		took = limit
	}
	return !wait.For(ctx, took) || silent
}

func named(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("%s%04d", prefix, i))
	}
	return names
}

func TestOnlyTheDeadAreAbsentOnAnyLine(t *testing.T) {
	for _, perCall := range []time.Duration{0, 150 * time.Millisecond, 1200 * time.Millisecond} { // 40 kbit/s, without and with TLS
		for _, known := range [][]string{nil, {"dead holder"}, {"dead holder", "holder"}} {
			for _, sound := range []int{0, 1, 600} {
				bubble.Test(t, func(t *testing.T) {
					dead, began := named("dead", 20), time.Now()
					names := slices.Concat(dead[:10], named("sound", sound), dead[10:])
					absent := Absent(t.Context(), names, known, (&thinLine{perCall: perCall}).mute)
					if slices.Sort(absent); !slices.Equal(absent, dead) || perCall == 0 && len(known) == 2 && time.Since(began) > 2*limit {
						t.Errorf("at %v a call, with %d sound and %q known, %d of 20 are absent after %v", perCall, sound, known, len(absent), time.Since(began))
					}
				})
			}
		}
	}
}

func TestThousandsOfDeadPeersAreCalledSideBySide(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		if absent := Absent(t.Context(), named("dead", 4000), []string{"holder"}, new(thinLine).mute); len(absent) != 4000 || time.Since(began) > 8*limit {
			t.Errorf("%d are absent after %v", len(absent), time.Since(began))
		}
	})
}

func TestAnInterruptedRollFindsNobodyAbsent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		if absent := Absent(ctx, named("dead", 3), nil, new(thinLine).mute); len(absent) > 0 {
			t.Error(absent)
		}
	})
}
