package catalog

import (
	"context"
	"errors"
	"io"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// LastShared returns the last change of the store's chain that a change is, or descends from.
// It follows the changes that were displaced here, and returns zero if one of those cannot be read.
func (s *Store) LastShared(ref mesh.CatalogRef) (mesh.CatalogRef, error) {
	for ; ref.Seq > 0; ref.Seq-- {
		if err := s.Expect(ref); !errors.Is(err, ErrConflict) && !errors.Is(err, ErrUnknown) {
			return ref, err
		}
		if s.rival(ref).read(context.Background(), ref, func(h *Header, _ io.Reader) error { ref.Root = h.Prev; return nil }) != nil {
			break
		}
	}
	return mesh.CatalogRef{}, nil
}
