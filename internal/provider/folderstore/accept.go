package folderstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// A reference is something by which the store waits for a disk.
type reference struct {
	path   string // of a link, or of a mount point's note; empty for a spare
	target string // where the link leads, or the spare's name
	id     mesh.ItemID
	isItem bool // id is set
}

func referenceAt(path string) reference { return reference{path: path, target: linkTarget(path)} }

// AcceptLoss records that a disk is gone for good, so that its copies count as lost. It
// deletes no data, and returns how many links it removed.
//
// Each of gone is a folder that the store links into, or one above it: the links into it
// are removed and the spares in it forgotten if their disk is absent, unless their files are there and right.
// The store's own folder stands for a store that
// takes the place of another. With none it does both, but refuses if several disks are
// absent, since some may only be unmounted.
func (f *Folder) AcceptLoss(ctx context.Context, gone ...string) (links int, err error) {
	absent, err := f.absentDisks(ctx)
	if err != nil {
		return 0, err
	}
	if len(gone) == 0 {
		if gone = outermost(slices.Collect(maps.Keys(absent))); len(gone) > 1 {
			return 0, fmt.Errorf("several folders are absent, and some may only be unmounted; name each that is gone for good, or a folder above it: %q", gone)
		}
		return f.forget(ctx, slices.Concat(slices.Collect(maps.Values(absent))...), true)
	}
	dead := map[reference]bool{}
	replaced := false
	for _, name := range gone {
		path, err := resolveExisting(name)
		if err != nil {
			return 0, err
		}
		_, unproved := absent[f.root]
		found := path == f.root || unproved && within(path, f.path("v1"))
		replaced = replaced || found
		for folder, refs := range absent {
			for _, ref := range refs {
				if within(folder, path) || within(ref.target, path) {
					found, dead[ref] = true, true
				}
			}
		}
		if !found {
			return 0, fmt.Errorf("the store links into no absent folder at or under %s", path)
		}
	}
	return f.forget(ctx, slices.Collect(maps.Keys(dead)), replaced)
}

// absentDisks returns the store's references by the absent folder that they lead into. It
// lists the store's own folder too, if that has items and fails to prove itself.
func (f *Folder) absentDisks(ctx context.Context) (map[string][]reference, error) {
	absent := map[string][]reference{}
	note := func(ref reference, err error) error {
		if disk, ok := errors.AsType[AbsentDiskError](err); ok {
			absent[disk.folder] = append(absent[disk.folder], ref)
			return nil
		}
		return err
	}
	for _, dir := range []string{storage.ItemsDir, storage.TreesDir} {
		fans, err := f.fans(dir)
		for _, path := range append(fans, f.path(dir)) {
			err = errors.Join(err, note(referenceAt(path), f.checkLink(ctx, path)))
		}
		if err != nil {
			return nil, err
		}
	}
	fans, err := f.fans(storage.ItemsDir)
	for i := 0; i < len(fans) && err == nil; i++ {
		var ids []mesh.ItemID
		ids, err = itemsIn(fans[i], -1)
		err = cmp.Or(err, note(referenceAt(f.mountNote(fans[i])), f.checkMounted(ctx, fans[i])))
		for j := 0; j < len(ids) && err == nil; j++ {
			err = f.checkSources(ctx, ids[j], note)
		}
	}
	if err != nil {
		return nil, err
	}
	if _, err := f.Identity(ctx); err != nil && !fault.IsMissing(err) && !leadsNowhere(f.path(storage.ItemsDir)) && !leadsNowhere(f.path(storage.TreesDir)) {
		absent[f.root] = nil
	}
	return absent, nil
}

// checkSources calls note for each source of an item whose folder is not proved, unless the file is there and right.
func (f *Folder) checkSources(ctx context.Context, id mesh.ItemID, note func(reference, error) error) error {
	files, err := f.sources(ctx, id)
	for i, file := range files {
		ref, unproved := reference{target: file.name, id: id, isItem: true}, f.proveFolderOf(ctx, file)
		switch {
		case err != nil || !errors.As(unproved, new(AbsentDiskError)):
		case i == 0:
			ref.path = f.path(content.ItemPath(id))
			err = note(ref, f.checkReach(ctx, id))
		case f.verify(ctx, id, file.name) != nil:
			err = note(ref, unproved)
		}
	}
	return cmp.Or(err, ctx.Err())
}

