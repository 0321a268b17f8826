package names

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An Edit makes the next snapshot. Its user holds the names' lock.
//
// Commit first writes the snapshot to the cache, and then signs one change that lists its head,
// its packs and its new files, and drops what it gave up. A crash between the two leaves a head
// that the catalog lacks, and the next edit takes in the names that it added.
type Edit struct {
	archive *archive.Archive
	from    *state
	began   mesh.CatalogRef // the catalog by which it decides what to list
	next    head
	log     *tail
	// list has the items to list, resize those that the catalog has with a wrong size, and drop those to drop.
	list, resize *inventory.Sorter
	drop         []mesh.ItemID
	// orphans are dropped too, unless they have a name or the new head needs them.
	orphans []mesh.ItemID
	// salvaged has the unlisted items that were read from a head that lacks some pack. They may be from a draft that was taken back.
	salvaged map[mesh.ItemID]bool
	// named has the items of the listed heads. It is true for those that List was given, as when a backup of the cache is imported.
	named map[mesh.ItemID]bool
	// taken has the history keys of the sources that were taken in.
	taken []string
	// regained has the snapshots whose records were lost with a pack, and that a backup had.
	regained []Snapshot
	// changed reports a change that is not to the paths.
	changed bool
}

func newEdit(a *archive.Archive) (*Edit, error) {
	if err := a.HoldNewest(); err != nil {
		return nil, err
	}
	s, err := load(a)
	if err != nil {
		return nil, err
	}
	e := &Edit{archive: a, from: s, began: a.Version.Ref(), next: *s.current, list: inventory.NewSorter(a.Dir), resize: inventory.NewSorter(a.Dir), salvaged: map[mesh.ItemID]bool{}}
	e.next.number++
	e.next.replaces, e.next.chain = nil, cmp.Or(chainOf(a), e.next.chain)
	e.next.revision = max(e.next.revision+1, leastRevision(a))
	_, _ = rand.Read(e.next.stamp[:]) // it never fails
	e.replace(s.current)
	e.named = map[mesh.ItemID]bool{}
	for _, id := range e.next.replaces {
		e.named[id] = false
	}
	if e.log, err = newTail(a, s.current.packs, s.paths.Read); err != nil {
		s.close()
		return nil, err
	}
	return e, nil
}

func (e *Edit) close() {
	e.from.close()
	e.log.file.Close()
	e.list.Close()
	e.resize.Close()
}

// withEdit calls use with an Edit of the current head. The caller holds the names' lock.
func withEdit(a *archive.Archive, use func(*Edit) error) error {
	e, err := newEdit(a)
	if err != nil {
		return err
	}
	defer e.close()
	return withAdvice(use(e))
}

// Change takes the names' lock, and calls edit to make the next snapshot. Only Commit or SaveDraft keeps that.
//
// The edit starts from all the names that the folder has, signed or not. Nothing is signed before its Commit,
// so no change lists a file that the edit takes away, and an edit that is refused lists none.
func Change(ctx context.Context, a *archive.Archive, edit func(*Edit) error) error {
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := a.Ready(); err != nil {
		return err
	}
	if err := withEdit(a, func(e *Edit) error { return e.draftUnsigned(ctx) }); err != nil {
		return err
	}
	err = withEdit(a, func(e *Edit) error {
		e.changed = e.continuesDraft()
		if err := e.followRotation(); err != nil {
			return err
		}
		return edit(e)
	})
	if err != nil {
		return err
	}
	return setManifestAside(a)
}

// draftUnsigned saves as a draft the names that Settle would sign.
func (e *Edit) draftUnsigned(ctx context.Context) error {
	if err := e.takeInOthers(ctx); err != nil {
		return err
	}
	if _, err := e.relist(ctx, e.from.signed.paths); err != nil {
		return err
	}
	return e.SaveDraft("take in the folder's names")
}

func (e *Edit) continuesDraft() bool { return e.from.current != e.from.signed }

func (e *Edit) paths() nametree.Tree {
	return nametree.Tree{Root: e.next.paths, Read: e.log.read, Cache: e.from.paths.Cache}
}

// View reads the names as the edit has left them so far.
func (e *Edit) View() View { return View{paths: e.paths(), history: e.paths().At(e.next.history)} }

// Revision returns the File.Revision of what the edit changes.
func (e *Edit) Revision() uint64 { return e.next.revision }

