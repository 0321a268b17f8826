package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// RivalName returns the name of a change's file in the folder "rivals".
func RivalName(ref mesh.CatalogRef) string { return fmt.Sprintf("%d-%s", ref.Seq, ref.Root.Short()) }

// RivalNames returns the RivalName of each change that has ever been displaced here. Some may have come back since.
func (s *Store) RivalNames() (names []string, err error) {
	files, err := os.ReadDir(filepath.Join(s.dir, rivalsDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, f := range files {
		names = append(names, f.Name())
	}
	return names, err
}

// KeepRival fetches a change into the folder "rivals", where Fetch finds it, and displaces nothing.
// admit may refuse the change by the start of its body, before the rest is read.
func (s *Store) KeepRival(ctx context.Context, ref mesh.CatalogRef, open Source, admit func(*Header, io.Reader) error) error {
	return open.read(ctx, ref, func(h *Header, body io.Reader) error {
		var start bytes.Buffer
		if err := admit(h, io.TeeReader(body, &start)); err != nil {
			return err
		}
		st, err := s.stage()
		if err != nil {
			return err
		}
		defer st.discard()
		if err := cmp.Or(spool(st.change, h, io.MultiReader(&start, body)), durable.MkdirAll(filepath.Join(s.dir, rivalsDir))); err != nil {
			return err
		}
		return install(st.change, s.rivalPath(ref))
	})
}

// DisplacedHeader returns the header of a change that was displaced here.
func (s *Store) DisplacedHeader(ref mesh.CatalogRef) (found *Header, err error) {
	err = s.rival(ref).read(context.Background(), ref, func(h *Header, _ io.Reader) error { found = h; return nil })
	return found, err
}

// LastShared returns the last change of the store's chain that a change is, or descends from.
// It follows the changes that were displaced here, and returns zero if one of those cannot be read.
func (s *Store) LastShared(ref mesh.CatalogRef) (mesh.CatalogRef, error) {
	return s.walkBack(ref, func(*Header, io.Reader) error { return nil })
}

// walkBack is LastShared, which passes each displaced change to use. It returns zero if use fails.
func (s *Store) walkBack(ref mesh.CatalogRef, use func(*Header, io.Reader) error) (mesh.CatalogRef, error) {
	for ; ref.Seq > 0; ref.Seq-- {
		if err := s.Expect(ref); !errors.Is(err, ErrConflict) && !errors.Is(err, ErrUnknown) {
			return ref, err
		}
		unread := s.rival(ref).read(context.Background(), ref, func(h *Header, body io.Reader) error {
			ref.Root = h.Prev
			return use(h, body)
		})
		if unread != nil {
			break
		}
	}
	return mesh.CatalogRef{}, nil
}

// ReadDisplaced is LastShared, which also reads the displaced changes, newest first. begin hears of each before it is read,
// charter of each that sets a charter, others of providers and records, and item of each item that one lists.
func (s *Store) ReadDisplaced(ref mesh.CatalogRef, begin func(mesh.CatalogRef), charter func(), others Visitor, item func(Item)) (mesh.CatalogRef, error) {
	return s.walkBack(ref, func(h *Header, body io.Reader) error {
		begin(h.Ref())
		var malformed error
		changed, err := readRecords(h, body, others, func(id mesh.ItemID, value []byte) {
			if len(value) > 0 {
				var it Item
				malformed = cmp.Or(malformed, it.decode(id, value))
				item(it)
			}
		})
		if changed != nil {
			charter()
		}
		return cmp.Or(err, malformed)
	})
}
