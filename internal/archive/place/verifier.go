package place

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A verifier reads copies to see whether they are whole. It remembers what it finds, and notes and reports damage.
type verifier struct {
	how      *transfer.Copying
	archive  *archive.Archive
	began    uint64 // the newest change when the command began
	health   *atomic.Pointer[health.Health]
	reader   *transfer.Reader // of the pass in progress
	provider func(mesh.ProviderID) *catalog.Provider
	// noteChanged is called when a read meets damage that was not known.
	noteChanged func()

	own ownFindings
}

// readRange reads part of one copy, over the archive's own line.
func (v *verifier) readRange(ctx context.Context, t task, holder mesh.ProviderID, offset, length uint64) error {
	if err := t.place.take(ctx); err != nil {
		return err
	}
	failedAt, err := v.reader.Verify(ctx, v.provider(holder), t.item.ID, t.item.Size, offset, length)
	v.noteIfDamaged(ctx, t.item, holder, failedAt, err)
	return err
}

// challenge fails if a copy's file is longer than its item, or its daemon knows it to be damaged.
// A download takes the right bytes from such a copy, but auditors will mark it lost.
func (v *verifier) challenge(ctx context.Context, it catalog.Item, holder mesh.ProviderID) error {
	p := v.provider(holder)
	_, outcome, err := v.how.Fetcher.Challenge(ctx, fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock}, it.ID, it.Size, it.Size-1, 1)
	if outcome != mesh.BadData && !errors.Is(err, fetch.ErrUnnamedMissing) {
		v.noteIfSilent(ctx, holder, err)
		return nil
	}
	v.noteIfDamaged(ctx, it, holder, it.Size-1, err)
	return err
}

// readWhole reads all of one copy, and remembers what it finds. A dry run takes every copy to be whole.
func (v *verifier) readWhole(ctx context.Context, t task, holder mesh.ProviderID) error {
	if v.how.DryRun {
		return nil
	}
	placed := health.Placed{Item: t.item.ID, Provider: holder}
	err := errSilent
	if !v.own.isSilent(holder) {
		err = v.readRange(ctx, t, holder, 0, t.item.Size)
		v.noteIfSilent(ctx, holder, err)
	}
	if err == nil && t.item.Size > 0 {
		err = v.challenge(ctx, t.item, holder)
	}
	if err == nil {
		v.noteWhole(placed)
		return nil
	}
	if ctx.Err() == nil {
		v.own.note(placed, false)
	}
	return fmt.Errorf("the copy at %q cannot be read whole: %w", v.provider(holder).Name, err)
}

func (v *verifier) mayRead(bytes uint64) bool {
	return v.how.MayRead == nil || v.how.DryRun || v.how.MayRead(bytes)
}

// awaitCheck gives the order, and waits until the daemon has read its copy.
func (v *verifier) awaitCheck(ctx context.Context, o *order, holder mesh.ProviderID) error {
	if v.own.isSilent(holder) {
		return errSilent
	}
	return awaitFetch(ctx, o.assignment.Size, stallOf(v.how), o.ask, func(uint64, float64) bool { return false })
}

var errSilent = errors.New("it has stopped answering")

// noteIfSilent takes a holder's failure. If that is a timeout, and the least of requests has one too, the holder's copies cover no more releases.
func (v *verifier) noteIfSilent(ctx context.Context, holder mesh.ProviderID, failure error) {
	if !line.TimedOut(failure) || v.own.isSilent(holder) {
		return
	}
	calling, cancel := context.WithTimeout(ctx, stallOf(v.how))
	defer cancel()
	client := v.how.Fetcher.HTTPClient()
	defer client.CloseIdleConnections()
	if transfer.Silence(calling, client, v.provider(holder).URL) != nil && ctx.Err() == nil {
		v.own.silent.Store(holder, true)
	}
}