// forgetSources forgets the hashed files among some references. It returns the links and notes that are
// left to remove: an item that has a spare is not lost, and is linked to that.
func (f *Folder) forgetSources(ctx context.Context, dead []reference) (left []string, _ error) {
	slices.SortFunc(dead, func(a, b reference) int { return cmp.Compare(a.path, b.path) }) // so spares come first
	for _, ref := range dead {
		if ref.path != "" && (!ref.isItem || !f.linkElsewhere(ctx, ref.id)) {
			left = append(left, ref.path)
		}
		if ref.isItem {
			if err := cmp.Or(ctx.Err(), f.forgetOriginal(ref.id, ref.target)); err != nil {
				return nil, err
			}
		}
	}
	return left, ctx.Err()
}

// linkElsewhere links an item to a spare that is intact, or else to one on an absent disk, and reports whether it did.
func (f *Folder) linkElsewhere(ctx context.Context, id mesh.ItemID) bool {
	if linked, err := f.linkSpare(ctx, id); linked {
		return err == nil
	}
	path := f.path(content.ItemPath(id))
	files, _ := f.sources(ctx, id) // absentDisks has just read them
	return len(files) > 1 && slices.ContainsFunc(files[1:], func(spare hashedFile) bool {
		_, err := os.Stat(spare.name)
		return isGone(err) && f.proveFolderOf(ctx, spare) != nil && f.locked(func() error {
			if linkTarget(path) == "" {
				return nil // an upload has taken its place
			}
			return cmp.Or(f.writeSource(id, spare.stamp), symlink.Replace(spare.name, path))
		}) == nil
	})
}

// forget removes references, and counts the links among them. If the store was replaced, it tells the daemon to take it for its own.
func (f *Folder) forget(ctx context.Context, dead []reference, replaced bool) (int, error) {
	links, err := f.forgetSources(ctx, dead)
	if err != nil {
		return 0, err
	}
	for i, link := range links {
		replaced = replaced || link == f.path(storage.ItemsDir) || link == f.path(storage.TreesDir)
		remove := f.removeLink
		if within(link, f.path(mountsDir)) {
			remove = osfile.Remove
		}
		if err := remove(link); err != nil {
			return i, err
		}
	}
	if !replaced {
		return len(links), nil
	}
	ofItems, _ := f.readIdentity(storage.ItemsDir) // one that cannot be read is replaced
	ofTrees, _ := f.readIdentity(storage.TreesDir)
	accepted := cmp.Or(ofItems, ofTrees, storage.NewIdentity(false))
	accepted.Accepted = true
	if err := f.Mark(ctx, accepted, true); err != nil || ofTrees.ID == accepted.ID {
		return len(links), err
	}
	return len(links), fault.IgnoreMissing(f.writeIdentity(storage.TreesDir, accepted))
}

// within reports whether a path is dir or lies under it.
func within(path, dir string) bool {
	path, dir = osfile.Fold(path), osfile.Fold(dir)
	return path == dir || strings.HasPrefix(path, asFolder(dir))
}

// outermost returns the folders that lie under no other, sorted.
func outermost(folders []string) (outer []string) {
	slices.Sort(folders)
	for _, folder := range folders {
		if !slices.ContainsFunc(outer, func(dir string) bool { return within(folder, dir) }) {
			outer = append(outer, folder)
		}
	}
	return outer
}

// resolveExisting is RealPath for a path whose end may be missing.
func resolveExisting(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if resolved, err := RealPath(path); !isGone(err) {
		return resolved, err
	}
	if osfile.IsRoot(path) {
		return path, nil
	}
	if leadsNowhere(path) {
		return resolveExisting(linkTarget(path))
	}
	parent, err := resolveExisting(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}
