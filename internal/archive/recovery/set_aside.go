package recovery

import (
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// When another folder's change wins, this folder's rivals are set aside. Edits of the names are then made again from
// their drafts, and copies are listed again by package place. Anything else needs a person; see Lost.

// A Rival is a run of changes that was set aside, and that ends with one of this folder's. It describes only what this
// folder has signed. The run's other changes were fetched, and may be a thief's.
type Rival struct {
	// Shared is the last change before it that the chain has. It is zero if the run cannot be read.
	Shared mesh.CatalogRef
	// Items are those that the folder listed with holders, each as it last had them.
	Items map[mesh.ItemID]catalog.Item
	// Providers are those that any change of the run added or edited.
	Providers map[mesh.ProviderID]bool

	entries []*ownChange
	// listedBy has the change that listed each of Items.
	listedBy map[mesh.ItemID]*ownChange
	// foreign has the copies that another folder's change was the first in the run to list.
	foreign map[copyAt]bool
}

type ownChange struct {
	archive.Entry
	// byHand reports that the change did something that only a person can repeat.
	byHand bool
	// distrusted reports that its key has been undone as stolen, in whichever folder. The thief may have used this one, so a person is told
	// of the change, and may repeat it. Only the copies of an item that has no other holder are listed again, since its file may be gone.
	distrusted bool
}

type copyAt struct {
	item     mesh.ItemID
	provider mesh.ProviderID
}

// IsForeign reports whether a holder of one of the rival's items was listed by another folder.
func (r Rival) IsForeign(id mesh.ItemID, provider mesh.ProviderID) bool {
	return r.foreign[copyAt{id, provider}]
}

// IsDistrusted reports whether one of the rival's items was listed with a key that has been undone as stolen.
func (r Rival) IsDistrusted(id mesh.ItemID) bool { return r.listedBy[id].distrusted }

// LeaveToPerson notes that something which the rival did to one of its items is not signed again.
func (r Rival) LeaveToPerson(id mesh.ItemID) { r.listedBy[id].byHand = true }

// Rivals returns the runs that were set aside, and that are not settled.
func Rivals(a *archive.Archive) ([]Rival, error) {
	entries, err := a.SetAside()
	return rivalsOf(a, entries), err
}

// rivalsOf reads the changes of some entries, which come newest first.
func rivalsOf(a *archive.Archive, entries []archive.Entry) (rivals []Rival) {
	unread := map[mesh.CatalogRef]archive.Entry{}
	for _, e := range entries {
		if !e.Settled {
			unread[e.Change] = e
		}
	}
	for _, e := range entries {
		if _, left := unread[e.Change]; left {
			rivals = append(rivals, readRival(a, e, unread))
		}
	}
	return rivals
}

// readRival reads the run that ends with a change, and takes the entries of its changes out of unread.
func readRival(a *archive.Archive, newest archive.Entry, unread map[mesh.CatalogRef]archive.Entry) Rival {
	r := Rival{
		Items: map[mesh.ItemID]catalog.Item{}, Providers: map[mesh.ProviderID]bool{},
		listedBy: map[mesh.ItemID]*ownChange{}, foreign: map[copyAt]bool{},
	}
	stolen := a.Version.Charter().Stolen()
	var own *ownChange // of the change that is being read, or nil if that is another folder's
	begin := func(ref mesh.CatalogRef) {
		if e, ours := unread[ref]; ours {
			h, err := a.Store.DisplacedHeader(ref)
			distrusted := err != nil || slices.Contains(stolen, h.Signer)
			own = &ownChange{Entry: e, byHand: distrusted, distrusted: distrusted}
			r.entries = append(r.entries, own)
			delete(unread, ref)
		} else if own != nil && !own.Inherited {
			own = nil
		}
	}
	byHand := func() {
		if own != nil {
			own.byHand = true
		}
	}
	others := catalog.Visitor{
		Provider: func(p catalog.Provider) { r.Providers[p.ID] = true; byHand() },
		Record: func(key catalog.RecordKey, _ []byte) {
			if !names.IsRecord(key.Kind) {
				byHand()
			}
		},
	}
	shared, err := a.Store.ReadDisplaced(newest.Change, begin, byHand, others, func(it catalog.Item) { r.noteItem(a, it, own) })
	if r.Shared = shared; err != nil || shared.Seq == 0 {
		begin(newest.Change)
		for _, own := range r.entries {
			own.byHand = true
		}
		return Rival{entries: r.entries}
	}
	return r
}

// noteItem takes an item as one change lists it. The changes come newest first, and own is nil for another folder's.
func (r *Rival) noteItem(a *archive.Archive, it catalog.Item, own *ownChange) {
	if own != nil && own.distrusted {
		if now, _ := a.Listed(it.ID); len(now.Holders) > 0 { // the item is safe without copies that may be a thief's
			own = nil
		}
	}
	if _, later := r.Items[it.ID]; !later {
		if own == nil {
			return
		}
		if now, _ := a.Listed(it.ID); len(it.Holders)+len(now.Holders) > 0 {
			it.Holders = slices.Clone(it.Holders)
			r.Items[it.ID], r.listedBy[it.ID] = it, own
		}
		return
	}
	for _, h := range it.Holders {
		if own == nil {
			r.foreign[copyAt{it.ID, h.Provider}] = true
		} else {
			delete(r.foreign, copyAt{it.ID, h.Provider})
		}
	}
}

// Settled notes that all of a rival has been done again that can be. The journal keeps only what a person must repeat.
func Settled(a *archive.Archive, r Rival) error {
	now, err := a.SetAside() // other commands may have edited the entries meanwhile
	for _, e := range now {
		if i := slices.IndexFunc(r.entries, func(own *ownChange) bool { return own.Change == e.Change }); i >= 0 {
			e.Settled, e.Repeated = true, e.Repeated || !r.entries[i].byHand
			err = errors.Join(err, a.Enter(e))
		}
	}
	return err
}
