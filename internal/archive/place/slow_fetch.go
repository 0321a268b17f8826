package place

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// A fetch of under lightFetch bytes a second hardly uses its target's line, so it gives its turn there to another.
	lightFetch = 128 << 10
	// Another target is tried only if starting again would take under one part in worthRestart of the time that is left.
	worthRestart = 4
	// A note on a fetch is kept for fetchNoteLasts, which is longer than any daemon keeps an unfinished copy that no order renews.
	fetchNoteLasts = 30 * 24 * time.Hour
)

// errHolderStalls means that a fetch has stalled through no fault of its target.
var errHolderStalls = fmt.Errorf("%w, and the holder does not serve the archive either", errFetchStalls)

// A fetching follows one target's fetch of a new copy, and decides what to do if that is slow.
// A thin uplink at the holder is the usual cause, and another target would then do no better.
type fetching struct {
	*source
	order          *order
	target, holder mesh.ProviderID
	began          time.Time
	// leaveTurn gives back its turn at the target, which is one for a slow fetch if light is set.
	leaveTurn    func()
	light, noted bool

	// An upload of the imported file may run beside the fetch. It alone uses the source meanwhile.
	upload               sync.WaitGroup
	uploading            atomic.Bool
	triedUpload, arrived bool
}

// follow gives the order, and waits until the target has the copy or is given up on.
func (f *fetching) follow(ctx context.Context) error {
	c := f.copier
	racing, stop := context.WithCancel(ctx)
	f.began = time.Now()
	err := awaitFetch(racing, f.task.item.Size, c.stall(), f.ask, func(bytes uint64, pace float64) bool {
		f.startUpload(racing, stop)
		return !f.uploading.Load() && racing.Err() == nil && !f.patient && f.restartPays(racing, bytes, pace)
	})
	stop()
	f.upload.Wait()
	switch {
	case f.arrived:
		f.order.cancel(ctx, c.stall())
		err = nil
	case errors.Is(err, errFetchSlow): // it goes on, in case no other target does better
	case errors.Is(err, errFetchStalls) && !f.holderSends(ctx, 0, 0):
		err = errHolderStalls
	case errors.Is(err, errFetchStalls) || errors.Is(err, errDropped):
		f.order.cancel(ctx, c.stall())
	}
	keepsBytes := ctx.Err() != nil || errors.Is(err, errFetchSlow) || errors.Is(err, errHolderStalls) || errors.Is(err, errCannotFetch)
	if err != nil && keepsBytes {
		f.note()
	} else if f.noted || len(c.begun[f.task.item.ID]) > 0 {
		transfer.FetchNotes.Remove(c.archive, f.placed())
	}
	return err
}

func (f *fetching) placed() health.Placed {
	return health.Placed{Item: f.task.item.ID, Provider: f.target}
}

// note lets a later task go on with this target, if that has any bytes.
func (f *fetching) note() {
	if !f.noted && f.order.last.Bytes > 0 {
		f.noted = true
		transfer.FetchNotes.Write(f.copier.archive, f.placed(), uint64(time.Now().Unix()))
	}
}

// findBegun reads which targets have fetched part of an item, and removes the notes that are out of date.
func (c *copier) findBegun() {
	c.begun = map[mesh.ItemID][]mesh.ProviderID{}
	for placed := range transfer.FetchNotes.List(c.archive) {
		if time.Since(time.Unix(int64(transfer.FetchNotes.Read(c.archive, placed)), 0)).Abs() < fetchNoteLasts {
			c.begun[placed.Item] = append(c.begun[placed.Item], placed.Provider)
		} else if !c.DryRun {
			transfer.FetchNotes.Remove(c.archive, placed)
		}
	}
}

func (f *fetching) ask(ctx context.Context, assigned bool) (assign.Status, error) {
	c := f.copier
	if _, err := c.newest.item(f.task.item.ID); err != nil {
		return assign.Status{}, err
	}
	status, err := f.order.ask(ctx, assigned)
	if ran := time.Since(f.began); err == nil && status.State == assign.Fetching && ran > c.stall()/8 {
		f.note()
		if !f.light && float64(status.Bytes) < lightFetch*ran.Seconds() {
			if leave, free := c.tasks.turns.at(f.target).slowFetches.tryEnter(); free {
				f.leaveTurn()
				f.leaveTurn, f.light = leave, true
			}
		}
	}
	return status, err
}

// startUpload sends the imported file, if there is one, while the fetch goes on. It calls arrived if the upload is the first to end.
func (f *fetching) startUpload(ctx context.Context, arrived func()) {
	if f.triedUpload || !f.findOriginal(ctx) {
		return
	}
	f.triedUpload = true
	f.uploading.Store(true)
	f.upload.Go(func() {
		defer f.uploading.Store(false)
		defer f.task.place.leave()
		if f.arrived = f.copier.upload(ctx, f.source, f.target) == nil; f.arrived {
			arrived()
		}
	})
}

// restartPays reports whether the holder can send so much faster than this target fetches, that another should start from nothing.
func (f *fetching) restartPays(ctx context.Context, bytes uint64, pace float64) bool {
	size := f.task.item.Size
	return f.holderSends(ctx, bytes, worthRestart*pace*float64(size)/float64(size-bytes))
}

// holderSends reports whether the holder keeps up a pace for the archive, for a short while from about an offset.
func (f *fetching) holderSends(ctx context.Context, offset uint64, pace float64) bool {
	c, size := f.copier, f.task.item.Size
	span := c.stall() / 8
	wanted := max(pace*span.Seconds(), recheckBytes)
	length := uint64(min(wanted, float64(size)))
	if wanted > recheckBytes {
		span = time.Duration(float64(span) * float64(length) / wanted)
	}
	ctx, cancel := context.WithTimeout(ctx, span)
	defer cancel()
	_, err := c.reader.Verify(ctx, c.provider(f.holder), f.task.item.ID, size, min(offset, size-length), length)
	return err == nil
}
