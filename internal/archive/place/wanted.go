package place

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

const (
	// copiesFile has the number of copies that the archive wants of each item.
	copiesFile = "copies.json"
	// patienceFile has the patience of the last repair, so that other commands give up on no provider sooner.
	patienceFile = "patience.json"
	// DefaultCopies is the number of copies in an archive that has never stated one.
	DefaultCopies = 3
)

// ErrCopiesUnknown means that the folder has no number of copies, and the catalog does not show one.
var ErrCopiesUnknown = errors.New("the archive's folder does not say how many copies to keep")

// Wanted is the number of copies that the archive keeps of each item. The catalog cannot
// stand in for it: three holders may be three wanted, or two with one half moved.
type Wanted struct {
	Copies int `json:"copies"`
	// Inferred means that nobody stated the number, and it was read from the catalog.
	Inferred bool `json:"inferred,omitempty"`
}

// StoredCopies returns the folder's number, which is 0 if it has none.
func StoredCopies(a *archive.Archive) (w Wanted, err error) {
	found, err := a.ReadNote(copiesFile, &w)
	if found {
		err = checkCopies(w.Copies)
	}
	if err != nil {
		return Wanted{}, fmt.Errorf("%w; 'auditmesh archive place --copies N --fewer' writes %s anew", err, copiesFile)
	}
	return w, nil
}

// SetCopies stores a number, even one that is lower than before.
func SetCopies(a *archive.Archive, copies int) error {
	if err := checkCopies(copies); err != nil {
		return err
	}
	err := a.Begin()
	if err == nil {
		err = a.WriteNote(copiesFile, Wanted{Copies: copies})
	}
	return errors.Join(err, a.Close())
}

// ForgetInferredCopies removes a number that nobody stated, after an inventory has changed
// what the catalog suggests. Otherwise the inventory's copies would not be replaced.
func ForgetInferredCopies(a *archive.Archive) error {
	if w, err := StoredCopies(a); err != nil || !w.Inferred {
		return err
	}
	return a.RemoveNote(copiesFile)
}

// WantedCopies returns the number of copies to keep, once a command has asked for some, or
// for 0 if it names no number. Asking never lowers the number.
//
// A folder has none if an earlier release or recover made it. The number then comes from the
// catalog. With ErrCopiesUnknown, it is what most items list, and some would lose copies by it.
func WantedCopies(a *archive.Archive, asked int) (Wanted, error) {
	w, err := StoredCopies(a)
	if err == nil && w.Copies == 0 {
		w.Inferred = true
		w.Copies, err = copiesInCatalog(a, asked)
	}
	if asked >= w.Copies && asked > 0 {
		w = Wanted{Copies: asked}
	}
	return w, err
}

// copiesInCatalog returns the number of holders that most items have, or that the stored
// names have if that is more. Those have the most that any place has asked for.
func copiesInCatalog(a *archive.Archive, asked int) (int, error) {
	items := map[int]int{} // by their number of holders
	superseded := supersededCopies(a)
	err := a.Version.Items(func(it catalog.Item) error { items[len(it.Holders)-superseded[it.ID]]++; return nil })
	if delete(items, 0); err != nil || len(items) == 0 {
		return 0, err
	}
	counts := slices.Sorted(maps.Keys(items))
	slices.Reverse(counts) // so that the higher wins a tie
	usual := slices.MaxFunc(counts, func(x, y int) int { return items[x] - items[y] })
	ofNames, err := names.CopiesOfOwnNames(a, superseded)
	switch {
	case err != nil || asked > 0:
		return max(usual, ofNames), err
	case counts[0] > usual && ofNames != usual:
		return usual, fmt.Errorf("%w, and most items have %d while some have %d; give the number once, with --copies", ErrCopiesUnknown, usual, counts[0])
	}
	return usual, nil
}

// beginCopying checks that changes can be signed, stores the number of copies that a command
// leaves in force, and returns it. A dry run needs neither lock nor key, and stores nothing.
func beginCopying(a *archive.Archive, asked int, dryRun bool) (copies int, err error) {
	if asked != 0 {
		if err := checkCopies(asked); err != nil {
			return 0, err
		}
	}
	if !dryRun {
		if err := a.Begin(); err != nil {
			return 0, errors.Join(err, a.Close())
		}
		defer func() { err = errors.Join(err, a.Close()) }()
	}
	w, err := WantedCopies(a, asked)
	if stored, _ := StoredCopies(a); err == nil && !dryRun && w.Copies > 0 && w != stored {
		err = a.WriteNote(copiesFile, w)
	}
	return w.Copies, err
}

func checkCopies(copies int) error {
	if copies < 1 || copies > catalog.MaxHolders {
		return fmt.Errorf("an item can have 1 to %d copies, not %d", catalog.MaxHolders, copies)
	}
	return nil
}

// notePatience tells later commands with what patience the archive is being repaired.
func notePatience(a *archive.Archive, epochs uint32) {
	if was, err := lastPatience(a); err != nil || was != max(epochs, health.DefaultPatience) {
		_ = a.WriteNote(patienceFile, epochs) // a full disk must not stop a repair here
	}
}

// lastPatience returns the last repair's patience, or the default if that is longer.
func lastPatience(a *archive.Archive) (epochs uint32, err error) {
	_, err = a.ReadNote(patienceFile, &epochs)
	return max(epochs, health.DefaultPatience), err
}
