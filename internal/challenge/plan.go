// Package challenge says what an auditor asks, and when.
//
// A plan gives each provider its runs. A slot's seed then fixes the item, range
// and moment of every challenge, so a batch reports only positions and outcomes,
// and anyone with the catalog can expand a position into what was asked.
package challenge

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Catalog is the part of a *catalog.Version that auditing reads.
type Catalog interface {
	catalog.RecordReader
	Ref() mesh.CatalogRef
	Charter() *mesh.Charter
	Providers() []catalog.Provider
	Holdings(p mesh.ProviderID, epoch mesh.Epoch) (catalog.Holdings, error)
	Nth(p mesh.ProviderID, epoch mesh.Epoch, k uint64) (catalog.Placement, error)
	AtByte(p mesh.ProviderID, epoch mesh.Epoch, offset uint64) (catalog.Placement, uint64, error)
	Pick(epoch mesh.Epoch, picks []catalog.Pick) error
	Find(ids []mesh.ItemID, found func(i int, it catalog.Item)) error
	Item(id mesh.ItemID) (catalog.Item, bool, error)
	ReleasedSince(p mesh.ProviderID, olderSeq uint64) bool
}

// Plan is the runs that every auditor makes in one epoch. Runs are numbered
// from 0, provider by provider in order of ID. A Plan is immutable.
type Plan struct {
	Catalog Catalog
	Epoch   mesh.Epoch

	version batch.Version
	held    []catalog.Holdings
	first   []int32           // each provider's first run, and then the total
	owner   []mesh.ProviderID // by run
}

// NewPlan plans an epoch. It fails only if the catalog's files are damaged.
//
// Runs are counted by the version's own charter. The epoch's may be fixed only
// after the epoch was audited, and must not move a result to another provider.
func NewPlan(cat Catalog, epoch mesh.Epoch) (*Plan, error) {
	providers, charter := cat.Providers(), cat.Charter()
	p := &Plan{Catalog: cat, Epoch: epoch, version: batch.VersionUnder(charter), held: make([]catalog.Holdings, len(providers))}
	if (p.version == batch.V3 || p.version == batch.V4) && !charter.Rules().DealsCopies { // Only a deal needs V4, and batch.Sign raises the batches that need V3.
		p.version = batch.V2
	}
	runs, total := make([]uint64, len(providers)), uint64(0)
	for id := range providers {
		if providers[id].Retired {
			continue
		}
		held, err := cat.Holdings(mesh.ProviderID(id), epoch)
		if err != nil {
			return nil, fmt.Errorf("planning epoch %d: %w", epoch, err)
		}
		p.held[id], runs[id] = held, RunsFor(held.Placements, charter)
		total += runs[id]
	}
	ceiling := total
	if total > batch.MaxRuns { // share what a batch can report
		ceiling = batch.MaxRuns / uint64(len(providers))
	}
	p.first = make([]int32, 0, len(providers)+1)
	p.owner = make([]mesh.ProviderID, 0, min(total, batch.MaxRuns))
	for id, n := range runs {
		p.first = append(p.first, int32(len(p.owner)))
		for range min(n, ceiling) {
			p.owner = append(p.owner, mesh.ProviderID(id))
		}
	}
	p.first = append(p.first, int32(len(p.owner)))
	return p, nil
}

// RunsFor returns each auditor's runs to a provider with that many placements
// due: enough to visit its items often, and enough for the mesh to judge it.
func RunsFor(placements uint64, c *mesh.Charter) uint64 {
	if placements == 0 {
		return 0
	}
	seats := uint64(len(c.Roster))
	fromAll := c.Params.MinRuns
	if batch.VersionUnder(c) >= batch.V4 { // a small roster reads each copy as often as a large one
		fromAll = max(fromAll, ceilDiv(fromAll*placements, max(c.Params.PlacementsPerRun, PlacementsPerMinRuns)))
	}
	return max(ceilDiv(placements, c.Params.PlacementsPerRun), ceilDiv(fromAll, seats))
}

// PlacementsPerMinRuns is the least number of copies for which a provider gets min_runs from the
// whole mesh. It is fixed, so that lowering placements_per_run does not raise the load twice.
const PlacementsPerMinRuns = 1800

func ceilDiv(a, b uint64) uint64 { return (a + b - 1) / b }

// Version returns the version of the batches that report on the plan.
func (p *Plan) Version() batch.Version { return p.version }

// Runs returns the number of runs that each auditor makes.
func (p *Plan) Runs() int { return len(p.owner) }

// Providers returns the number of providers, with or without runs.
func (p *Plan) Providers() int { return len(p.held) }

// Provider returns whom a run below Runs challenges.
func (p *Plan) Provider(run int) mesh.ProviderID { return p.owner[run] }

// First returns the provider's first run, or Runs for one that the plan lacks.
func (p *Plan) First(id mesh.ProviderID) int { return int(p.first[min(int(id), len(p.held))]) }

// RunsOf returns the provider's number of runs. It is 0 for one that is
// retired, has nothing due, or is not in the plan's catalog.
func (p *Plan) RunsOf(id mesh.ProviderID) int {
	if int(id) >= len(p.held) {
		return 0
	}
	return int(p.first[id+1] - p.first[id])
}

// Holdings returns what is due from the provider.
func (p *Plan) Holdings(id mesh.ProviderID) catalog.Holdings {
	if int(id) >= len(p.held) {
		return catalog.Holdings{}
	}
	return p.held[id]
}
