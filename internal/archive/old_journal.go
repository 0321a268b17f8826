package archive

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// An earlier release kept no journal. It took every change of the folder for its own, and had two notes of what was lost.
const (
	oldSetAsideFile  = "set-aside.json"
	oldOvertakenFile = "overtaken.json"
	// journalBegun exists once the changes from before the journal have their entry.
	journalBegun = journalDir + "/begun"
)

// beginJournal enters the folder's chain as its own, unless the journal has begun. The caller holds the folder.
func (a *Archive) beginJournal() error {
	if _, err := os.Stat(a.Path(journalBegun)); a.Genesis == nil || !errors.Is(err, fs.ErrNotExist) {
		return IgnoreAbsent(err)
	}
	if head := a.Store.Head(); head.Seq > a.Genesis.Catalog.Seq {
		if err := a.Enter(Entry{Change: head, Inherited: true}); err != nil {
			return err
		}
	}
	return durable.WriteFile(a.Path(journalBegun), nil)
}

// convertOldLossNotes moves the two notes into the journal.
func (a *Archive) convertOldLossNotes() error {
	var setAside struct {
		mesh.CatalogRef
		Earlier []mesh.CatalogRef `json:"earlier"`
		Told    []mesh.CatalogRef `json:"told"`
	}
	var overtaken []string
	hasSetAside, errSetAside := a.ReadNote(oldSetAsideFile, &setAside)
	hasOvertaken, errOvertaken := a.ReadNote(oldOvertakenFile, &overtaken)
	err := errors.Join(errSetAside, errOvertaken)
	if !hasSetAside && !hasOvertaken {
		return err
	}
	for _, ref := range append(setAside.Earlier, setAside.CatalogRef) {
		if told := slices.Contains(setAside.Told, ref); ref.Seq > 0 {
			err = errors.Join(err, a.Enter(Entry{Change: ref, Inherited: true, Told: told, Repeated: told}))
		}
	}
	for _, command := range overtaken {
		err = errors.Join(err, a.NoteOvertaken(command))
	}
	if err != nil {
		return err
	}
	return errors.Join(IgnoreAbsent(a.RemoveNote(oldSetAsideFile)), IgnoreAbsent(a.RemoveNote(oldOvertakenFile)))
}
