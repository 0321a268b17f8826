package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestSpread(t *testing.T) {
	const trip, upload, hedge = 400 * time.Millisecond, 2 * time.Second, 600 * time.Millisecond
	// Servers are healthy, slow, frozen, refusing, in need of an upload, or stalling in one.
	for servers, want := range map[string]struct {
		taken, asked int
		took         time.Duration
	}{
		"hhhhhh":     {3, 3, trip},
		"hfhhhh":     {3, 4, hedge + trip},
		"fffhhh":     {3, 6, hedge + trip},
		"hhffhhhh":   {3, 6, 2*hedge + trip},
		"rhhh":       {3, 4, 2 * trip},
		"sfhh":       {3, 5, hedge + 100*time.Millisecond + trip},
		"uuuuuu":     {3, 3, trip + upload},
		"hhxhhhhhhh": {3, 7, 6*hedge + trip},
		"rrhr":       {1, 4, 2 * trip},
		"rrrr":       {0, 4, 2 * trip},
	} {
		bubble.Test(t, func(t *testing.T) {
			var list []Server
			for i, kind := range servers {
				list = append(list, Server{URL: fmt.Sprint(string(kind), i)})
			}
			var mu sync.Mutex
			var ranks []int
			asked, began := 0, time.Now()
			taken, err := Spread(t.Context(), list, 3, Pace{Hedge: hedge, Width: 4}, func(ctx context.Context, c Copy) error {
				mu.Lock()
				asked++
				mu.Unlock()
				steps := map[byte][]time.Duration{
					'h': {trip}, 'r': {trip}, 's': {hedge + 100*time.Millisecond}, 'f': {patience}, 'u': {trip, upload}, 'x': {trip, patience},
				}[c.URL[0]]
				for i, step := range steps {
					if i > 0 {
						c.Extend(3 * time.Second)
					}
					select {
					case <-time.After(step):
					case <-ctx.Done():
						return ctx.Err()
					}
				}
				if c.URL[0] == 'r' {
					return errors.New("refused")
				}
				mu.Lock()
				defer mu.Unlock()
				ranks = append(ranks, c.Rank)
				return nil
			})
			mu.Lock()
			defer mu.Unlock()
			slices.Sort(ranks)
			if took := time.Since(began); taken != want.taken || len(slices.Compact(ranks)) != taken || asked > want.asked || took != want.took || (err != nil) != (taken == 0) {
				t.Errorf("%s: %d of %d asked took it, as ranks %v, in %v: %v", servers, taken, asked, ranks, took, err)
			}
		})
	}
}
