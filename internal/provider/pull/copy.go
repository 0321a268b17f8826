package pull

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// retryAfter has the pauses between tries of all sources that fail at the same byte.
// They outlast a source's restart. Waiting any longer is the archive's decision.
var retryAfter = []time.Duration{4 * time.Second, 16 * time.Second}

// run verifies the store's copy of a task's item, or else makes one, and ends the task.
func (q *Queue) run(ctx context.Context, t *task) {
	for ctx.Err() == nil { // ending the task ends ctx
		var err error
		if !q.keepStored(ctx, t) {
			err = q.copyInTurn(ctx, t)
		}
		if err != nil && ctx.Err() == nil {
			q.config.Log.Warn("cannot copy an assigned item", "item", t.item, "error", err)
		}
		q.update(ctx, func() { q.conclude(t, err) })
	}
}

// keepStored reports whether the store has the item already, and has just verified all of it.
func (q *Queue) keepStored(ctx context.Context, t *task) bool {
	if a, ready := q.await(ctx, t); !ready || !q.config.Store.Has(ctx, a) || q.checks.Acquire(ctx, 1) != nil {
		return false
	}
	defer q.checks.Release(1)
	progress := func(verified uint64) {
		q.update(ctx, func() { t.Status.State, t.Status.Bytes, t.checking = assign.Fetching, verified, true })
	}
	if a, ready := q.await(ctx, t); ready && q.config.Store.Keep(ctx, a, progress) == nil {
		progress(a.Size)
		return true
	}
	q.update(ctx, func() { t.Status.State, t.Status.Bytes, t.checking = assign.Queued, t.idle, false })
	return false
}

// await waits until a task may run, and returns its latest assignment. It reports false if ctx ends first.
func (q *Queue) await(ctx context.Context, t *task) (a assign.Assignment, ready bool) {
	for {
		q.update(ctx, func() {
			if ready = q.reviewOne(t); ready {
				a, t.begunUnder = t.order.Assignment, t.order.Basis
			}
		})
		if ready || !wait.For(ctx, reviewEvery) {
			return a, ready
		}
	}
}

// copyInTurn copies a task's item when its turn comes.
func (q *Queue) copyInTurn(ctx context.Context, t *task) error {
	if err := q.turns.Acquire(ctx, 1); err != nil {
		return err
	}
	holding, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	q.running.Go(func() { q.holdTurn(holding, t) })
	err := q.copyItem(ctx, t)
	if errors.Is(err, content.ErrMismatch) { // the draft was wrong, as it can be after a power cut or a restore
		q.config.Store.Discard(t.Draft)
		err = q.copyItem(ctx, t)
	}
	return err
}

// holdTurn keeps a task's turn until ctx ends. A slow task changes it for one of slowTurns, so that it holds up no other.
func (q *Queue) holdTurn(ctx context.Context, t *task) {
	var before, now uint64
	for q.update(ctx, func() { before = t.Status.Bytes }); wait.For(ctx, slowTime); before = now {
		q.update(ctx, func() { now = t.Status.Bytes })
		if now < before+slowBytes && q.slowTurns.TryAcquire(1) {
			q.turns.Release(1)
			<-ctx.Done()
			q.slowTurns.Release(1)
			return
		}
	}
	q.turns.Release(1)
}

// conclude ends a task by the result of copying, unless that must be repeated. The caller holds the lock.
func (q *Queue) conclude(t *task, err error) {
	switch {
	case err == nil && t.begunUnder != t.order.Basis:
		// An order with another basis came meanwhile. The store must note that, so the copy is verified again.
	case err == nil:
		q.end(t, assign.Done, "", "")
	case errors.Is(err, errNoSource):
		q.end(t, assign.Failed, assign.NoSource, fmt.Sprintf("no source gave byte %d", t.Status.Bytes))
	case errors.Is(err, upload.ErrNoRoom):
		q.end(t, assign.Failed, assign.NoRoom, err.Error())
	default: // the error may have local paths
		q.end(t, assign.Failed, assign.StoreFailed, "the provider's store is unavailable; its log says why")
	}
}

// errNoSource wraps no source's error, so that none can be taken for the store's.
var errNoSource = errors.New("no source has the rest")

// copyItem completes a task's draft, and puts it in the store.
func (q *Queue) copyItem(ctx context.Context, t *task) error {
	draft, size, err := q.begin(ctx, t)
	if err != nil {
		return err
	}
	defer draft.Close()
	q.update(ctx, func() { t.Status.State, t.Status.Bytes = assign.Fetching, draft.Kept() })

	fetching, stop := context.WithCancel(ctx)
	defer stop()
	rest, fetched := io.Pipe()
	result := make(chan error, 1)
	go func() {
		c := &copying{queue: q, task: t, ctx: ctx, out: fetched, size: size, at: draft.Kept()}
		err := c.fetchRest(fetching)
		_ = fetched.CloseWithError(err)
		result <- err
	}()
	err = draft.Finish(ctx, rest)
	if err != nil {
		stop()
	}
	_ = rest.Close()
	if unfetched := <-result; errors.Is(unfetched, errNoSource) {
		return unfetched
	}
	return err
}

