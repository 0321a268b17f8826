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
type state struct {
	archive *archive.Archive
	// files are those that the cache had, before any head was read.
	files []string
	// listed is the ID of the catalog's newest snapshot, or zero if it has none.
	listed mesh.Hash
	// base is the catalog's head. If the catalog has none, or the folder has not opened it, base is the longest history in the cache.
	// Such is one that the converter has made, or that an archive has brought along when it started again.
	base *head
	// drafts are all that the cache has, in the order in which the user made them.
	drafts []*head
	// unsigned are the drafts that continue base, each the one before. current is the last of them, or else base.
	unsigned []*head
	current  *head
	// old is nil unless the only names are those of an earlier release. base and current then describe them.
	old *oldNames

	paths nametree.Tree // of current
}

func load(a *archive.Archive) (*state, error) {
	for version := a.Version; ; {
		s, err := loadAt(a, version)
		if err != nil || !s.isUnread() && s.old == nil {
			return s, err
		}
		// Another command may have signed a newer head, and deleted this version's.
		now, err := archive.OpenEmpty(a.Dir, a.KeyPath)
		if err != nil || now.Version == nil || now.HoldNewest() != nil || now.Version.Ref() == version.Ref() {
			return s, nil //nolint:nilerr // the first look stands
		}
		version = now.Version
	}
}

func loadAt(a *archive.Archive, version *catalog.Version) (s *state, err error) {
	s = &state{archive: a}
	if s.listed, _, err = listedHead(version); err != nil {
		return nil, err
	}
	if s.files, err = cachedFiles(a); err != nil {
		return nil, err
	}
	if s.drafts, err = loadHeadsIn(a, s.files, draftSuffix); err != nil {
		return nil, err
	}
	slices.SortStableFunc(s.drafts, func(x, y *head) int { return cmp.Compare(x.draft.order, y.draft.order) })
	if s.base, err = s.findBase(); err != nil {
		return nil, err
	}
	if !version.Charter().Tagged() { // whatever is converted is from an upgrade that has been set aside
		s.base, s.drafts = new(head), nil
	}
	s.current = s.base
	for _, h := range s.drafts {
		if len(h.snapshots) != len(s.current.snapshots)+1 || !h.extends(s.current) {
			continue
		}
		if holds, err := h.draft.stillHolds(a.Store, version); err != nil {
			return nil, err
		} else if holds {
			s.unsigned, s.current = append(s.unsigned, h), h
		}
	}
	if s.listed == (mesh.Hash{}) && s.current.isEmpty() {
		if s.old, err = loadOld(a, version); err != nil {
			return nil, err
		} else if s.old != nil {
			s.base, s.current = s.old.readable, s.old.readable
		}
	}
	s.paths = openPaths(a, s.current)
	return s, nil
}

func (s *state) findBase() (*head, error) {
	if i := slices.IndexFunc(s.drafts, func(h *head) bool { return h.newest().ID == s.listed }); i >= 0 {
		return s.drafts[i], nil
	}
	if h, err := loadHead(s.archive, s.listed, headSuffix); h != nil || err != nil {
		return h, err
	}
	heads, err := loadHeads(s.archive, headSuffix)
	for _, h := range s.drafts {
		if isOtherChain(s.archive, h.chain) {
			heads = append(heads, h)
		}
	}
	return longest(heads), err
}

// isUnread reports whether the catalog has a head that the folder has not opened.
func (s *state) isUnread() bool { return s.listed != (mesh.Hash{}) && s.listed != s.base.newest().ID }

// signed returns the catalog's head, or the zero head if it has none.
func (s *state) signed() *head {
	if s.listed == (mesh.Hash{}) {
		return new(head)
	}
	return s.base
}

// hasUnsigned reports whether the folder has snapshots that continue the catalog's.
func (s *state) hasUnsigned() bool {
	return s.old == nil && s.current.newest().ID != s.signed().newest().ID
}

// displaced returns the drafts that the current history lacks, since it has gone another way.
func (s *state) displaced() []*head {
	return slices.DeleteFunc(slices.Clone(s.drafts), func(h *head) bool {
		return s.current.includes(h.newest()) || isOtherChain(s.archive, h.chain)
	})
}

// openPaths returns the newest tree of paths of a head in the cache.
func openPaths(a *archive.Archive, h *head) nametree.Tree {
	return treeIn(a, h.log(), h.newest().paths, h.top)
}

// treeIn returns a tree in a log of the cache. top is empty, or a copy of its root node.
func treeIn(a *archive.Archive, log nametree.Packs, root nametree.Ref, top []byte) nametree.Tree {
	read := logReader(a, log)
	return nametree.Tree{Root: root, Cache: new(nametree.Cache), Read: func(into []byte, offset uint64) error {
		if offset == root.Offset && len(into) == len(top) {
			copy(into, top)
			return nil
		}
		return read(into, offset)
	}}
}

// A loader is with or withKnown.
type loader func(*archive.Archive, func(*state) error) error

// with calls use with the state that has the catalog's head, which it opens if the folder has not.
// It fails with ErrUnreadNames if it cannot, unless the user has accepted stale names.
func with(a *archive.Archive, use func(*state) error) error {
	s, err := load(a)
	if err == nil && s.isUnread() && !a.AcceptsStale {
		s, err = loadOpened(a)
	}
	if err != nil {
		return err
	}
	return withAdvice(use(s))
}

// withKnown calls use with what the folder has read, which may be older than the catalog's head; see isUnread.
func withKnown(a *archive.Archive, use func(*state) error) error {
	s, err := load(a)
	if err != nil {
		return err
	}
	return withAdvice(use(s))
}

// Identify returns the ID of the snapshot that commands read, or zero if there is none. It changes with every edit.
func Identify(a *archive.Archive) (id mesh.Hash, err error) {
	err = withKnown(a, func(s *state) error {
		id = s.current.newest().ID
		return nil
	})
	return id, err
}

// chainOf returns the root of the archive's first change. It is zero if that
// cannot be read, which must not keep the names from being read.
func chainOf(a *archive.Archive) (root mesh.Hash) {
	if first, err := a.Store.Header(1); err == nil {
		root = first.Ref().Root
	}
	return root
}

// isOtherChain reports whether names were written under another chain, as those are that an archive brings when it starts again.
func isOtherChain(a *archive.Archive, chain mesh.Hash) bool {
	ours, unknown := chainOf(a), mesh.Hash{}
	return chain != ours && chain != unknown && ours != unknown
}
