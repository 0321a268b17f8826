package exchange

import "time"

// A Bucket is a token bucket, kept as the time at which it will be full again.
// Unlike a rate.Limiter it can be overdrawn by any amount, which is needed where
// the size of a message is known only once it has been read or built.
type Bucket time.Duration

// Spent returns how long the bucket will take to fill.
func (b Bucket) Spent(now time.Duration) time.Duration { return max(time.Duration(b)-now, 0) }

// Spend returns the bucket after a cost, in time to refill. Spent stays within most.
func (b Bucket) Spend(now, cost, most time.Duration) Bucket {
	return Bucket(now + min(b.Spent(now)+cost, most))
}
