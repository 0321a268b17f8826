package names

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// If two machines import into one private folder at once, the loser's items stay, with its index as an unfinished version.
// Whoever signs that has no member's key, and cannot join the two. The next import of the folder does, on any machine.

// overtaken returns the entries of the folder's indexes that no import has joined yet.
func (v View) overtaken(folder string) (all []indexEntry, err error) {
	err = v.eachIndex(folder, func(x indexEntry) {
		if x.Unfinished && x.Private && !x.Dropped && x.Deleted == 0 {
			all = append(all, x)
		}
	})
	return all, err
}

// Unjoined visits the index of each overtaken import whose files its private folder still lacks.
func Unjoined(a *archive.Archive, visit func(folder string, index File)) error {
	return with(a, func(s *state) error {
		v := View{paths: s.paths}
		v.paths.Damaged = func(*nametree.NodeError) {}
		for _, folder := range slices.Sorted(maps.Keys(s.current.marks())) {
			indexes, err := v.overtaken(folder)
			if err != nil {
				return err
			}
			for _, x := range indexes {
				visit(folder, x.File)
			}
		}
		return nil
	})
}

// joinOvertaken adds what the overtaken imports have read. One whose names have not been placed waits for a later import.
func (p *PrivateEdit) joinOvertaken(o *Opener) error {
	entries, err := p.outer.View().overtaken(p.folder)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		got, err := o.newest(p.folder, []indexEntry{entry}, []group.Keys{p.keys}, true)
		if err == nil && got.found {
			err = p.join(o.tree(got.Index))
		}
		if err != nil {
			return err
		}
		if got.unread == nil {
			p.settled = append(p.settled, entry.File)
		}
	}
	p.from.paths = p.paths() // so that an interruption keeps them
	return nil
}

// join adds the versions of another tree that the folder lacks. A deposit's takes its path if that is free.
// Any other stays beside the path's present version, as after an overtaken import in the clear.
func (p *PrivateEdit) join(other nametree.Tree) error {
	ours := p.View()
	return p.Update(func(put func(string, []File) error) error {
		var blocked outermost
		return ViewOf(other).PathsUnder(p.folder, func(theirs []File) error {
			f := theirs[0]
			now, errNow := ours.Versions(f.Path)
			free, err := p.WithDrops(ours).IsFreeFor(f)
			inBlocked := blocked.has(f, !free)
			if err := cmp.Or(errNow, err); err != nil || !f.IsCurrent() || f.Deleted != 0 || slices.ContainsFunc(now, f.SameContent) {
				return err
			}
			f.Revision, f.Unfinished = p.Revision(), f.Unfinished || f.Source == "" || !free || inBlocked
			p.joined[f.Item()] = true
			return put(f.Path, MergeVersions(append(now, f)))
		})
	})
}
