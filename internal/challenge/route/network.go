package route

import (
	"context"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Network is how an auditor reaches real providers. It is safe for concurrent use.
type Network struct {
	// Fetch sets up reads. Its Timeout is replaced by the charter's time to answer.
	Fetch fetch.Config
	// Module returns the module with the given hash, from anywhere: it is checked.
	Module func(ctx context.Context, hash mesh.Hash) ([]byte, error)

	fetchers sync.Map // by time to answer, which the archive may change
}

// fetcher returns the one for a time to answer.
func (n *Network) fetcher(answer time.Duration) *fetch.Fetcher {
	f, ok := n.fetchers.Load(answer)
	if !ok {
		config := n.Fetch
		config.Timeout = answer
		f, _ = n.fetchers.LoadOrStore(answer, fetch.New(config))
	}
	return f.(*fetch.Fetcher)
}

// source returns where and how a provider is read.
func source(view *audit.View, p mesh.ProviderID) fetch.Source {
	provider := &view.Catalog.Providers()[p]
	from := fetch.Source{URL: provider.URL, Stock: provider.Kind == catalog.Stock}
	if view.Listings != nil {
		last := &from
		for _, other := range view.Listings(p) {
			if other.URL != provider.URL {
				last.Else = &fetch.Source{URL: other.URL, Stock: other.Kind == catalog.Stock}
				last = last.Else
			}
		}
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
