package proof

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const version = 1

// MaxBytes bounds a proof, which at its largest has a full batch for every slot.
const MaxBytes = merkle.MaxProofBytes + mesh.MaxSlots*batch.MaxBytes

// Files are what the proofs of one verdict are built from. The functions are
// called only for questions that need them.
type Files struct {
	Table   *verdict.File
	Inputs  func() (*inputs.File, error)
	Catalog func(mesh.CatalogRef) (catalog.Prover, error)
	// Ahead, if not nil, is told what Build is about to ask of Table.
	Ahead func([]verdict.Query)
	// AheadItems, if not nil, is told of the shards that Build is about to ask a catalog for.
	AheadItems func(catalog.Prover, []mesh.ItemID)
	// Holding, if not nil, is told of each holder in the answer to a question about stripes.
	Holding func(mesh.ProviderID)
}

// Build returns the proof that answers q: an excerpt of the table, then for an
// item, a record or a stripe its proofs in the catalog, or for an observation its author's batches.
func (f Files) Build(q Question) ([]byte, error) { return f.Append(nil, q) }

// Append appends what Build returns.
func (f Files) Append(dst []byte, q Question) ([]byte, error) {
	queries, attached, err := f.gather(q)
	if err != nil {
		return nil, err
	}
	if f.Ahead != nil {
		f.Ahead(queries)
	}
	w := wire.Writer{Buf: dst}
	w.Uint(version)
	start := len(w.Buf)
	if w.Buf, err = f.Table.AppendProof(w.Buf, queries...); err != nil {
		return nil, err
	}
	w.Enclose(start)
	w.Bytes(attached)
	return w.Buf, nil
}

func (f Files) gather(q Question) (queries []verdict.Query, attached []byte, err error) {
	switch q.Kind {
	case Provider:
		queries = append(queries, verdict.ProviderQuery(q.Provider))
	case Name:
		queries, err = f.named(q.Name)
	case Auditor:
		queries = append(queries, verdict.Exact(verdict.Auditors, verdict.AuditorKey(q.Auditor)))
	case Item:
		return f.item(q.Item)
	case Layout, Stripe, Location, Read:
		return f.located(q)
	case Record:
		attached, err = f.record(q.Record)
	case WrongJobs:
		queries = append(queries, wrongJobsOf(q.Provider))
	case CountedJobs:
		queries = append(queries, verdict.CountedJobsQuery(q.Provider))
	case Totals:
		queries = append(queries, verdict.TotalsQuery())
	case Coverage:
		queries = append(queries, verdict.CoverageQuery())
	case Account:
		queries = append(verdict.AccountQueries(q.Provider), verdict.AllPostponed)
	case Observation:
		queries = append(queries, verdict.ProviderQuery(q.Provider))
		attached, err = f.batch(q)
	case Run:
		attached, err = f.batch(q)
	}
	return queries, attached, err
}

func wrongJobsOf(p mesh.ProviderID) verdict.Query {
	return verdict.Prefix(verdict.WrongJobs, verdict.ProviderKey(p))
}

func (f Files) named(name string) ([]verdict.Query, error) {
	queries := []verdict.Query{verdict.Exact(verdict.Names, []byte(name))}
	id, err := verdict.FindName(f.Table, name)
	if id != nil {
		queries = append(queries, verdict.ProviderQuery(*id))
	}
	return queries, err
}

// item proves under the newest version that the verdict adopted, which is the
// one that its rows and placements were settled against.
func (f Files) item(id mesh.ItemID) (queries []verdict.Query, listing []byte, err error) {
	ref := f.Table.After.Catalog
	prover, err := f.Catalog(ref)
	if err != nil {
		return nil, nil, err
	}
	if listing, err = prover.ProveItem(id); err != nil {
		return nil, nil, err
	}
	item, found, err := catalog.ClaimedItem(id, listing)
	if !found {
		return nil, listing, err
	}
	return itemQueries(item), listing, nil
}

// itemQueries returns what the table says of an item's copies.
func itemQueries(item catalog.Item) []verdict.Query {
	queries := verdict.FindingQueries(item.ID[:])
	for _, h := range item.Holders {
		if queries = append(queries, verdict.ProviderQuery(h.Provider), verdict.LargeLossQuery(h.Provider)); h.Due > 0 {
			queries = append(queries, verdict.PostponedQuery(h.Due))
		}
	}
	return queries
}

// record proves under the same version as item.
func (f Files) record(key catalog.RecordKey) ([]byte, error) {
	prover, err := f.Catalog(f.Table.After.Catalog)
	if err != nil {
		return nil, err
	}
	return prover.ProveRecord(key)
}

func (f Files) batch(q Question) ([]byte, error) {
	set, err := f.Inputs()
	if err != nil {
		return nil, err
	}
	var w wire.Writer
	for slot := range q.Slot + 1 { // The earlier batches say which runs had ended.
		entry, err := set.Prove(q.Auditor, slot)
		if err != nil {
			return nil, err
		}
		w.Bytes(entry)
	}
	return w.Buf, nil
}
