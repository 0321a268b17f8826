package place

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// checkpointFile is a cache. Without it, place reads the whole catalog.
	checkpointFile = "checked.json"
	maxShortNoted  = 50_000
)

// smallCatalog is how many items are read whole in less time than a user notices.
var smallCatalog uint64 = 200_000

// A checkpoint says which items were short of copies when all were last checked, and by what.
type checkpoint struct {
	Catalog  mesh.CatalogRef `json:"catalog"`
	Copies   int             `json:"copies"`
	Absences health.Absences `json:"absences"`
	Short    []mesh.ItemID   `json:"short"`
	// WholeHolders spares a look at the many shards of a provider that has got worse.
	WholeHolders health.WholeHolders `json:"whole_holders"`
}

// NoteChecked records that, by a judge, no items of a version are short of copies but the given ones.
// It lets the next place look only at what has changed since.
func NoteChecked(a *archive.Archive, v *catalog.Version, j *health.Judge, short []mesh.ItemID, holders health.WholeHolders) {
	if v.Totals().Items > smallCatalog && len(short) <= maxShortNoted {
		_ = a.WriteNote(checkpointFile, checkpoint{v.Ref(), j.Policy.Copies, j.Absences(), short, holders}) // an older note is still true
	}
}

// eachMaybeShort visits every item of a small catalog, and of a large one those that are short of copies.
// It looks for those among the items that were short at the checkpoint, have been edited since, have a finding or a
// number of their own, or have a holder that has got worse. It scans the catalog if no checkpoint fits, or if that is quicker.
// It returns at least the providers that hold whole copies.
func eachMaybeShort(a *archive.Archive, j *health.Judge, visitAny func(catalog.Item) error) (health.WholeHolders, error) {
	v := a.Version
	if v.Totals().Items <= smallCatalog {
		return nil, v.Items(visitAny)
	}
	holders := health.WholeHolders{}
	visit := func(it catalog.Item) error {
		holders.Note(j.Policy.Coding, it)
		if j.IsShort(it) {
			return visitAny(it)
		}
		return nil
	}
	scan := func() (health.WholeHolders, error) {
		j.Policy.Coding.ExpectScan()
		err := v.Items(visit)
		return holders, err
	}
	var last checkpoint
	if found, _ := a.ReadNote(checkpointFile, &last); !found || last.Copies < j.Policy.Copies || a.Store.Expect(last.Catalog) != nil {
		return scan()
	}
	ids, few, err := health.Touched(a.Store, last.Catalog.Seq, v, last.WholeHolders.Among(j.WorseSince(last.Absences)))
	if err != nil {
		return nil, err
	} else if !few {
		return scan()
	}
	ids = slices.Concat(ids, last.Short, j.Health.WithFindings())
	if j.Policy.More != nil {
		ids = slices.AppendSeq(ids, maps.Keys(j.Policy.More.Copies))
	}
	holders = last.WholeHolders
	err = EachOf(v, health.Distinct(ids), visit)
	return holders, err
}

// EachOf visits those of some items that a version lists. An item's Holders are overwritten after each call.
func EachOf(v *catalog.Version, ids []mesh.ItemID, visit func(catalog.Item) error) (err error) {
	errFind := v.Find(ids, func(_ int, it catalog.Item) {
		if err == nil {
			err = visit(it)
		}
	})
	if err != nil {
		return err
	}
	return errFind
}