// Update gives new versions to the paths that fill puts, which must rise. With none, a path is removed.
func (e *Edit) Update(fill func(put func(path string, versions []File) error) error) error {
	root, err := e.paths().Edit(e.log.append, func(put func(string, []byte) error) error {
		return fill(func(path string, versions []File) error { return put(path, encodeVersions(versions)) })
	})
	if err == nil {
		e.next.paths = root
	}
	return err
}

// amend calls change for each version that each visits, and stores those that it alters.
func (e *Edit) amend(each func(visit func([]File) error) error, change func(*File) error) error {
	return e.Update(func(put func(string, []File) error) error {
		return each(func(versions []File) error {
			altered := false
			for i, was := range versions {
				if err := change(&versions[i]); err != nil {
					return err
				}
				altered = altered || versions[i] != was
			}
			if !altered {
				return nil
			}
			return put(versions[0].Path, versions)
		})
	})
}

// List has the edit's change list a file's item, unless the catalog has it with its size. It reports whether it will.
// It also sets f.Added if the catalog lacks the item.
func (e *Edit) List(f *File) (bool, error) {
	if _, holdsNames := e.named[f.ID]; holdsNames {
		e.named[f.ID] = true
	}
	it, listed, err := e.archive.Version.Item(f.ID)
	switch row := (inventory.Row{ID: f.ID, Size: f.Size}); {
	case err != nil || listed && it.Size == f.Size:
		return false, err
	case listed:
		return true, e.resize.Add(row, 0)
	default:
		f.Added, f.Inventoried = true, false
		return true, e.list.Add(row, 0)
	}
}

// replace notes that the new head makes the items of another needless.
func (e *Edit) replace(old *head) {
	e.next.replaces = append(e.next.replaces, old.replaces...)
	for _, p := range old.items() {
		e.next.replaces = append(e.next.replaces, p.ID)
	}
}

func (e *Edit) isEmpty() bool {
	return e.next.paths == e.from.current.paths && len(e.taken) == 0 && !e.changed
}

// SaveDraft keeps the edit in the cache without signing it.
func (e *Edit) SaveDraft(command string) error {
	if e.isEmpty() {
		return nil
	}
	e.next.draft, e.next.base = true, e.from.signed.item.ID
	return e.save(command, sealed.RandomKey()) // a draft is never uploaded
}

// save writes the snapshot to the cache, its head last.
func (e *Edit) save(command string, key sealed.Key) error {
	if err := e.seal(command, key); err != nil {
		return err
	}
	return cacheHead(e.archive, &e.next)
}

// seal completes the new head, and writes its items to the cache.
func (e *Edit) seal(command string, key sealed.Key) (err error) {
	a, h := e.archive, &e.next
	if err := e.addToHistory(command); err != nil {
		return err
	}
	if h.packs, err = e.log.save(a); err != nil {
		return err
	}
	if h.top = nil; h.paths.Length <= maxTop {
		h.top = make([]byte, h.paths.Length)
		if err := e.log.read(h.top, h.paths.Offset); err != nil {
			return err
		}
	}
	h.addFallbacks(e.from.current)
	h.item = nametree.Pack{}
	needed := slices.Concat(h.packs, h.public.Items())
	slices.SortFunc(h.replaces, catalog.CompareIDs)
	h.replaces = slices.DeleteFunc(slices.Compact(h.replaces), func(id mesh.ItemID) bool {
		_, listed, err := a.Version.Item(id)
		return !listed && err == nil || slices.ContainsFunc(needed, func(p nametree.Pack) bool { return p.ID == id })
	})
	h.item, err = cacheNewItem(a, key.SealSnapshot(h.encode()))
	return err
}

// maxTop is the largest root that a head has a copy of.
const maxTop = 64 << 10

