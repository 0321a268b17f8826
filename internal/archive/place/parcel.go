package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A parcel is the bytes of one upload.
type parcel struct {
	id   mesh.ItemID
	size uint64
	// open is called once for each try.
	open func(context.Context) io.ReadCloser
	// carrier, unless nil, has the bytes and takes the place of open.
	carrier Carrier
	// dropped, unless nil, reports whether a failure is explained by the item's having left the catalog.
	dropped func() bool
}

// sendByAnyWay repeats an upload that a relay may have spoiled, until each way has had a try.
func (c *copier) sendByAnyWay(ctx context.Context, p parcel, to *catalog.Provider) (err error) {
	send := c.sendInTurn
	if p.carrier != nil { // it does not use the archive's line
		send = c.send
	}
	for tries := len(relayed.Ways(to.URL)); tries > 0; {
		if err = send(ctx, p, to); !errors.Is(err, fetch.ErrWayFailed) || ctx.Err() != nil {
			break
		}
		if tries--; errors.Is(err, fetch.ErrWaySlow) { // that way may yet be the best
			tries = len(relayed.Ways(to.URL))
		}
	}
	return err
}

func (c *copier) send(ctx context.Context, p parcel, to *catalog.Provider) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := c.stall()
	watchdog := time.AfterFunc(stall, func() { cancel(fmt.Errorf("%w for %v", transfer.ErrStalled, stall)) })
	defer watchdog.Stop()
	unsent := p.size
	sent := func(n int) {
		limit := stall
		if unsent -= min(uint64(n), unsent); unsent == 0 {
			limit += time.Duration(p.size/storeRate) * time.Second
		}
		watchdog.Reset(limit)
		c.pool.noteProgress(to.ID)
	}
	c.mu.Lock()
	uploader := c.uploader
	c.mu.Unlock()
	uploader.Holds, uploader.Capacity = c.pool.holding[to.ID], to.Capacity
	var err error
	if p.carrier != nil {
		err = p.carrier(ctx, to.URL, uploader.Headers(to.Key, p.id, p.size), sent)
	} else {
		file := p.open(ctx)
		defer file.Close()
		err = uploader.Upload(ctx, to.URL, to.Key, p.id, p.size, io.TeeReader(file, transfer.OnWrite(sent)))
	}
	switch {
	case err == nil:
		return nil
	case p.dropped != nil && p.dropped():
		return errDropped
	case errors.Is(err, fetch.ErrForbidden):
		return fmt.Errorf("provider %q at %s: %w", to.Name, to.URL, fetch.ErrForbidden)
	default:
		return fmt.Errorf("provider %q: %w", to.Name, err)
	}
}
