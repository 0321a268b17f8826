package route

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/sandbox"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Rerun runs a job on its input, streamed from the input's holders. It suits audit.Config.Rerun.
func (n *Network) Rerun(ctx context.Context, view audit.View, rec *job.Record) (job.Digest, error) {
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
	var crash atomic.Pointer[audit.Crash]
	defer func() {
		if feeding.Wait(); crash.Load() != nil {
			panic(crash.Load()) // on the caller's goroutine
		}
	}()
	defer cancel()
	return sandbox.Rerun(ctx, params, rec, module, func() io.ReadCloser {
		input, feed := io.Pipe()
		feeding.Go(func() {
			if c := audit.Guard(func() { feed.CloseWithError(n.stream(ctx, view, rec, feed)) }); c != nil {
				crash.Store(c)
				feed.CloseWithError(c)
			}
		})
		return input
	})
}

// stream writes a job's verified input to w. The job's own provider is the last
// resort: a cheat would stall, since a re-run that times out accuses nobody.
func (n *Network) stream(ctx context.Context, view audit.View, rec *job.Record, w io.Writer) error {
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
	for _, p := range append(holders, rec.Provider) {
		if done < item.Size {
			written, err := fetcher.Read(ctx, w, source(&view, p), item.ID, item.Size, done, item.Size-done)
			done, failures = done+written, errors.Join(failures, err)
		}
	}
	if done < item.Size {
		return fmt.Errorf("no holder served item %s: %w", item.ID, failures)
	}
	return nil
}
