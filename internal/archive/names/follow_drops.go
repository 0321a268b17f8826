package names

import (
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// FollowDrops is what a folder without the key can do to catch up: it saves a draft without the names whose items
// the catalog has dropped. A new chain would know nothing of those drops, and list them. The caller holds the names' lock.
func FollowDrops(ctx context.Context, a *archive.Archive) error {
	if heads, err := cachedHeads(a); len(heads) == 0 {
		return err
	}
	return withEdit(a, func(e *Edit) error {
		before := e.View()
		var unlisted []mesh.ItemID
		err := before.PathsUnder("/", eachVersion(func(f File) error {
			_, listed, err := a.Version.Item(f.ID)
			if f.IsRegular() && !listed {
				unlisted = append(unlisted, f.ID)
			}
			return cmp.Or(err, ctx.Err())
		}))
		if err != nil {
			return err
		}
		dropped, err := a.Store.Dropped(a.Version.Ref().Seq, unlisted)
		if err != nil {
			return err
		}
		isGone := func(f File) bool { return f.IsRegular() && f.precedes(dropped[f.ID]) }
		err = e.Update(func(put func(string, []File) error) error {
			return before.PathsUnder("/", func(versions []File) error {
				if !slices.ContainsFunc(versions, isGone) {
					return nil
				}
				return put(versions[0].Path, slices.DeleteFunc(slices.Clone(versions), isGone))
			})
		})
		if err != nil {
			return err
		}
		return e.SaveDraft("recover")
	})
}
