package takedown

import (
	"cmp"
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// pastStripes finds the shards of every stripe in which some items have lain. Holders keep those of a retired stripe for a week or more.
type pastStripes struct {
	prefixes map[string]bool
	shards   map[mesh.ItemID]bool
	// upTo is the last change that has been read.
	upTo mesh.CatalogRef
}

func newPastStripes(items []mesh.ItemID) *pastStripes {
	p := &pastStripes{prefixes: map[string]bool{}, shards: map[mesh.ItemID]bool{}}
	for _, id := range items {
		p.prefixes[string(stripe.PrefixOf(id))] = true
	}
	return p
}

// read takes in the changes that it has not read. It goes backwards, since a stripe is listed no later than its layouts.
func (p *pastStripes) read(ctx context.Context, a *archive.Archive) error {
	if p.upTo.Seq > 0 && a.Store.Expect(p.upTo) != nil { // it has been set aside
		p.upTo, p.shards = mesh.CatalogRef{}, map[mesh.ItemID]bool{}
	}
	sought := map[stripe.ID]bool{}
	for seq := a.Version.Ref().Seq; seq > 0 && (seq > p.upTo.Seq || len(sought) > 0); seq-- {
		listed := catalog.RecordList{}
		err := a.Store.RecordsEditedBy(seq, func(key catalog.RecordKey, value []byte) {
			if key.Kind == catalog.StripeKind {
				listed.Add(key, value)
			} else if seq > p.upTo.Seq && p.prefixes[string(stripe.ItemPrefix(key))] {
				if e, is := stripe.DecodeExtent(value); is {
					sought[e.Stripe] = true
				}
			}
		})
		for id := range sought {
			if s, found, _ := stripe.Get(listed, id); found { // a list gives no errors
				delete(sought, id)
				for _, shard := range s.Shards {
					p.shards[shard] = true
				}
			}
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("looking for the stripes that have had the items: %w", err)
		}
	}
	p.upTo = a.Version.Ref()
	return nil
}
