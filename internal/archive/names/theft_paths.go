package names

import (
	"cmp"
	"context"
	"errors"
	"maps"
	slashed "path"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Another key edits the names as the thief has left them, so its records carry the thief's damage.
// An undo therefore takes from each only the versions that the edit changed.

// follow repeats the edit that led from one head to the next.
func (u *undoing) follow(ctx context.Context, e *Edit, before *head, h laterHead) error {
	ours := e.paths()
	theirs := ours.At(before.newest().paths)
	edit := func(repeat func(path string, now, was, is []File) []File) error {
		return e.Update(func(put func(string, []File) error) error {
			return diffVersions(theirs, ours.At(h.newest().paths), func(path string, was, is []File) error {
				now, err := versionsAt(ours, path)
				if err != nil {
					return err
				}
				if all := repeat(path, now, was, is); !slices.Equal(all, now) {
					err = put(path, all)
				}
				return cmp.Or(err, ctx.Err())
			})
		})
	}
	standing := standingPaths{ours, map[string][]File{}}
	if h.stolen {
		e.markAs(h.head)
		return edit(func(path string, now, _, is []File) []File {
			u.robbed[path] = true
			all := withAdditions(now, slices.DeleteFunc(is, func(f File) bool { return f.IsRegular() && isWithdrawn(u.archive, f.ID) }))
			if len(now) > 0 || len(all) == 0 {
				return all
			}
			clashes := slices.ContainsFunc(all, standing.clashWith)
			for i := range all {
				all[i].Earlier = all[i].Earlier || clashes
			}
			if !clashes && !all[0].IsFolder() {
				u.Added.Add(path)
			}
			return all
		})
	}
	e.followMarks(before, h.head)
	e.followWishes(before, h.head)
	dropped := u.drops.addSnapshots(h, before)
	imported := map[string]bool{} // the private folders that get an index
	var clashing []string         // the paths at which the edit may have replaced a file or folder that the thief had taken away
	err := edit(func(path string, now, was, is []File) []File {
		u.drops.addPath(h.seq, path, was, is)
		if folder, _, isIndex := strings.Cut(path, indexPrefix); isIndex && len(is) > 0 && is[0].Revision > before.revision && !is[0].Dropped {
			imported[folder] = true
		}
		isCovered := len(clashing) > 0 && Within(path, clashing[len(clashing)-1])
		if len(u.robbed) > 0 && !isCovered && !slices.ContainsFunc(now, File.IsCurrent) && slices.ContainsFunc(Current(is), standing.clashWith) {
			clashing = append(clashing, slashed.Clean(path))
		}
		return withChanges(now, was, is)
	})
	for _, path := range clashing {
		err = cmp.Or(err, e.SettleClashes(path, func(string) {}))
	}
	for _, folder := range slices.Sorted(maps.Keys(imported)) {
		err = cmp.Or(err, u.keepHiddenIndex(e, folder, View{paths: ours}, View{paths: theirs}))
	}
	for _, path := range dropped {
		err = cmp.Or(err, u.noteHiddenFromDrop(e.View(), path, theirs))
	}
	return err
}

// followWishes repeats what the edit from one head to the next did to the folders' numbers of copies and codes.
func (e *Edit) followWishes(before, after *head) {
	for _, folder := range slices.Concat(slices.Collect(maps.Keys(before.copies)), slices.Collect(maps.Keys(after.copies))) {
		if before.copies[folder] != after.copies[folder] {
			e.setCopies(folder, after.copies[folder])
		}
	}
	for _, folder := range slices.Concat(slices.Collect(maps.Keys(before.codes)), slices.Collect(maps.Keys(after.codes))) {
		if before.codes[folder] != after.codes[folder] {
			e.setCode(folder, after.codes[folder])
		}
	}
}

// withAdditions returns the versions of a path, and those of some others that are new. A new one replaces none.
func withAdditions(now, others []File) []File {
	all := slices.Clone(now)
	for _, f := range others {
		if f.Dropped || slices.ContainsFunc(all, f.SameContent) {
			continue
		}
		f.Earlier = f.Earlier || len(now) > 0
		all = append(all, f)
	}
	slices.SortStableFunc(all, readFirst)
	return all
}

// standingPaths are the names that an edit adds to. leaves remembers their current files and links that have the name of a folder.
type standingPaths struct {
	paths  nametree.Tree
	leaves map[string][]File
}

// clashWith reports whether a new entry would lie under a current file or link, or be one and lie above a current entry; see clashes.go.
func (s standingPaths) clashWith(f File) bool {
	for dir := slashed.Dir(f.Path); dir != slashed.Dir(dir); dir = slashed.Dir(dir) {
		if _, read := s.leaves[dir]; !read {
			versions, _ := versionsAt(s.paths, dir) // a lost pack blocks only its own paths
			s.leaves[dir] = Current(versions)
		}
		if slices.ContainsFunc(s.leaves[dir], func(leaf File) bool { return leaf.Link == "" || len(dir) > f.Through }) {
			return true
		}
	}
	found := errors.New("a current entry") // one that cannot be read may be current too
	return !f.IsFolder() && s.paths.ScanPrefix(f.Path+"/", decoded(func(versions []File) error {
		if slices.ContainsFunc(versions, File.IsCurrent) {
			return found
		}
		return nil
	})) != nil
}

// withChanges returns the versions of a path, with the changes of an edit that turned was into is.
func withChanges(now, was, is []File) []File {
	if slices.Equal(now, was) {
		return is
	}
	all := slices.DeleteFunc(slices.Clone(now), func(f File) bool {
		return slices.ContainsFunc(was, f.SameContent) && !slices.ContainsFunc(is, f.SameContent)
	})
	for _, f := range slices.Backward(is) {
		if slices.Contains(was, f) {
			continue
		}
		ours, theirs := slices.IndexFunc(all, f.SameContent), slices.IndexFunc(was, f.SameContent)
		if ours >= 0 && theirs >= 0 && f.stage() == was[theirs].stage() { // the edit has only amended the version
			if all[ours].stage() != f.stage() {
				continue
			}
			if f.Deleted == was[theirs].Deleted {
				f.Deleted = all[ours].Deleted
			}
		}
		if ours >= 0 {
			all = slices.Delete(all, ours, ours+1)
		}
		for i, old := range all {
			all[i].Earlier = old.Earlier || f.IsCurrent() && old.IsCurrent() && f.Supersedes(old)
		}
		all = slices.Insert(all, 0, f)
	}
	slices.SortStableFunc(all, readFirst)
	return all
}

// keepHiddenIndex follows an import into a private folder. ours and theirs are the names before it, without and with the theft.
//
// If the thief had taken the newest index away, the import has gone on without that one's files. Only a member can join the two.
// So the index is marked as that of an overtaken import, which the next import joins.
func (u *undoing) keepHiddenIndex(e *Edit, folder string, ours, theirs View) error {
	kept, _, errOurs := ours.indexes(folder)
	seen, _, errTheirs := theirs.indexes(folder)
	if err := cmp.Or(errOurs, errTheirs); err != nil || len(kept) == 0 {
		return err
	}
	hidden := kept[0].File
	if slices.ContainsFunc(seen, func(x indexEntry) bool { return x.ID == hidden.ID }) {
		return nil
	}
	u.doubt(folder, "it was imported while the thief had taken its names away, and may lack files until a member imports it again")
	v := e.View()
	return e.amend(func(visit func([]File) error) error { return v.each([]string{hidden.Path}, visit) }, func(f *File) error {
		f.Unfinished = f.Unfinished || f.ID == hidden.ID
		return nil
	})
}

// noteHiddenFromDrop follows a drop of a path. It names what stays at and under that only because the drop could not see it.
func (u *undoing) noteHiddenFromDrop(ours View, dropped string, theirs nametree.Tree) error {
	return ours.PathsUnder(dropped, func(versions []File) error {
		seen, err := versionsAt(theirs, versions[0].Path)
		hidden := func(f File) bool {
			return !f.Dropped && !f.IsFolder() && !slices.ContainsFunc(seen, func(s File) bool { return s.SameContent(f) && s.stage() <= f.stage() })
		}
		if err == nil && slices.ContainsFunc(versions, hidden) {
			u.doubt(versions[0].Path, "another key dropped that path after the thief had changed it; drop it again if it is to go")
		}
		return err
	})
}

// matchItems sees that each name which the stolen keys have edited has its item. It takes away the names
// of bytes that were withdrawn, or that another key dropped by their ID. It notes the other missing items in Unlisted.
func (u *undoing) matchItems(e *Edit) error {
	ours := e.paths()
	return e.Update(func(put func(string, []File) error) error {
		for _, path := range slices.Sorted(maps.Keys(u.robbed)) {
			versions, err := versionsAt(ours, path)
			if errors.Is(err, nametree.ErrDamaged) || errors.Is(err, ErrMissingPack) { // a lost pack blocks only its own paths
				continue
			} else if err != nil {
				return err
			}
			var kept []File
			for _, f := range versions {
				_, listed, err := u.archive.Version.Item(f.ID)
				switch {
				case err != nil:
					return err
				case listed || !f.IsRegular():
				case u.drops.takenDown[f.ID] || isWithdrawn(u.archive, f.ID):
					continue
				case !f.Dropped:
					u.Unlisted = append(u.Unlisted, f.ID)
					u.doubt(path, "no change has listed the bytes of one of its versions; import it again, or drop it")
				}
				kept = append(kept, f)
			}
			if len(kept) < len(versions) {
				if err := put(path, kept); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// ownDrops are those of the keys that are not stolen. The numbers are those of the last change that made such a drop.
type ownDrops struct {
	// paths has the dropped paths of files, links and folders, and items those that lost a name.
	paths map[string]uint64
	items map[mesh.ItemID]uint64
	// takenDown has the items that were dropped by their IDs.
	takenDown map[mesh.ItemID]bool
}

func newOwnDrops(base *head) ownDrops {
	return ownDrops{map[string]uint64{}, map[mesh.ItemID]uint64{}, base.takenDown()}
}

// addSnapshots takes in the snapshots that a head adds, and returns the paths that their drops were given.
func (d ownDrops) addSnapshots(h laterHead, before *head) (paths []string) {
	for _, s := range h.snapshots[len(before.snapshots):] {
		for _, id := range s.takenDown {
			d.takenDown[id] = true
		}
		for _, id := range s.broughtBack {
			delete(d.takenDown, id)
		}
		for _, scope := range s.scopes {
			if scope.kind == scopeDrop {
				d.paths[scope.root], paths = h.seq, append(paths, scope.root)
			}
		}
	}
	return paths
}

// addPath takes in what a change did to the versions of one path.
func (d ownDrops) addPath(seq uint64, path string, was, is []File) {
	for _, f := range was {
		i := slices.IndexFunc(is, f.SameContent)
		if f.Dropped || f.IsFolder() || i >= 0 && !is[i].Dropped {
			continue
		}
		if d.items[f.ID] = seq; i >= 0 { // a drop by ID leaves no record, and does not concern the path's other versions
			d.paths[path] = seq
		}
	}
}

// hasPath reports whether a path, or a folder above it, was dropped after a change.
func (d ownDrops) hasPath(path string, after uint64) bool {
	for ; d.paths[path] <= after; path = slashed.Dir(path) {
		if path == slashed.Dir(path) {
			return false
		}
	}
	return true
}
