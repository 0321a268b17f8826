package archive

import (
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
// keyPath (see Open) if there is none, and a root key, whose phrase it leaves in NewPhrase.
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
	if _, err := os.Stat(a.KeyPath); errors.Is(err, fs.ErrNotExist) {
		if err := keys.Generate().SaveWrapped(a.KeyPath); err != nil {
			return err
		}
	}
	if err := a.Begin(); err != nil {
		return err
	}
	var err error
	if a.NewPhrase, err = MakeRoot(m.charter, a.Secret, nil); err != nil {
		return err
	}
	first := catalog.Draft{Charter: m.charter, Providers: slices.Collect(maps.Values(m.edited))}
	makeRoom(&first, m.charter, 0)
	return a.Sign(first)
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
		if err := IgnoreAbsent(a.RemoveNote(adoptedFile)); err != nil { // what the earlier mesh adopted is no longer final
			return err
		}
	}
	a.Genesis = g
	return durable.Ensure(a.Path(GenesisFile), g.Encode())
}
