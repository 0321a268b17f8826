package founding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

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
func Found(a *archive.Archive, f Founding) (*mesh.Genesis, error) {
	if err := a.Begin(); err != nil {
		return nil, err
	}
	old := a.Genesis
	if old != nil && !f.Anew {
		return nil, fmt.Errorf("mesh %q is founded already; --anew replaces it", old.Name)
	}
	if old == nil && f.Anew {
		return nil, errors.New("there is no earlier genesis to continue from")
	}
	g, later, err := draftGenesis(a, f)
	if err != nil {
		return nil, fmt.Errorf("genesis refused: %w", err)
	}
	policy, err := settings.ReadPolicy(a.Version)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(archive.CheckPublicNames(a.Version.Providers()...), archive.CheckPublicRelays(policy.Relays)); err != nil && !f.Test {
		return nil, fmt.Errorf("genesis refused: %w", err)
	}
	if err := a.CheckChanges(context.Background(), nil); err != nil {
		return nil, err
	}
	if g.Charter.Hash() != a.Version.CharterHash() {
		// The new parameters answer to the new schedule, not the old genesis's.
		if a.Store, err = catalog.Open(a.Path(archive.CatalogDir)); err != nil {
			return nil, err
		}
		owed := settings.Owed{Params: archive.Steps(g.Charter.Params, later)} // this change undoes them
		if err := a.SignOwing(catalog.Draft{Charter: g.Charter}, owed); err != nil {
			return nil, err
		}
	}
	if old == nil && g.Schedule.First > a.Earliest() { // copies were assigned as if it began at once
		if err := a.RestartCopying(g.Schedule.First); err != nil {
			return nil, err
		}
	}
	g.Catalog = a.Version.Ref()
	if err := deliver.NoteFounding(a, g); err != nil {
		return nil, err
	}
	if err := a.SetGenesis(g); err != nil {
		return nil, err
	}
	return g, a.Settle()
}

// draftGenesis also returns the scheduled parameters, if any, as they carry over.
func draftGenesis(a *archive.Archive, f Founding) (*mesh.Genesis, *archive.Scheduled, error) {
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
	s.First = cmp.Or(f.First, max(s.First, o.NotBefore))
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
	later := &archive.Scheduled{From: max(o.Scheduled.From, s.First+2), Params: o.Scheduled.Params}
	if err := cmp.Or(f.adjust(&later.Params, s), later.Params.Check(s, f.Test)); err != nil {
		return nil, nil, fmt.Errorf("the parameters scheduled for epoch %d: %w", o.Scheduled.From, err)
	}
	g.Charter = archive.WithPlan(g.Charter, archive.Steps(charter.Params, later))
	return g, later, nil
}

// adjust applies the founder's settings to parameters.
func (f Founding) adjust(p *mesh.Params, s mesh.Schedule) error {
	if f.Test {
		fits := min(s.SlotLength(), s.Grace()*5/8)
		p.AnswerMillis = min(p.AnswerMillis, uint64(fits.Milliseconds()))
	}
	return archive.SetParams(p, f.Params)
}