// begin waits until a task may run and the store can take it. It returns the open draft, and the item's size.
func (q *Queue) begin(ctx context.Context, t *task) (Draft, uint64, error) {
	for {
		a, ready := q.await(ctx, t)
		if !ready {
			return nil, 0, ctx.Err()
		}
		q.update(ctx, func() { q.setIdle(t, 0) }) // the room that Begin reserves covers the draft
		draft, err := q.config.Store.Begin(ctx, a, t.Draft)
		if errors.Is(err, upload.ErrNoRoom) && q.DiscardFailed(ctx) {
			continue
		}
		if !errors.Is(err, upload.ErrBusy) {
			return draft, a.Size, err
		}
		wait.For(ctx, reviewEvery)
	}
}

// DiscardFailed deletes the drafts that failed tasks have left, and reports whether there were any.
func (q *Queue) DiscardFailed(ctx context.Context) bool {
	var steps []*step
	q.update(ctx, func() {
		for _, t := range q.tasks {
			if t.idle > 0 && !t.Status.State.Active() {
				q.discard(t)
				steps = append(steps, t.step)
			}
		}
	})
	for _, s := range steps {
		<-s.done
	}
	return len(steps) > 0
}

// copying fetches the bytes that a draft lacks, and keeps the task's status current.
type copying struct {
	queue    *Queue
	task     *task
	ctx      context.Context // of the task's step
	out      io.Writer
	size, at uint64
}

func (c *copying) Write(p []byte) (int, error) {
	n, err := c.out.Write(p)
	c.at += uint64(n)
	c.queue.update(c.ctx, func() { c.task.Status.Bytes = c.at })
	return n, err
}

// fetchRest takes what it can from the store's own copy, and the rest from the sources.
func (c *copying) fetchRest(ctx context.Context) error {
	if c.at < c.size {
		_, _ = c.queue.config.Store.ReadOwn(ctx, c, c.task.item, c.size, c.at, c.size-c.at) // there is usually none
	}
	for failures := 0; c.at < c.size && ctx.Err() == nil; {
		before := c.at
		err := c.trySources(ctx)
		if c.at > before {
			failures = 0
		}
		switch {
		case err == nil:
		case c.at == 0 || failures == len(retryAfter): // with nothing begun, the archive loses nothing by hearing at once
			return fmt.Errorf("%w: %s", errNoSource, err.Error())
		default:
			wait.For(ctx, retryAfter[failures])
			failures++
		}
	}
	return ctx.Err()
}

// trySources fetches from the latest order's sources, and returns an error if all fail at some byte.
// It stops early, with no error, if ctx ends or an order names other sources.
func (c *copying) trySources(ctx context.Context) error {
	ctx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	q, t := c.queue, c.task
	var sources []download.Holder
	q.update(ctx, func() { sources, t.interrupt = t.order.Sources, interrupt })
	// The store's damaged copy may have the part that all the others lack.
	own := download.Holder{Name: "this provider", Tier: download.LastResort}
	item := download.Item{ID: t.item, Size: c.size, Holders: append(slices.Clip(sources), own)}
	shares, err := download.Range(ctx, ownOrOthers(q.config), item, c.at, c.size-c.at, c)
	q.update(c.ctx, func() { t.Status.Sources = addShares(t.Status.Sources, sources, shares) })
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// ownOrOthers is a download.Reader that takes a source without a URL for the store's own copy.
type ownOrOthers Config

func (r ownOrOthers) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (uint64, error) {
	if from.URL == "" {
		return r.Store.ReadOwn(ctx, w, id, size, offset, length)
	}
	return r.Reader.Read(ctx, w, from, id, size, offset, length)
}

// addShares returns a new list of reports, with one try's shares added. It keeps the sources that were named last.
func addShares(reports []assign.SourceReport, sources []download.Holder, shares []download.Share) []assign.SourceReport {
	reports = slices.Clone(reports)
	for _, share := range shares {
		if share.Holder >= len(sources) {
			continue // the store's own copy
		}
		name := sources[share.Holder].Name
		i := slices.IndexFunc(reports, func(r assign.SourceReport) bool { return r.Name == name })
		if i < 0 {
			i, reports = len(reports), append(reports, assign.SourceReport{Name: name})
		}
		report, damaged := &reports[i], fetch.OutcomeOf(share.Err) == mesh.BadData
		report.Bytes += share.Bytes
		if share.Err != nil && (damaged || !report.Damaged) {
			report.Error, report.FailedAt, report.Damaged = fmt.Sprintf("%.200s", share.Err), share.FailedAt, damaged
		}
	}
	return reports[max(len(reports)-2*assign.MaxSources, 0):]
}
