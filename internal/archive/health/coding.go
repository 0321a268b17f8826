package health

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Coding tells which items of a catalog version are shards, and which lie in stripes. A nil one knows of neither.
// It keeps nothing in memory. Whatever reads the items reports a damaged catalog, so it takes an error for a no.
type Coding struct{ version *catalog.Version }

// CodingOf returns a version's coding, or nil if it has no stripe. The version's items must stay readable.
func CodingOf(v *catalog.Version) *Coding {
	if coded, err := stripe.Any(v); !coded && err == nil {
		return nil
	}
	return &Coding{v}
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

// IsShard reports whether an item is a shard.
func (c *Coding) IsShard(it catalog.Item) bool {
	_, _, found := c.StripeOf(it)
	return found
}

// IsCoded reports whether an item has a layout whose stripes are all listed.
func (c *Coding) IsCoded(it catalog.Item) bool {
	if c == nil {
		return false
	}
	unlisted := func(e stripe.Extent) bool {
		listed, _ := stripe.IsListed(c.version, e.Stripe)
		return !listed
	}
	layouts, _ := stripe.Layouts(c.version, it.ID, it.Size)
	return slices.ContainsFunc(layouts, func(l stripe.Layout) bool { return !slices.ContainsFunc(l, unlisted) })
}
