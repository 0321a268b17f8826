package route

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Network is how an auditor reaches real providers. It is safe for concurrent use.
type Network struct {
	// Fetch sets up reads. Its Timeout is replaced by the charter's time to answer.
	Fetch fetch.Config
	// Genesis is that of the mesh whose inspections may pause a provider. With none, no pause is excused.
	Genesis *mesh.Genesis
	// OtherTimes, unless nil, returns what the time may be if the system's clock is wrong.
	OtherTimes func() []time.Time
	// Module returns the module with the given hash, of at most limit bytes, from anywhere: it is checked.
	Module func(ctx context.Context, hash mesh.Hash, limit uint64) ([]byte, error)
	// KeepModule takes a module that came from a job's provider, so that Module finds it.
	KeepModule func(hash mesh.Hash, module []byte)
	// HasModule reports whether Module would find one on this auditor's own disk, and marks it as used.
	HasModule func(hash mesh.Hash) bool
	// Inputs keeps the inputs of jobs, and Auditors reads those that other auditors keep.
	Inputs   *cache.Cache
	Auditors *fetch.Fetcher
	// Jobs re-runs jobs. The caller closes it.
	Jobs sandbox.Rerunner

	fetchers   sync.Map // by time to answer, which the archive may change
	lastModule atomic.Pointer[checkedModule]
}

// Fetcher returns the one for a time to answer.
func (n *Network) Fetcher(answer time.Duration) *fetch.Fetcher {
	f, ok := n.fetchers.Load(answer)
	if !ok {
		config := n.Fetch
		config.Timeout = answer
		f, _ = n.fetchers.LoadOrStore(answer, fetch.New(config))
	}
	return f.(*fetch.Fetcher)
}

func sourceAt(listed *catalog.Provider) fetch.Source {
	return fetch.Source{URL: listed.URL, Stock: listed.Kind == catalog.Stock, Key: listed.Key}
}

// source returns where and how a provider is read. One that is moving has its newest address first.
func source(view *audit.View, p mesh.ProviderID) fetch.Source {
	provider := &view.Catalog.Providers()[p]
	from := sourceAt(provider)
	if view.Listings == nil {
		return from
	}
	listings := view.Listings(p)
	if last := len(listings) - 1; slices.ContainsFunc(listings, func(listed catalog.Provider) bool { return listed.URL == provider.URL }) {
		from, listings = sourceAt(&listings[last]), listings[:last]
	}
	for i := range slices.Backward(listings) {
		older := from
		from = sourceAt(&listings[i])
		from.Else = &older
	}
	return from
}

// Traffic returns the bytes exchanged with providers so far.
func (n *Network) Traffic() (received, sent uint64) {
	for _, f := range n.fetchers.Range {
		in, out := f.(*fetch.Fetcher).Traffic()
		received, sent = received+in, sent+out
	}
	return received, sent
}
