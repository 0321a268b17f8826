// Package download reads one item from all who hold it: from several at once,
// past any that is slow, dead or damaged. Every byte is verified.
//
// The range is cut into pieces, which holders fetch side by side and which are
// written in order. An idle holder races one that keeps a piece waiting. A piece
// that one holder fails goes on at another from the same byte, so copies with
// different damage make a whole one.
package download

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Errors that callers act on.
var (
	// ErrNoHolder means that there is nobody to ask.
	ErrNoHolder = errors.New("it has no holder")
	// ErrUnreadable means that no holder gave some byte.
	ErrUnreadable = errors.New("every holder failed")
	// ErrRange means that the range does not lie within the item.
	ErrRange = errors.New("the range is outside the item")
)

// Reader makes a verified read from one holder. A *fetch.Fetcher is one.
type Reader interface {
	Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (uint64, error)
}

// Tier says when a holder is asked.
type Tier int

// The tiers. A piece goes to the first that has a holder who can still serve it.
const (
	Preferred  Tier = iota
	Backup          // also races for a piece that is kept waiting
	tooSlow         // in this download; it still races
	LastResort      // not before all the others have failed
	failed          // in this download; it races again after a rest
)

// Holder is one place to read from.
type Holder struct {
	fetch.Source
	Name string
	Tier Tier
}

// Item is what to read, and from whom, best first.
type Item struct {
	ID      mesh.ItemID
	Size    uint64
	Holders []Holder // of whole copies
	// Coded has a way for each place where the item lies in stripes. See package shards.
	Coded []Way
	// NoRaces leaves each piece to one holder until that fails, however slow it is.
	NoRaces bool
}

// Share is what one holder did in a download.
type Share struct {
	Holder int    // its index in Item.Holders
	Bytes  uint64 // that it was the first to deliver
	Slow   bool   // another was many times faster
	// Err is its last failure, if it had any, and FailedAt the byte that it failed.
	// Only further damage takes the place of damage, which callers report.
	Err      error
	FailedAt uint64
}

// Range writes length bytes of an item to w, from offset. It returns the shares
// of the Holders it asked, in that order. After an error, w holds a correct prefix.
func Range(ctx context.Context, r Reader, it Item, offset, length uint64, w io.Writer) ([]Share, error) {
	if offset > it.Size || length > it.Size-offset {
		return nil, fmt.Errorf("%w, which has %d bytes", ErrRange, it.Size)
	}
	switch {
	case length > 0 && len(it.Coded) > 0:
		return byAnyWay(ctx, r, it, offset, length, w)
	case length > 0 && len(it.Holders) == 0:
		return nil, ErrNoHolder
	}
	return fromCopies(ctx, r, it, offset, length, w)
}

func fromCopies(ctx context.Context, r Reader, it Item, offset, length uint64, w io.Writer) ([]Share, error) {
	ctx, stop := context.WithCancel(ctx)
	d := &download{reader: r, item: it, plan: newPlan(it.Holders, offset, offset+length), news: make(chan struct{}, 1)}
	d.plan.noRaces = it.NoRaces
	err := d.run(ctx, w)
	stop()
	d.transfers.Wait()
	return d.plan.shares(time.Now()), err
}

// A download carries out a plan.
type download struct {
	reader    Reader
	item      Item
	news      chan struct{} // the plan has changed
	transfers sync.WaitGroup

	mu   sync.Mutex
	plan *plan
}

func (d *download) run(ctx context.Context, w io.Writer) error {
	review := time.NewTicker(patience / 4)
	defer review.Stop()
	for ctx.Err() == nil {
		d.mu.Lock()
		ready := d.plan.take()
		done, stuck := d.plan.done(), d.plan.stuck()
		for _, t := range d.plan.assign(time.Now()) {
			d.start(ctx, t)
		}
		d.mu.Unlock()
		if len(ready) > 0 {
			if _, err := w.Write(ready); err != nil {
				return fmt.Errorf("writing the item: %w", err)
			}
			continue
		}
		if done || stuck != nil {
			return stuck
		}
		select {
		case <-d.news:
		case <-review.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// start runs a transfer. The caller holds the lock.
func (d *download) start(ctx context.Context, t *transfer) {
	ctx, t.cancel = context.WithCancel(ctx)
	offset, length := t.at, t.piece.end-t.at
	d.transfers.Go(func() {
		defer t.cancel()
		_, err := d.reader.Read(ctx, receiver{d, t}, t.holder.Source, d.item.ID, d.item.Size, offset, length)
		if ctx.Err() != nil {
			err = nil // it was called off
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		t.end(time.Now(), err)
		wait.Signal(d.news)
	})
}

// wakeStep is how many bytes a transfer gets between two wakings of the writer. The
// regular review writes those of a slower one.
const wakeStep = 512 << 10

// A receiver gives a transfer's bytes to its piece.
type receiver struct {
	*download
	transfer *transfer
}

func (r receiver) Write(data []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.transfer.at
	if r.transfer.receive(time.Now(), data); r.transfer.at/wakeStep > before/wakeStep {
		wait.Signal(r.news)
	}
	return len(data), nil
}

// merge adds the shares of a later read of the same item to earlier ones.
func merge(shares, later []Share) []Share {
	for _, s := range later {
		if i := slices.IndexFunc(shares, func(o Share) bool { return o.Holder == s.Holder }); i >= 0 {
			s.Bytes += shares[i].Bytes
			shares[i] = s
		} else {
			shares = append(shares, s)
		}
	}
	return shares
}
