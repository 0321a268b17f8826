package place

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// StoreNames signs the folder's drafts, gives copies to the packs of the names that providers are to hold, and reports
// whether it uploaded any. They get so many, or the archive's number if that is more.
//
// If a pack is missing, it stores the others, and fails.
func StoreNames(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying) (changed bool, err error) {
	stored, err := storeNames(ctx, a, copies, how, false)
	return stored.uploaded, err
}

// storedNames says what storeNames did.
type storedNames struct {
	uploaded bool
	listed   uint64 // see names.Settle
}

func storeNames(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying, unattended bool) (stored storedNames, err error) {
	lock, err := a.LockNames()
	if err != nil {
		return stored, err
	}
	defer lock.Close()
	if err := cmp.Or(checkCopies(copies), a.Ready()); err != nil {
		return stored, err
	}
	missing := names.Fetch(ctx, a, how.Fetcher)
	if missing != nil && !errors.Is(missing, names.ErrMissingPack) {
		return stored, missing
	} else if unattended {
		missing = nil
	}
	if stored.listed, err = settle(ctx, a, how.Fetcher, unattended); err != nil {
		return stored, err
	}
	wanted, errWanted := StoredCopies(a)
	had, errHad := names.CopiesOfOwnNames(a, nil)
	if err := cmp.Or(errWanted, errHad, names.CheckPlaceable(a)); err != nil {
		return stored, err
	}
	for range maxStoreRounds { // a large draft is made again if the names move during its upload
		uploaded, err := uploadNames(ctx, a, max(copies, cmp.Or(wanted.Copies, had)), how, unattended)
		stored.uploaded = stored.uploaded || uploaded
		if unstored, _ := names.Unstored(a); !unstored || err != nil {
			return stored, cmp.Or(err, missing)
		}
	}
	return stored, errors.New("other folders keep changing the names")
}

const maxStoreRounds = 5

// settle signs the folder's drafts, and then the copies that were set aside. Unattended, it signs nothing after
// an interrupted import: the user may have stopped that because its files must not become public.
func settle(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher, unattended bool) (listed uint64, err error) {
	if unattended {
		if interrupted, err := names.HasInterruptedImport(a); interrupted || err != nil {
			return 0, err
		}
	}
	if listed, err = names.Settle(ctx, a, false); err != nil {
		return listed, err
	}
	return listed, relistCopies(ctx, a, fetcher)
}

// uploadNames makes the copies that the newest packs lack, and signs the draft that waited for them.
// If it succeeds, each has one that was just written or read. Older packs are repaired like any other item.
func uploadNames(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying, unattended bool) (uploaded bool, err error) {
	made := map[mesh.ItemID]bool{}
	how.MaxBytes, how.Made = 0, func(c transfer.Copy) { made[c.Item] = true }
	c := newCopier(a, how)
	if err := c.refresh(ctx); err != nil {
		return false, err
	}
	items, errItems := names.Items(a)
	patience, errPatience := lastPatience(a)
	if err := cmp.Or(errItems, errPatience); err != nil {
		return false, err
	}
	older := max(0, len(items)-probedPacks)
	items = append(slices.DeleteFunc(slices.Clone(items[:older]), func(it catalog.Item) bool { return len(it.Holders) > 0 }), items[older:]...)
	want := aim{policy: health.Policy{Copies: copies, Patience: patience}}
	tasks := make([]task, len(items))
	var probes errgroup.Group
	probes.SetLimit(int(transfer.AtOnce(how.Parallel)))
	for i, it := range items {
		probes.Go(func() error { tasks[i] = c.probedTask(ctx, want, it); return ctx.Err() })
	}
	if err := probes.Wait(); err != nil {
		return false, err
	}
	tasks = slices.DeleteFunc(tasks, func(t task) bool { return t.step.Add == 0 })
	if err := c.round(ctx, tasks); err != nil {
		return len(made) > 0, err
	}
	for _, t := range tasks {
		if noneGood := len(t.aim.lost) == len(t.item.Holders); noneGood && !made[t.item.ID] {
			return len(made) > 0, firstFailure(c.report.Failed)
		}
	}
	if _, err := settle(ctx, a, how.Fetcher, unattended); err != nil {
		return len(made) > 0, err
	}
	return len(made) > 0, names.Retire(a, copies, func(it catalog.Item) int { return copies - c.newTask(want, it).step.Add })
}

func firstFailure(failed archive.Listing[archive.Problem]) error {
	if failed.Count == 0 {
		return errors.New("no provider took them")
	}
	return errors.New(failed.First[0].Why)
}

// When names are stored, probeLength bytes of the last probedPacks packs are read back. Audits cover the rest.
const (
	probeLength = 16 << 10
	probedPacks = 64
)

// probedTask returns the task for an item of the names. Being listed proves
// nothing, so if no holder serves its start, all its copies are made anew.
func (c *copier) probedTask(ctx context.Context, want aim, it catalog.Item) task {
	err := c.reader.Read(it.ID, nil, func(from download.Item) ([]download.Share, error) {
		return download.Range(ctx, c.reader.Fetcher, from, 0, min(it.Size, probeLength), io.Discard)
	})
	if err != nil {
		want.lost = archive.HolderIDs(it)
	}
	return c.newTask(want, it)
}

// UpdateNames is StoreNames after an edit, with the archive's number of copies. It lists no interrupted import.
// The edit's change waits for it, so it has little patience, and leaves the rest to place.
func UpdateNames(ctx context.Context, a *archive.Archive, how transfer.Copying) (changed bool, err error) {
	items, err := names.Items(a)
	if err != nil {
		return false, err
	}
	limit := updatePatience
	for _, it := range items {
		if len(it.Holders) == 0 {
			limit += time.Duration(it.Size/updateRate) * time.Second
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errUpdateSlow)
	defer cancel()
	how.Stall, how.Busy = cmp.Or(how.Stall, updateStall), cmp.Or(how.Busy, updateStall)
	stored, err := storeNames(ctx, a, 1, onlyInUse(a, how), true)
	if err != nil && errors.Is(context.Cause(ctx), errUpdateSlow) {
		err = errUpdateSlow
	}
	return stored.uploaded, err
}

// onlyInUse passes over providers that hold nothing, since they may have been emptied in order to leave.
func onlyInUse(a *archive.Archive, how transfer.Copying) transfer.Copying {
	admits := how.Targets
	how.Targets = func(p mesh.ProviderID) bool {
		held, err := a.Version.Holdings(p, catalog.Eventually)
		return err == nil && held.Placements > 0 && (admits == nil || admits(p))
	}
	return how
}

// UpdateNames gives up on a provider that is silent for updateStall. In all it takes
// updatePatience at most, and a second more for each updateRate bytes of new names.
const (
	updateStall    = 3 * time.Second
	updatePatience = 25 * time.Second
	updateRate     = 32 << 10
)

var errUpdateSlow = errors.New("the providers are too slow, or out of reach")

// keepUpNames is StoreNames for the service. It fetches the names that other folders have signed, and signs this folder's drafts.
// It does not wait for an import, which may run for days and stores the names when it ends.
// A failure is not reported, since the repair that follows reports any item that is short of copies.
func keepUpNames(ctx context.Context, a *archive.Archive, how transfer.Copying) {
	if how.DryRun {
		return
	}
	defer func(wait func() bool) { a.Wait = wait }(a.Wait)
	a.Wait = func() bool { return false }
	_, _ = storeNames(ctx, a, 1, onlyInUse(a, how), true)
}
