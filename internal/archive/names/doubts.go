package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	slashed "path"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The history keeps two kinds of doubt, so that no restore exits with 0 unless it is exact. A gap has paths whose
// names were lost. An unconfirmed entry is from a release that kept too little to be sure of it. A scope ends both.

type scopeKind uint64

const (
	scopeImport scopeKind = iota
	scopeDrop
	// scopeConfirm is the user's word that a folder's old entries are right.
	scopeConfirm
)

// A scope says for which paths a finished import or a drop speaks: a path in it that the snapshot lacks was not there.
type scope struct {
	kind   scopeKind
	number uint64 // of its snapshot
	root   string
	unseen []string // paths at and under which the import may have missed something
	began  int64    // in nanoseconds since 1970
}

func (s scope) write(w *wire.Writer) {
	w.Uint(uint64(s.kind))
	w.Uint(s.number)
	writeText(w, s.root)
	writeTexts(w, s.unseen)
	w.Uint(uint64(s.began))
}

func readScope(r *wire.Reader) scope {
	return scope{scopeKind(r.UintUpTo(uint64(scopeConfirm))), r.Uint(), readText(r), readTexts(r), int64(r.Uint())}
}

// covers reports whether the scope speaks for a version of a path at or under its root. An import follows no link under its root.
func (s scope) covers(f File) bool {
	missed := slices.ContainsFunc(s.unseen, func(path string) bool { return Within(f.Path, path) })
	return s.kind == scopeConfirm || !missed && f.Through <= len(s.root)
}

// afterAllKeys is greater than any absolute path.
const afterAllKeys = "\xff"

// A gap is the paths from one to another, with both, whose names the snapshots from number opened on lack.
type gap struct {
	from, last string
	// filled is 0, or the first snapshot to which an earlier release gave those names back.
	opened, filled uint64
	// since is the first snapshot whose scopes knew of the gap.
	since uint64
}

func (g gap) write(w *wire.Writer) {
	writeText(w, g.from)
	writeText(w, g.last)
	for _, number := range []uint64{g.opened, g.filled, g.since} {
		w.Uint(number)
	}
}

func readGap(r *wire.Reader) gap { return gap{readText(r), readText(r), r.Uint(), r.Uint(), r.Uint()} }

func (g gap) has(path string) bool { return g.from <= path && path <= g.last }

// reaches reports whether the gap has any path with a prefix.
func (g gap) reaches(prefix string) bool { return g.has(prefix) || strings.HasPrefix(g.from, prefix) }

// credible returns the snapshots of the history that no undo has disowned by the view's snapshot.
func (v View) credible() (all []*Snapshot) {
	undone := map[uint64]bool{}
	for i, s := range v.snapshots {
		if undone[uint64(i)] {
			continue
		}
		all = append(all, s)
		for _, index := range s.undone {
			undone[index] = undone[index] || s.Number <= v.number
		}
	}
	slices.Reverse(all)
	return all
}

// gaps returns those that are open in the view's snapshot.
func (v View) gaps() (open []gap) {
	for _, s := range v.credible() {
		for _, g := range s.gaps {
			if g.opened <= v.number && (g.filled == 0 || g.filled > v.number) {
				open = append(open, g)
			}
		}
	}
	return open
}

// scopes returns those of the view's snapshot and of the ones before it, and all the user's confirmations.
func (v View) scopes() (all []scope) {
	for _, snapshot := range v.credible() {
		for _, s := range snapshot.scopes {
			if s.number <= v.number || s.kind == scopeConfirm {
				all = append(all, s)
			}
		}
	}
	return all
}

// maxScopePaths bounds the paths in the scopes of one snapshot.
const maxScopePaths = 1000

// NoteImport records that the edit has all that there is under root, except at and under some paths.
// That makes a snapshot even if nothing has changed, if it ends a doubt.
func (e *Edit) NoteImport(root string, unseen []string, began int64) {
	e.next.draft.kind, e.next.draft.names = kindImport, []string{root}
	if len(unseen) > maxScopePaths || slices.ContainsFunc(unseen, func(path string) bool { return Within(root, path) }) {
		return
	}
	v := e.View()
	e.changed = e.changed || errors.Is(v.CheckWhole(root), ErrNamesLost) || v.Unconfirmed()(File{Path: root})
	e.snapshot.scopes = append(e.snapshot.scopes, scope{scopeImport, e.snapshot.Number, root, unseen, began})
}

// ErrNamesLost means that a folder may lack files, or have old versions of them.
var ErrNamesLost = errors.New("part of the archive's names was lost, so files may be missing or old; import it again")

var errDeletedNamesLost = fmt.Errorf("%w, which cannot bring back the names of deleted files", ErrNamesLost)

// CheckWhole returns ErrNamesLost if names at or under an absolute path may be in a gap.
// That leaves out what was deleted inside the path, but not the path itself.
func (v View) CheckWhole(path string) error { return v.CheckWholeWith(path, false) }

