package archivetest

import (
	"bytes"
	"errors"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// StoreStripe packs some bytes into a stripe, puts shard i at provider first+i, and lists it all in one change.
// Items that are listed already keep their copies.
func (f *Fixture) StoreStripe(code stripe.Code, first mesh.ProviderID, items ...[]byte) stripetest.Coded {
	return f.StoreCoded(stripetest.Pack(f.T, code, items...), first)
}

// StoreCoded is StoreStripe for a stripe that the test has made itself.
func (f *Fixture) StoreCoded(c stripetest.Coded, first mesh.ProviderID) stripetest.Coded {
	var d catalog.Draft
	var listed []catalog.Item
	stripe.Put(&d, c.Stripe)
	for i, e := range c.Entries {
		stripe.PutLayout(&d, e.Item, c.Layout(i))
		if _, unlisted := f.Listed(e.Item); unlisted != nil {
			listed = append(listed, catalog.Item{ID: e.Item, Size: e.Size})
		}
	}
	check(f.T, f.LoadKey())
	uploader := upload.Uploader{HTTP: f.How.Fetcher.HTTPClient(), Secret: f.Secret}
	defer uploader.HTTP.CloseIdleConnections()
	for i, id := range c.Shards {
		p := first + mesh.ProviderID(i)
		to := f.Version.Providers()[p]
		check(f.T, uploader.Upload(f.T.Context(), to.URL, to.Key, id, c.ShardSize(), bytes.NewReader(c.Bytes[i])))
		listed = append(listed, catalog.Item{ID: id, Size: c.ShardSize(), Holders: []catalog.Holder{{Provider: p}}})
	}
	d.Items = catalog.Sorted(listed...)
	check(f.T, errors.Join(f.Begin(), f.Commit(d), f.Close()))
	return c
}
