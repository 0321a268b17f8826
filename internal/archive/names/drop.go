package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Dropped says what Drop did.
type Dropped struct {
	Items int                     `json:"items"` // taken out of the catalog
	Names archive.Listing[string] `json:"names"` // that the new snapshot lacks
	// Kept are the other names of those paths' bytes, and the earlier versions of
	// those paths. Their items stay.
	Kept archive.Listing[File] `json:"kept"`
	// Inventoried are the items that lost their last name and stay, since an inventory listed them.
	Inventoried archive.Listing[mesh.ItemID] `json:"inventoried"`
	// Undecided are all the items that lost their last name and stay, since an inventory may have listed them and left no mark.
	Undecided []mesh.ItemID `json:"undecided,omitempty"`
	// Doubted are all the items that lost their last known name and stay, since they may have one that is lost.
	Doubted []mesh.ItemID `json:"doubted,omitempty"`
	// Gaps counts the stretches of names that were given up with an unreadable head.
	Gaps int `json:"gaps,omitempty"`
	NamesKept
}

// Drop gives up items and files. An ID takes the item out of the catalog, with all its
// names. A path takes that name away. Its item goes too, unless it may have another name or
// an inventory may have listed it. Older snapshots keep the names, but not the items.
//
// While the mesh has names that the folder lacks, Drop takes only the IDs of their heads, and gives those names up.
func Drop(ctx context.Context, a *archive.Archive, names ...string) (*Dropped, error) {
	return dropNames(ctx, a, names, false)
}

// DropFolders is Drop, in which a path stands for every version of everything at and under it.
func DropFolders(ctx context.Context, a *archive.Archive, names ...string) (*Dropped, error) {
	return dropNames(ctx, a, names, true)
}

func dropNames(ctx context.Context, a *archive.Archive, names []string, recursive bool) (*Dropped, error) {
	defer a.Close()
	d := &drop{recursive: recursive, paths: map[string]bool{}, items: map[mesh.ItemID]*candidate{}}
	return &d.report, Change(ctx, a, func(e *Edit) error {
		if err := d.apply(ctx, e, names); err != nil {
			return err
		}
		e.noteDrop(names)
		command := "drop " + strings.Join(names[:min(len(names), 1)], "")
		if len(names) > 1 {
			command += fmt.Sprintf(" and %d more", len(names)-1)
		}
		if partly, err := d.takesBackPart(ctx); err != nil {
			return err
		} else if partly {
			return e.SaveDraft(command)
		}
		_, err := e.Commit(ctx, command)
		return err
	})
}

// takesBackPart reports whether the drop takes only unsigned names, and leaves files of an interrupted import.
// Signing it would list those, though the next drop may be about to take them back too.
func (d *drop) takesBackPart(ctx context.Context) (bool, error) {
	if d.takesSigned || d.report.Items > 0 {
		return false, nil
	}
	if interrupted, err := HasInterruptedImport(d.archive); !interrupted || err != nil {
		return false, err
	}
	left, err := d.relist(ctx, d.from.signed.paths)
	return left > 0, err
}

// knowsAllNames fails if the mesh has names that the folder lacks.
func knowsAllNames(a *archive.Archive) error {
	unread, err := Unread(a)
	if len(unread) > 0 {
		return unreadError(unread[0], errNotFetched)
	}
	return err
}

// A drop works out what one call of Drop takes away.
type drop struct {
	*Edit
	recursive bool
	paths     map[string]bool
	items     map[mesh.ItemID]*candidate
	report    Dropped
	// takesSigned reports that the signed snapshot has a name that goes.
	takesSigned bool
}

// apply makes the drop in e. It signs nothing.
func (d *drop) apply(ctx context.Context, e *Edit, names []string) error {
	d.Edit = e
	unread, err := Unread(e.archive)
	if err != nil {
		return err
	}
	if len(unread) > 0 {
		return d.giveUpHeads(ctx, names, unread)
	}
	return d.takeAway(names)
}

