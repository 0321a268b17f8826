package names

import (
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An archive that starts again has a new catalog, and a copy of the old folder's cache. Its first change
// of the names has the whole history of that cache.

// startAgain is the command of the first snapshot on a new chain.
const startAgain = "start again"

// inherit gives this archive a head that was made for another chain, and saves it.
func (s *state) inherit() error {
	return s.withEdit(func(e *Edit) (err error) {
		if e.next.public, err = inheritPublic(s.archive, e.next.public); err != nil {
			return err
		}
		e.changed, e.next.draft = true, nil
		return e.save(startAgain)
	})
}

// inheritPublic returns the published names to go on with. The cache may be a backup's, and the old archive's inventory lacks any that were replaced since.
func inheritPublic(a *archive.Archive, public publication.State) (publication.State, error) {
	if !slices.ContainsFunc(public.Items(), func(p nametree.Pack) bool { return Holders(a, p.ID) == 0 }) {
		return public, nil
	}
	return publishNothing(a, public)
}

// publishNothing is for published names that are not the newest, or cannot be read. They may have paths that were withdrawn since.
func publishNothing(a *archive.Archive, public publication.State) (publication.State, error) {
	a.Warn("the newest published names are lost, so nothing is published now; run 'archive publish' for each folder that should be, " +
		"and give a new name with --as to any folder that was first published after the names that are left")
	return public.AfterLoss(publicStore{a}, len(lacked(a, public.Packs)) == 0)
}

// FollowDrops is what a folder without the key can do to catch up, before the archive starts again from it. It saves a head without
// the names whose items the catalog has dropped, which a new chain would list. The caller holds the names' lock.
func FollowDrops(ctx context.Context, a *archive.Archive) error {
	s, err := load(a)
	if err != nil || s.current.isEmpty() || !s.isUnread() {
		return err
	}
	return s.withEdit(func(e *Edit) error {
		before := e.View()
		before.paths.Damaged = func(*nametree.NodeError) {}
		var unlisted []mesh.ItemID
		errNames := before.Under("/", func(f File) error {
			_, listed, err := a.Version.Item(f.ID)
			if f.IsRegular() && !listed {
				unlisted = append(unlisted, f.ID)
			}
			return cmp.Or(err, ctx.Err())
		})
		dropped, err := a.Store.Dropped(a.Version.Ref().Seq, unlisted)
		if err := cmp.Or(errNames, err); err != nil {
			return err
		}
		all := func(visit func([]File) error) error { return before.PathsUnder("/", visit) }
		err = e.amend(all, func(f *File) error {
			if f.IsRegular() && !f.Dropped && dropped[f.ID] > 0 {
				*f = f.dropped(e.Revision())
			}
			return nil
		})
		if err != nil {
			return err
		}
		e.next.draft = nil
		return e.save("recover (without the key)")
	})
}
