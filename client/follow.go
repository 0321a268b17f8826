package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

const (
	// catchUpOpinions is how many auditors Next hears, after a verdict that came when a later one was due.
	catchUpOpinions = 8
	// closingTime is how long after its cutoff a verdict is expected.
	closingTime = 10 * time.Second
	// settled is how long Next needs to find a verdict that is already there.
	settled = 2 * time.Second
)

// Latest returns the newest verdict that it can find. If no server has one as
// new as the client's own record, it returns that record, with Unconfirmed set.
// If a read has since gone by a newer verdict, it fails with an UnconfirmedRouteError.
// Check Age or Late to tell whether the result is fresh enough.
func (c *Client) Latest(ctx context.Context) (*Verdict, error) {
	return c.surveyPastRoutes(ctx, func(trusted *verdict.Header) (*remote.Found, error) { return c.pool.LatestOfAll(ctx, trusted) })
}

// Poll is Latest for a program that calls it every few minutes for as long as it runs. Its first call is
// Latest. Later ones ask one server, and several when a verdict is due. It asks them all before it takes a new one.
// Just after a cutoff it first waits for a twelfth of a slot, which is 30 s with hourly epochs.
func (c *Client) Poll(ctx context.Context) (*Verdict, error) {
	return c.surveyPastRoutes(ctx, c.pool.Track(ctx))
}

func (c *Client) survey(ctx context.Context, search func(trusted *verdict.Header) (*remote.Found, error)) (*Verdict, error) {
	known, err := c.recorded(ctx)
	if err != nil {
		return nil, err
	}
	asked := c.pool.Servers()
	found, cause := search(c.trusted(known))
	if ctx.Err() == nil {
		c.heard()
	}
	// Even with nothing found, another process may have moved on meanwhile.
	v, err := c.accept(ctx, found)
	if v != nil && errors.Is(cause, remote.ErrNothingNewer) {
		c.retryAnnounced(ctx, v)
	}
	switch due := c.genesis.Schedule.Cutoff(c.genesis.Schedule.First); {
	case err != nil:
		return nil, err
	case errors.Is(cause, ErrTwoHistories):
		return nil, cause
	case found != nil && ctx.Err() == nil && hasOthers(c.pool.Servers(), asked):
		return c.survey(ctx, search) // the verdict names auditors that were not asked, and f may have grown
	case found != nil || errors.Is(cause, remote.ErrNothingNewer) && v != nil:
		return v, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case v == nil && c.options.Now().Before(due):
		return nil, fmt.Errorf("%w: the first is due at %s: %w", ErrNoVerdict, due.UTC().Format(time.RFC3339), cause)
	case v == nil:
		return nil, fmt.Errorf("%w: %w", ErrNoVerdict, cause)
	}
	unconfirmed := *v
	unconfirmed.Unconfirmed = cause
	return &unconfirmed, nil
}

// catchUp searches before one server's verdict is believed, since others may show that its signers
// have retired. It returns the record, which is nil or as it was if no server has a latest verdict.
func (c *Client) catchUp(ctx context.Context, search func(context.Context) (*Verdict, error)) (*Verdict, error) {
	if _, err := search(ctx); err != nil && !errors.Is(err, ErrNoVerdict) {
		return nil, err
	}
	return c.recorded(ctx)
}

func hasOthers(servers, known []remote.Server) bool {
	return slices.ContainsFunc(servers, func(s remote.Server) bool { return !slices.Contains(known, s) })
}

// Next returns a verdict newer than the given epoch, waiting for one until ctx
// ends. Servers hold its request and answer the moment that they publish.
// While it waits, Get and Run need not look for a newer verdict themselves.
func (c *Client) Next(ctx context.Context, after Epoch) (*Verdict, error) {
	v, _, err := c.next(ctx, after, nil)
	return v, err
}

// NextAnswer is Next and then Ask, for a caller that knows beforehand what it
// wants of the next verdict. A small answer, such as a provider's row, comes
// with the verdict, which saves a round trip.
func (c *Client) NextAnswer(ctx context.Context, after Epoch, q Question) (*Verdict, *Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v, attached, err := c.next(ctx, after, &q)
	if err != nil {
		return nil, nil, err
	}
	// If the first server attached no valid proof, it is a race between the others' and a request of its own.
	var asking sync.WaitGroup
	var asked *Answer
	ask := sync.OnceFunc(func() {
		asking.Go(func() {
			defer cancel()
			asked, err = v.Ask(ctx, q)
		})
	})
	verifier := proof.Verifier{Header: &v.head.Header, Scope: c.pool.Scope(v.charter)}
	for data := range attached {
		if answer, err := verifier.Verify(q, data); err == nil {
			return v, answer, nil
		}
		ask()
	}
	ask()
	asking.Wait()
	return v, asked, err
}

