package duty

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider"
)

// ownRow finds a provider in each verdict by its key, since a daemon is not told its name.
type ownRow struct {
	provider.Standing
	key keys.SignKey
	// absentFrom is the version of the catalog that was last found to lack the key. Proving that takes all rows.
	absentFrom *uint64
}

func (o *ownRow) is(row client.Provider) bool {
	return row.Key == o.key && row.Standing != client.Retired
}

// providerRows is what ownRow needs of a verdict.
type providerRows interface {
	CatalogVersion() uint64
	Provider(context.Context, client.ProviderID) (*client.Provider, error)
	ProviderWithKey(context.Context, keys.SignKey) (*client.Provider, error)
}

func (o *ownRow) update(ctx context.Context, epoch client.Epoch, v providerRows) (err error) {
	var row *client.Provider
	if o.Row != nil {
		row, err = v.Provider(ctx, o.Row.ID)
	}
	if err == nil && (row == nil || !o.is(*row)) {
		row, err = o.search(ctx, v)
	}
	if err == nil {
		o.Standing = provider.Standing{Epoch: epoch, Row: row, Catalog: v.CatalogVersion()}
	}
	return err
}

func (o *ownRow) search(ctx context.Context, v providerRows) (*client.Provider, error) {
	if o.absentFrom != nil && *o.absentFrom == v.CatalogVersion() {
		return nil, nil
	}
	if row, err := v.ProviderWithKey(ctx, o.key); !errors.Is(err, client.ErrNotFound) {
		return row, err
	}
	o.absentFrom = new(v.CatalogVersion())
	return nil, nil
}
