package exchange

import (
	"time"

	"golang.org/x/time/rate"
)

// An Allowance is a rate.Limiter on a monotonic clock that can be overdrawn by any
// amount, for messages whose size is known only once they have been read or built.
// Its tokens are nanoseconds of a peer's share, so that a share can change with the roster.
type Allowance struct{ limiter *rate.Limiter }

// NewAllowance returns a full Allowance, which can save up so much of a share.
func NewAllowance(saved time.Duration) Allowance {
	return Allowance{rate.NewLimiter(rate.Limit(time.Second), int(saved))}
}

// Balance returns what is left. Below zero, it is the time until the debt is paid.
func (a Allowance) Balance(now time.Duration) time.Duration {
	return time.Duration(a.limiter.TokensAt(instant(now)))
}

// Spend takes cost out of the Allowance, whatever is left in it.
func (a Allowance) Spend(now, cost time.Duration) {
	// A Limiter reserves at most its burst at a time.
	for left, most := int(cost), a.limiter.Burst(); left > 0; left -= most {
		a.limiter.ReserveN(instant(now), min(left, most))
	}
}

func instant(now time.Duration) time.Time { return time.Unix(0, 0).Add(now) }
