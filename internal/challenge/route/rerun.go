package route

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/sandbox"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Rerun runs a job on its input, streamed from the input's holders. It suits audit.Config.Rerun.
func (n *Network) Rerun(ctx context.Context, view audit.View, rec *job.Record) (_ job.Digest, err error) {
	params := view.Charter.Params
	if err := rec.Check(params); err != nil {
		return job.Digest{}, err
	}
	module, err := n.Module(ctx, rec.Module, params.JobModuleBytes)
	if err != nil {
		return job.Digest{}, fmt.Errorf("getting module %s: %w", rec.Module.Short(), err)
	}
	if err := rec.CheckModule(module, params); err != nil {
		return job.Digest{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var feeding sync.WaitGroup
	var lack atomic.Pointer[error]
	var crash atomic.Pointer[audit.Crash]
	defer func() {
		if feeding.Wait(); crash.Load() != nil {
			panic(crash.Load()) // on the caller's goroutine
		}
		if why := lack.Load(); err != nil && why != nil {
			err = fmt.Errorf("%w: %w", *why, err)
		}
	}()
	defer cancel()
	holders := guardedReader{n.fetcher(params.AnswerTime()), &crash}
	return sandbox.Rerun(ctx, params, rec, module, func() io.ReadCloser {
		input, feed := io.Pipe()
		feeding.Go(func() {
			if c := audit.Guard(func() { feed.CloseWithError(stream(ctx, holders, view, rec, feed, &lack)) }); c != nil {
				crash.Store(c)
				feed.CloseWithError(c)
			}
		})
		return input
	})
}

// stream writes a job's verified input to w. The job's own provider is asked only if the others
// fail or are slow: a cheat would stall, since a re-run that times out accuses nobody.
// If the holders all fail, or take half of the job's time, it stores which in lack.
func stream(ctx context.Context, from download.Reader, view audit.View, rec *job.Record, w io.Writer, lack *atomic.Pointer[error]) error {
	item, found, err := view.Catalog.Item(rec.Input)
	if err != nil {
		return err
	}
	if !found || item.Size != rec.InputSize {
		return fmt.Errorf("the catalog has no item %s of %d bytes", rec.Input, rec.InputSize)
	}
	input := download.Item{ID: item.ID, Size: item.Size}
	for _, i := range rand.Perm(len(item.Holders)) {
		if p := item.Holders[i].Provider; p != rec.Provider {
			input.Holders = append(input.Holders, download.Holder{Source: source(&view, p), Name: fmt.Sprint("provider ", p)})
		}
	}
	input.Holders = append(input.Holders, download.Holder{Source: source(&view, rec.Provider), Name: "the job's provider", Tier: download.Backup})
	began, out := time.Now(), &timedWriter{w: w}
	shares, err := download.Range(ctx, from, input, 0, item.Size, out)
	if err == nil {
		return nil
	}
	ownTrouble := slices.ContainsFunc(shares, func(s download.Share) bool { return fetch.OutcomeOf(s.Err) == mesh.NotAsked })
	timedOut := slices.ContainsFunc(shares, func(s download.Share) bool { return line.TimedOut(s.Err) })
	switch allFailed := errors.Is(err, download.ErrUnreadable) && !ownTrouble; {
	case allFailed && timedOut, time.Since(began)-out.spent >= rec.Patience(view.Charter.Params)/2:
		lack.Store(&audit.ErrSlowInput)
	case allFailed:
		lack.Store(&audit.ErrUnserved)
	}
	return fmt.Errorf("reading item %s: %w", item.ID, err)
}

// guardedReader keeps a panic in one of a download's goroutines for the re-run's own.
type guardedReader struct {
	download.Reader
	crash *atomic.Pointer[audit.Crash]
}

func (g guardedReader) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (n uint64, err error) {
	if c := audit.Guard(func() { n, err = g.Reader.Read(ctx, w, from, id, size, offset, length) }); c != nil {
		g.crash.Store(c)
		return 0, c
	}
	return n, err
}

// timedWriter adds up the time that its writes take.
type timedWriter struct {
	w     io.Writer
	spent time.Duration
}

func (t *timedWriter) Write(p []byte) (int, error) {
	defer func(began time.Time) { t.spent += time.Since(began) }(time.Now())
	return t.w.Write(p)
}
