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
// takes a verdict that is certified, is due by the clock, and is the newest that the bulletins of nine more know of.
//
// They may all be lying, and the clock may be slow. So a shortcut routes only reads by ID, whose bytes the ID verifies.
// A verdict that is newer than the recorded one is a hint: retired keys may have signed it.

const (
	// shortcutPatience bounds the wait for the first answer.
	shortcutPatience = 3 * time.Second
	// shortcutRest is for how long a client only searches, after no server has given it a route.
	shortcutRest = 10 * time.Second
)

// errNoShortcut means that a search is needed. Its cause does not matter, since the search reports its own.
var errNoShortcut = errors.New("the auditors must be searched")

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

// A shortcutUse says whether a search runs beside a shortcut.
type shortcutUse bool

const alone, besideSearch shortcutUse = false, true

// shortcut answers a Read or Record question without a search. The item is nil for a record, whose
// proof is kept for Verdict.Records. An item that is not listed needs a search.
func (c *Client) shortcut(ctx context.Context, q Question, use shortcutUse) (routed, error) {
	// With a fresh verdict there is no search to save. A route still spares an idle reader the whole bulletin.
	fresh := c.lately()
	if fresh != nil && (c.bulletins.Recent() || c.proved.items.Contains(provedKey[ItemID]{fresh.Root, q.Item})) {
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
	if behind := known == nil || known.Epoch < oldest; err != nil || behind && fresh != nil {
		return routed{}, errNoShortcut
	}
	for range 2 { // the bulletin may tell of a newer verdict
		r, err := c.askShortcut(ctx, q, use, known, oldest)
		if err != nil {
			return routed{}, err
		}
		var holders []ProviderID
		if r.item != nil {
			holders = firstHolders(r.item)
		}
		if r.routing = c.routing(ctx, r.verdict, holders); r.routing.Bulletin == nil {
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

// lately returns the newest verdict in memory if the servers were heard lately, and else nil.
func (c *Client) lately() *Verdict {
	c.mu.Lock()
	newest := c.newest
	c.mu.Unlock()
	if newest == nil || !c.heardLately(newest) {
		return nil
	}
	return newest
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
func (c *Client) askShortcut(ctx context.Context, q Question, use shortcutUse, known *Verdict, oldest Epoch) (r routed, err error) {
	if last := c.shortcuts.last.Load(); last != nil && last.Epoch >= oldest && (!last.hint || known == nil || last.Epoch > known.Epoch) && c.bulletins.Recent() {
		if r.verdict = last; q.Kind == AskRead {
			r.item, err = c.proved.item(ctx, last, q.Item)
		}
		return r, err
	}
	search := remote.RouteSearch{Question: q, Trusted: c.trusted(known), Charter: c.genesis.Charter, Oldest: oldest, BesideSearch: use == besideSearch}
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
