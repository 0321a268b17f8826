package service

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/place"
)

// An address is kept for one to two times lookupLasts, so that not all are looked up in one round.
// It serves only to tell a provider's network.
const (
	lookupLasts       = 24 * time.Hour
	failedLookupLasts = time.Hour
)

type lookup = func(ctx context.Context, host string) ([]netip.Addr, error)

// cachedLookup keeps a round from looking up every provider's name again.
func cachedLookup(look lookup) lookup {
	if look == nil {
		return nil
	}
	type answer struct {
		addresses []netip.Addr
		err       error
		until     time.Time
	}
	var answers sync.Map
	return func(ctx context.Context, host string) ([]netip.Addr, error) {
		if kept, ok := answers.Load(host); ok && time.Now().Before(kept.(answer).until) {
			return kept.(answer).addresses, kept.(answer).err
		}
		addresses, err := look(ctx, host)
		if err != nil && (ctx.Err() != nil || place.Unanswered(err)) {
			return nil, err
		}
		lasts := lookupLasts
		if err != nil {
			lasts = failedLookupLasts
		}
		answers.Store(host, answer{addresses, err, time.Now().Add(lasts + rand.N(lasts))})
		return addresses, err
	}
}
