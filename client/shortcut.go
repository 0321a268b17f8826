package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// A search for the latest verdict asks a third of the auditors or all of them. A shortcut asks two, and
// takes a verdict that is certified, is due by the clock, and is the newest that the bulletins of six more know of.
//
// If that is the recorded verdict, it will do for any look-up that finds something. A newer one is a hint:
// retired keys may have signed it. It routes only reads by ID, whose bytes the ID verifies.

const (
	// shortcutPatience bounds the wait for the first answer.
	shortcutPatience = 3 * time.Second
	// shortcutRest is for how long a client only searches, after no server has given it a route.
	shortcutRest = 10 * time.Second
)

// errNoShortcut means that a search is needed. Its cause does not matter, since the search reports its own.
var errNoShortcut = errors.New("the auditors must be searched")

// errOnlyHint is errNoShortcut for a caller that takes no hint, when the recorded verdict is not the one that is due.
var errOnlyHint = fmt.Errorf("%w: a verdict is due", errNoShortcut)

// shortcuts is what a client remembers from one shortcut to the next.
type shortcuts struct {
	last   atomic.Pointer[Verdict]
	failed atomic.Pointer[time.Time]
}

// A routed item has its holders by some verdict, and the news on them.
type routed struct {
	verdict *Verdict
	item    *Item
	routing Routing
}

// shortcut answers a Read or Record question without a search. The item is nil for a record, whose
// proof is kept for Verdict.Records. An item that is not listed needs a search.
func (c *Client) shortcut(ctx context.Context, q Question, takesHint bool) (routed, error) {
	c.mu.Lock()
	newest := c.newest
	c.mu.Unlock()
	// With a fresh verdict there is no search to save. A route still spares an idle reader the whole bulletin.
	fresh := newest != nil && c.heardLately(newest)
	if fresh && (!takesHint || c.bulletins.Recent() || c.proved.items.Contains(provedKey[ItemID]{newest.Root, q.Item})) {
		return routed{}, errNoShortcut
	}
	known, err := c.recorded(ctx)
	if err != nil || c.options.SpareStateDir != "" {
		return routed{}, errNoShortcut
	}
	if failed := c.shortcuts.failed.Load(); failed != nil && time.Since(*failed) < shortcutRest {
		return routed{}, errNoShortcut
	}
	oldest, err := c.oldestShortcut(known)
	switch behind := known == nil || known.Epoch < oldest; {
	case err != nil || behind && fresh:
		return routed{}, errNoShortcut
	case behind && !takesHint:
		return routed{}, errOnlyHint
	}
	for range 2 { // the bulletin may tell of a newer verdict
		r, err := c.askShortcut(ctx, q, known, oldest)
		if err != nil {
			return routed{}, err
		}
		if r.verdict.hint && !takesHint {
			break
		}
		var holders []ProviderID
		if r.item != nil {
			holders = firstHolders(r.item)
		}
		if r.routing = c.readRouting(ctx, r.verdict, holders); r.routing.Bulletin == nil {
			break
		}
		if oldest = r.routing.Bulletin.Epoch; oldest > r.verdict.Epoch {
			continue
		}
		if c.bulletins.Doubts(&r.verdict.head.Header) {
			break
		}
		return r, c.keepShortcut(r.verdict)
	}
	return routed{}, errNoShortcut
}

// stillLatest gives the slowest auditors their time to tell of a newer verdict than a shortcut's. Only a read by ID need not wait for that.
func (c *Client) stillLatest(ctx context.Context, v *Verdict) bool {
	c.bulletins.Await(ctx)
	return ctx.Err() == nil && !c.bulletins.Doubts(&v.head.Header)
}

// oldestShortcut returns the least epoch that a shortcut may go by. For a moment after a cutoff that
// is still the last one, or every client would search at once.
func (c *Client) oldestShortcut(known *Verdict) (Epoch, error) {
	schedule, oldest := c.genesis.Schedule, max(c.pool.Due(), c.genesis.Schedule.First)
	if c.options.Now().Sub(schedule.Cutoff(oldest)) < min(closingTime, schedule.SlotLength()) {
		oldest--
	}
	base := c.trusted(known)
	mark, err := c.routed.get()
	if err != nil || mark == nil || mark.Epoch <= base.Epoch {
		return max(oldest, base.Epoch), err
	}
	if mark.After.Charter != base.After.Charter { // as in suitsShortcut
		return 0, errNoShortcut
	}
	return max(oldest, mark.Epoch), nil
}

// askShortcut goes by the last shortcut's verdict while the client is busy enough to have recent bulletins.
func (c *Client) askShortcut(ctx context.Context, q Question, known *Verdict, oldest Epoch) (r routed, err error) {
	if last := c.shortcuts.last.Load(); last != nil && last.Epoch >= oldest && (!last.hint || known == nil || last.Epoch > known.Epoch) && c.bulletins.Recent() {
		if r.verdict = last; q.Kind == AskRead {
			r.item, err = c.proved.item(ctx, last, q.Item)
		}
		return r, err
	}
	search := remote.RouteSearch{Question: q, Trusted: c.trusted(known), Charter: c.genesis.Charter, Oldest: oldest}
	if known != nil {
		search.Charter = known.charter
	}
	limited, cancel := context.WithTimeout(ctx, shortcutPatience)
	defer cancel()
	route, err := c.bulletins.Route(limited, search)
	if err != nil {
		if ctx.Err() == nil {
			c.shortcuts.failed.Store(new(time.Now()))
		}
		return r, err
	}
	if r.verdict = known; known == nil || route.Head.Certificate.Root != known.Root {
		r.verdict = c.newVerdict(route.Head, route.Charter)
		r.verdict.hint = true
	}
	if !c.suitsShortcut(route.Head, known) || q.Kind == AskRead && route.Answer.Item == nil {
		return r, errNoShortcut
	}
	c.proved.remember(r.verdict, route.Answer)
	r.item = route.Answer.Item
	return r, nil
}

// suitsShortcut refuses a verdict from the future, which would hold the mark there, and a thin one, which deserves a warning.
// All but a new client also search when the charter changes, to record where the auditors are now.
func (c *Client) suitsShortcut(head *verdict.Head, known *Verdict) bool {
	mark, _ := c.routed.get() // raising it fails too
	isNew := known == nil && mark == nil
	return head.Epoch <= c.pool.Due() && !head.Thin() && (isNew || head.After.Charter == c.trusted(known).After.Charter)
}

// keepShortcut is called before a shortcut's verdict is used.
func (c *Client) keepShortcut(v *Verdict) error {
	if last := c.shortcuts.last.Load(); v.hint && (last == nil || last.Root != v.Root) {
		if err := c.routed.raise(v.head); err != nil {
			return fmt.Errorf("%w: %w", errNoShortcut, err)
		}
		if c.state.filed(v.head) { // its auditors may be the only ones left when the client comes back
			c.state.keep(v.charter)
		}
	}
	c.shortcuts.last.Store(v)
	return nil
}
