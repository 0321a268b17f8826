package reach

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/tunnel"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A link keeps a tunnel to one relay open, and checks that the relay forwards.
type link struct {
	owner *Listener
	relay string
	close context.CancelFunc
	tried chan struct{} // closed once the first attempt has ended

	mu           sync.Mutex
	err          error // of the latest attempt or check
	failingSince time.Time
}

func (l *Listener) link(relay string) *link {
	ctx, cancel := context.WithCancel(l.ctx)
	k := &link{owner: l, relay: relay, close: cancel, tried: make(chan struct{})}
	l.tasks.Go(func() {
		for again := false; !again || ctx.Err() == nil; again = true {
			pause := l.config.retryPause()
			next := time.Now().Add(pause/2 + rand.N(pause/2))
			k.note(ctx, k.serve(ctx, again))
			wait.For(ctx, time.Until(next))
		}
	})
	return k
}

// serve opens a tunnel, and returns when it has ended.
func (k *link) serve(ctx context.Context, again bool) error {
	l := k.owner
	client, err := tunnel.Open(ctx, l.fetcher.Dial, k.relay, l.config.Secret)
	if err != nil {
		return err
	}
	if again {
		l.redialled.Store(true)
	}
	ctx, cancel := context.WithCancel(ctx)
	var checks sync.WaitGroup
	defer checks.Wait()
	defer cancel()
	checks.Go(func() {
		for first := true; first || wait.For(ctx, l.config.checkPause()); first = false {
			k.note(ctx, k.check(ctx))
		}
	})
	return client.Serve(ctx, func(conn net.Conn) { l.arrive(conn, nil) })
}

// check calls the daemon through the relay, and then reads from it. The client verifies both answers.
func (k *link) check(ctx context.Context) error {
	calling, cancel := context.WithTimeout(ctx, fetch.DefaultTimeout)
	defer cancel()
	way := relayed.Address{Key: k.owner.config.Secret.Public().Sign, Relays: []string{k.relay}}
	req, err := http.NewRequestWithContext(calling, http.MethodGet, way.String()+relayed.HealthPath, nil)
	if err != nil {
		return err
	}
	req.Close = true
	resp, err := k.owner.fetcher.HTTPClient().Do(req)
	if err != nil {
		return err
	}
	if err := resp.Body.Close(); err != nil || !k.owner.config.InService() { // relays forward no reads for others
		return err
	}
	id, item := sample(way.Key)
	_, _, err = k.owner.fetcher.Challenge(ctx, fetch.Source{URL: way.String(), Key: way.Key}, id, item.Size, 0, item.Size)
	return err
}

func (k *link) note(ctx context.Context, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	first := false
	select {
	case <-k.tried:
	default:
		first = true
		close(k.tried)
	}
	switch log := k.owner.config.Log; {
	case err == nil && (first || k.err != nil):
		log.Info("a relay forwards for this daemon", "relay", k.relay)
	case err != nil && k.err == nil:
		k.failingSince = time.Now()
		if ctx.Err() == nil {
			log.Warn("a relay does not forward for this daemon", "relay", k.relay, "error", err)
		}
	}
	k.err = err
}

// trouble returns nil if the relay works, and otherwise for how long and why it has not. It waits for the first attempt.
func (k *link) trouble() (time.Duration, error) {
	<-k.tried
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.err == nil {
		return 0, nil
	}
	return time.Since(k.failingSince), k.err
}

func (k *link) works() bool {
	_, err := k.trouble()
	return err == nil
}

// mayWork is works without the wait: it is true until the first attempt has failed.
func (k *link) mayWork() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.err == nil
}

// spent reports whether the relay has failed for long enough to be replaced.
func (k *link) spent() bool {
	lasted, _ := k.trouble()
	return lasted >= k.owner.config.Patience
}
