package health

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Coding tells which items of a catalog version are shards, and which lie in stripes. A nil one knows of neither.
// Whatever reads the items reports a damaged catalog, so it takes an error for a no. It is safe for concurrent use.
type Coding struct {
	version *catalog.Version
	// Once the look-ups have cost about as much as an index would, it makes one.
	lookUps atomic.Int64
	index   func() (*codingIndex, error)

	// Until then it remembers the stripes that look-ups have found, and their shards. One change lists a stripe's items and shards together.
	mu      sync.Mutex
	stripes map[stripe.ID]bool
	shards  map[mesh.ItemID]uint32 // their sizes
}

const (
	// itemsPerLookUp is how many items an index takes in the time of one look-up.
	itemsPerLookUp = 256
	// mostRemembered bounds the shards that a Coding remembers. They take 20 MB.
	mostRemembered = 1 << 18
)

// ExpectScan says that most of the version's items are about to be asked about.
func (c *Coding) ExpectScan() {
	if c != nil {
		c.lookUps.Store(math.MaxInt32)
	}
}

// indexed returns the index if there is one by now.
func (c *Coding) indexed() *codingIndex {
	if uint64(c.lookUps.Load()) <= max(c.version.Totals().Items/itemsPerLookUp, 100) {
		return nil
	}
	if x, err := c.index(); err == nil {
		return x
	}
	return nil
}

// CodingOf returns a version's coding, or nil if it has no stripe. The version's items must stay readable.
func CodingOf(v *catalog.Version) *Coding {
	if coded, err := stripe.Any(v); !coded && err == nil {
		return nil
	}
	return &Coding{
		version: v, index: sync.OnceValues(func() (*codingIndex, error) { return newCodingIndex(v) }),
		stripes: map[stripe.ID]bool{}, shards: map[mesh.ItemID]uint32{},
	}
}

// StripeOf returns the stripe that an item is a shard of, and its index there.
func (c *Coding) StripeOf(it catalog.Item) (s stripe.Stripe, index int, found bool) {
	if c != nil {
		s, index, found, _ = stripe.ShardOf(c.version, it.ID, it.Size)
	}
	return s, index, found
}

// Listed returns an item of the version. One that is not listed has no holders.
func (c *Coding) Listed(id mesh.ItemID) (catalog.Item, error) {
	it, _, err := c.version.Item(id)
	return it, err
}

// IsShard reports whether an item of the version is a shard.
func (c *Coding) IsShard(it catalog.Item) bool {
	if c == nil || !stripe.MayBeShardSize(it.Size) {
		return false
	}
	if x := c.indexed(); x != nil {
		if only, some := x.onlyShards[it.Size]; only || !some {
			return only
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if uint64(c.shards[it.ID]) == it.Size {
		return true
	}
	c.lookUps.Add(1)
	s, _, found := c.StripeOf(it)
	if len(c.shards) >= mostRemembered {
		clear(c.shards)
	}
	for _, id := range s.Shards {
		c.shards[id] = uint32(it.Size)
	}
	return found
}

// lists reports whether the version has a stripe.
func (c *Coding) lists(id stripe.ID) bool {
	if x := c.indexed(); x != nil {
		return x.listed[id]
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.stripes[id] {
		c.lookUps.Add(1)
		_, c.stripes[id], _ = stripe.Get(c.version, id)
	}
	return c.stripes[id]
}

// IsCoded reports whether an item has a layout whose stripes are all listed.
func (c *Coding) IsCoded(it catalog.Item) bool { return len(c.Layouts(it)) > 0 }

// Layouts returns those of an item whose stripes are all listed.
func (c *Coding) Layouts(it catalog.Item) []stripe.Layout {
	if c == nil {
		return nil
	}
	unlisted := func(e stripe.Extent) bool { return !c.lists(e.Stripe) }
	layouts, _ := stripe.Layouts(c.version, it.ID, it.Size)
	return slices.DeleteFunc(layouts, func(l stripe.Layout) bool { return slices.ContainsFunc(l, unlisted) })
}
