package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// shortcutLag is how long a search that has ended waits for the shortcut beside it. Both take two round trips,
// and the shortcut brings a proof and a bulletin that would otherwise have to be asked for.
const shortcutLag = 250 * time.Millisecond

// searchBeside finds the latest verdict. Meanwhile it answers a question by a shortcut, and gives that to prefetch.
// If both have the same verdict, it lets prefetch finish. The caller then goes by the searched verdict alone,
// and finds what was fetched in caches whose keys are hashes. So a false or old shortcut changes nothing.
func (c *Client) searchBeside(ctx context.Context, q Question, prefetch func(context.Context, routed)) error {
	fetching, cancel := context.WithCancel(ctx)
	defer cancel()
	var guess atomic.Pointer[Verdict]
	var running sync.WaitGroup
	guessed := make(chan struct{})
	running.Go(func() {
		r, err := c.shortcut(fetching, q, besideSearch)
		if err == nil {
			guess.Store(r.verdict)
		}
		if close(guessed); err == nil {
			prefetch(fetching, r)
		}
	})
	latest, err := c.recent(ctx)
	if err == nil {
		select {
		case <-guessed:
		case <-time.After(shortcutLag):
		}
	}
	if v := guess.Load(); err != nil || v == nil || v.Root != latest.Root {
		cancel()
	}
	running.Wait()
	return err
}
