package epoch

import (
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Catalogs gives versions of the catalog by number, as a *catalog.Store does.
type Catalogs interface {
	At(seq uint64) (*catalog.Version, error)
	Header(seq uint64) (*catalog.Header, error)
}

// Input is all that a verdict depends on.
type Input struct {
	Genesis  *mesh.Genesis
	Prev     *verdict.Table // verdict.Origin before the first epoch
	Set      *inputs.Set
	Catalogs Catalogs

	// These may be nil, and change only the time taken. Vouchers spares checking
	// signatures again, and a Draft that follows Prev reading batches again.
	Vouchers *docket.Vouchers
	Draft    *Draft
}
