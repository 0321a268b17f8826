// Package catalogtest builds catalogs, with a matching genesis, for tests.
//
//	m := catalogtest.New(t, 7, catalogtest.Providers(10), catalogtest.Items(100, 10, 3))
//	m.Genesis, m.Auditors[0], m.Store, m.Version // ready to use
//	m.Change(t, catalog.Draft{Drop: []mesh.ItemID{id}})
package catalogtest

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// Mesh is a test mesh whose genesis pins a real catalog.
type Mesh struct {
	*meshtest.Mesh
	Dir     string
	Store   *catalog.Store
	Version *catalog.Version // the newest
}

// New founds a mesh of n auditors with default parameters.
func New(tb testing.TB, n int, providers []catalog.Provider, items []catalog.Item) *Mesh {
	tb.Helper()
	return Found(tb, meshtest.New(n), providers, items)
}

// Found is New for a mesh whose schedule or charter the caller has adjusted.
func Found(tb testing.TB, m *meshtest.Mesh, providers []catalog.Provider, items []catalog.Item) *Mesh {
	tb.Helper()
	built, err := Build(tb.TempDir(), m, providers, catalog.Sorted(items...))
	if err != nil {
		tb.Fatal(err)
	}
	return built
}

// Build commits m's charter, the providers and the items, which must come by
// rising ID, as the first change in dir. It pins that change in m.Genesis.
func Build(dir string, m *meshtest.Mesh, providers []catalog.Provider, items iter.Seq[catalog.Item]) (*Mesh, error) {
	store, err := catalog.Open(dir)
	if err != nil {
		return nil, err
	}
	v, err := store.Commit(m.Archive, catalog.Draft{Charter: m.Genesis.Charter, Providers: providers, Items: items})
	if err != nil {
		return nil, err
	}
	m.Genesis.Catalog = v.Ref()
	return &Mesh{m, dir, store, v}, store.Bind(m.Genesis)
}

// Change commits the next change and returns its version.
func (m *Mesh) Change(tb testing.TB, d catalog.Draft) *catalog.Version {
	tb.Helper()
	v, err := m.Store.Commit(m.Archive, d)
	if err != nil {
		tb.Fatal(err)
	}
	m.Version = v
	return v
}

// SetParams commits a change that gives the newest version's charter edited parameters.
func (m *Mesh) SetParams(tb testing.TB, edit func(*mesh.Params)) {
	tb.Helper()
	charter := *m.Version.Charter()
	edit(&charter.Params)
	m.Change(tb, catalog.Draft{Charter: &charter})
}

// ProviderKey returns a secret for provider id, at a cost of a millisecond.
func ProviderKey(id mesh.ProviderID) *keys.Secret { return meshtest.Key(fmt.Sprint("provider-", id)) }

// Providers returns n storage-only providers whose addresses lead nowhere.
func Providers(n int) []catalog.Provider {
	all := make([]catalog.Provider, n)
	for i := range all {
		name := fmt.Sprint("provider-", i)
		all[i] = catalog.Provider{ID: mesh.ProviderID(i), Name: name, URL: "http://" + name + ".invalid"}
	}
	return all
}

// WithJobs gives each provider its ProviderKey and lets it run jobs.
func WithJobs(providers []catalog.Provider) []catalog.Provider {
	for i, p := range providers {
		providers[i].Key, providers[i].RunsJobs = ProviderKey(p.ID).Public().Sign, true
	}
	return providers
}

// Items returns n made-up items of 4 KiB to 1 MiB by rising ID. Their copies go
// to the providers in turn, so that all hold nearly the same number.
func Items(n, providers, copies int) []catalog.Item {
	next := 0
	inTurn := func(*rand.Rand) mesh.ProviderID { next++; return mesh.ProviderID((next - 1) % providers) }
	var all []catalog.Item
	for it := range generate(n, min(copies, providers), inTurn) {
		it.Holders = slices.Clone(it.Holders)
		all = append(all, it)
	}
	return all
}

// Uneven streams n made-up items by rising ID, in constant memory. One provider
// in 4,000 draws a thousand times the median's share, and one in 100 twenty times.
func Uneven(n, providers, copies int) iter.Seq[catalog.Item] {
	var tickets []mesh.ProviderID
	for p := range mesh.ProviderID(providers) {
		share := 1
		if p%4000 == 7 {
			share = 1000
		} else if p%100 == 3 {
			share = 20
		}
		tickets = append(tickets, slices.Repeat([]mesh.ProviderID{p}, share)...)
	}
	return generate(n, min(copies, providers), func(r *rand.Rand) mesh.ProviderID { return tickets[r.IntN(len(tickets))] })
}

func generate(n, copies int, pick func(*rand.Rand) mesh.ProviderID) iter.Seq[catalog.Item] {
	return func(yield func(catalog.Item) bool) {
		r := rand.New(rand.NewPCG(1, uint64(n)))
		var it catalog.Item
		var position uint64
		for left := n; left > 0; left-- {
			// The gaps between sorted hashes are exponential.
			position += 1 + uint64(min(r.ExpFloat64()/float64(left+1), 0.9)*float64(^position-uint64(left)))
			for i, word := range [4]uint64{position, r.Uint64(), r.Uint64(), r.Uint64()} {
				binary.BigEndian.PutUint64(it.ID[8*i:], word)
			}
			it.Size, it.Holders = 4<<10+r.Uint64N(1<<20-4<<10), it.Holders[:0]
			for len(it.Holders) < copies {
				if h := (catalog.Holder{Provider: pick(r)}); !slices.Contains(it.Holders, h) {
					it.Holders = append(it.Holders, h)
				}
			}
			slices.SortFunc(it.Holders, func(a, b catalog.Holder) int { return int(a.Provider) - int(b.Provider) })
			if !yield(it) {
				return
			}
		}
	}
}
