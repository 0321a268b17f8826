package reread

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// surveysInCycle is how often in a cycle each daemon is asked whether it scrubs. One that does not answer is asked in each part.
	surveysInCycle = 30
	askedAtOnce    = 256
)

// A survey knows which daemons scrub their own stores.
type survey struct {
	// scrubs has the last answer of each daemon that has given one.
	scrubs map[mesh.ProviderID]bool
	due    map[mesh.ProviderID]time.Time
}

// renew asks the daemons that are due, and not known to be down.
func (s *survey) renew(ctx context.Context, fetcher *fetch.Fetcher, providers []catalog.Provider, h *health.Health, cycle time.Duration, now time.Time) {
	if s.due == nil {
		s.scrubs, s.due = map[mesh.ProviderID]bool{}, map[mesh.ProviderID]time.Time{}
	}
	var mu sync.Mutex
	var answered []mesh.ProviderID
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	tester := &inspect.Tester{Fetcher: fetcher, Answer: transfer.AskTimeout}
	for i := range providers {
		p := &providers[i]
		if p.Kind != catalog.Daemon || p.Retired || isDown(h, p.ID) || now.Before(s.due[p.ID]) {
			continue
		}
		s.due[p.ID] = now.Add(cycle / Parts)
		asking.Go(func() error {
			if limits, err := tester.Limits(ctx, fetch.Source{URL: p.URL, Key: p.Key}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				s.scrubs[p.ID], answered = !limits.Unscrubbed, append(answered, p.ID)
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	for _, p := range answered {
		s.due[p] = now.Add(cycle / surveysInCycle)
	}
}

func isDown(h *health.Health, p mesh.ProviderID) bool {
	return h.Row(p).Audited().Standing.Failed() || h.News[p].Suspended
}
