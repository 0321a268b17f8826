package names

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A state is what the catalog and the cache say of the names at one moment.
//
// Usually the catalog lists one head, and the cache has it. The catalog lists more until the newest
// has its copies, and after a folder has edited the names while it could not read the newest.
type state struct {
	archive *archive.Archive
	markers []archive.Marker // newest first
	heads   []*head          // all that the cache has
	// signed is the listed head that edits continue. It is the zero head if the cache has none complete.
	signed *head
	// current is the head that commands read: signed, or a draft that continues it. Without
	// a signed head it is any in the cache, as after starting again.
	current *head
	// unread are the listed heads whose names current lacks.
	unread []archive.Marker

	paths nametree.Tree // of current
	close func()
}

func load(a *archive.Archive) (*state, error) {
	for version := a.Version; ; {
		s, err := loadAt(a, version)
		if err != nil || len(s.unread) == 0 && isComplete(a, s.current) {
			return s, err
		}
		// Another command may have signed a newer head, and deleted this version's.
		now, err := archive.OpenEmpty(a.Dir, a.KeyPath)
		if err != nil || now.Version == nil || now.HoldNewest() != nil || now.Version.Ref() == version.Ref() {
			return s, nil //nolint:nilerr // the first look stands
		}
		s.close()
		version = now.Version
	}
}

func loadAt(a *archive.Archive, version *catalog.Version) (s *state, err error) {
	s = &state{archive: a}
	if s.markers, err = archive.FindMarkers(version); err != nil {
		return nil, err
	}
	if s.heads, err = cachedHeads(a); err != nil {
		return nil, err
	}
	complete := slices.DeleteFunc(slices.Clone(s.heads), func(h *head) bool { return !isComplete(a, h) })
	first := func(suits func(*head) bool) *head {
		if i := slices.IndexFunc(complete, suits); i >= 0 {
			return complete[i]
		}
		return nil
	}
	if s.signed = first(s.lists); s.signed != nil {
		s.current = cmp.Or(first(func(h *head) bool { return h.draft && h.base == s.signed.item.ID }), s.signed)
	} else {
		s.signed = new(head)
		s.current = cmp.Or(first(func(*head) bool { return true }), s.signed)
	}
	for _, m := range s.markers {
		// A head that was set aside lacks the names of drops that the catalog never made, so the listed one is needed too.
		if !s.accountsFor(m.Head) || s.signed.number == 0 && isInMesh(version, m.Head) {
			s.unread = append(s.unread, m)
		}
	}
	s.paths, s.close = openPaths(a, s.current)
	return s, nil
}

// openPaths returns the tree of paths of a head in the cache, and what closes it.
func openPaths(a *archive.Archive, h *head) (nametree.Tree, func()) {
	read, closeLog := cachedLog(a, h.packs)
	return nametree.Tree{Root: h.paths, Cache: new(nametree.Cache), Read: func(into []byte, offset uint64) error {
		if offset == h.paths.Offset && len(into) == len(h.top) {
			copy(into, h.top)
			return nil
		}
		return read(into, offset)
	}}, closeLog
}

func (s *state) lists(h *head) bool {
	return slices.ContainsFunc(s.markers, func(m archive.Marker) bool { return m.Head == h.item.ID })
}

// accountsFor reports whether an item is the current head, or one that it replaces.
func (s *state) accountsFor(id mesh.ItemID) bool {
	return id == s.current.item.ID || slices.Contains(s.current.replaces, id)
}

// includes reports whether the current head descends from a snapshot, or has taken in its names.
func (s *state) includes(key string) (bool, error) {
	record, err := s.paths.At(s.current.history).Get(key)
	return record != nil, err
}

// cached returns the head with an ID, or nil if the cache lacks it.
func (s *state) cached(id mesh.ItemID) *head {
	if i := slices.IndexFunc(s.heads, func(h *head) bool { return h.item.ID == id }); i >= 0 {
		return s.heads[i]
	}
	return nil
}

// with calls use with the present state.
func with(a *archive.Archive, use func(*state) error) error {
	s, err := load(a)
	if err != nil {
		return err
	}
	defer s.close()
	return withAdvice(use(s))
}

// Identify returns the ID of the head that commands read, or zero if there is none. It changes with every edit.
func Identify(a *archive.Archive) (id mesh.ItemID, err error) {
	err = with(a, func(s *state) error { id = s.current.item.ID; return nil })
	return id, err
}
