package pace

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

const (
	// firstRate is 1 Mbit/s, which is half of a thin home line. A rate stays there if the line cannot be tested.
	firstRate = 125_000
	// leastRate still gives eight readers a group each within their time limit.
	leastRate = 32_000
	// After a late round trip, a rate is multiplied by cut.
	cut = 2.0 / 3
	// After n prompt ones in a row, it grows by n times growthStep, and at most by mostGrowth. Faster growth
	// would pile bytes up in a proxy, whose own connections take some seconds to fill the router's queue.
	growthStep, mostGrowth = 0.02, 0.25
	// Between these multiples of the rate that last made a queue, it grows only by nearGrowth.
	nearBelow, nearAbove, nearGrowth = 0.55, 1.25, 0.04
	// A rate grows only while this share of it is used. Otherwise a prompt round trip proves nothing about it.
	provingUse = 0.75
)

// A valve holds one kind of traffic to the rate that the line has room for.
type valve struct {
	line      *Line
	turnstile *crowd.Turnstile
	passed    int // bytes in this round; the line's lock guards it

	// Only the goroutine that steers uses these. Rates are in bytes a second.
	first, rate, used float64
	growth            float64
	tooFast           float64 // the rate that last made a queue
	busyAt            time.Time
}

// newValve adds a valve. An operator's limit, if there is one, says what the line bears, so the rate begins there.
func (l *Line) newValve(limit uint64) *valve {
	first := max(float64(cmp.Or(limit, firstRate)), leastRate)
	v := &valve{line: l, turnstile: crowd.NewTurnstile(rate.Limit(first), burst(first)), first: first, rate: first, growth: mostGrowth}
	l.valves = append(l.valves, v)
	return v
}

// burst returns the bytes that a valve can save up. They must not make a queue that looks like crowding.
func burst(bytesPerSecond float64) int { return int(min(max(Piece, bytesPerSecond/50), 1<<30)) }

// governs reports whether a long transfer on a connection needs the valve.
func (v *valve) governs(c *connection) bool { return v != nil && v.line.crosses(c) && !v.line.sees(c) }

// noteSent tells the survey of bytes that were sent on a connection, whether or not they passed the valve.
func (v *valve) noteSent(c *connection, bytes int) {
	if v != nil && v.line.crosses(c) {
		v.line.count(&v.line.sent, bytes)
	}
}

// pass waits until at most a Piece may be moved. Sources take turns.
func (v *valve) pass(ctx context.Context, source any, bytes int) error {
	err := v.turnstile.PassN(ctx, source, bytes)
	if err == nil {
		v.line.count(&v.passed, bytes)
	}
	return err
}

func (v *valve) adjust(state lineState) {
	switch {
	case state == crowded && v.growth > 2*nearGrowth: // it was rising fast, and so is far too high
		v.lower(max(min(v.rate, 2*v.used)*cut*cut, leastRate))
	case state == crowded:
		v.lower(max(min(v.rate, 2*v.used)*cut, leastRate))
	case state == doubtful:
		v.lower(max(v.rate*cut, firstRate/2))
	case state == unknown:
		v.rate = max(v.rate, v.first)
	case v.used >= provingUse*v.rate:
		v.growth = min(v.growth+growthStep, mostGrowth)
		if v.rate > v.tooFast*nearBelow && v.rate < v.tooFast*nearAbove {
			v.growth = min(v.growth, nearGrowth)
		}
		v.rate *= 1 + v.growth
	}
	v.turnstile.SetRate(rate.Limit(v.rate), burst(v.rate))
}

func (v *valve) lower(to float64) {
	if v.growth > 0 {
		v.tooFast = v.rate
	}
	v.rate, v.growth = to, 0
}
