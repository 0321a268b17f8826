package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Init starts an archive in dir, whose first change admits the given parties:
// at least four auditors, and any providers and clients. It makes a key at
// keyPath (see Open) if there is none.
func Init(dir, keyPath string, records ...Record) (*Archive, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	a, err := OpenEmpty(dir, keyPath)
	if err != nil {
		return nil, err
	}
	if err := a.init(records); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func (a *Archive) init(records []Record) error {
	if a.Version != nil || a.Genesis != nil {
		return fmt.Errorf("%s already holds an archive", a.Dir)
	}
	m := newMembers(mesh.Charter{Params: mesh.DefaultParams()}, 0, nil)
	if err := m.put(records, false); err != nil {
		return err
	}
	_, err := os.Stat(a.KeyPath)
	newKey := errors.Is(err, fs.ErrNotExist)
	if newKey {
		if err := keys.Generate().SaveWrapped(a.KeyPath); err != nil {
			return err
		}
	}
	if err := a.Begin(); err != nil {
		return err
	}
	m.charter.Archive = a.Secret.Public().Sign
	first := catalog.Draft{Charter: m.charter, Providers: slices.Collect(maps.Values(m.edited))}
	makeRoom(&first, m.charter, 0)
	if newKey {
		return a.Sign(first)
	}
	// A manifest knows its chain by the first change. An earlier archive may have had the same
	// key and records, so a random item makes that change unique, and the second drops it.
	// If a crash leaves the item, its size makes it a sealed note, which is never placed.
	nonce := catalog.Item{Size: catalog.MaxItemSize}
	_, _ = rand.Read(nonce.ID[:]) // it never fails
	first.Items = catalog.Sorted(nonce)
	if err := a.Sign(first); err != nil {
		return err
	}
	return a.Sign(catalog.Draft{Drop: []mesh.ItemID{nonce.ID}})
}

// SetGenesis makes the folder that of a mesh, and keeps any earlier genesis beside it.
func (a *Archive) SetGenesis(g *mesh.Genesis) error {
	if err := a.Store.Bind(g); err != nil {
		return err
	}
	if old := a.Genesis; old != nil && old.ID() != g.ID() {
		if err := durable.WriteFile(a.Path("genesis-"+old.ID().Short()+".json"), old.Encode()); err != nil {
			return err
		}
	}
	a.Genesis = g
	return durable.Ensure(a.Path(GenesisFile), g.Encode())
}
