package proof

import (
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// LocationStripes is how many of an item's stripes the answer to a Location question has. Any others take a Stripe question each.
const LocationStripes = 4

// SmallItem is the size up to which the answer to a Read question has the item's shards. They are at most 17.
const SmallItem = 1<<20 - 1<<14

// StripeVerdict is a stripe with the verdict on each of its shards.
type StripeVerdict struct {
	ID       stripe.ID     `json:"id"`
	Code     stripe.Code   `json:"code"`
	Length   uint64        `json:"length"`
	Contents mesh.Hash     `json:"contents"`
	Shards   []ItemVerdict `json:"shards"` // the data shards first
}

// Stripe returns the stripe as the catalog lists it.
func (s *StripeVerdict) Stripe() stripe.Stripe {
	listed := stripe.Stripe{Code: s.Code, Length: s.Length, Contents: s.Contents, Shards: make([]mesh.ItemID, len(s.Shards))}
	for i, shard := range s.Shards {
		listed.Shards[i] = shard.ID
	}
	return listed
}

// Passing counts the shards that have a passing holder. A disputed one does not count.
func (s *StripeVerdict) Passing() (n int) {
	for _, shard := range s.Shards {
		if slices.ContainsFunc(shard.Holders, func(h Holder) bool { return h.Status.Passes() && h.Status != Disputed }) {
			n++
		}
	}
	return n
}

// Margin returns how many more shards can fail while k still pass. It is negative if fewer do.
func (s *StripeVerdict) Margin() int { return s.Passing() - s.Code.K }

// StripeIDs returns the stripes that the item's layouts name, each once, in order.
func (it *ItemVerdict) StripeIDs() []stripe.ID { return stripesOf(it.Layouts) }

func stripesOf(layouts []stripe.Layout) (ids []stripe.ID) {
	seen := map[stripe.ID]bool{}
	for _, e := range slices.Concat(layouts...) {
		if !seen[e.Stripe] {
			ids, seen[e.Stripe] = append(ids, e.Stripe), true
		}
	}
	return ids
}

// Margin returns that of the weakest stripe in the item's best layout. It returns
// false if Stripes does not have all the stripes of any layout.
func (it *ItemVerdict) Margin() (best int, coded bool) {
	margins := map[stripe.ID]int{}
	for _, s := range it.Stripes {
		margins[s.ID] = s.Margin()
	}
	for _, layout := range it.Layouts {
		least, whole := stripe.MaxShards, true
		for _, e := range layout {
			margin, listed := margins[e.Stripe]
			least, whole = min(least, margin), whole && listed
		}
		if whole && (!coded || least > best) {
			best, coded = least, true
		}
	}
	return best, coded
}

// A lookup reads what a question about stripes needs of the catalog. Prover and verifier
// run the same one, so the proof is just the catalog's proofs in the order in which they are asked for.
type lookup struct {
	records catalog.RecordReader
	// items returns those of some items that are listed, and a zero Item for each other.
	items func([]mesh.ItemID) ([]catalog.Item, error)

	item    *catalog.Item // nil if it is not listed
	layouts []stripe.Layout
	stripes []listedStripe
}

type listedStripe struct {
	stripe.Stripe
	shards []catalog.Item
}

func (l *lookup) run(q Question) error {
	if q.Kind == Stripe {
		return l.addStripe(q.Stripe)
	}
	found, err := l.items([]mesh.ItemID{q.Item})
	if err != nil || found[0].ID != q.Item || q.Item == (mesh.ItemID{}) {
		return err
	}
	l.item = &found[0]
	if l.layouts, err = stripe.Layouts(l.records, q.Item, l.item.Size); err != nil || q.Kind == Layout {
		return err
	}
	if q.Kind == Read {
		return l.addDirect()
	}
	ids := stripesOf(l.layouts)
	for _, id := range ids[:min(len(ids), LocationStripes)] {
		if err := l.addStripe(id); err != nil {
			return err
		}
	}
	return nil
}

func (l *lookup) addStripe(id stripe.ID) error {
	s, found, err := stripe.Get(l.records, id)
	if !found || err != nil {
		return err
	}
	shards, err := l.items(s.Shards)
	l.stripes = append(l.stripes, listedStripe{s, shards})
	return err
}

// addDirect adds the stripe of a small item, and of its shards only those that have the item's bytes.
func (l *lookup) addDirect() error {
	if len(l.layouts) == 0 || len(l.layouts[0]) != 1 || l.item.Size > SmallItem {
		return nil
	}
	extent := l.layouts[0][0]
	s, found, err := stripe.Get(l.records, extent.Stripe)
	if !found || err != nil {
		return err
	}
	indexes := s.Code.DataShards(extent.Offset, stripe.StoredSize(l.item.Size))
	ids := make([]mesh.ItemID, len(indexes))
	for i, index := range indexes {
		ids[i] = s.Shards[index]
	}
	listed, err := l.items(ids)
	shards := make([]catalog.Item, len(s.Shards))
	for i, shard := range listed {
		shards[indexes[i]] = shard
	}
	l.stripes = append(l.stripes, listedStripe{s, shards})
	return err
}

// located returns what the table must prove for a question about stripes, and the catalog's proofs.
func (f Files) located(q Question) (queries []verdict.Query, attached []byte, _ error) {
	ref := f.Table.After.Catalog
	prover, err := f.Catalog(ref)
	if err != nil {
		return nil, nil, err
	}
	var w wire.Writer
	attach := func(proof []byte, err error) ([]byte, error) {
		if w.Bytes(proof); len(w.Buf) > merkle.MaxProofBytes {
			return nil, merkle.ErrTooLarge
		}
		return proof, err
	}
	l := lookup{records: catalog.RecordProofs{Root: ref.Root, Prove: func(key catalog.RecordKey) ([]byte, error) { return attach(prover.ProveRecord(key)) }}}
	l.items = func(ids []mesh.ItemID) ([]catalog.Item, error) {
		if f.AheadItems != nil && len(ids) > 1 {
			f.AheadItems(prover, ids)
		}
		items := make([]catalog.Item, len(ids))
		for i, id := range ids {
			listing, err := attach(prover.ProveItem(id))
			if err != nil {
				return nil, err
			}
			item, found, err := catalog.ClaimedItem(id, listing)
			if err != nil {
				return nil, err
			} else if found {
				items[i], queries = item, append(queries, itemQueries(item)...)
				f.tellHolders(item)
			}
		}
		return items, nil
	}
	err = l.run(q)
	return queries, w.Buf, err
}

func (f Files) tellHolders(item catalog.Item) {
	if f.Holding == nil {
		return
	}
	for _, h := range item.Holders {
		f.Holding(h.Provider)
	}
}

// located fills in the answer to a question about stripes.
func (v Verifier) located(a *Answer, table verdict.Reader, attached []byte) error {
	root, r := v.Header.After.Catalog.Root, wire.NewReader("catalog proofs", attached)
	next := func() ([]byte, error) {
		if r.Left() == 0 {
			return nil, errors.New("the proof lacks a part of the catalog")
		}
		return r.Bytes(catalog.MaxProof), nil
	}
	l := lookup{records: catalog.RecordProofs{Root: root, Prove: func(catalog.RecordKey) ([]byte, error) { return next() }}}
	l.items = func(ids []mesh.ItemID) ([]catalog.Item, error) {
		items := make([]catalog.Item, len(ids))
		for i, id := range ids {
			listing, err := next()
			if err != nil {
				return nil, err
			}
			if items[i], _, err = catalog.VerifyItem(root, id, listing); err != nil {
				return nil, err
			}
		}
		return items, nil
	}
	if err := l.run(a.Question); err != nil {
		return err
	}
	if err := r.Close(); err != nil {
		return err
	}
	stripes, err := v.judgeStripes(table, l.stripes)
	switch {
	case err != nil:
	case l.item != nil:
		if a.Item, err = v.judge(table, *l.item); err != nil {
			return err
		}
		a.Item.Layouts = l.layouts
		if a.Question.Kind != Read {
			a.Item.Stripes = stripes
		} else if len(stripes) > 0 {
			a.Item.Direct = stripes[0]
		}
	case len(stripes) > 0:
		a.Stripe = stripes[0]
	}
	return err
}

func (v Verifier) judgeStripes(table verdict.Reader, listed []listedStripe) (stripes []*StripeVerdict, _ error) {
	for _, s := range listed {
		judged := &StripeVerdict{ID: s.ID(), Code: s.Code, Length: s.Length, Contents: s.Contents, Shards: make([]ItemVerdict, len(s.Shards))}
		for i, id := range s.Shards {
			judged.Shards[i] = ItemVerdict{ID: id, Size: s.ShardSize(), Holders: []Holder{}}
			if s.shards[i].Size != s.ShardSize() { // it is not listed, or not as this shard
				continue
			}
			shard, err := v.judge(table, s.shards[i])
			if err != nil {
				return nil, err
			}
			judged.Shards[i] = *shard
		}
		stripes = append(stripes, judged)
	}
	return stripes, nil
}