// A candidate is an item that a drop names, by its ID or by a path.
type candidate struct {
	byID, losesName, keepsName bool
	// These report whether any of its names has the mark.
	inventoried, added bool
	// inInventory reports that an inventory has listed it, perhaps before an earlier drop.
	inInventory bool
}

func (d *drop) giveUpHeads(ctx context.Context, names []string, unread []mesh.ItemID) error {
	before, chosen := d.next.paths, map[mesh.ItemID]bool{}
	for _, name := range names {
		id, notID := mesh.ParseItemID(name)
		if notID != nil || !slices.Contains(unread, id) {
			return errors.Join(d.takeBackUnsigned(names), unreadError(unread[0], errNotFetched))
		}
		chosen[id] = true
	}
	for _, id := range unread { // the newest first, so that its history stays
		if !chosen[id] {
			continue
		}
		d.report.Items++
		i := slices.IndexFunc(d.from.unread, func(m archive.Marker) bool { return m.Head == id })
		if i < 0 { // it is the head of a stored manifest
			d.drop = append(d.drop, id)
			continue
		}
		gaps, err := d.giveUp(ctx, d.from.unread[i])
		if err != nil {
			return err
		}
		d.report.Gaps += gaps
	}
	if d.next.paths != before {
		d.orphans = nil // a salvaged name may be theirs
	}
	_, err := d.relist(ctx, nametree.Ref{}) // all names, since the lost snapshots may have dropped their items
	return err
}

// takeBackUnsigned does the part of a drop that needs none of the unread names: if it takes only files of an
// interrupted import, it saves the draft without them. Giving up the unread names would otherwise list them.
func (d *drop) takeBackUnsigned(names []string) error {
	if interrupted, err := HasInterruptedImport(d.archive); !interrupted || err != nil {
		return err
	}
	if err := d.takeAway(names); err != nil || d.takesSigned || d.report.Items > 0 {
		return err
	}
	if err := d.SaveDraft("drop " + names[0]); err != nil {
		return err
	}
	d.archive.Warn(fmt.Sprintf("took back %d names of the interrupted import", d.report.Names.Count))
	return nil
}

