package world

import (
	"cmp"
	"encoding/json"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// Numbered is an item's ID with its number in the synthetic content.
type Numbered struct {
	ID mesh.ItemID
	N  uint32
}

// Numbers returns every item, in order of number. It costs 0.7 µs an item.
func (w *World) Numbers() []Numbered {
	items := make([]Numbered, w.Items)
	step := w.Items/runtime.GOMAXPROCS(0) + 1
	var wg sync.WaitGroup
	for from := 0; from < w.Items; from += step {
		wg.Go(func() {
			for n := from; n < min(from+step, w.Items); n++ {
				items[n] = Numbered{w.Content.ID(n), uint32(n)}
			}
		})
	}
	wg.Wait()
	return items
}

// CatalogKey is equal for two worlds only if they have the same catalog.
func (w *World) CatalogKey() string {
	runners := []mesh.ProviderID{}
	for p := range mesh.ProviderID(w.Providers) {
		if w.RunsJobs(p) {
			runners = append(runners, p)
		}
	}
	data, err := json.Marshal([]any{w.Seed, w.Auditors, w.AuditorGroups, w.Providers, w.Founders, w.Items, w.LargePercent, w.Copies,
		w.Params, w.Farms, w.farms(), w.Hosts.Auditors, w.Hosts.Providers, w.Hosts.Port, runners, w.ActsOf(scenario.Leave), w.Ingest, w.ingests()})
	if err != nil {
		panic(err) // every field is plain data
	}
	return mesh.Sum("laboratory catalog", data).Short()
}

// Founding returns the first change: the charter, the founding providers and
// all items.
func (w *World) Founding() (catalog.Draft, error) {
	params, err := w.MeshParams()
	charter := &mesh.Charter{
		Archive: ArchiveKey().Public().Sign,
		Params:  params,
		Clients: []mesh.Client{{Name: "client", Key: ClientKey().Public().Sign}},
	}
	for id := range mesh.AuditorID(w.Auditors) {
		a, _ := meshtest.Auditor(id)
		a.Peer, a.URL = w.Peer(id).String(), w.AuditorURL(id)
		charter.Roster = append(charter.Roster, a)
	}
	return catalog.Draft{Charter: charter, Providers: w.providers(0, w.Founders), Items: w.items(0, w.Founders)}, err
}

// Joining returns the second change, which adds the late providers with their
// copies, and takes the auditors that leave off the founding charter.
func (w *World) Joining(founding *mesh.Charter) catalog.Draft {
	draft := catalog.Draft{Providers: w.providers(w.Founders, w.Providers), Items: w.items(w.Founders, w.Providers)}
	for _, act := range w.ActsOf(scenario.Leave) {
		draft.Charter = new(*cmp.Or(draft.Charter, founding))
		draft.Charter.Roster = slices.DeleteFunc(slices.Clone(draft.Charter.Roster), func(a mesh.Auditor) bool { return w.AuditorIn(a.ID, act.Auditors) })
	}
	return draft
}

func (w *World) providers(from, to int) (list []catalog.Provider) {
	for id := mesh.ProviderID(from); int(id) < to; id++ {
		p := catalog.Provider{ID: id, Name: ProviderName(id), URL: w.ProviderURL(id), RunsJobs: w.RunsJobs(id)}
		if p.RunsJobs {
			p.Key = ProviderKey(id).Public().Sign
		}
		list = append(list, p)
	}
	return list
}

// items yields, with their holders below to, the items that have one at or above from.
func (w *World) items(from, to int) iter.Seq[catalog.Item] {
	return func(yield func(catalog.Item) bool) {
		numbers := w.Numbers()
		slices.SortFunc(numbers, func(a, b Numbered) int { return catalog.CompareIDs(a.ID, b.ID) })
		var ids []mesh.ProviderID
		var item catalog.Item
		for _, numbered := range numbers {
			ids = w.Holders(ids[:0], int(numbered.N))
			item = catalog.Item{ID: numbered.ID, Size: w.Content.Size(int(numbered.N)), Holders: item.Holders[:0]}
			for _, p := range ids {
				if int(p) < to {
					item.Holders = append(item.Holders, catalog.Holder{Provider: p})
				}
			}
			if int(ids[len(ids)-1]) >= from && !yield(item) {
				return
			}
		}
	}
}

// Genesis returns the genesis that pins the founding change.
func (w *World) Genesis(founding *catalog.Version) *mesh.Genesis {
	return &mesh.Genesis{
		Version:  mesh.GenesisVersion,
		Name:     "meshlab",
		Test:     true,
		Schedule: w.Schedule,
		Catalog:  founding.Ref(),
		Charter:  founding.Charter(),
	}
}

// LinkTree hard-links a folder of immutable files, so that hundreds of
// processes share one copy on disk and in memory.
func LinkTree(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(to, path), 0o755)
		}
		return os.Link(filepath.Join(from, path), filepath.Join(to, path))
	})
}
