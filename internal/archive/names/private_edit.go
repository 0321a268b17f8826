package names

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	slashed "path"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/spool"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A PrivateEdit is an import into a private folder. Its Edit is one of the folder's own tree, and is never saved by itself.
type PrivateEdit struct {
	*Edit
	outer  *Edit
	folder string
	keys   group.Keys
	last   group.Index
	// foreign are the indexes above last that the group has not made.
	foreign []File
	// broken means that members may have seen names which last lacks.
	broken bool
	// mayHaveLost means that the folder may have items which were lost before they were placed.
	mayHaveLost bool
}

// EditPrivate calls use with an edit of a private folder, which may be new. With anew, it passes over imports whose names cannot be read.
func (e *Edit) EditPrivate(o *Opener, folder string, keys group.Keys, sources []string, anew bool, use func(*PrivateEdit) error) error {
	indexes, used, err := e.View().indexes(folder)
	if err := cmp.Or(err, e.checkMayBePrivate(folder, keys.Name, len(indexes) > 0)); err != nil {
		return err
	}
	last, err := o.newest(folder, indexes, []group.Keys{keys}, anew)
	switch {
	case err != nil:
		return err
	case last.unread != nil && !anew:
		return fmt.Errorf("%q: %w; only if they are lost for good, --anew goes on without them", folder, last.unread)
	case len(last.foreign) > 0 && !last.found && !anew:
		return fmt.Errorf("%q was not encrypted with the keys of group %q; only if a thief has made its names, --anew goes on without them", folder, keys.Name)
	}
	m := PrivateMark{Group: keys.Name, Sources: sources, pointer: e.next.marks()[folder].pointer}
	if !bytes.HasPrefix(m.pointer[:], keys.ID[:]) {
		m.pointer = keys.NewPointerID()
	}
	e.mark(folder, m)

	tree := o.tree(last.Index)
	inner := &Edit{archive: e.archive, from: &state{paths: tree}, takenDown: e.takenDown}
	inner.next.revision, inner.snapshot.paths = last.Number+1, tree.Root
	for used[inner.next.revision] { // not the highest, which a thief could choose
		inner.next.revision++
	}
	if inner.log, err = newTail(e.archive, last.Packs, tree.Read); err != nil {
		return err
	}
	defer inner.log.file.Close()
	broken := inner.next.revision != last.Number+1 || last.unread != nil || len(last.foreign) > 0
	return use(&PrivateEdit{Edit: inner, outer: e, folder: folder, keys: keys, last: last.Index, foreign: last.foreign, broken: broken})
}

// checkMayBePrivate refuses a folder that has other names already, or that members could not tell from another.
func (e *Edit) checkMayBePrivate(folder, groupName string, inUse bool) error {
	v, marks := e.View(), e.next.marks()
	above, err := v.PrivateFolderOf(slashed.Dir(folder))
	switch {
	case err != nil:
		return err
	case above != "":
		return fmt.Errorf("%q lies in the private folder %q; import that", folder, above)
	case folder == "/":
		return errors.New("/ cannot be a private folder; give it a name with --as")
	case inUse && marks[folder].Group != "" && marks[folder].Group != groupName:
		return fmt.Errorf("%q belongs to group %q; for another group, give it another name with --as", folder, marks[folder].Group)
	}
	for other, m := range marks {
		if other == folder || m.Group != groupName || slashed.Base(other) != slashed.Base(folder) {
			continue
		}
		if live, err := v.PrivateFolderOf(other); err != nil || live == other {
			return cmp.Or(err, fmt.Errorf("group %q has the folder %q, and its members see only the last part of a path; give this one another name with --as", groupName, other))
		}
	}
	return v.Under(folder, func(f File) error {
		switch {
		case !f.Private && !f.IsFolder():
			return fmt.Errorf("%q has been imported in the clear, so anyone may have read it; drop the folder with 'auditmesh archive drop --recursive', or give it another name with --as", f.Path)
		case f.Private && f.IsFolder() && f.Path != folder+"/":
			return fmt.Errorf("%q holds the private folder %q; give it another name with --as", folder, f.Path)
		}
		return nil
	})
}

// WasDropped reports whether a drop has taken away the item of one of a file's versions.
func (p *PrivateEdit) WasDropped(f File) (bool, error) {
	lives, err := View{paths: p.outer.from.paths}.hasPrivateFile(p.folder, f)
	return !lives, err
}

// IsKept reports whether providers or the spool have the item of one of a file's versions, intact.
func (p *PrivateEdit) IsKept(f File) bool {
	return isStored(p.archive, f.Encrypted.Item) || spool.Has(p.archive, f.Encrypted)
}

