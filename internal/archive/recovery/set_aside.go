package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// When another folder's change wins, this folder's rivals are set aside. Edits of the names are then made again from
// their drafts, and copies are listed again by package place. Of anything else, a person is told.

// setAsideFile has a setAsideNote. It is written before the folder catches up, so no crash can set a change aside in silence.
const setAsideFile = "set-aside.json"

type setAsideNote struct {
	// CatalogRef is the folder's newest change from before it last caught up, and Earlier are those from the times before.
	mesh.CatalogRef
	Earlier []mesh.CatalogRef `json:"earlier,omitempty"`
	// Told are those of them that need no more telling.
	Told []mesh.CatalogRef `json:"told,omitempty"`
}

// loadSetAside returns the noted changes that have left the folder's chain, as that is now.
func loadSetAside(a *archive.Archive) (refs, told []mesh.CatalogRef, err error) {
	var note setAsideNote
	if found, err := a.ReadNote(setAsideFile, &note); !found {
		return nil, nil, err
	}
	store, err := catalog.Open(a.Path(archive.CatalogDir))
	if err != nil {
		return nil, nil, err
	}
	stands := func(ref mesh.CatalogRef) bool { return ref.Seq == 0 || store.Expect(ref) == nil }
	return slices.DeleteFunc(append(note.Earlier, note.CatalogRef), stands), note.Told, nil
}

func saveSetAside(a *archive.Archive, refs, told []mesh.CatalogRef) error {
	if len(refs) == 0 {
		return archive.IgnoreAbsent(a.RemoveNote(setAsideFile))
	}
	told = slices.DeleteFunc(slices.Clone(told), func(ref mesh.CatalogRef) bool { return !slices.Contains(refs, ref) })
	return a.WriteNote(setAsideFile, setAsideNote{refs[len(refs)-1], refs[:len(refs)-1], told})
}

// notingSetAside calls fetch, which may set the folder's changes aside, and reports whether it has. The caller holds the folder.
func notingSetAside(a *archive.Archive, fetch func() error) (setAside bool, err error) {
	before := a.Store.Head()
	refs, told, err := loadSetAside(a)
	if err == nil {
		err = saveSetAside(a, append(slices.Clip(refs), before), told)
	}
	if err != nil {
		return false, err
	}
	err = fetch()
	if before.Seq > 0 && a.Store.Expect(before) != nil {
		return true, err
	}
	return false, errors.Join(err, saveSetAside(a, refs, told))
}

// A Rival is a run of this folder's changes that was set aside.
type Rival struct {
	// Newest is its last change, and Shared the last before it that the chain has.
	Newest, Shared mesh.CatalogRef
	// Items are those that it listed with holders, each as it last had them.
	Items map[mesh.ItemID]catalog.Item
	// Providers are those that it added or changed.
	Providers map[mesh.ProviderID]bool
	// More reports that it did something that only a person can repeat, or cannot be read.
	More bool
}

// Rivals returns the runs that were set aside, and that nobody has dealt with.
func Rivals(a *archive.Archive) (rivals []Rival, err error) {
	refs, _, err := loadSetAside(a)
	for _, ref := range refs {
		r := Rival{Newest: ref, Items: map[mesh.ItemID]catalog.Item{}, Providers: map[mesh.ProviderID]bool{}}
		others := catalog.Visitor{
			Provider: func(p catalog.Provider) { r.Providers[p.ID], r.More = true, true },
			Record:   func(key catalog.RecordKey, _ []byte) { r.More = r.More || !names.IsRecord(key.Kind) },
		}
		var unread error
		r.Shared, unread = a.Store.ReadDisplaced(ref, func() { r.More = true }, others, func(it catalog.Item) {
			now, _ := a.Listed(it.ID)
			if _, later := r.Items[it.ID]; !later && len(it.Holders)+len(now.Holders) > 0 {
				r.Items[it.ID] = it
			}
		})
		if unread != nil || r.Shared.Seq == 0 {
			r = Rival{Newest: ref, More: true}
		}
		rivals = append(rivals, r)
	}
	return rivals, err
}

// Settled notes that all of a rival has been done again that can be. It is forgotten, unless a person must still be told of it.
func Settled(a *archive.Archive, r Rival) error {
	return editSetAside(a, func(refs, told []mesh.CatalogRef) (_, _ []mesh.CatalogRef) {
		if !r.More || slices.Contains(told, r.Newest) {
			refs = slices.DeleteFunc(refs, func(ref mesh.CatalogRef) bool { return ref == r.Newest })
		}
		return refs, told
	})
}

// Repeating notes that the running command is about to repeat all that it signed after a change, so nobody need be told of that.
func Repeating(a *archive.Archive, after uint64) error {
	rivals, err := Rivals(a)
	if err != nil {
		return err
	}
	return editSetAside(a, func(refs, told []mesh.CatalogRef) (_, _ []mesh.CatalogRef) {
		for _, r := range rivals {
			if r.Shared.Seq >= after {
				told = append(told, r.Newest)
			}
		}
		return refs, told
	})
}

// editSetAside changes the note while it holds the folder. It leaves the folder alone if nothing is set aside.
func editSetAside(a *archive.Archive, edit func(refs, told []mesh.CatalogRef) (_, _ []mesh.CatalogRef)) error {
	if refs, _, err := loadSetAside(a); len(refs) == 0 {
		return err
	}
	defer a.Close()
	if err := errors.Join(a.Close(), a.Exclude()); err != nil {
		return err
	}
	refs, told, err := loadSetAside(a)
	if err != nil {
		return err
	}
	refs, told = edit(refs, told)
	return saveSetAside(a, refs, told)
}

// takeSetAside reports whether some changes were set aside of which nobody has been told. The caller tells a person.
func takeSetAside(a *archive.Archive) (untold bool, err error) {
	err = editSetAside(a, func(refs, told []mesh.CatalogRef) (_, _ []mesh.CatalogRef) {
		untold = slices.ContainsFunc(refs, func(ref mesh.CatalogRef) bool { return !slices.Contains(told, ref) })
		return refs, refs
	})
	return untold, err
}

// ReportSetAside fails once after work has been set aside and not done again. Whoever signed it would otherwise take it for delivered.
func ReportSetAside(a *archive.Archive) error {
	setAside, errAside := takeSetAside(a)
	if setAside {
		errAside = errors.Join(errAside, errors.New("another folder signed first, so this folder's unsent changes are set aside in catalog/rivals; "+
			"'archive place' signs its imports, drops and copies again, and any other command whose change was unsent must be repeated"))
	}
	return errors.Join(errAside, ReportOvertaken(a), names.CheckWithdrawals(a, false))
}

// ReportOvertaken fails once after an edit of the names did not stand, since another folder changed the same names first.
func ReportOvertaken(a *archive.Archive) error {
	commands, err := names.TakeOvertaken(a, nil)
	if len(commands) == 0 {
		return err
	}
	return errors.Join(err, fmt.Errorf("another folder signed first, and changed or converted the same names, so these did not stand: %q; "+
		"run each again if you still want it", strings.Join(commands, "; ")))
}