func (e *Edit) addToHistory(command string) (err error) {
	records := map[string][]byte{e.next.key(): Snapshot{Time: e.archive.Now(), Command: command, paths: e.next.paths}.encode()}
	for _, key := range e.taken {
		records[key] = present
	}
	for _, s := range e.regained {
		records[s.key] = s.encode()
	}
	e.next.history, err = e.paths().At(e.next.history).Edit(e.log.append, func(put func(string, []byte) error) error {
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if err := put(key, records[key]); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// Commit signs the snapshot, unless it changes nothing, and counts the files' items that it lists or corrects.
// If the edit began with a draft, those include the items of the draft's files that it has left.
func (e *Edit) Commit(ctx context.Context, command string) (listed uint64, err error) {
	if e.continuesDraft() {
		if _, err := e.relist(context.WithoutCancel(ctx), e.from.signed.paths); err != nil {
			return 0, err
		}
	}
	return e.sign(ctx, command)
}

// sign is Commit for an edit that has given List all its files.
func (e *Edit) sign(ctx context.Context, command string) (listed uint64, err error) {
	a := e.archive
	ctx = context.WithoutCancel(ctx) // the work is done, and signing it is brief
	var own uint64
	if !e.isEmpty() {
		e.next.draft, e.next.base = false, mesh.ItemID{}
		keys, err := a.NamesKeys()
		if err != nil {
			return 0, err
		}
		if err := e.save(command, keys[0]); err != nil {
			return 0, err
		}
	} else if len(e.drop) == 0 {
		return 0, nil
	}
	defer a.Close()
	if err := a.Begin(); err != nil {
		return 0, err
	}
	if err := cmp.Or(e.checkNotOvertaken(), e.checkStillListed()); err != nil {
		return 0, err
	}
	// Correcting a size takes two changes. They come first, so that no signed name has a wrong one.
	resized, err := a.ListHashed(ctx, e.resize, nil)
	if err == nil && !e.isEmpty() {
		own, err = e.listOwnItems()
	}
	if err != nil {
		return 0, err
	}
	listed, err = a.ListHashed(ctx, e.list, e.drop)
	if err := errors.Join(err, a.Version.KeepItems(), a.Close()); err != nil {
		return 0, err
	}
	tidy(a)
	_ = withIndex(a, func(View, *index) error { return nil }) // if it fails, the next reader tries again
	return resized + listed - own, nil
}

// checkNotOvertaken fails if the catalog's newest head is no longer the one that the edit began with.
// The service may have fetched another folder's edit, which can drop or name the same items.
func (e *Edit) checkNotOvertaken() error {
	newest := func(markers []archive.Marker) []archive.Marker { return markers[:min(len(markers), 1)] }
	now, err := archive.FindMarkers(e.archive.Version)
	if err == nil && !slices.Equal(newest(now), newest(e.from.markers)) {
		err = errors.New("another folder of the archive has changed the names meanwhile; run the command again")
	}
	return err
}

// checkStillListed fails if the item of one of the edit's files was dropped while the edit ran.
// If that item had no name yet, its drop made no head.
func (e *Edit) checkStillListed() error {
	a, dropped := e.archive, map[mesh.ItemID]bool{}
	var errItem error
	err := a.Store.EditedSince(e.began.Seq, func(id mesh.ItemID) {
		if _, listed, err := a.Version.Item(id); !listed {
			dropped[id], errItem = true, cmp.Or(errItem, err)
		}
	})
	if err := cmp.Or(err, errItem); err != nil || len(dropped) == 0 {
		return err
	}
	return diffVersions(e.paths().At(e.from.signed.paths), e.paths(), func(path string, _, is []File) error {
		if slices.ContainsFunc(Current(is), func(f File) bool { return dropped[f.ID] }) {
			return fmt.Errorf("the bytes of %q were dropped meanwhile; run the command again to keep it", path)
		}
		return nil
	})
}

// listOwnItems adds the new head's marker and items to the change, and counts them.
// It also drops the replaced items that never got a copy. The caller holds the folder.
func (e *Edit) listOwnItems() (count uint64, err error) {
	a := e.archive
	marker := sealed.Marker(a.Version.Ref().Seq+1, e.next.item.ID)
	for _, p := range append(e.next.items(), nametree.Pack{ID: marker.ID, Size: marker.Size}) {
		_, listed, err := a.Version.Item(p.ID)
		if err == nil && !listed {
			count++
			err = e.list.Add(inventory.Row{ID: p.ID, Size: p.Size}, 0)
		}
		if err != nil {
			return 0, err
		}
	}
	inline, err := InSettings(a)
	if err != nil {
		return 0, err
	}
	unheld := slices.DeleteFunc(slices.Concat(e.next.replaces, e.orphans), func(id mesh.ItemID) bool {
		return Holders(a, id) > 0 || isNote(a, id) || inline[id] && !e.goesInline()
	})
	drop, err := e.from.needless(&e.next, unheld)
	if err != nil {
		return 0, err
	}
	e.drop = append(e.drop, slices.DeleteFunc(drop, func(id mesh.ItemID) bool { return e.named[id] })...)
	entries, err := e.listInSettings()
	slices.SortFunc(e.drop, catalog.CompareIDs)
	e.drop = slices.Compact(e.drop)
	return count + entries, err
}
