package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Some work takes several changes. Auditors get them one by one, and the folder can be lost after any.
// So each of them says in the catalog what is still owed, and whichever folder signs next does that first.

// Owed returns what the changes after the newest must still do.
func (a *Archive) Owed() (settings.Owed, error) {
	owed, err := a.recordedOwed()
	owed.Params = slices.DeleteFunc(owed.Params, func(step Scheduled) bool { return !a.isPlanned(step) })
	return owed, err
}

func (a *Archive) recordedOwed() (settings.Owed, error) {
	if a.Version == nil {
		return settings.Owed{}, nil
	}
	owed, err := settings.ReadOwed(a.Version)
	if a.lock == nil && errors.Is(err, fs.ErrNotExist) { // another command has pruned the version, after signing what it owed
		return settings.Owed{}, nil
	}
	return owed, err
}

// SignOwing is Sign for a change that leaves something owed, or that does something which was.
func (a *Archive) SignOwing(d catalog.Draft, owed settings.Owed) error {
	old, err := a.recordedOwed()
	if err != nil {
		return err
	}
	records := settings.Edits{}
	records.ReplaceOwed(old, owed)
	if err := records.AddTo(&d, a.Version); err != nil {
		return err
	}
	return a.Sign(d)
}

// Settle signs what is owed. The caller holds the folder.
func (a *Archive) Settle() error {
	owed, err := a.Owed()
	if err != nil {
		return err
	}
	if len(owed.Items) > 0 {
		return a.listAgain(owed.Items, a.Earliest())
	}
	return a.schedule(owed.Params...)
}

// unlistBriefly signs d, which takes some copies or items out of the catalog, and then a change that lists them again.
// The first is never due, so a verdict can adopt it only together with the second, and no provider prunes by it.
// The time for copying of those that are only assigned counts from an epoch.
func (a *Archive) unlistBriefly(d catalog.Draft, items []settings.OwedItem, from mesh.Epoch) error {
	if len(items) == 0 {
		return nil
	}
	d.NotBefore = catalog.Eventually
	if err := a.SignOwing(d, settings.Owed{Items: items}); err != nil {
		return err
	}
	return a.listAgain(items, from)
}

// listAgain signs the second change of unlistBriefly. An earlier release may have signed others since the first.
func (a *Archive) listAgain(owed []settings.OwedItem, from mesh.Epoch) error {
	o, err := a.Outlook()
	if err != nil {
		return err
	}
	var d catalog.Draft
	var items []catalog.Item
	providers := a.Version.Providers()
	for _, was := range owed {
		it, listed, err := a.Version.Item(was.ID)
		if err != nil {
			return err
		} else if !listed && !was.Dropped {
			continue
		} else if !listed {
			it = catalog.Item{ID: was.ID, Size: was.Size}
		}
		for _, h := range was.Holders {
			if _, holds := it.Holder(h.Provider); holds || int(h.Provider) >= len(providers) || providers[h.Provider].Retired {
				continue
			}
			if h.Due > 0 {
				d.NotBefore, h.Due = from, min(h.Due, from+mesh.Epoch(o.Charter.Params.CopyEpochs))
			}
			it.Holders = append(it.Holders, h)
		}
		items = append(items, it)
	}
	d.Items = catalog.Sorted(items...)
	return a.Commit(d)
}

// FinishNoted finishes what an interrupted command began, so that no signed change stays unsent, and
// no first change is sent without its second. It needs the key only if a change is owed.
func (a *Archive) FinishNoted() error {
	if a.lock == nil && a.Store.Unfinished() {
		err := a.Exclude()
		if err == nil {
			err = a.Resume()
		}
		if err := errors.Join(err, a.Close()); err != nil {
			return err
		}
	}
	if owed, err := a.Owed(); err != nil || owed.IsZero() && !a.hasOldNotes() {
		return err
	}
	if err := errors.Join(a.takeAndSettle(), a.Close()); err != nil {
		return fmt.Errorf("an interrupted command still owes a change: %w", err)
	}
	return nil
}
