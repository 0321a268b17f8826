package archive

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// Earlier releases noted in the folder what was owed, before they signed the first change.
const (
	owedFile     = "owed.json"
	resizedFile  = "resized.json"
	clearingFile = "clearing.json"
)

func (a *Archive) hasOldNotes() bool {
	return slices.ContainsFunc([]string{owedFile, resizedFile, clearingFile}, func(name string) bool {
		_, err := os.Stat(a.Path(name))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// finishOldNotes signs what a command of an earlier release still owed when it was interrupted.
func (a *Archive) finishOldNotes() error {
	if err := finishNote(a, owedFile, a.finishOldSchedule); err != nil {
		return err
	}
	if err := finishNote(a, resizedFile, a.finishOldResizing); err != nil {
		return err
	}
	return finishNote(a, clearingFile, func(restored []Restored) error { return a.listAgain(owedCopies(restored), a.Earliest()) })
}

func finishNote[T any](a *Archive, name string, finish func(T) error) error {
	var note T
	if found, err := a.ReadNote(name, &note); !found {
		return err
	}
	if a.Version != nil {
		if err := finish(note); err != nil {
			return err
		}
	}
	return a.RemoveNote(name)
}

// An oldSchedule is void if its change was never signed, or is no longer the newest.
type oldSchedule struct {
	After uint64 `json:"after_change"`
	// First, unless nil, takes a change of its own before the others.
	First *Scheduled `json:"first"`
	Scheduled
}

func (a *Archive) finishOldSchedule(o oldSchedule) error {
	seq, params := a.Version.Ref().Seq, a.Version.Charter().Params
	if seq == o.After || o.First != nil && seq == o.After+1 && params == o.First.Params {
		return a.schedule(Steps(params, o.First, &o.Scheduled)...)
	}
	return nil
}

// An oldResizing is void if more has followed the drop than the change that schedules parameters again.
type oldResizing struct {
	Drop  uint64         `json:"dropped_by_change"`
	Items []catalog.Item `json:"items"`
}

func (a *Archive) finishOldResizing(r oldResizing) error {
	if seq := a.Version.Ref().Seq; seq != r.Drop && seq != r.Drop+1 {
		return nil
	}
	var items []settings.OwedItem
	for _, it := range r.Items {
		items = append(items, settings.OwedItem{Item: it, Dropped: true})
	}
	return a.listAgain(items, a.Earliest())
}
