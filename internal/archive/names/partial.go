package names

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// While a listed head lacks a pack, readers get the names that giving it up would leave. The head of
// those is in partialFile. No edit starts from it, so it is never signed, and the missing pack can still bring the rest.
const partialFile = "partial"

func partialPath(a *archive.Archive) string { return filepath.Join(a.Path(CacheDir), partialFile) }

// incomplete returns the unread heads of which the cache has a part, the one with the longest history first.
func (s *state) incomplete() []*head {
	return slices.DeleteFunc(slices.Clone(s.heads), func(h *head) bool { return !s.isUnread(h) || isComplete(s.archive, h) })
}

func (s *state) isUnread(h *head) bool {
	return slices.ContainsFunc(s.unread, func(m archive.Marker) bool { return m.Head == h.item.ID })
}

// partialBasis returns a hash of all that the partial names are made from. It is the base of their head.
func (s *state) partialBasis() mesh.ItemID {
	ids := slices.Clone(s.current.item.ID[:])
	for _, h := range s.incomplete() {
		for _, p := range h.items() {
			if isCached(s.archive, p) {
				ids = append(ids, p.ID[:]...)
			}
		}
	}
	return content.ID(ids)
}

// partial returns the head of the partial names, or nil if there are none or they are out of date.
func (s *state) partial() (*head, error) {
	if len(s.incomplete()) == 0 {
		return nil, nil
	}
	h, err := readHead(partialPath(s.archive), mesh.ItemID{})
	if h == nil || h.base != s.partialBasis() || !allCached(s.archive, h.packs) {
		return nil, err
	}
	return h, nil
}

// savePartial makes the partial names, if they are needed. The edit must not be used afterwards.
func (e *Edit) savePartial(ctx context.Context) error {
	heads, basis := e.from.incomplete(), e.from.partialBasis()
	if h, err := e.from.partial(); len(heads) == 0 || h != nil || err != nil {
		return err
	}
	for _, h := range heads {
		if _, err := e.takeReadable(ctx, h); err != nil {
			return err
		}
	}
	e.next.base = basis
	if err := e.seal("recover (in part)", sealed.RandomKey()); err != nil {
		return err
	}
	return writeHead(partialPath(e.archive), &e.next)
}

// withReadable is with for a caller that only reads. The current head is that of the partial names, if there are any.
func withReadable(a *archive.Archive, use func(*state) error) error {
	return with(a, func(s *state) error {
		h, err := s.partial()
		if err != nil {
			return err
		} else if h == nil {
			return use(s)
		}
		partial := *s
		partial.current = h
		partial.paths, partial.close = openPaths(a, h)
		defer partial.close()
		return use(&partial)
	})
}
