package place

import (
	"context"
	"errors"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// ErrCarrier marks the failure of a Carrier itself, which says nothing against the provider.
var ErrCarrier = errors.New("the bytes could not be sent")

// A Carrier uploads an item from another machine, with the headers that permit that. It tells sent of each further part.
type Carrier func(ctx context.Context, url string, permit http.Header, sent func(n int)) error

// SendBy is Send for bytes that another machine has. A nil error is only that machine's word.
func (s *Sender) SendBy(ctx context.Context, to mesh.ProviderID, id mesh.ItemID, size uint64, by Carrier) error {
	return s.sendPatiently(ctx, to, parcel{id: id, size: size, carrier: by})
}

// Secret returns the key that it signs with.
func (s *Sender) Secret() *keys.Secret { return s.c.uploader.Secret }

// ReadWhole reads all of a listed copy. It notes and reports damage, and takes back such a note if the copy is whole.
func (s *Sender) ReadWhole(ctx context.Context, it catalog.Item, holder mesh.ProviderID) error {
	return s.c.verifier.readWhole(ctx, task{item: it}, holder)
}

// Recheck reads a listed copy where another has met damage. It notes and reports what it finds.
func (s *Sender) Recheck(ctx context.Context, it catalog.Item, holder mesh.ProviderID, offset uint64) error {
	return s.c.verifier.recheck(ctx, task{item: it}, holder, offset)
}
