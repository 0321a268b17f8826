package shards

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

var (
	errRefused = &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	errTimeout = &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}
)

// A home is how one holder behaves.
type home struct {
	rate    float64 // bytes a second; zero is no limit
	latency time.Duration
	refuses bool
	silent  bool
	busyTil time.Time
	// stallsAfter, unless 0, is after how many bytes of each answer it falls silent.
	stallsAfter uint64
	damaged     map[uint64]bool // rows
}

// A world is a download.Reader of shards in memory, for virtual time. Holder i has shard i of every stripe.
type world struct {
	homes   []home
	stripes map[stripe.ID]stripetest.Coded
	shards  map[mesh.ItemID][]byte
	// pausedUntil has, by shard, until when an inspection pauses it.
	pausedUntil map[mesh.ItemID]time.Time
	toldPause   time.Duration // the longest pause that a holder tells of at once; zero is no limit
	line        float64       // the reader's, in bytes a second; zero is no limit

	carrying atomic.Int32
	mu       sync.Mutex
	lineFree time.Time
	requests int
	sent     int
}

func newWorld(all ...stripetest.Coded) *world {
	w := &world{homes: make([]home, all[0].Code.N), stripes: map[stripe.ID]stripetest.Coded{}, shards: map[mesh.ItemID][]byte{}}
	for _, c := range all {
		w.stripes[c.ID()] = c
		for i, id := range c.Shards {
			w.shards[id] = c.Bytes[i]
		}
	}
	return w
}

func (w *world) stripe(_ context.Context, id stripe.ID) (Stripe, error) {
	c, ok := w.stripes[id]
	if !ok {
		return Stripe{}, fmt.Errorf("no stripe %s", id)
	}
	s := Stripe{Stripe: c.Stripe}
	for i := range w.homes {
		h := Holder{Provider: mesh.ProviderID(i), Shard: i}
		h.URL, h.Name = strconv.Itoa(i), fmt.Sprint("home-", i)
		s.Holders = append(s.Holders, h)
	}
	return s, nil
}

func (w *world) item(data []byte, layouts ...stripe.Layout) Item {
	return Item{ID: content.ID(data), Size: uint64(len(data)), Layouts: layouts, Stripe: w.stripe}
}

// get reads a whole item.
func (w *world) get(ctx context.Context, r *Reader, it Item) ([]byte, []Share, error) {
	var out bytes.Buffer
	out.Grow(int(it.Size))
	shares, err := r.Item(ctx, it, 0, it.Size, &out)
	return out.Bytes(), shares, err
}

func (w *world) Read(ctx context.Context, to io.Writer, from fetch.Source, id mesh.ItemID, _, offset, length uint64) (n uint64, _ error) {
	i, _ := strconv.Atoi(from.URL)
	h := w.homes[i]
	w.mu.Lock()
	w.requests++
	w.mu.Unlock()
	if h.silent {
		wait.For(ctx, fetch.DefaultTimeout)
		return 0, errTimeout
	}
	switch wait.For(ctx, h.latency); {
	case h.refuses:
		return 0, errRefused
	case time.Now().Before(h.busyTil):
		return 0, fmt.Errorf("status 503")
	}
	for patience := 2 * longestPause; time.Now().Before(w.pausedUntil[id]); { // as a fetch.Fetcher does
		lasts := min((time.Until(w.pausedUntil[id]) + time.Second - 1).Truncate(time.Second), patience)
		if w.toldPause > 0 {
			lasts = min(lasts, w.toldPause)
		}
		if patience -= lasts; lasts == 0 {
			return 0, &fetch.Paused{}
		}
		if fetch.NotePause(ctx, lasts); !wait.For(ctx, lasts+h.latency) {
			return 0, ctx.Err()
		}
	}
	fetch.NoteAnswer(ctx)
	for n < length {
		if h.stallsAfter > 0 && n >= h.stallsAfter {
			wait.For(ctx, fetch.DefaultTimeout)
			return n, errTimeout
		}
		at := offset + n
		if h.damaged[(at-stripe.HeaderSize)/stripe.CellSize] {
			return n, content.ErrMismatch
		}
		piece := w.shards[id][at:][:min(length-n, content.GroupSize-at%content.GroupSize)]
		if err := w.carry(ctx, h, len(piece)); err != nil {
			return n, err
		}
		if _, err := to.Write(piece); err != nil {
			return n, err
		}
		n += uint64(len(piece))
	}
	return n, nil
}

// carry waits for the holder's uplink and the reader's line. If an equal share of that line is too small, it times out.
func (w *world) carry(ctx context.Context, h home, size int) error {
	takes := func(rate float64) time.Duration {
		if rate == 0 {
			return 0
		}
		return time.Duration(float64(size) / rate * float64(time.Second))
	}
	defer w.carrying.Add(-1)
	w.carrying.Add(1)
	time.Sleep(time.Nanosecond) // so that those which begin together see each other
	if time.Duration(w.carrying.Load())*takes(w.line) > fetch.DefaultTimeout {
		wait.For(ctx, fetch.DefaultTimeout)
		return errTimeout
	}
	now := time.Now()
	w.mu.Lock()
	w.sent += size
	if w.lineFree.Before(now) {
		w.lineFree = now
	}
	w.lineFree = w.lineFree.Add(takes(w.line))
	delay := max(w.lineFree.Sub(now), takes(h.rate))
	w.mu.Unlock()
	wait.For(ctx, delay)
	return ctx.Err()
}
