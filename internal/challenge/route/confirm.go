package route

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ConfirmLost returns nil if a provider's listed address calls each item missing or damaged. Silence
// confirms nothing. Nor does a 404 with neither a daemon's header nor its text, which a tunnel may have sent.
// The text is enough here, though not in a challenge, because the provider has signed that the items are lost.
func (n *Network) ConfirmLost(ctx context.Context, charter *mesh.Charter, listed *catalog.Provider, items []catalog.Item) error {
	return n.challengeAll(ctx, charter, listed, items, func(err error) error {
		switch {
		case err == nil:
			return errors.New("it is served")
		case fetch.OutcomeOf(err) == mesh.BadData || errors.Is(err, fetch.ErrUnnamedMissing):
			return nil
		}
		return err
	})
}

// ConfirmServed returns nil if a provider's listed address passes a challenge of each item.
func (n *Network) ConfirmServed(ctx context.Context, charter *mesh.Charter, listed *catalog.Provider, items []catalog.Item) error {
	return n.challengeAll(ctx, charter, listed, items, func(err error) error { return err })
}

// challengeAll asks for the last byte of all items at once, and returns the first error that judge makes of a result.
func (n *Network) challengeAll(ctx context.Context, charter *mesh.Charter, listed *catalog.Provider, items []catalog.Item, judge func(error) error) error {
	var reads errgroup.Group
	for _, item := range items {
		reads.Go(func() error {
			length := min(item.Size, 1)
			_, _, err := n.Fetcher(charter.Params.AnswerTime()).Challenge(ctx, sourceAt(listed), item.ID, item.Size, item.Size-length, length)
			if err = judge(err); err != nil {
				return fmt.Errorf("item %v: %w", item.ID, err)
			}
			return nil
		})
	}
	return reads.Wait()
}
