package reception

import (
	"hash/maphash"
	"net/netip"
	"time"

	"golang.org/x/time/rate"
)

// Each network may make callsAtOnce calls, and then one every callEvery.
const (
	callsAtOnce = 120
	callEvery   = time.Second / 2
)

// A limiter bounds the calls of each network in a fixed amount of memory. Networks
// share a limit by chance, and nobody can choose whose limit to share.
type limiter struct {
	seed    maphash.Seed
	buckets [1 << 14]*rate.Limiter
}

func newLimiter() *limiter {
	l := &limiter{seed: maphash.MakeSeed()}
	for i := range l.buckets {
		l.buckets[i] = rate.NewLimiter(rate.Every(callEvery), callsAtOnce)
	}
	return l
}

func (l *limiter) of(network netip.Prefix) *rate.Limiter {
	return l.buckets[maphash.Comparable(l.seed, network)%uint64(len(l.buckets))]
}
