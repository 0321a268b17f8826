package route

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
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
	module, err := n.Module(ctx, rec.Module)
	if err != nil {
		return job.Digest{}, fmt.Errorf("getting module %s: %w", rec.Module.Short(), err)
	}
	if err := rec.CheckModule(module, params); err != nil {
		return job.Digest{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var feeding sync.WaitGroup
	var unserved atomic.Bool
	var crash atomic.Pointer[audit.Crash]
	defer func() {
		if feeding.Wait(); crash.Load() != nil {
			panic(crash.Load()) // on the caller's goroutine
		}
		if err != nil && unserved.Load() {
			err = fmt.Errorf("%w: %w", audit.ErrUnserved, err)
		}
	}()
	defer cancel()
	return sandbox.Rerun(ctx, params, rec, module, func() io.ReadCloser {
		input, feed := io.Pipe()
		feeding.Go(func() {
			if c := audit.Guard(func() { feed.CloseWithError(n.stream(ctx, view, rec, feed, &unserved)) }); c != nil {
				crash.Store(c)
				feed.CloseWithError(c)
			}
		})
		return input
	})
}

// stream writes a job's verified input to w. The job's own provider is the last
// resort: a cheat would stall, since a re-run that times out accuses nobody.
// It sets unserved if the input stays short, and the holders all failed or took half of the job's time.
func (n *Network) stream(ctx context.Context, view audit.View, rec *job.Record, w io.Writer, unserved *atomic.Bool) error {
	item, found, err := view.Catalog.Item(rec.Input)
	if err != nil {
		return err
	}
	if !found || item.Size != rec.InputSize {
		return fmt.Errorf("the catalog has no item %s of %d bytes", rec.Input, rec.InputSize)
	}
	var holders []mesh.ProviderID
	for _, i := range rand.Perm(len(item.Holders)) {
		if p := item.Holders[i].Provider; p != rec.Provider {
			holders = append(holders, p)
		}
	}
	fetcher, done := n.fetcher(view.Charter.Params.AnswerTime()), uint64(0)
	var failures error
	began, out, ownTrouble := time.Now(), &timedWriter{w: w}, false
	for _, p := range append(holders, rec.Provider) {
		if done < item.Size {
			written, err := fetcher.Read(ctx, out, source(&view, p), item.ID, item.Size, done, item.Size-done)
			done, failures = done+written, errors.Join(failures, err)
			ownTrouble = ownTrouble || fetch.OutcomeOf(err) == mesh.NotAsked
		}
	}
	if done == item.Size {
		return nil
	}
	if waited := time.Since(began) - out.spent; !ownTrouble || waited >= rec.Patience(view.Charter.Params)/2 {
		unserved.Store(true)
	}
	return fmt.Errorf("reading item %s: %w", item.ID, failures)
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