func (c *Client) next(ctx context.Context, after Epoch, question *Question) (v *Verdict, attached iter.Seq[[]byte], err error) {
	attached = slices.Values([][]byte{})
	c.countWaiting(1)
	defer c.countWaiting(-1)
	v, err = c.recorded(ctx)
	for err == nil && (v == nil || v.Epoch <= after) {
		var found *remote.Found
		if found, err = c.pool.Next(ctx, c.trusted(v), question); err != nil {
			return nil, nil, err
		}
		attached = found.Proofs
		if c.unheard() && c.pool.Outdated(c.trusted(v)) {
			before := c.trusted(v).Epoch
			if v, err = c.catchUp(ctx, c.Latest); err != nil || c.trusted(v).Epoch > before {
				continue
			}
		}
		// A liar could feed a client that is behind one old verdict at a time.
		if v, err = c.accept(ctx, found); err == nil && v.Epoch < c.pool.Due() {
			v, err = c.survey(ctx, func(trusted *verdict.Header) (*remote.Found, error) {
				return c.pool.Survey(ctx, trusted, catchUpOpinions)
			})
		}
		c.heard()
	}
	if err == nil && c.behindRoutes(v) {
		v, err = c.Latest(ctx)
	}
	return v, attached, err
}

func (c *Client) countWaiting(change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == 0 {
		c.waitingSince = time.Now()
	}
	c.waiting += change
}

func (c *Client) heard() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.checked = time.Now()
}

// unheard reports whether the client has yet to hear from the servers.
func (c *Client) unheard() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.checked.IsZero()
}

// Recent returns the verdict that reads and jobs go by now. It is Latest for callers that may come
// many times a second. They share one search, and make none if the recorded verdict is fresh.
func (c *Client) Recent(ctx context.Context) (*Verdict, error) { return c.recent(ctx) }

// Confirmed is Recent for a caller that must not act on an old verdict. If a newer one is possible, it
// asks all auditors, and fails unless it finds that verdict or a quorum says that there is none.
func (c *Client) Confirmed(ctx context.Context) (*Verdict, error) {
	v, err := c.recent(ctx)
	for err == nil && v.NextPossible() {
		doubt := v.confirmLatest(ctx)
		if doubt == nil {
			break
		}
		doubted := v.Epoch
		if v, err = c.Latest(ctx); err == nil && v.Epoch == doubted {
			return nil, fmt.Errorf("a verdict after epoch %d may exist: %w", doubted, doubt)
		}
	}
	return v, err
}

// confirmLatest asks the auditors that would sign the next verdict. They may differ from those that signed v.
func (v *Verdict) confirmLatest(ctx context.Context) error {
	next, err := v.announcedCharter(ctx, v.head.Next.Charter)
	if err != nil {
		return err
	}
	return v.client.pool.ConfirmLatest(ctx, &v.head.Header, next.Roster)
}

func (c *Client) recent(ctx context.Context) (*Verdict, error) {
	v, err := c.recorded(ctx)
	if err != nil || c.fresh(v) {
		return v, err
	}
	select {
	case c.refreshing <- struct{}{}:
		defer func() { <-c.refreshing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if v, err = c.recorded(ctx); err != nil || c.fresh(v) {
		return v, err
	}
	if v, err = c.Latest(ctx); err == nil && c.options.Searched != nil {
		c.options.Searched(v)
	}
	return v, err
}

// fresh reports whether v will do without a search.
func (c *Client) fresh(v *Verdict) bool { return v != nil && c.heardLately(v) && !c.behindRoutes(v) }

// heardLately reports whether Next is watching for the verdict after v, or the servers
// were heard lately: within a slot, or much less if that verdict has just fallen due.
func (c *Client) heardLately(v *Verdict) bool {
	overdue, interval := v.overdue(), c.genesis.Schedule.SlotLength()
	if overdue >= 0 {
		interval = min(interval, max(overdue/10, time.Second))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	watched := c.waiting > 0 && (overdue < closingTime || time.Since(c.waitingSince) > settled)
	return watched || time.Since(c.checked) < interval
}

// overdue returns the time since the next verdict's cutoff, which may be negative.
func (v *Verdict) overdue() time.Duration { return v.Age() - v.client.genesis.Schedule.EpochLength() }
