package auditor

import (
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// moves lists the providers that are changing their address. Such a one may be at
// either: a late verdict takes force before the provider can have seen it, and
// auditors that restart or catch up switch at different times.
type moves struct {
	mu sync.Mutex
	// former has a notice for each version that has been replaced lately. Its addresses
	// are tried while that runs, whatever is adopted afterwards.
	former []notice

	// listings is by epoch, and is for one verdict and one head of the catalog.
	listings map[mesh.Epoch]map[mesh.ProviderID][]catalog.Provider
	of       *held
	head     mesh.CatalogRef
}

// noteMoves must see a verdict before it becomes the latest.
func (n *node) noteMoves(h *held) {
	m, now, adopted := &n.moves, n.steadyNow(), h.table.After.Catalog.Seq
	var known uint64 // a process that has just started takes every adoption for news
	if last := n.latest.Load(); last != nil {
		known = last.table.After.Catalog.Seq
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.former = slices.DeleteFunc(m.former, func(given notice) bool { return given.from < h.table.Epoch })
	for _, ref := range slices.Compact(append(slices.Clone(h.table.Readable), h.table.Next.Catalog)) {
		if ref.Seq >= known && ref.Seq < adopted {
			m.former = append(m.former, notice{adopted: adopted, before: ref.Seq, from: n.schedule.Upcoming(now.Wall), given: now.Mono})
		}
	}
}

// listings returns every address at which a provider that has moved lately may be in an
// epoch, newest first. It follows the latest verdict even within a slot.
func (n *node) listings(e mesh.Epoch, p mesh.ProviderID) []catalog.Provider {
	m, h, head := &n.moves, n.latest.Load(), n.catalog.Head()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.of != h || m.head != head || len(m.listings) > openEpochs {
		m.of, m.head, m.listings = h, head, map[mesh.Epoch]map[mesh.ProviderID][]catalog.Provider{}
	}
	if m.listings[e] == nil {
		m.listings[e] = moved(n.directories(h, e))
	}
	return m.listings[e][p]
}

// openEpochs is how many epochs can have reads under way.
const openEpochs = 2

// directory is the providers of one version of the catalog.
type directory struct {
	providers []catalog.Provider
	tried     bool // whether its addresses still are, or already are
}

// directories returns those that bear on an epoch, newest first. The caller holds moves.mu.
func (n *node) directories(h *held, e mesh.Epoch) (all []directory) {
	tried := map[uint64]bool{}
	for _, ref := range h.table.Readable { // a recheck may be drawn from any
		tried[ref.Seq] = false
	}
	tried[h.table.Next.Catalog.Seq] = e <= h.table.Epoch+1
	tried[h.table.After.Catalog.Seq] = true
	for _, given := range n.moves.former {
		if given.runs(e, n.schedule, n.steadyNow()) {
			tried[given.before] = true
		}
	}
	// The verdict that settles this epoch's version is late, and may adopt any change that is due.
	for seq := n.catalog.Head().Seq; e > h.table.Epoch+2 && seq > h.table.After.Catalog.Seq; seq-- {
		if header, err := n.catalog.Header(seq); err == nil && header.NotBefore <= e {
			tried[seq] = true
			break
		}
	}
	for _, seq := range slices.Backward(slices.Sorted(maps.Keys(tried))) {
		if version, err := n.catalog.At(seq); err == nil { // view reports one that is missing
			all = append(all, directory{version.Providers(), tried[seq]})
		}
	}
	return all
}

// moved takes some directories, newest first. For each provider with several addresses
// among them it returns those that are tried, in that order.
func moved(directories []directory) map[mesh.ProviderID][]catalog.Provider {
	listings := map[mesh.ProviderID][]catalog.Provider{}
	for i := 1; i < len(directories); i++ {
		former, later := directories[i].providers, directories[i-1].providers
		for id := range min(len(former), len(later)) {
			if former[id].URL != later[id].URL {
				listings[former[id].ID] = nil
			}
		}
	}
	for id, listed := range listings {
		for _, d := range directories {
			if d.tried && int(id) < len(d.providers) &&
				!slices.ContainsFunc(listed, func(other catalog.Provider) bool { return other.URL == d.providers[id].URL }) {
				listed = append(listed, d.providers[id])
			}
		}
		listings[id] = listed
	}
	return listings
}
