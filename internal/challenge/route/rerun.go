package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// FetchInput adds to a job's input on disk. It suits audit.Config.FetchInput.
//
// It gets the job's module first, and then what its manifest names. Under rules in which providers serve no modules, a job that could not be
// run anyway holds no pay, and one that is held already stays so until its input has come.
func (n *Network) FetchInput(ctx context.Context, view audit.View, rec *job.Record, order *rerun.Fetch) rerun.Outcome {
	params := view.Charter.Params
	named, err := n.module(ctx, params, rec)
	switch lacking := errors.Is(err, rerun.ErrNoModule); {
	case lacking && view.Charter.Rules().ProvidersServeModules:
		var out rerun.Outcome
		if named, out = n.fetchModule(ctx, view, rec, job.Part{Hash: rec.Module, Size: params.JobModuleBytes}, order); out.Err != nil {
			return out
		}
		n.lastModule.Store(&checkedModule{rec.Module, named})
	case err != nil && (!lacking || !order.Held):
		return rerun.Outcome{Err: err}
	}
	manifest, err := rec.ManifestIn(named, params)
	if err != nil {
		return rerun.Outcome{} // The run finds that the job gives no result.
	}
	kept := fetch.NewPool(shards.KeptConnections, params.AnswerTime())
	defer kept.CloseIdle()
	providers := n.Fetcher(params.AnswerTime()).Keeping(kept)
	fetchItem := func(on *job.Record) rerun.Outcome {
		return fetchInput(ctx, n.Inputs, n.Auditors, providers, view, on, order)
	}
	out := n.fetchParts(ctx, view, rec, manifest, order)
	if out.Err == nil {
		out = n.fetchMounted(view, rec, manifest, order, fetchItem)
	}
	if out.Err == nil && rec.HasInput() {
		out = fetchItem(rec)
	}
	return out
}

func fetchInput(ctx context.Context, inputs *cache.Cache, auditors, providers download.Reader, view audit.View, rec *job.Record, order *rerun.Fetch) (out rerun.Outcome) {
	from, err := sourcesOf(view, rec, order)
	if err != nil {
		return rerun.Outcome{Err: err}
	}
	from.auditors, from.providers = auditors, providers
	ctx, stop := context.WithTimeout(ctx, order.Turn)
	defer stop()
	var shares []download.Share
	var ended error
	err = inputs.Fill(rec.Input, rec.InputSize, func(w io.Writer, offset uint64) error {
		if order.Probe {
			w = stopAfterWrite{w, stop}
		}
		shares, ended = download.Range(ctx, from, from.item, offset, rec.InputSize-offset, w)
		return ended
	})
	if crash := from.crash.Load(); crash != nil {
		panic(crash) // on the caller's goroutine
	}
	out.Starved = !slices.ContainsFunc(shares, func(share download.Share) bool { return share.Bytes > 0 }) &&
		!slices.ContainsFunc(from.shardShares(), func(share shards.Share) bool { return share.Bytes > 0 })
	out.Gone = order.Holders && slices.ContainsFunc(shares, func(share download.Share) bool {
		return share.Holder == len(from.item.Holders)-1 && fetch.OutcomeOf(share.Err) == mesh.BadData
	})
	switch out.Givers = from.givers(shares); {
	case err == nil:
	case ended == nil || !errors.Is(err, ended):
		out.Err = fmt.Errorf("%w: %w", rerun.ErrOwnTrouble, err)
	default:
		out.Err = fmt.Errorf("%w: %w", from.blame(shares, ended), ended)
	}
	return out
}

// sources is where one fetch gets an input. It is a download.Reader.
type sources struct {
	item                download.Item // its first holders are the peers
	peers               []mesh.AuditorID
	stripes             *shards.Source // nil unless holders are asked
	auditors, providers download.Reader
	crash               atomic.Pointer[audit.Crash]
}

// sourcesOf lists the peers first. The job's own provider is asked only if the others fail or are slow, since a cheat would stall.
func sourcesOf(view audit.View, rec *job.Record, order *rerun.Fetch) (*sources, error) {
	item, found, err := view.Catalog.Item(rec.Input)
	if err != nil {
		return nil, err
	}
	if !found || item.Size != rec.InputSize {
		return nil, fmt.Errorf("the catalog has no item %s of %d bytes", rec.Input, rec.InputSize)
	}
	s := &sources{item: download.Item{ID: item.ID, Size: item.Size}}
	add := func(h download.Holder) { s.item.Holders = append(s.item.Holders, h) }
	for _, id := range order.Peers {
		if seat, ok := view.Charter.Roster.Seat(id); ok {
			peer := view.Charter.Roster[seat]
			add(download.Holder{Source: fetch.Source{URL: strings.TrimRight(peer.URL, "/") + cache.Path, Stock: true}, Name: fmt.Sprint("auditor ", id)})
			s.peers = append(s.peers, id)
		}
	}
	if !order.Holders {
		return s, nil
	}
	for _, i := range rand.Perm(len(item.Holders)) {
		if p := item.Holders[i].Provider; p != rec.Provider {
			add(download.Holder{Source: source(&view, p), Name: fmt.Sprint("provider ", p)})
		}
	}
	add(download.Holder{Source: source(&view, rec.Provider), Name: "the job's provider", Tier: download.Backup})
	return s, s.addStripes(view, order.Probe)
}

