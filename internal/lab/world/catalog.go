package world

import (
	"cmp"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// CatalogKey is equal for two worlds only if they have the same catalog.
func (w *World) CatalogKey() string {
	runners := []mesh.ProviderID{}
	for p := range mesh.ProviderID(w.Providers) {
		if w.RunsJobs(p) || w.IsDaemon(p) {
			runners = append(runners, p)
		}
	}
	data, err := json.Marshal([]any{w.Seed, w.Auditors, w.AuditorGroups, w.Providers, w.Founders, w.Items, w.LargePercent, w.Copies,
		w.Params, w.Farms, w.farms(), w.Hosts.Auditors, w.farmHosts, w.Hosts.Port, runners, w.ActsOf(scenario.Leave), w.Stripes, w.layoutParts(), w.changeSizes()})
	if err != nil {
		panic(err) // every field is plain data
	}
	return mesh.Sum("laboratory catalog", data).Short()
}

// charter returns the founding charter.
func (w *World) charter() (*mesh.Charter, error) {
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
	return charter, err
}

// Found commits the changes before the genesis to an empty store. The first has the charter, the founding
// providers, the items and the stripes. The layouts follow in parts, since a draft keeps its records in memory.
// Together they are smaller than the first, so no later change makes a store write the whole catalog again.
func (w *World) Found(store *catalog.Store) (*catalog.Version, error) {
	charter, err := w.charter()
	if err != nil {
		return nil, err
	}
	all := w.allItems()
	first := catalog.Draft{Charter: charter, Providers: w.providers(0, w.Founders), Items: all.placed(0, w.Founders)}
	stripes, later := all.putStripes(&first), make(chan catalog.Draft)
	go func() { // it drafts each change while the one before is committed
		defer close(later)
		for part := range w.layoutParts() {
			later <- w.layouts(part, stripes)
		}
	}()
	version, err := store.Commit(ArchiveKey(), first)
	for draft := range later {
		if err == nil {
			version, err = store.Commit(ArchiveKey(), draft)
		}
	}
	return version, err
}

// Joining returns the change after the founding, which adds the late providers with their
// copies, and takes the auditors that leave off the founding charter.
func (w *World) Joining(founding *mesh.Charter) catalog.Draft {
	draft := catalog.Draft{Providers: w.providers(w.Founders, w.Providers), Items: w.allItems().placed(w.Founders, w.Providers)}
	for _, act := range w.ActsOf(scenario.Leave) {
		draft.Charter = new(*cmp.Or(draft.Charter, founding))
		draft.Charter.Roster = slices.DeleteFunc(slices.Clone(draft.Charter.Roster), func(a mesh.Auditor) bool { return w.AuditorIn(a.ID, act.Auditors) })
	}
	return draft
}

func (w *World) providers(from, to int) (list []catalog.Provider) {
	for id := mesh.ProviderID(from); int(id) < to; id++ {
		p := catalog.Provider{ID: id, Name: ProviderName(id), URL: w.ProviderURL(id), RunsJobs: w.RunsJobs(id)}
		if p.RunsJobs || w.IsDaemon(id) {
			p.Key = ProviderKey(id).Public().Sign
		}
		list = append(list, p)
	}
	return list
}

// Genesis returns the genesis that pins the founding catalog, which has the given root.
func (w *World) Genesis(root mesh.Hash) (*mesh.Genesis, error) {
	charter, err := w.charter()
	return &mesh.Genesis{
		Version:  mesh.GenesisVersion,
		Name:     "meshlab",
		Test:     true,
		Schedule: w.Schedule,
		Catalog:  mesh.CatalogRef{Seq: uint64(1 + w.layoutParts()), Root: root},
		Charter:  charter,
	}, err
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
