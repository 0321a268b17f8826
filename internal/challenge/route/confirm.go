package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var errServed = errors.New("it is served")

// Confirm returns nil if a provider's listed address agrees with an admission or a withdrawal on some
// of its items. It asks for the last byte of all of them at once.
func (n *Network) Confirm(ctx context.Context, charter *mesh.Charter, listed *catalog.Provider, a *batch.Admission, items []catalog.Item) error {
	var reads errgroup.Group
	fetcher := n.Fetcher(charter.Params.AnswerTime()).Testing(a)
	for _, item := range items {
		reads.Go(func() error {
			length := min(item.Size, 1)
			_, _, err := fetcher.Challenge(ctx, sourceAt(listed), item.ID, item.Size, item.Size-length, length)
			if testOutcome(a, err) != a.Expects() {
				return fmt.Errorf("item %v: %w", item.ID, cmp.Or(err, errServed))
			}
			return nil
		})
	}
	return reads.Wait()
}

// testOutcome returns what the address says of a copy, given the error of a read that tests an admission.
// Silence says nothing. Nor does a 404 with neither a daemon's header nor its text, which a tunnel may have sent.
// The text is enough here, though not in a challenge, because the provider has signed the admission.
func testOutcome(a *batch.Admission, err error) mesh.Outcome {
	disowned := errors.Is(err, fetch.ErrDisowned)
	switch {
	case disowned && a.Expects() == mesh.BadData:
		return mesh.Pass
	case disowned, errors.Is(err, fetch.ErrUnnamedMissing):
		return mesh.BadData
	}
	return fetch.OutcomeOf(err)
}
