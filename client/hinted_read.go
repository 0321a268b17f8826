package client

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// hintPatience is how long a read goes by a hint before the auditors are searched beside it.
// A false hint could otherwise hold it at a provider that drips. Tests shorten it.
var hintPatience = 30 * time.Second

// readByShortcut is readFrom for a verdict that no search has confirmed. It reports whether the read is over.
// If not, the latest verdict is another one, and the read must go on by that.
func (c *Client) readByShortcut(ctx context.Context, r routed, job reading) (t *Transfer, over bool, err error) {
	if r.verdict.hint && r.item.ID != catalog.EmptyItem && (job.offset >= r.item.Size || job.length == 0) {
		return nil, false, nil // no byte would test the size
	}
	hinted, abandon := context.WithCancel(ctx)
	defer abandon()
	if r.verdict.hint {
		defer time.AfterFunc(hintPatience, func() {
			if v, err := c.recent(hinted); err == nil && v.Root != r.verdict.Root {
				abandon()
			}
		}).Stop()
	}
	var lastByte errgroup.Group
	if r.verdict.hint && job.length < r.item.Size-min(job.offset, r.item.Size) {
		lastByte.Go(func() error { return c.readLastByte(hinted, r) })
	}
	if t, err = c.readFrom(hinted, heldAt(r), r, job.run); err != nil {
		abandon()
	}
	if unsized := lastByte.Wait(); err == nil && unsized == nil || ctx.Err() != nil || job.stopped() {
		return t, true, err
	} else if err == nil {
		return t, false, nil
	}
	v, unsearched := c.recent(ctx)
	return t, unsearched != nil || v.Root == r.verdict.Root, err
}

// readLastByte proves an item's size, which the bytes of an earlier range do not.
func (c *Client) readLastByte(ctx context.Context, r routed) error {
	_, err := c.readFrom(ctx, heldAt(r), r, func(ctx context.Context, from download.Reader, it download.Item) ([]download.Share, error) {
		return download.Range(ctx, from, it, it.Size-1, 1, io.Discard)
	})
	return err
}