// Finish gives the archive's edit an entry for each new item, and calls added with each.
func (p *PrivateEdit) Finish(began int64, added func(mesh.ItemID) error) error {
	if p.snapshot.paths == p.last.Root() && !p.broken {
		return nil
	}
	entries, replaced, err := p.changes()
	if err != nil {
		return err
	}
	if p.broken || p.mayHaveLost {
		if err := p.giveUpLost(began); err != nil {
			return err
		}
	}
	packs, err := p.log.cutWith(p.log.start, p.saveNames)
	if err != nil {
		return err
	}
	for _, pack := range packs {
		entries = append(entries, File{Path: p.folder + packPrefix + pack.ID.String(), ID: pack.ID, Size: pack.Size})
	}
	index, err := p.saveNames(p.keys.Seal(p.nextIndex(packs, replaced)))
	if err := cmp.Or(err, spool.Sync(p.archive)); err != nil {
		return err
	}
	entries = append(entries, File{Path: indexPath(p.folder, p.Revision()), ID: index.ID, Size: index.Size}, File{Path: p.folder + "/"})
	slices.SortFunc(entries, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	return p.outer.Update(func(put func(string, []File) error) error {
		for _, f := range entries {
			f.Private, f.Searched, f.Imported, f.Revision = true, true, began, p.outer.Revision()
			var err error
			if f.IsRegular() {
				_, err = p.outer.Lacks(&f)
				err = cmp.Or(err, added(f.ID))
			}
			if err := cmp.Or(err, put(f.Path, []File{f})); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *PrivateEdit) saveNames(data []byte) (nametree.Pack, error) {
	id, err := spool.SaveNames(p.archive, data)
	return nametree.Pack{ID: id, Size: uint64(len(data))}, err
}

// changes returns an entry for each file's item that the edit adds, and reports whether it gives a path other bytes than that has had.
func (p *PrivateEdit) changes() (entries []File, replaced bool, err error) {
	err = diffVersions(p.paths().At(p.last.Root()), p.paths(), func(_ string, was, is []File) error {
		for _, f := range is {
			if ref := f.Encrypted; !ref.IsZero() && !slices.ContainsFunc(was, func(old File) bool { return old.Encrypted == ref }) {
				entries = append(entries, File{Path: p.folder + filePrefix + ref.Item.String(), ID: ref.Item, Size: ref.Size})
			}
		}
		p.mayHaveLost = p.mayHaveLost || slices.ContainsFunc(was, func(old File) bool { return isEncryptedAgain(old, is) })
		before, _ := Standing(was)
		if now, found := Standing(is); found && now.IsRegular() && now.ID != before.ID {
			replaced = replaced || slices.ContainsFunc(was, func(old File) bool { return old.IsRegular() && !old.Unfinished && old.ID != now.ID })
		}
		return nil
	})
	return entries, replaced, err
}

func isEncryptedAgain(old File, versions []File) bool {
	return old.IsRegular() && !slices.ContainsFunc(versions, func(f File) bool { return f.Encrypted == old.Encrypted })
}

// giveUpLost marks as deleted the entry of each item that neither providers nor the spool have, so that place stops asking for it.
// Another machine that has it still uploads it. It marks the foreign indexes too, so that members are not led to those.
func (p *PrivateEdit) giveUpLost(began int64) error {
	v := p.outer.View()
	return p.outer.amend(func(visit func([]File) error) error { return v.PathsUnder(p.folder, visit) }, func(f *File) error {
		if slices.Contains(p.foreign, *f) {
			f.Deleted = began
		}
		if f.Private && f.IsRegular() && f.IsCurrent() && f.Deleted == 0 && !isStored(p.archive, f.ID) {
			if _, err := os.Stat(f.LocalPath(p.archive)); err != nil {
				f.Deleted = began
			}
		}
		return nil
	})
}

func (p *PrivateEdit) nextIndex(packs nametree.Packs, newEdition bool) group.Index {
	x := p.last
	x.Folder, x.Number, x.Packs, x.Editions = p.folder, p.Revision(), slices.Concat(x.Packs, packs), slices.Clone(x.Editions)
	if newEdition || p.broken || len(x.Editions) == 0 {
		x.Editions = append(x.Editions, group.Edition{Number: x.Number})
	}
	x.Editions[len(x.Editions)-1].Root = p.snapshot.paths
	return x
}

// TidySpool deletes the encrypted files that have neither a name nor a place in the catalog. The caller is an edit.
func (e *Edit) TidySpool() error {
	return spool.RemoveUnlisted(e.archive, func(ids []mesh.ItemID) ([]mesh.ItemID, error) {
		named := map[mesh.ItemID]bool{}
		err := FilesOf(e.archive, ids, func(f File) error { named[f.ID] = true; return nil })
		return slices.DeleteFunc(ids, func(id mesh.ItemID) bool { return named[id] }), err
	})
}
