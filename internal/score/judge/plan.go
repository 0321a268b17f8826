package judge

import (
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// choosePlan sets the usual plan. Each author has one vote: if liars could pick the plan,
// they would pick the one with most runs.
func (e *scoring) choosePlan() (err error) {
	version, authors := e.MostNamed()
	e.unplanned = authors <= e.Charter.Roster.Faulty()
	if e.unplanned {
		version = e.Header.Readable[len(e.Header.Readable)-1] // They may all be liars, so the version in force stands.
	}
	e.usual, err = e.Plan(version)
	return err
}

// countResults counts the results of the epoch's challenges.
func (e *scoring) countResults() error {
	hearing := tally.NewHearing(e.Setup(e.usual))
	freed, err := e.freed()
	if err != nil {
		return err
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
	e.hearing = hearing
	return nil
}

// freed returns the newest version whose released copies a provider may have deleted,
// or nil if no batch can be older. A provider may delete a copy once most auditors have
// stopped drawing it and the last verdict's epoch also ran without it.
func (e *scoring) freed() (challenge.Catalog, error) {
	last := e.Prev.Terms.Catalog
	switch {
	case last.Seq >= e.usual.Catalog.Ref().Seq:
		return e.usual.Catalog, nil
	case last.Seq <= e.Header.Readable[0].Seq:
		return nil, nil
	}
	return epoch.VersionAt(e.Catalogs, last)
}
