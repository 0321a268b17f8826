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
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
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
	// Coded are all the items that were taken out, and whose bytes stay in stripes until those are repacked.
	Coded []mesh.ItemID `json:"in_stripes,omitempty"`
	NamesKept
}

// Drop gives up items and files. An ID takes the item out of the catalog, with all its
// names. A path takes that name away. Its item goes too, unless it may have another name or
// an inventory may have listed it. Older snapshots keep the names, but not the items.
// An import brings back neither those bytes nor that file unasked; see Edit.WasDropped.
//
// While a pack of the newest snapshot is missing, an item may have names that cannot be read, so Drop takes only IDs.
func Drop(ctx context.Context, a *archive.Archive, names ...string) (*Dropped, error) {
	return newDrop(false).run(ctx, a, names)
}

// DropFolders is Drop, in which a path stands for every version of everything at and under it.
func DropFolders(ctx context.Context, a *archive.Archive, names ...string) (*Dropped, error) {
	return newDrop(true).run(ctx, a, names)
}

func (d *drop) run(ctx context.Context, a *archive.Archive, names []string) (*Dropped, error) {
	return &d.report, Change(ctx, a, func(e *Edit) error {
		if err := d.apply(e, names); err != nil {
			return err
		}
		command := d.command(e.next.draft.names)
		if !d.takesSigned && d.report.Items == 0 && e.from.hasInterruptedImport() {
			return d.takeBack(ctx, command)
		}
		if !a.May(mesh.MayDrop) {
			return errors.New("this key of the archive may not drop anything")
		}
		_, err := e.Commit(ctx, command)
		return err
	})
}

// command describes a drop of IDs and absolute paths. Different drops get different texts, since a command
// with the same text passes for a repeat. A digest stands for a list, which may be long.
func (d *drop) command(names []string) string {
	words := dropWord
	if d.now {
		words = dropNowWords
	}
	if d.recursive {
		words += "--recursive "
	}
	return describe(words, names)
}

func describe(command string, names []string) string {
	command += strings.Join(names[:min(len(names), 1)], "")
	if len(names) > 1 {
		digest := mesh.Sum("dropped names", []byte(strings.Join(names, "\x00")))
		command += fmt.Sprintf(" and %d more (list %x)", len(names)-1, digest[:8])
	}
	return command
}

// takeBack saves a drop that takes only unsigned names. It signs nothing while files of an interrupted import are left,
// since that would list them, though the next drop may be about to take them back too.
func (d *drop) takeBack(ctx context.Context, command string) error {
	if err := d.save(command); err != nil {
		return err
	}
	left, err := Settle(ctx, d.archive, true)
	if left == 0 && err == nil {
		_, err = Settle(ctx, d.archive, false)
	}
	return err
}

// A drop works out what one call of Drop takes away.
type drop struct {
	*Edit
	recursive, now bool
	// again means that the drop was displaced, and is being tested afresh. What has gone meanwhile is then no error.
	again  bool
	paths  map[string]bool
	items  map[mesh.ItemID]*candidate
	packs  map[mesh.ItemID]nametree.Pack // see holdsNames
	coding *health.Coding
	report Dropped
	// takesSigned reports that the signed snapshot has a name that goes.
	takesSigned bool
	signed      nametree.Tree
}

func newDrop(recursive bool) *drop {
	return &drop{recursive: recursive, paths: map[string]bool{}, items: map[mesh.ItemID]*candidate{}}
}

// A candidate is an item that a drop names, by its ID or by a path.
type candidate struct {
	byID, losesName, keepsName bool
	// These report whether any of its names has the mark.
	inventoried, added bool
	// inInventory reports that an inventory has listed it, perhaps before an earlier drop.
	inInventory bool
}

// apply makes the drop in e. It signs nothing.
func (d *drop) apply(e *Edit, names []string) error {
	d.Edit, d.signed = e, openPaths(e.archive, e.from.signed())
	d.coding = health.CodingOf(e.archive.Version)
	byPath, errNote := d.note(names)
	if err := cmp.Or(errNote, d.choose(names)); err != nil {
		return err
	}
	concerned := slices.Collect(maps.Keys(d.paths))
	unread := pathsOf(d.archive, with, slices.Collect(maps.Keys(d.items)), func(versions []File) error {
		if slices.ContainsFunc(versions, func(f File) bool { return d.items[f.ID] != nil }) {
			concerned = append(concerned, versions[0].Path)
		}
		return nil
	})
	if unread != nil && (byPath || !errors.Is(unread, ErrMissingPack)) {
		return unread
	}
	slices.Sort(concerned)
	concerned = slices.Compact(concerned)
	if err := d.View().each(concerned, d.consider); err != nil {
		return err
	}
	ids, err := d.itemsThatGo()
	if err != nil {
		return err
	}
	hasGaps := len(d.View().gaps()) > 0
	if hasGaps {
		ids = d.keepDoubted(ids)
	}
	for _, id := range ids {
		if it, _ := d.archive.Listed(id); d.coding.IsCoded(it) {
			d.report.Coded = append(d.report.Coded, id)
		}
	}
	d.next.draft.drop, d.report.Items, d.changed = ids, len(ids), len(ids)+len(d.snapshot.takenDown) > 0
	if err := d.remove(concerned); err != nil || !hasGaps && unread == nil || len(d.next.public.Folders) == 0 {
		return err
	}
	return d.withdrawLost()
}