func (d *drop) takeAway(names []string) error {
	if err := d.choose(names); err != nil {
		return err
	}
	concerned := slices.Collect(maps.Keys(d.paths))
	err := pathsOf(d.archive, slices.Collect(maps.Keys(d.items)), func(versions []File) error {
		if slices.ContainsFunc(versions, func(f File) bool { return d.items[f.ID] != nil }) {
			concerned = append(concerned, versions[0].Path)
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(concerned)
	concerned = slices.Compact(concerned)
	if err := d.View().each(concerned, d.consider); err != nil {
		return err
	}
	if err := d.archive.Begin(); err != nil { // so that no inventory comes between the decision and its change
		return err
	}
	if d.drop, err = d.itemsThatGo(); err != nil {
		return err
	}
	gaps, err := openGaps(d.View().history, 0)
	if err == nil {
		err = d.keepDoubted(gaps)
	}
	if err != nil {
		return err
	}
	d.report.Items = len(d.drop)
	if err := d.remove(concerned); err != nil || len(gaps) == 0 || len(d.next.public.Folders) == 0 {
		return err
	}
	return d.withdrawLost(names)
}

// choose finds the paths and items that the user named.
func (d *drop) choose(names []string) error {
	add := func(f File) error {
		if f.IsRegular() && d.items[f.ID] == nil {
			d.items[f.ID] = new(candidate)
		}
		if f.Path != "" {
			d.paths[f.Path] = true
			return nil
		}
		if d.items[f.ID].byID = true; d.holdsNames(f.ID) || isNote(d.archive, f.ID) {
			return fmt.Errorf("item %s is part of the archive's names, and goes by itself once it is not needed", f.ID)
		}
		return nil
	}
	if d.recursive {
		return d.View().lookUpFolders(names, add)
	}
	files, err := d.View().lookUp(names)
	for _, f := range files {
		err = cmp.Or(err, add(f))
	}
	return err
}

// holdsNames reports whether an item belongs to a listed head.
func (d *drop) holdsNames(id mesh.ItemID) bool {
	_, found := d.named[id]
	return found
}

// takes reports whether the drop takes a version away.
func (d *drop) takes(f File) bool {
	c := d.items[f.ID]
	return f.IsRegular() && c != nil && c.byID || d.paths[f.Path] && !f.Dropped && (d.recursive || !f.Earlier)
}

// consider takes in the versions of a path that the drop concerns.
func (d *drop) consider(versions []File) error {
	for _, f := range versions {
		c, concerned := d.items[f.ID]
		if !concerned || !f.IsRegular() {
			c = new(candidate)
		}
		c.inventoried, c.added = c.inventoried || f.Inventoried, c.added || f.Added
		switch {
		case f.Dropped:
		case d.takes(f):
			d.report.Names.Add(f.Path)
			c.losesName = true
			if err := d.noteIfSigned(f); err != nil {
				return err
			}
		case f.IsRegular() && (concerned || d.paths[f.Path]):
			d.report.Kept.Add(f)
			c.keepsName = true
		}
	}
	return nil
}

func (d *drop) noteIfSigned(f File) error {
	if d.takesSigned {
		return nil
	}
	signed, err := versionsAt(d.from.paths.At(d.from.signed.paths), f.Path)
	d.takesSigned = slices.ContainsFunc(signed, f.SameContent)
	return err
}

// itemsThatGo returns the items to take out of the catalog, once every version has been considered.
func (d *drop) itemsThatGo() (ids []mesh.ItemID, err error) {
	a := d.archive
	err = a.EachInInventories(func(id mesh.ItemID) {
		if c := d.items[id]; c != nil {
			c.inInventory = true
		}
	})
	if err != nil {
		return nil, err
	}
	var doubtful []mesh.ItemID // only the whole chain says whether an inventory wants these
	for _, id := range slices.SortedFunc(maps.Keys(d.items), catalog.CompareIDs) {
		_, listed, err := a.Version.Item(id)
		switch c := d.items[id]; {
		case err != nil:
			return nil, err
		case !listed && !c.losesName:
			_, err := a.Listed(id) // which words the error
			return nil, err
		case !listed, c.keepsName, d.holdsNames(id):
		case c.byID, c.added && !c.inventoried && !c.inInventory:
			ids = append(ids, id)
		case c.inventoried:
			d.report.Inventoried.Add(id)
		default:
			doubtful = append(doubtful, id)
		}
	}
	inventoried, errMarked := a.Inventoried(doubtful)
	unmarked, err := a.HeldBeforeMarks(doubtful)
	if err := cmp.Or(errMarked, err); err != nil {
		return nil, err
	}
	for i, id := range doubtful {
		switch {
		case inventoried[i]:
			d.report.Inventoried.Add(id)
		case unmarked[id] && Holders(a, id) > 0:
			d.report.Undecided = append(d.report.Undecided, id)
		default:
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// remove takes the versions out of the snapshot, and out of the published names.
// The first name that an item keeps gets the marks of those that go. If it keeps
// none and an inventory listed it, a record of the drop keeps that mark.
func (d *drop) remove(concerned []string) error {
	var removed []File
	before := d.View()
	err := d.Update(func(put func(string, []File) error) error {
		return before.each(concerned, func(versions []File) error {
			var kept []File
			for _, f := range versions {
				c, taken := d.items[f.ID], d.takes(f)
				if taken && len(d.next.public.Folders) > 0 {
					removed = append(removed, f)
				}
				switch {
				case c == nil || !f.IsRegular() || f.Dropped:
				case !taken:
					f.Inventoried, f.Added = f.Inventoried || c.inventoried, f.Added || c.added
					c.inventoried, c.added = false, false
				case f.Inventoried && !c.keepsName && !c.byID:
					kept = append(kept, File{Path: f.Path, ID: f.ID, Revision: d.Revision(), Inventoried: true, Dropped: true})
				}
				if !taken {
					kept = append(kept, f)
				}
			}
			if slices.Equal(kept, versions) {
				return nil
			}
			return put(versions[0].Path, kept)
		})
	})
	if err != nil {
		return err
	}
	return d.withdraw(removed)
}
