package archive

import (
	"context"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/line"
)

// probesAtOnce is how many idle providers are called at once.
const probesAtOnce = 512

// probeIdle gives up on the providers that hold nothing and stay silent when called. No
// verdict can tell that such a one is dead, and being emptiest they are chosen first, so
// each would otherwise cost a timeout in turn. One that refuses at once costs no time.
func (c *copier) probeIdle(ctx context.Context) {
	if c.probed || c.DryRun || len(c.health.Providers) == 0 {
		return
	}
	c.probed = true
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for _, s := range c.pool.seats {
		if s.used == 0 {
			probes.Go(func() error { c.probe(ctx, s); return nil })
		}
	}
	_ = probes.Wait() // none returns an error
}

func (c *copier) probe(ctx context.Context, s *seat) {
	if err := silence(ctx, c.uploader.HTTP, s.URL); err != nil {
		c.pool.mu.Lock()
		defer c.pool.mu.Unlock()
		c.pool.strikeOut(s, fmt.Errorf("it holds nothing, and does not answer: %w", err))
	}
}

// silence returns the timeout of a provider that neither answers nor refuses the least of requests.
func silence(ctx context.Context, client *http.Client, url string) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return nil // a transfer will report it
	}
	resp, err := client.Do(req)
	if err == nil {
		resp.Body.Close()
	} else if line.TimedOut(err) {
		return err
	}
	return nil
}