// note records what the drop was given, and reports whether that has a path.
func (d *drop) note(names []string) (byPath bool, err error) {
	draft, s := d.next.draft, &d.snapshot
	draft.kind, draft.recursive, draft.names = kindDrop, d.recursive, nil
	for _, name := range names {
		if id, notID := mesh.ParseItemID(name); notID != nil {
			if name, err = Absolute(name); err != nil {
				return false, err
			}
			byPath = true
			if len(s.scopes) < maxScopePaths {
				s.scopes = append(s.scopes, scope{kind: scopeDrop, number: s.Number, root: name})
			}
		} else if !d.takenDown[id] {
			s.takenDown = append(s.takenDown, id)
		}
		draft.names = append(draft.names, name)
	}
	return byPath, nil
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
		d.items[f.ID].byID = true
		return d.checkMayGo(f.ID)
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

func (d *drop) checkMayGo(id mesh.ItemID) error {
	it, _, errItem := d.archive.Version.Item(id)
	_, _, isShard, err := stripe.ShardOf(d.archive.Version, id, it.Size)
	if err := cmp.Or(errItem, err); err != nil {
		return err
	} else if d.holdsNames(id) || sealed.IsNote(it) {
		return fmt.Errorf("item %s is part of the archive's names", id)
	} else if isShard {
		return fmt.Errorf("item %s is a shard of a stripe; drop the stripe's items, and it goes with them", id)
	}
	return nil
}

// holdsNames reports whether an item is a pack of the names. One that the folder lacks may be dropped, so that repair stops asking for it.
// The snapshots still name it, and a folder that has it lists it again.
func (d *drop) holdsNames(id mesh.ItemID) bool {
	if d.packs == nil {
		d.packs = map[mesh.ItemID]nametree.Pack{}
		for _, p := range d.from.current.packs() {
			d.packs[p.ID] = p
		}
	}
	p, found := d.packs[id]
	return found && isCached(d.archive, p)
}

// takes reports whether the drop takes a version away.
func (d *drop) takes(f File) bool {
	if d.now && f.Dropped { // so that the path still leads to the item when the command is repeated
		return false
	}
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
	signed, err := versionsAt(d.signed, f.Path)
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
		it, listed, err := a.Version.Item(id)
		switch c := d.items[id]; {
		case err != nil:
			return nil, err
		case !listed && !c.losesName && !d.again:
			_, err := a.Listed(id) // which words the error
			return nil, err
		case !listed, c.keepsName, d.holdsNames(id), d.coding.IsShard(it):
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
		case unmarked[id] && isStored(a, id):
			d.report.Undecided = append(d.report.Undecided, id)
		default:
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// remove takes the versions out of the snapshot, and out of the published names.
// The first name that an item keeps gets the marks of those that go.
// A file or link that goes by its path leaves a record of the drop.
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
				switch concerned := c != nil && f.IsRegular(); {
				case f.IsFolder() || f.Dropped:
				case concerned && !taken:
					f.Inventoried, f.Added = f.Inventoried || c.inventoried, f.Added || c.added
					c.inventoried, c.added = false, false
				case taken && (!concerned || !c.byID || f.isIndex()):
					kept = append(kept, f.dropped(d.Revision()))
				}
				if !taken {
					kept = append(kept, f)
				}
			}
			if slices.Equal(kept, versions) {
				return nil
			}
			slices.SortStableFunc(kept, readFirst)
			return put(versions[0].Path, kept)
		})
	})
	if err != nil {
		return err
	}
	return d.withdraw(removed)
}

// dropped returns the record of a version's drop. It keeps the stamp, so that an import need not read the file to leave it out.
func (f File) dropped(revision uint64) File {
	return File{
		Path: f.Path, ID: f.ID, Link: f.Link, Size: f.Size, Stamp: f.Stamp, Searched: f.Searched, Unsettled: f.Unsettled,
		Revision: revision, Inventoried: f.Inventoried, Private: f.Private, Dropped: true,
	}
}
