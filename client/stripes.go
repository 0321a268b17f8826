package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

type (
	// StripeID names a stripe.
	StripeID = stripe.ID
	// Stripe is a stripe's code, and the verdict on each of its shards. Its method Margin says how many more may fail.
	Stripe = proof.StripeVerdict
)

// Kinds of question about stripes, each with the field of Question that it uses. They need Verdict.HasRecords.
const (
	AskLocation = proof.Location // Item
	AskLayout   = proof.Layout   // Item
	AskRead     = proof.Read     // Item
	AskStripe   = proof.Stripe   // Stripe
)

// ErrTooFewShards means that some part of a stripe could be read from fewer shards than its code needs.
var ErrTooFewShards = shards.ErrTooFew

// stripesAtOnce bounds the questions for the stripes of one huge item.
const stripesAtOnce = 4

// Stripe returns a stripe and the verdict on each shard, or ErrNotFound. Callers share the result, and must not change it.
func (v *Verdict) Stripe(ctx context.Context, id StripeID) (*Stripe, error) {
	return v.client.proved.stripe(ctx, v, id)
}

// locate returns an item with its layouts. If kind is AskLocation, it has their first stripes too.
func (v *Verdict) locate(ctx context.Context, kind QuestionKind, id ItemID) (*Item, error) {
	ask := func(kind QuestionKind) (*Item, error) {
		return find(ctx, v, Question{Kind: kind, Item: id}, fmt.Sprint("item ", id), func(a *Answer) *Item { return a.Item })
	}
	if tagged, err := v.HasRecords(ctx); err != nil {
		return nil, err
	} else if !tagged {
		return ask(AskItem)
	}
	item, err := ask(kind)
	if refusal, ok := errors.AsType[*remote.StatusError](err); errors.Is(err, merkle.ErrTooLarge) || ok && refusal.Code == http.StatusUnprocessableEntity {
		// It has thousands of extents, or someone has listed thousands of false layouts.
		if item, err = ask(AskItem); err == nil {
			item.Layouts, err = stripe.Layouts(v.Records(ctx), id, item.Size)
		}
	}
	return item, err
}

// withStripes returns a copy of an item that has all those of its stripes which the verdict lists.
func (v *Verdict) withStripes(ctx context.Context, item *Item) (*Item, error) {
	whole, ids := *item, item.StripeIDs()
	if len(ids) == 0 {
		return &whole, nil
	}
	whole.Stripes = make([]*Stripe, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(stripesAtOnce)
	for i, id := range ids {
		group.Go(func() (err error) {
			if whole.Stripes[i], err = v.Stripe(ctx, id); errors.Is(err, ErrNotFound) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	whole.Stripes = slices.DeleteFunc(whole.Stripes, func(s *Stripe) bool { return s == nil })
	return &whole, nil
}
