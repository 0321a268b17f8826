package auditor

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// moves lists the providers that are changing their address. Such a one may be at
// either: a late verdict takes force before the provider can have seen it, and
// auditors that restart or catch up switch at different times.
type moves struct {
	// until is the first epoch in which former addresses are no longer tried. It
	// begins half an epoch or more after this process first saw the newest adoption.
	until atomic.Uint64

	mu       sync.Mutex
	of       *held // the verdict that listings is for, or nil
	listings map[mesh.ProviderID][]catalog.Provider
}

// noteMoves must see a verdict before it becomes the latest.
func (n *node) noteMoves(h *held) {
	if last := n.latest.Load(); last == nil || last.table.After.Catalog != h.table.After.Catalog {
		n.moves.until.Store(uint64(n.schedule.Upcoming(n.now().Wall)))
	}
}

// listings returns every address at which a provider that is moving may be in an
// epoch, newest first. It follows the latest verdict even within a slot.
func (n *node) listings(e mesh.Epoch, p mesh.ProviderID) []catalog.Provider {
	m, h := &n.moves, n.latest.Load()
	if e >= mesh.Epoch(m.until.Load()) {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.of != h {
		var versions [][]catalog.Provider
		for _, ref := range slices.Compact(append(slices.Clone(h.table.Readable), h.table.Next.Catalog, h.table.After.Catalog)) {
			if version, err := n.catalog.At(ref.Seq); err == nil { // view reports one that is missing
				versions = append(versions, version.Providers())
			}
		}
		m.of, m.listings = h, moved(versions)
	}
	return m.listings[p]
}

// moved takes the providers of some versions, oldest first. For each provider with
// several addresses among them it returns those, newest first.
func moved(versions [][]catalog.Provider) map[mesh.ProviderID][]catalog.Provider {
	listings := map[mesh.ProviderID][]catalog.Provider{}
	for i := len(versions) - 2; i >= 0; i-- {
		for id := range versions[i] {
			if former, later := &versions[i][id], &versions[i+1][id]; former.URL != later.URL {
				if listings[former.ID] == nil {
					listings[former.ID] = []catalog.Provider{*later}
				}
				listings[former.ID] = append(listings[former.ID], *former)
			}
		}
	}
	return listings
}
