package duty

import (
	"context"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

type oneProvider struct {
	row      client.Provider
	catalog  uint64
	searches int
}

func (p *oneProvider) CatalogVersion() uint64 { return p.catalog }

func (p *oneProvider) Provider(context.Context, client.ProviderID) (*client.Provider, error) {
	return &p.row, nil
}

func (p *oneProvider) ProviderWithKey(_ context.Context, key keys.SignKey) (*client.Provider, error) {
	if p.searches++; key != p.row.Key {
		return nil, client.ErrNotFound
	}
	return &p.row, nil
}

func TestADaemonFindsItsNewKeyInTheVerdictThatAdoptsIt(t *testing.T) {
	own, listed := ownRow{key: keys.SignKey{2}}, &oneProvider{row: client.Provider{Key: keys.SignKey{1}}}
	for epoch := range client.Epoch(6) {
		if epoch == 3 {
			listed.row.Key, listed.catalog = own.key, 1
		}
		if err := own.update(t.Context(), epoch, listed); err != nil || (own.Row != nil) != (epoch >= 3) {
			t.Fatalf("epoch %d: row %v, %v", epoch, own.Row, err)
		}
	}
	if listed.searches != 2 {
		t.Errorf("%d whole verdicts were searched", listed.searches)
	}
}