// Read keeps a panic in one of a download's goroutines for the fetch's own.
func (s *sources) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (n uint64, err error) {
	reader := s.providers
	if slices.ContainsFunc(s.item.Holders[:len(s.peers)], func(h download.Holder) bool { return h.URL == from.URL }) {
		reader = s.auditors
	}
	if crash := audit.Guard(func() { n, err = reader.Read(ctx, w, from, id, size, offset, length) }); crash != nil {
		s.crash.Store(crash)
		return 0, crash
	}
	return n, err
}

// givers returns the peers that gave any bytes, best first.
func (s *sources) givers(shares []download.Share) (peers []mesh.AuditorID) {
	for _, share := range slices.SortedFunc(slices.Values(shares), func(a, b download.Share) int { return int(b.Bytes) - int(a.Bytes) }) {
		if share.Holder < len(s.peers) && share.Bytes > 0 {
			peers = append(peers, s.peers[share.Holder])
		}
	}
	return peers
}

// blame says why a download has ended short. How peers fail says nothing, since they may lie.
// An input in a stripe is never refused, only late: its holders are not the job's provider, and many may be away for a while.
func (s *sources) blame(shares []download.Share, ended error) error {
	ofHolders := slices.DeleteFunc(slices.Clone(shares), func(share download.Share) bool { return share.Holder < len(s.peers) })
	switch {
	case slices.ContainsFunc(ofHolders, func(share download.Share) bool { return fetch.OutcomeOf(share.Err) == mesh.NotAsked }),
		slices.ContainsFunc(s.shardShares(), func(share shards.Share) bool { return fetch.OutcomeOf(share.Err) == mesh.NotAsked }):
		return rerun.ErrOwnTrouble
	case len(ofHolders) == 0 || len(s.item.Coded) > 0 || !errors.Is(ended, download.ErrUnreadable),
		slices.ContainsFunc(ofHolders, func(share download.Share) bool { return line.TimedOut(share.Err) }):
		return rerun.ErrIncomplete
	}
	return rerun.ErrRefused
}

// stopAfterWrite ends a download once it has brought any bytes.
type stopAfterWrite struct {
	io.Writer
	stop func()
}

func (w stopAfterWrite) Write(p []byte) (int, error) {
	defer w.stop()
	return w.Writer.Write(p)
}

// Rerun runs a job on the input that FetchInput has put on disk. It suits audit.Config.Rerun.
func (n *Network) Rerun(ctx context.Context, view audit.View, rec *job.Record) (digest job.Digest, err error) {
	params := view.Charter.Params
	module, err := n.module(ctx, params, rec)
	if err != nil {
		return job.Digest{}, err
	}
	manifest, err := rec.ManifestIn(module, params)
	if err != nil {
		return job.Digest{}, fmt.Errorf("%w: %w", rerun.ErrEndless, err)
	}
	gone := n.useData(ctx, rec, manifest, func(data io.ReaderAt) {
		digest, err = n.Jobs.Rerun(ctx, params, rec, module, data)
	})
	switch {
	case gone != nil || errors.Is(err, sandbox.ErrUnconfined) || errors.Is(err, sandbox.ErrReplaced) || errors.Is(err, sandbox.ErrOutput):
		return job.Digest{}, fmt.Errorf("%w: %w", rerun.ErrOwnTrouble, cmp.Or(gone, err))
	case sandbox.OverLimit(err) || errors.Is(err, sandbox.ErrModule):
		return job.Digest{}, fmt.Errorf("%w: %w", rerun.ErrEndless, err)
	}
	return digest, err
}

// module returns a job's module, if the job is within the limits.
func (n *Network) module(ctx context.Context, params mesh.Params, rec *job.Record) ([]byte, error) {
	if err := rec.Check(params); err != nil {
		return nil, err
	}
	if last := n.lastModule.Load(); last != nil && last.hash == rec.Module {
		return last.bytes, job.CheckModuleSize(last.bytes, params)
	}
	module, err := n.Module(ctx, rec.Module, params.JobModuleBytes)
	if err != nil {
		return nil, fmt.Errorf("%w, %s: %w", rerun.ErrNoModule, rec.Module.Short(), err)
	}
	if err := rec.CheckModule(module, params); err != nil {
		return nil, err
	}
	n.lastModule.Store(&checkedModule{rec.Module, module})
	return module, nil
}

// A checkedModule spares a run of jobs from reading and hashing their module again.
type checkedModule struct {
	hash  mesh.Hash
	bytes []byte
}
