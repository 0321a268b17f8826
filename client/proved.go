package client

import (
	"context"
	"fmt"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
)

// These bound provedItems to some megabytes each.
const maxProvedItems, maxProvedStripes = 4096, 256

// provedItems remembers what verdicts have proved of the items and stripes that were read last. So many
// reads of one item, as in ranges, ask the auditors only once a verdict, and the items of one stripe share its proof.
// Callers share the results, and must not change them.
type provedItems struct {
	items   *lru.Cache[provedKey[ItemID], *Item]
	stripes *lru.Cache[provedKey[StripeID], *Stripe]
	// stripesBy is the last verdict that has proved a stripe.
	stripesBy *atomic.Pointer[Hash]
	// record is the last that came with a shortcut.
	record *atomic.Pointer[provedRecord]
}

type provedRecord struct {
	provedKey[RecordKey]
	proof []byte
}

type provedKey[ID any] struct {
	verdict Hash
	id      ID
}

func newProvedItems() provedItems {
	items, _ := lru.New[provedKey[ItemID], *Item](maxProvedItems) // it fails only for a size under 1
	stripes, _ := lru.New[provedKey[StripeID], *Stripe](maxProvedStripes)
	return provedItems{items, stripes, new(atomic.Pointer[Hash]), new(atomic.Pointer[provedRecord])}
}

// item is v.Item, with the field Direct in place of Stripes.
func (p provedItems) item(ctx context.Context, v *Verdict, id ItemID) (*Item, error) {
	key := provedKey[ItemID]{v.Root, id}
	if item, known := p.items.Get(key); known {
		return item, nil
	}
	item, err := v.locate(ctx, AskRead, id)
	if err == nil {
		p.items.Add(key, item)
	}
	return item, err
}

// remember keeps the answer to a shortcut's question.
func (p provedItems) remember(v *Verdict, a *Answer) {
	if a.Question.Kind == AskRead {
		p.items.Add(provedKey[ItemID]{v.Root, a.Question.Item}, a.Item)
	} else {
		p.record.Store(&provedRecord{provedKey[RecordKey]{v.Root, a.Question.Record}, a.RecordProof})
	}
}

// prove is v.Item, without the field Stripes. A first coded item takes one question. Later ones are asked for
// without their stripes, which are most of a proof and may be known.
func (p provedItems) prove(ctx context.Context, v *Verdict, id ItemID) (*Item, error) {
	kind := AskLocation
	if by := p.stripesBy.Load(); by != nil && *by == v.Root {
		kind = AskLayout
	}
	item, err := v.locate(ctx, kind, id)
	if err != nil {
		return nil, err
	}
	for _, s := range item.Stripes {
		p.keep(v, s)
	}
	item.Stripes = nil
	return item, nil
}

func (p provedItems) stripe(ctx context.Context, v *Verdict, id StripeID) (*Stripe, error) {
	if s, known := p.stripes.Get(provedKey[StripeID]{v.Root, id}); known {
		return s, nil
	}
	s, err := find(ctx, v, Question{Kind: AskStripe, Stripe: id}, fmt.Sprint("stripe ", id), func(a *Answer) *Stripe { return a.Stripe })
	if err == nil {
		p.keep(v, s)
	}
	return s, err
}

func (p provedItems) keep(v *Verdict, s *Stripe) {
	root := v.Root
	p.stripes.Add(provedKey[StripeID]{root, s.ID}, s)
	p.stripesBy.Store(&root)
}
