package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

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
	a, err := open(dir, keyPath)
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
		return fmt.Errorf("%s already holds an archive", a.dir)
	}
	m := newMembers(mesh.Charter{Params: mesh.DefaultParams()}, 0, nil)
	if err := m.put(records, false); err != nil {
		return err
	}
	if _, err := os.Stat(a.keyPath); errors.Is(err, fs.ErrNotExist) {
		if err := keys.Generate().Save(a.keyPath); err != nil {
			return err
		}
	}
	if err := a.begin(); err != nil {
		return err
	}
	m.charter.Archive = a.secret.Public().Sign
	return a.sign(catalog.Draft{Charter: m.charter, Providers: slices.Collect(maps.Values(m.edited))})
}

// Founding describes a new mesh. Zero values take the defaults.
type Founding struct {
	Name   string
	Start  time.Time     // of the first epoch; the default is now
	Epoch  time.Duration // the default is an hour
	Grace  time.Duration
	Slots  int
	Params map[string]uint64
	// Test allows settings that void promises. Unless Params says otherwise, it
	// also shortens the time to answer until that fits the epoch.
	Test bool
	// Anew replaces a mesh that cannot go on. The catalog stays, and epochs
	// continue above any that the old mesh can have reached.
	Anew bool
	// First is the number of the first epoch.
	First mesh.Epoch
}

// Found writes the genesis file, which pins the catalog as it stands. It signs
// and writes nothing if the mesh could not keep its promises.
func (a *Archive) Found(f Founding) (*mesh.Genesis, error) {
	if err := a.begin(); err != nil {
		return nil, err
	}
	old := a.Genesis
	if old != nil && !f.Anew {
		return nil, fmt.Errorf("mesh %q is founded already; --anew replaces it", old.Name)
	}
	if old == nil && f.Anew {
		return nil, errors.New("there is no earlier genesis to continue from")
	}
	g, later, err := a.draftGenesis(f)
	if err != nil {
		return nil, fmt.Errorf("genesis refused: %w", err)
	}
	if old != nil {
		if err := a.checkRulesAnew(context.Background(), g.Charter.Params.Rules); err != nil {
			return nil, fmt.Errorf("genesis refused: %w", err)
		}
	}
	if err := a.checkChanges(context.Background(), nil); err != nil {
		return nil, err
	}
	if g.Charter.Hash() != a.Version.CharterHash() {
		if later != nil { // this change undoes them
			if err := a.note(owed{After: a.Version.Ref().Seq + 1, Scheduled: *later}); err != nil {
				return nil, err
			}
		}
		// The new parameters answer to the new schedule, not the old genesis's.
		if a.Store, err = catalog.Open(a.Path(CatalogDir)); err != nil {
			return nil, err
		}
		if err := a.sign(catalog.Draft{Charter: g.Charter}); err != nil {
			return nil, err
		}
	}
	if rules, set := f.Params["rules"]; set {
		if err := a.noteChosen(rules); err != nil {
			return nil, err
		}
	}
	g.Catalog = a.Version.Ref()
	if err := a.setGenesis(g); err != nil {
		return nil, err
	}
	if err := a.settle(); err != nil {
		return g, err
	}
	_, err = a.keepChosen(f.Params) // only now, since what is owed must be the next change
	return g, err
}

// setGenesis makes the folder that of a mesh, and keeps any earlier genesis beside it.
func (a *Archive) setGenesis(g *mesh.Genesis) error {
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

// draftGenesis also returns the scheduled parameters, if any, as they carry over.
func (a *Archive) draftGenesis(f Founding) (*mesh.Genesis, *Scheduled, error) {
	if f.Start.IsZero() {
		f.Start = a.Now()
	}
	s := mesh.NewSchedule(f.Start, cmp.Or(f.Epoch, time.Hour))
	s.Slots, s.GraceMillis = cmp.Or(f.Slots, s.Slots), cmp.Or(f.Grace.Milliseconds(), s.GraceMillis)
	if old := a.Genesis; old != nil {
		then, _, _ := old.Schedule.At(f.Start)
		s.First = max(a.Epoch(), then, old.Schedule.First) + 1
	}
	if f.First != 0 && f.First < s.First {
		return nil, nil, fmt.Errorf("the first epoch must be %d or later, or clients would see epochs go backwards", s.First)
	}
	o, err := a.Outlook()
	if err != nil {
		return nil, nil, err
	}
	s.First = cmp.Or(f.First, max(s.First, o.notBefore))
	if err := s.Check(f.Test); err != nil {
		return nil, nil, err
	}
	charter := *o.Charter
	if err := f.adjust(&charter.Params, s); err != nil {
		return nil, nil, err
	}
	g := &mesh.Genesis{Version: mesh.GenesisVersion, Name: f.Name, Test: f.Test, Schedule: s, Charter: &charter}
	if err := g.Check(); err != nil || o.Scheduled == nil {
		return g, nil, err
	}
	later := &Scheduled{max(o.Scheduled.From, s.First+2), o.Scheduled.Params}
	if err := cmp.Or(f.adjust(&later.Params, s), later.Params.Check(s, f.Test)); err != nil {
		return nil, nil, fmt.Errorf("the parameters scheduled for epoch %d: %w", o.Scheduled.From, err)
	}
	return g, later, nil
}

// adjust applies the founder's settings to parameters.
func (f Founding) adjust(p *mesh.Params, s mesh.Schedule) error {
	if f.Test {
		fits := min(s.SlotLength(), s.Grace()*5/8)
		p.AnswerMillis = min(p.AnswerMillis, uint64(fits.Milliseconds()))
	}
	return setParams(p, f.Params)
}
