package remote

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ChangeHeader returns the header of the change that made a trusted version of the catalog.
func (p *Pool) ChangeHeader(ctx context.Context, ref mesh.CatalogRef) (*catalog.Header, error) {
	h, err := Race(ctx, p, Small, func(ctx context.Context, s Server) (*catalog.Header, error) {
		file := &forwardFile{Server: s, name: layout.Change(ref.Seq)}
		defer file.close()
		start, err := file.open(ctx, 0, int64(catalog.HeaderSize))
		if err != nil {
			return nil, err
		}
		return readHeaderOf(ref, start)
	})
	if err != nil {
		return nil, fmt.Errorf("change %d: %w", ref.Seq, err)
	}
	return h, nil
}

func readHeaderOf(ref mesh.CatalogRef, change io.Reader) (*catalog.Header, error) {
	h, err := catalog.ReadHeader(change)
	if err == nil && h.Ref() != ref {
		return nil, errors.New("it belongs to another catalog")
	}
	return h, err
}

// Drops returns the wanted items that a trusted change drops. It reads the change
// whole, and keeps none of it. wanted may be called after Drops has returned.
func (p *Pool) Drops(ctx context.Context, ref mesh.CatalogRef, wanted func(mesh.ItemID) bool) ([]mesh.ItemID, error) {
	dropped, err := Race(ctx, p, Large, func(ctx context.Context, s Server) (dropped []mesh.ItemID, err error) {
		change, err := s.Stream(ctx, layout.Change(ref.Seq))
		if err != nil {
			return nil, err
		}
		defer change.Close()
		h, err := readHeaderOf(ref, change)
		if err != nil {
			return nil, err
		}
		_, err = catalog.ReadEdits(h, change, nil, func(id mesh.ItemID, drops bool) {
			if drops && wanted(id) {
				dropped = append(dropped, id)
			}
		})
		return dropped, err
	})
	if err != nil {
		return nil, fmt.Errorf("change %d: %w", ref.Seq, err)
	}
	return dropped, nil
}
