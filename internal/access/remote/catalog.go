package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A catalog comes from one server at a time, since it can be a gigabyte. While
// others wait, that server has turnTime, and must earn more by sending at a least
// rate. The rate halves each time that two servers have missed it, so a slow
// link still completes a download, and a drip passes only after many others.
const (
	turnTime  = 5 * time.Second
	firstRate = 4 << 20 // bytes a second
	stallRate = minBytes / int(patience/time.Second)
	// changeWorth is what each change earns beyond its bytes, for its round trip.
	changeWorth = 256 << 10
)

// A long chain is mostly small changes, and each is read twice: back along the
// headers, and then forward. So small ones are fetched several at once, and kept.
const (
	lookAhead    = 8
	smallChange  = 64 << 10
	maxKeptBytes = 32 << 20
)

var errTurnOver = errors.New("it was too slow")

// Catalog imports the archive's changes into store, up to a trusted version.
// If progress is not nil, every byte read is also written to it.
func (p *Pool) Catalog(ctx context.Context, store *catalog.Store, want mesh.CatalogRef, progress io.Writer) error {
	return p.CatalogTo(ctx, store, catalog.Goal{Ref: want}, progress)
}

// CatalogTo is Catalog with a say in what the store drops on the way.
func (p *Pool) CatalogTo(ctx context.Context, store *catalog.Store, goal catalog.Goal, progress io.Writer) error {
	want, failures := goal.Ref, new(Unserved)
	for waiting, cutOff := p.Servers(), 0; len(waiting) > 0; {
		t := &turn{server: waiting[0], rate: firstRate >> (cutOff / 2), left: turnTime, progress: progress, small: map[uint64][]byte{}}
		t.endless = len(waiting) == 1 || t.rate <= stallRate
		err := t.fetch(ctx, store, goal)
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("catalog version %d: %w", want.Seq, context.Cause(ctx))
		}
		if p.rank(t.server, err == nil); err == nil {
			return nil
		}
		waiting = waiting[1:]
		if cutOff == 0 && (errors.Is(err, errTurnOver) || errors.Is(err, errStalled)) {
			shuffle(waiting) // as in Race
		}
		if errors.Is(err, errTurnOver) {
			waiting, cutOff = append(waiting, t.server), cutOff+1
		} else {
			failures.add(t.server, err)
		}
	}
	return fmt.Errorf("catalog version %d: %w", want.Seq, failures)
}

// MendChange replaces one of store's changes by a server's copy, once that is checked.
// Attempts write in the store, so it returns only once those that lost have ended.
func (p *Pool) MendChange(ctx context.Context, store *catalog.Store, seq uint64) error {
	var writing sync.RWMutex
	defer writing.Lock() // and those that have yet to begin never do
	_, err := Race(ctx, p, Large, func(ctx context.Context, s Server) (struct{}, error) {
		if !writing.TryRLock() {
			return struct{}{}, context.Canceled
		}
		defer writing.RUnlock()
		return struct{}{}, store.MendChange(ctx, seq, func(ctx context.Context, seq uint64) (io.ReadCloser, error) {
			return s.Stream(ctx, layout.Change(seq))
		})
	})
	return err
}

// turn reads changes from one server. Only time spent waiting for that server
// counts against it: building a catalog can take minutes.
type turn struct {
	server   Server
	rate     int
	left     time.Duration
	endless  bool
	progress io.Writer

	small map[uint64][]byte // by number; nil for a change that must be streamed
	kept  int

	body io.ReadCloser
	end  context.CancelCauseFunc
}

func (t *turn) fetch(ctx context.Context, store *catalog.Store, goal catalog.Goal) error {
	ctx, t.end = context.WithCancelCause(ctx)
	defer t.end(nil)
	have := store.Head().Seq
	err := store.Fetch(ctx, goal, func(ctx context.Context, seq uint64) (_ io.ReadCloser, err error) {
		t.earn(changeWorth)
		defer t.waiting()()
		if _, tried := t.small[seq]; !tried && t.kept < maxKeptBytes {
			t.keepSmall(ctx, seq, min(seq-min(have, seq-1), lookAhead))
		}
		if data := t.small[seq]; data != nil {
			t.body = io.NopCloser(bytes.NewReader(data))
		} else {
			t.body, err = t.server.Stream(ctx, layout.Change(seq))
		}
		return t, err
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// keepSmall tries count changes, from newest down. One that is large or fails is
// left to be streamed, which reports any error.
func (t *turn) keepSmall(ctx context.Context, newest, count uint64) {
	fetched := make([][]byte, count)
	var tasks sync.WaitGroup
	for i := range count {
		tasks.Go(func() { fetched[i], _ = t.server.Get(ctx, layout.Change(newest-i), smallChange) })
	}
	tasks.Wait()
	for i, data := range fetched {
		t.small[newest-uint64(i)], t.kept = data, t.kept+cap(data)
	}
}

func (t *turn) earn(size int) { t.left += time.Duration(size) * time.Second / time.Duration(t.rate) }

// waiting runs the turn's clock until the function that it returns is called.
func (t *turn) waiting() (done func()) {
	if t.endless {
		return func() {}
	}
	began, timer := time.Now(), time.AfterFunc(t.left, func() { t.end(errTurnOver) })
	return func() {
		timer.Stop()
		t.left -= time.Since(began)
	}
}

func (t *turn) Read(buf []byte) (int, error) {
	defer t.waiting()()
	n, err := t.body.Read(buf)
	if t.earn(n); t.progress != nil {
		_, _ = t.progress.Write(buf[:n]) // it only reports
	}
	return n, err
}

func (t *turn) Close() error { return t.body.Close() }
