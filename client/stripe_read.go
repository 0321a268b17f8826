package client

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/shards"
)

// directPatience is how long the holders of a small item's own shards have, before the rest of its stripe is looked up.
// That proof is 80 kB or more, so it allows for a holder behind a relay, which takes five round trips.
const directPatience = time.Second

// A stripeRead is one download's use of an item's stripes.
type stripeRead struct {
	*shards.Source
	routed
	held     *heldItem
	reporter *damageReporter

	direct  bool // the read is limited to item.Direct
	holders map[heldShard]CopyStatus
	short   bool // the verdict passes too few shards of a stripe that it came to
}

type heldShard struct {
	shard    ItemID
	provider ProviderID
}

// readStripes prepares to read an item from its stripes.
func (c *Client) readStripes(held *heldItem, r routed, reporter *damageReporter) *stripeRead {
	read := &stripeRead{routed: r, held: held, reporter: reporter, holders: map[heldShard]CopyStatus{}}
	read.Source = c.stripes.Through(reporter).Source(shards.Item{ID: r.item.ID, Size: r.item.Size, Layouts: r.item.Layouts, Stripe: read.find})
	return read
}

// ways is Source.Ways. The first begins with the shards that have a small item, if their holders are in good standing.
func (r *stripeRead) ways() []download.Way {
	ways := r.Ways()
	if !r.mayReadDirectly() {
		return ways
	}
	whole, tried := ways[0], false
	ways[0] = func(ctx context.Context, w io.Writer, offset, length uint64, patient bool) error {
		out := &download.CountingWriter{W: w}
		if !tried {
			tried = true
			if err := r.readDirectly(ctx, whole, out, offset, length); err == nil || out.Err != nil {
				return err
			}
		}
		return whole(ctx, w, offset+out.N, length-out.N, patient)
	}
	return ways
}

func (r *stripeRead) mayReadDirectly() bool {
	part := r.item.Direct
	if part == nil || r.verdict.client.proved.stripes.Contains(provedKey[StripeID]{r.verdict.Root, part.ID}) {
		return false
	}
	rank, extent := ranking{bulletin: r.routing.Bulletin}, r.item.Layouts[0][0]
	for _, i := range part.Code.DataShards(extent.Offset, extent.Length) {
		if !slices.ContainsFunc(part.Shards[i].Holders, func(h Holder) bool { return rank.tier(h) == download.Preferred }) {
			return false
		}
	}
	return true
}

// readDirectly ends early once the whole stripe has been looked up, since other shards can then race a slow one.
func (r *stripeRead) readDirectly(ctx context.Context, way download.Way, w io.Writer, offset, length uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(directPatience, func() {
		if _, err := r.held.stripe(ctx, r.verdict, r.item.Direct.ID); err == nil {
			cancel()
		}
	}).Stop()
	r.direct = true
	defer func() { r.direct = false }()
	return way(ctx, w, offset, length, false)
}

// find is for shards.Item.
func (r *stripeRead) find(ctx context.Context, id StripeID) (_ shards.Stripe, err error) {
	proved := r.item.Direct
	if !r.direct {
		if proved, err = r.lookUp(ctx, id); err != nil {
			return shards.Stripe{}, err
		}
		r.short = r.short || proved.Margin() < 0
	}
	for _, shard := range proved.Shards {
		r.reporter.watch(shard.ID, shard.Holders)
		for _, h := range shard.Holders {
			r.holders[heldShard{shard.ID, h.Provider.ID}] = h.Status
		}
	}
	// The record of failures is left out. The stripe reader has its own, and a dead holder costs it little.
	return shards.Proved(proved, ranking{bulletin: r.routing.Bulletin}.source), nil
}

// lookUp returns a whole stripe. Meanwhile it fetches the whole bulletin, if the read has only a part.
func (r *stripeRead) lookUp(ctx context.Context, id StripeID) (*Stripe, error) {
	if b := r.routing.Bulletin; b != nil && len(b.Entries) < b.Listed {
		news := make(chan Routing)
		go func() { news <- r.verdict.client.routing(ctx, r.verdict, nil) }()
		defer func() { r.routing = <-news }()
	}
	return r.held.stripe(ctx, r.verdict, id)
}

func (r *stripeRead) attempts() (attempts []Attempt) {
	for _, s := range r.Shares {
		a := attempt(&Provider{ID: s.Provider, Name: s.Name}, s.Bytes, s.Err)
		a.Shard, a.Status = &s.Shard, r.holders[heldShard{s.ID, s.Provider}]
		attempts = append(attempts, a)
	}
	return attempts
}
