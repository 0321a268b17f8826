package names

import (
	"bytes"
	"encoding/binary"
	"errors"
	slashed "path"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A scope says for which paths a finished import or a drop speaks: a path in it that the snapshot
// lacks was not there. The history keeps it in a key, after that of its snapshot, so it goes along when histories are joined.
type scope struct {
	key    string
	root   string
	unseen []string        // paths at and under which the import may have missed something
	began  int64           // in nanoseconds since 1970
	after  mesh.CatalogRef // the folder's newest change then
	// rival means that the archive's chain lacks that change. Then after is the last that the two share, or zero if that is not known.
	rival bool
}

// number returns that of the scope's snapshot.
func (s scope) number() uint64 { return binary.BigEndian.Uint64([]byte(s.key)) }

// snapshot returns the history key of the scope's snapshot.
func (s scope) snapshot() string { return s.key[:snapshotKeyLength] }

// decodeScope reports whether a record of a history is a scope.
func decodeScope(key string, record []byte) (s scope, is bool, err error) {
	if s.key = key; !bytes.Equal(record, present) || len(key) <= snapshotKeyLength || s.number() == 0 {
		return s, false, nil
	}
	r := wire.NewReader("scope of a snapshot", []byte(key[snapshotKeyLength:]))
	s.began, s.after.Seq = int64(r.Uint()), r.Uint()
	r.Fixed(s.after.Root[:])
	for s.root = string(r.Bytes(len(key))); r.Left() > 0 && r.Err() == nil; {
		s.unseen = append(s.unseen, string(r.Bytes(len(key))))
	}
	return s, true, r.Close()
}

// scopes returns those of the view's snapshot and of the ones before it, oldest first.
func (v View) scopes() (all []scope, err error) {
	err = v.history.ScanPrefix("", func(key string, record []byte) error {
		s, is, err := decodeScope(key, record)
		if is && (v.number == 0 || s.number() <= v.number) {
			all = append(all, s)
		}
		return err
	})
	return all, err
}

// maxScopePaths bounds the paths in the scopes of one snapshot.
const maxScopePaths = 1000

var snapshotKeyLength = len(new(head).key())

// NoteImport records that the edit has all that there is under root, except at and under some paths.
func (e *Edit) NoteImport(root string, unseen []string, began int64) {
	if e.isEmpty() && !errors.Is(e.View().CheckWhole(root), ErrNamesLost) || len(unseen) > maxScopePaths {
		return
	}
	after, w := e.archive.Version.Ref(), wire.Writer{Buf: []byte(e.next.key())}
	w.Uint(uint64(began))
	w.Uint(after.Seq)
	w.Fixed(after.Root[:])
	for _, path := range append([]string{root}, unseen...) {
		w.Bytes([]byte(path))
	}
	e.taken = append(e.taken, string(w.Buf))
}

// noteDrop records the paths that a drop was given.
func (e *Edit) noteDrop(names []string) {
	for _, name := range names[:min(len(names), maxScopePaths)] {
		_, notID := mesh.ParseItemID(name)
		if path, err := Absolute(name); err == nil && notID != nil {
			e.NoteImport(path, nil, e.archive.Now().UnixNano())
		}
	}
}

// scopes are those that one of two histories has and the other lacks, by their roots.
type scopes map[string][]scope

// add takes in a record of a history, if it is a scope.
func (all scopes) add(a *archive.Archive, key string, record []byte) error {
	s, is, err := decodeScope(key, record)
	if !is || err != nil {
		return err
	}
	shared, err := a.Store.LastShared(s.after)
	s.after, s.rival = shared, shared != s.after
	all[s.root] = append(all[s.root], s)
	return err
}

// covers reports whether the scope speaks for a version of a path at or under its root.
// An import follows no link under its root, and does not record the link that its root is.
func (s scope) covers(f File) bool {
	missed := slices.ContainsFunc(s.unseen, func(path string) bool { return Within(f.Path, path) })
	return !missed && f.Through <= len(s.root) && (f.Link == "" || f.Path != s.root)
}

// A moment is when a scope began, by the chain of changes and by a clock.
type moment struct {
	change uint64
	clock  int64
}

// follows reports whether both the chain and the clocks put the moment after a version's import.
func (m moment) follows(f File) bool { return f.precedes(m.change) && f.Imported < m.clock }

// last returns when the last of the scopes that cover a version began, and reports whether any does.
func (all scopes) last(f File) (m moment, found bool) {
	for root := slashed.Clean(f.Path); ; root = slashed.Dir(root) {
		for _, s := range all[root] {
			if s.covers(f) {
				m, found = moment{max(m.change, s.after.Seq), max(m.clock, s.began)}, true
			}
		}
		if root == slashed.Dir(root) {
			return m, found
		}
	}
}

func (all scopes) keys() (keys []string) {
	for _, list := range all {
		for _, s := range list {
			keys = append(keys, s.key)
		}
	}
	return keys
}

// lastShared returns the last change of the archive's chain that the scopes knew, and reports whether any followed a rival of that chain.
func (all scopes) lastShared() (change uint64, rival bool) {
	for _, list := range all {
		for _, s := range list {
			change, rival = max(change, s.after.Seq), rival || s.rival
		}
	}
	return change, rival
}
