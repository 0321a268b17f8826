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
	"github.com/auditmesh/auditmesh/internal/format/catalog"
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
	// settled are the indexes that are of no further use: those that the group has not made, and overtaken ones that have been joined.
	settled []File
	// joined has the items of the files that came from those.
	joined map[mesh.ItemID]bool
	// broken means that members may have seen names which last lacks, and anew that the user has given up what cannot be read.
	broken, anew bool
	// Superseded are the items whose files have been encrypted again. Finish finds them.
	Superseded []mesh.ItemID
}

// EditPrivate calls use with an edit of a private folder, which may be new. With anew, it passes over imports whose names cannot be read.
func (e *Edit) EditPrivate(o *Opener, folder string, keys group.Keys, sources []string, anew bool, use func(*PrivateEdit) error) error {
	indexes, used, err := e.View().indexes(folder)
	if err := cmp.Or(err, e.checkMayBePrivate(folder, keys.Name, len(indexes) > 0)); err != nil {
		return err
	}
	if err := e.addNamesakes(used, folder, keys.Name); err != nil {
		return err
	}
	last, err := o.newest(folder, indexes, []group.Keys{keys}, anew)
	switch {
	case err != nil:
		return err
	case last.unread != nil && !anew:
		return fmt.Errorf("%q: %w; --anew gives that import up for good", folder, last.unread)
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
	p := &PrivateEdit{Edit: inner, outer: e, folder: folder, keys: keys, last: last.Index, settled: last.foreign, joined: map[mesh.ItemID]bool{}, broken: broken, anew: anew}
	if err := p.joinOvertaken(o); err != nil {
		return err
	}
	return use(p)
}

// addNamesakes adds the numbers of the earlier folders that members knew by the same name. An edition's number is never used twice.
func (e *Edit) addNamesakes(used map[uint64]bool, folder, groupName string) error {
	for other, m := range e.next.marks() {
		if other == folder || slashed.Base(other) != slashed.Base(folder) {
			continue
		}
		err := e.View().eachIndex(other, func(x indexEntry) {
			if x.Dropped || m.Group == groupName { // a folder that was dropped may have gone to another group since
				used[x.number] = true
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkNameIsFree refuses a new folder whose paths, as members see them, could be those of an edition or of published files.
func (e *Edit) checkNameIsFree(folder, groupName string) error {
	name := slashed.Base(folder)
	if _, isEdition := group.CutEdition(name); isEdition {
		return fmt.Errorf("members would take %q for an edition of another folder; give it another name with --as", name)
	}
	return e.next.public.EachFile(publicStore{e.archive}, groupName+"/"+name, func(path string, _ nametree.PublicFile) error {
		if memberFolder(path) == groupName+"/"+name {
			return fmt.Errorf("members would see the folder in place of the published %q; give it another name with --as", path)
		}
		return nil
	})
}

// memberFolder returns the GROUP/FOLDER in which a member's reader would look for a path, or nothing.
func memberFolder(path string) string {
	if parts := strings.SplitN(path, "/", 3); len(parts) == 3 {
		name, _ := group.CutEdition(parts[1])
		return parts[0] + "/" + name
	}
	return ""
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
	if !inUse {
		if err := e.checkNameIsFree(folder, groupName); err != nil {
			return err
		}
	}
	if other, err := v.namesake(marks, folder, groupName); other != "" || err != nil {
		return cmp.Or(err, fmt.Errorf("group %q has the folder %q, and its members see only the last part of a path; give this one another name with --as", groupName, other))
	}
	return v.Under(folder, func(f File) error {
		switch {
		case !f.Private && !f.IsFolder() && inUse:
			return fmt.Errorf("%q lies in the clear in a private folder; drop that file with 'auditmesh archive drop --recursive'", f.Path)
		case !f.Private && !f.IsFolder():
			return fmt.Errorf("%q has been imported in the clear, so anyone may have read it; drop the folder with 'auditmesh archive drop --recursive', since its plain files stay public until then", f.Path)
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

// WithDrops returns a view of the folder's own tree in which the versions whose items have been dropped say so.
func (p *PrivateEdit) WithDrops(v View) View {
	v.lives = func(f File) (bool, error) { return View{paths: p.outer.from.paths}.hasPrivateFile(p.folder, f) }
	return v
}

// PublishedItems returns the folder's items whose embargo has ended, and that are published now.
func (p *PrivateEdit) PublishedItems() (items map[mesh.ItemID]bool, err error) {
	items, public := map[mesh.ItemID]bool{}, p.outer.next.public
	for name, folder := range public.Published() {
		if Within(folder, p.folder) {
			err = cmp.Or(err, public.EachFile(publicStore{p.archive}, name+"/", func(_ string, f nametree.PublicFile) error {
				items[f.ID] = true
				return nil
			}))
		}
	}
	return items, err
}

// IsStored reports whether the catalog lists a copy or a stripe for the item of one of a file's versions.
func (p *PrivateEdit) IsStored(f File) bool { return isStored(p.archive, f.Encrypted.Item) }

// Finish gives the archive's edit an entry for each new item, and calls added with each.
func (p *PrivateEdit) Finish(began int64, added func(mesh.ItemID) error) error {
	if p.snapshot.paths == p.last.Root() && !p.broken {
		return p.markNeedless(began)
	}
	entries, replaced, err := p.changes()
	if err != nil {
		return err
	}
	if err := p.markNeedless(began); err != nil {
		return err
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
	sealed, err := sealedBy(p.archive.Version, p.keys.ID)
	if err != nil {
		return err
	}
	p.outer.mark(p.folder, PrivateMark{Group: p.keys.Name, Sources: []string{sealed}, pointer: p.outer.next.marks()[p.folder].pointer})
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
			ref := f.Encrypted
			if ref.IsZero() || slices.ContainsFunc(was, func(old File) bool { return old.Encrypted == ref }) {
				continue
			}
			if p.joined[ref.Item] { // the overtaken import has given it an entry
				continue
			}
			entries = append(entries, File{Path: p.folder + filePrefix + ref.Item.String(), ID: ref.Item, Size: ref.Size})
		}
		for _, old := range was {
			if isEncryptedAgain(old, is) {
				p.Superseded = append(p.Superseded, old.Encrypted.Item)
			}
		}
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

// markNeedless marks as deleted the entries that the folder's names no longer need. Then place stops asking for one
// that was lost before it had a copy, and members are not led to an index that is false. It drops nothing.
func (p *PrivateEdit) markNeedless(began int64) error {
	if len(p.settled)+len(p.Superseded)+len(p.joined) == 0 && !p.anew {
		return nil
	}
	slices.SortFunc(p.Superseded, catalog.CompareIDs)
	isGivenUp := func(f File) bool {
		if !p.anew || isStored(p.archive, f.ID) {
			return false
		}
		_, absent := os.Stat(f.LocalPath(p.archive))
		return absent != nil
	}
	v := p.outer.View()
	return p.outer.amend(func(visit func([]File) error) error { return v.PathsUnder(p.folder, visit) }, func(f *File) error {
		if !f.Private || !f.IsRegular() || f.Dropped || f.Deleted != 0 {
			return nil
		}
		_, superseded := slices.BinarySearchFunc(p.Superseded, f.ID, catalog.CompareIDs)
		if superseded || slices.Contains(p.settled, *f) || isGivenUp(*f) {
			f.Deleted = began
		}
		f.Unfinished = f.Unfinished && !p.joined[f.ID]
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
		if IsUnread(err) { // any of them may be a file's only copy
			return nil, nil
		}
		return slices.DeleteFunc(ids, func(id mesh.ItemID) bool { return named[id] }), err
	})
}
