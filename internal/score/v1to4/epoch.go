package v1to4

import (
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// scoring is one epoch on its way to a verdict.
type scoring struct {
	*epoch.Epoch
	rules     Rules
	usual     *challenge.Plan // the one that most auditors followed
	unplanned bool            // too few reported to show that auditors followed any plan
	damage    error           // met while looking for released placements
}

// choosePlan sets the usual plan. Each author has one vote: if liars could pick the plan,
// they would pick the one with most runs.
func (e *scoring) choosePlan() (err error) {
	version, authors := e.MostNamed()
	e.unplanned = authors <= e.Charter.Roster.Faulty()
	if e.rules.Revised && e.unplanned {
		version = e.Header.Readable[len(e.Header.Readable)-1] // They may all be liars, so the version in force stands.
	}
	e.usual, err = e.Plan(version)
	return err
}

// hearing returns the epoch's results as its rules count them.
func (e *scoring) hearing() (*tally.Hearing, error) {
	if !e.rules.Waits {
		return e.excusedHearing()
	}
	hearing := e.rules.NewHearing(e.Setup(e.usual))
	freed, err := e.freed()
	if err != nil {
		return nil, err
	}
	e.Record(hearing, e.usual, func(b *batch.Batch, r *tally.Report) {
		if freed == nil || b.Catalog >= freed.Ref().Seq {
			return
		}
		// Which reads a deletion concerns must not depend on what they met.
		r.Ignored = func(p mesh.ProviderID) bool { return freed.ReleasedSince(p, b.Catalog) }
		if r.Layout == nil {
			r.Layout = hearing.Layout
		}
	})
	return hearing, nil
}

// freed returns the newest version whose released copies a provider may have deleted,
// or nil if no batch can be older. Most auditors have stopped drawing those. Under the
// revised rules the last verdict's epoch also ran without them, which is when they are pruned.
func (e *scoring) freed() (challenge.Catalog, error) {
	last := e.Prev.Terms.Catalog
	switch {
	case !e.rules.Revised || last.Seq >= e.usual.Catalog.Ref().Seq:
		return e.usual.Catalog, nil
	case last.Seq <= e.Header.Readable[0].Seq:
		return nil, nil
	}
	return epoch.VersionAt(e.Catalogs, last)
}
