package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Settle signs a snapshot with the names that the folder has and the signed one lacks, if there are
// any, and lists their items. The caller holds the names' lock, unless it is a dry run.
func Settle(ctx context.Context, a *archive.Archive, dryRun bool) (listed uint64, err error) {
	if !dryRun {
		if err := a.Ready(); err != nil {
			return 0, err
		}
	}
	err = withEdit(a, func(e *Edit) (err error) {
		if err := e.takeInOthers(ctx); err != nil {
			return err
		}
		e.changed = e.changed || e.from.current != e.from.signed
		command := "take in the folder's names"
		awaits, err := e.from.awaitsSettings()
		if e.changed = e.changed || awaits; err != nil {
			return err
		}
		if e.isEmpty() {
			command = "rotate-key"
		}
		if !dryRun {
			err = e.followRotation()
		}
		if err != nil || e.isEmpty() {
			return err
		}
		if listed, err = e.relist(ctx, e.from.signed.paths); err == nil && !dryRun {
			listed, err = e.sign(ctx, command)
		}
		return err
	})
	if err != nil || dryRun {
		return listed, err
	}
	return listed, setManifestAside(a)
}

// followRotation makes a new head if the signed one is not under the archive's present key.
// That head replaces the notes which lead to retired keys, as does the first head of all.
func (e *Edit) followRotation() error {
	a := e.archive
	if signed := e.from.signed; signed.number > 0 {
		item, err := os.ReadFile(cachePath(a, signed.item.ID))
		keys, errKeys := a.NamesKeys()
		if err := errors.Join(err, errKeys); err != nil {
			return err
		}
		if _, notOurs := keys[0].OpenSnapshot(item); notOurs == nil {
			return nil
		}
		e.changed = true
	} else if e.isEmpty() {
		return nil
	}
	notes, err := archive.FindKeyNotes(a.Version)
	for _, note := range notes {
		e.next.replaces = append(e.next.replaces, note.ID)
	}
	return cmp.Or(err, a.LoadKey()) // the key must be no older than those notes
}

// relist lists the items of the current files that an earlier root lacks, and counts those files.
// It does not undo a drop: if the catalog has dropped an item since its import, the name becomes an earlier version.
func (e *Edit) relist(ctx context.Context, since nametree.Ref) (count uint64, err error) {
	a := e.archive
	signed, now := e.paths().At(e.from.signed.paths), e.paths()
	news := func(visit func([]File) error) error {
		return diffVersions(now.At(since), now, func(_ string, _, is []File) error { return cmp.Or(ctx.Err(), visit(is)) })
	}
	var unlisted []mesh.ItemID
	err = news(eachVersion(func(f File) error {
		if !f.IsRegular() || !f.IsCurrent() {
			return nil
		}
		_, listed, err := a.Version.Item(f.ID)
		if !listed {
			unlisted = append(unlisted, f.ID)
		}
		return err
	}))
	if err != nil {
		return 0, err
	}
	dropped, err := a.Store.Dropped(a.Version.Ref().Seq, unlisted)
	if err != nil {
		return 0, err
	}
	err = e.amend(news, func(f *File) (err error) {
		if f.Added { // unless it is signed, it may speak of a change that was set aside
			versions, _ := versionsAt(signed, f.Path)
			f.Added = slices.Contains(versions, *f)
		}
		switch lists := false; {
		case !f.IsRegular() || !f.IsCurrent():
		case f.Unfinished && f.Deleted != 0: // no finished import found it, so it stays current only if it is listed already
			var listed bool
			if _, listed, err = a.Version.Item(f.ID); !listed {
				f.Earlier, f.Added = true, false
			}
		case e.salvaged[f.ID] && !f.precedes(dropped[f.ID]):
			f.Earlier, f.Added = true, false
			a.Warn(fmt.Sprintf("the lost names may have taken back the import of %q, so it is not listed; import it again to keep it", f.Path))
		case !f.precedes(dropped[f.ID]):
			if lists, err = e.List(f); lists {
				count++
			}
		case f.Disputed: // its import may have been the later, so restore must name it
		case f.Revision == 0: // the first two releases could leave the name of a dropped item behind
			*f = File{Path: f.Path, ID: f.ID, Revision: 1, Dropped: true}
		default:
			f.Earlier, f.Added = true, false
			a.Warn(fmt.Sprintf("change %d dropped the bytes of %q, so that name is now an earlier version; import it again to keep it", dropped[f.ID], f.Path))
		}
		return err
	})
	if e.next.converted == now.Root {
		e.next.converted = e.next.paths
	}
	return count, err
}

// precedes reports whether a version was last imported before a change was signed.
func (f File) precedes(change uint64) bool { return f.Revision < change*revisionsPerChange }
