package provider

import (
	"bytes"
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// openSized opens a copy whose length is known to be the item's, and may therefore be told to a reader.
// Any other may be that of a private file, which has taken a hashed one's place. A tree file
// states the size. An item that is too small to have one is verified whole.
func (s *Server) openSized(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	item, release, err := s.config.Store.Open(ctx, id, r)
	if err != nil || item.Size > content.GroupSize {
		return item, release, err
	}
	defer release()
	var data bytes.Buffer
	err = item.Copy(&data, id, content.Range{Length: item.Size})
	return content.Item{Size: item.Size, Data: bytes.NewReader(data.Bytes())}, func() {}, err
}

// openToServe opens a copy for a read, and notes any trouble. A read that cannot be a challenge gets even
// a copy that was cut short or has grown, since the parts of it that verify may be the last.
func (s *Server) openToServe(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	item, release, err := s.openSized(ctx, id, r)
	if err == nil {
		return item, release, nil
	}
	trouble := s.noteTrouble(ctx, id, r, err)
	if errors.Is(trouble, content.ErrMismatch) && storage.GivesWay(r) {
		if size, known := s.trueSize(ctx, id); known && r.Within(size) {
			if item, release, err = s.config.Store.OpenAs(ctx, id, size, r); err == nil {
				return item, release, nil
			}
		}
	}
	return content.Item{}, nil, trouble
}

// trueSize returns the size of a damaged copy's item, by the catalog or else by its tree file.
func (s *Server) trueSize(ctx context.Context, id mesh.ItemID) (size uint64, known bool) {
	if size, known = s.unproved.size(id); known {
		return size, true
	}
	size, err := storage.OrGiveUp(ctx, func() (uint64, error) {
		tree, err := s.config.Store.OpenTree(ctx, id)
		if err != nil {
			return 0, err
		}
		defer tree.Close()
		return content.ReadItemSize(tree)
	})
	return size, err == nil
}