// CheckWholeWith is CheckWhole, which can also cover all that was deleted.
// An import speaks only for what it found, so only a drop ends the doubt about that.
func (v View) CheckWholeWith(path string, deleted bool) error {
	gaps := v.gaps()
	if len(gaps) == 0 {
		return nil
	}
	inside := strings.TrimSuffix(path, "/") + "/"
	folder, errFolder := versionsAt(v.paths, inside)
	versions, err := versionsAt(v.paths, path)
	if err := cmp.Or(err, errFolder); err != nil {
		return err
	}
	isFile, entries := slices.ContainsFunc(finished(versions), File.IsRegular), finished(slices.Concat(versions, folder))
	vouches := func(s scope) bool {
		wasThere := func(f File) bool { return f.Deleted == 0 || f.Deleted > s.began }
		return s.kind == scopeDrop || !deleted && (!Within(path, s.root) || slices.ContainsFunc(entries, wasThere))
	}
	for _, g := range gaps {
		if !g.has(path) && (isFile || !g.reaches(inside)) {
			continue
		}
		since := slices.DeleteFunc(v.scopes(), func(s scope) bool {
			missedPart := func(unseen string) bool { return Within(path, unseen) || Within(unseen, path) && g.reaches(unseen) }
			covers := Within(path, s.root) || Within(g.from, s.root) && Within(g.last, s.root)
			return s.kind == scopeConfirm || s.number < g.since || !covers || slices.ContainsFunc(s.unseen, missedPart)
		})
		if len(since) == 0 {
			return ErrNamesLost
		} else if !slices.ContainsFunc(since, vouches) {
			return errDeletedNamesLost
		}
	}
	return nil
}

// finished returns the current versions that finished imports have left.
func finished(versions []File) []File {
	return slices.DeleteFunc(Current(versions), func(f File) bool { return f.Unfinished })
}

// Unconfirmed returns a function that reports whether an entry was converted, and no import with a scope has found it.
// The releases before scopes recorded neither drops nor links nor losses in full, so such an entry may be one that should be gone.
func (v View) Unconfirmed() func(File) bool {
	var confirmedFrom uint64 // of the first snapshot
	for _, s := range v.snapshots {
		confirmedFrom = s.confirmedFrom
	}
	if confirmedFrom == 0 {
		return func(File) bool { return false }
	}
	byRoot := map[string][]scope{}
	for _, s := range v.scopes() {
		if s.kind != scopeDrop {
			byRoot[s.root] = append(byRoot[s.root], s)
		}
	}
	return func(f File) bool {
		for root := slashed.Clean(f.Path); f.Revision < confirmedFrom; root = slashed.Dir(root) {
			if slices.ContainsFunc(byRoot[root], func(s scope) bool { return s.covers(f) }) {
				return false
			} else if root == slashed.Dir(root) {
				return true
			}
		}
		return false
	}
}

// Confirm records the user's word that the converted entries under a folder are right, for a folder that cannot be imported again.
func Confirm(ctx context.Context, a *archive.Archive, folder string) error {
	folder, err := Absolute(folder)
	if err != nil {
		return err
	}
	return Change(ctx, a, func(e *Edit) error {
		unconfirmed := e.View().Unconfirmed()
		err := e.View().lookUpFolders([]string{folder}, func(f File) error {
			e.changed = e.changed || unconfirmed(f)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		e.snapshot.scopes = []scope{{kind: scopeConfirm, number: e.snapshot.Number, root: folder}}
		_, err = e.Commit(ctx, "confirm "+folder)
		return err
	})
}

// CutLost takes out of the newest snapshot the nodes that cannot be read, and that an import of root needs.
// Those of their paths that no earlier snapshot gives become gaps. The older snapshots keep those nodes, and are whole again if their pack comes back.
func CutLost(ctx context.Context, a *archive.Archive, root string) error {
	return Change(ctx, a, func(e *Edit) (err error) {
		var cut []nametree.Stretch
		e.snapshot.paths, err = e.paths().WithoutDamaged(e.log.append, root, strings.TrimSuffix(root, "/")+"0", func(after, last string) {
			cut = append(cut, nametree.Stretch{First: after + "\x00", End: cmp.Or(last, afterAllKeys) + "\x00"})
		})
		if err != nil {
			return err
		}
		for _, s := range cut {
			lost, unread := e.refill(s)
			if errors.Is(unread, nametree.ErrDamaged) { // a node beside it is lost too
				lost = []nametree.Stretch{s}
			} else if unread != nil {
				return unread
			}
			for _, s := range lost {
				n := e.snapshot.Number
				e.snapshot.gaps = append(e.snapshot.gaps, gap{from: s.First, last: strings.TrimSuffix(s.End, "\x00"), opened: n, since: n})
			}
		}
		e.changes = changes{cut, e.snapshot.paths}
		return e.save("import --anew " + root)
	})
}

// LastWhole returns the newest snapshot from before a loss in which all the names under an absolute path can be read, if it has any there.
func LastWhole(ctx context.Context, a *archive.Archive, path string) (whole Snapshot, found bool) {
	s, err := load(a)
	if err != nil {
		return whole, false
	}
	history := s.current.snapshots
	for i := len(history) - 1; i > 0 && ctx.Err() == nil; i-- {
		if len(history[i].gaps) == 0 && len(lacked(a, history[i].packs)) == 0 {
			continue
		}
		whole, found = history[i-1], false
		v := View{paths: s.paths.At(whole.paths), history: history, number: whole.Number}
		err := v.PathsUnder(path, func([]File) error {
			found = true
			return ctx.Err()
		})
		if cmp.Or(err, v.CheckWhole(path)) == nil {
			return whole, found
		}
	}
	return Snapshot{}, false
}
