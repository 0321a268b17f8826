package route

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/volume"
)

// partsAtOnce is how many parts of one job are sought at a time.
const partsAtOnce = 4

// fetchParts gets the parts of a job that this auditor lacks: from other auditors, and else from the job's
// provider, which must keep them as it does a module. It begins no search once the fetch's turn is over.
func (n *Network) fetchParts(ctx context.Context, view audit.View, rec *job.Record, m *job.Manifest, order *rerun.Fetch) rerun.Outcome {
	began, starved := time.Now(), true
	var lacking []job.Part
	for _, part := range m.AllParts() {
		if !n.HasModule(part.Hash) {
			lacking = append(lacking, part)
		}
	}
	for some := range slices.Chunk(lacking, partsAtOnce) {
		if time.Since(began) > order.Turn {
			return rerun.Outcome{Err: rerun.ErrIncomplete}
		}
		unserved := n.seekParts(ctx, some)
		starved = starved && len(unserved) == len(some)
		for _, part := range unserved {
			if _, out := n.fetchModule(ctx, view, rec, part, order); out.Err != nil {
				out.Starved = out.Starved && starved
				return out
			}
			starved = false
		}
	}
	return rerun.Outcome{}
}

// seekParts asks other auditors for parts, and returns those that none serves.
func (n *Network) seekParts(ctx context.Context, parts []job.Part) (unserved []job.Part) {
	failures := make([]error, len(parts))
	var searches sync.WaitGroup
	for i, part := range parts {
		searches.Go(func() { _, failures[i] = n.Module(ctx, part.Hash, part.Size) })
	}
	searches.Wait()
	for i, err := range failures {
		if err != nil {
			unserved = append(unserved, parts[i])
		}
	}
	return unserved
}

// fetchMounted gets the stored items that a job mounts, each as if it were the job's input.
func (n *Network) fetchMounted(view audit.View, rec *job.Record, m *job.Manifest, order *rerun.Fetch, fetch func(*job.Record) rerun.Outcome) rerun.Outcome {
	began, progressed := time.Now(), false
	for _, f := range m.Items() {
		if n.Inputs.Has(f.Item) {
			continue
		}
		if time.Since(began) > order.Turn {
			return rerun.Outcome{Err: rerun.ErrIncomplete}
		}
		if _, listed, err := view.Catalog.Item(f.Item); err == nil && !listed {
			return rerun.Outcome{Err: fmt.Errorf("%w: %s", rerun.ErrDropped, f.Item)}
		}
		on := *rec
		on.Input, on.InputSize = f.Item, f.Size
		if out := fetch(&on); out.Err != nil {
			// Its provider owes the auditors only the input, so the lack of this item costs it no pay.
			out.Gone, out.Starved = false, out.Starved && !progressed
			return out
		}
		progressed = true
	}
	return rerun.Outcome{}
}

// useData checks the items of a job, which are on disk, and calls use with all that the job reads.
// Its error says that something is gone or damaged, which is this auditor's own trouble.
func (n *Network) useData(ctx context.Context, rec *job.Record, m *job.Manifest, use func(io.ReaderAt)) error {
	var unread atomic.Pointer[error]
	from := volume.Sources{Part: func(part job.Part) ([]byte, error) {
		data, err := n.Module(ctx, part.Hash, part.Size)
		if err != nil {
			unread.Store(&err)
		}
		return data, err
	}}
	items := m.Items()
	if rec.HasInput() {
		items = append(items, job.File{Item: rec.Input, Size: rec.InputSize})
	}
	for _, f := range items {
		item, release, err := n.Inputs.Checked(f.Item, f.Size)
		if err != nil {
			return err
		}
		defer release()
		from.Items, from.Input = append(from.Items, item), item
	}
	use(volume.New(rec.Job, m, from))
	if err := unread.Load(); err != nil {
		return *err
	}
	return nil
}
