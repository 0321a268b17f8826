package judge

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/system/hashsort"
)

// absenceRecords returns the last verdict's records with this epoch's statements, and an empty one
// for each other copy that is unavailable.
func (e *scoring) absenceRecords() (verdict.Absences, error) {
	kept := e.keptSkips()
	e.forgotten = map[mesh.ProviderID]bool{}
	for p, stated := range e.cases.Prev.Unlisted {
		e.unlist(p, kept(stated))
	}
	if err := e.findStated(); err != nil {
		return nil, err
	}
	now, records := e.Header.Epoch, slices.Clone(e.cases.Prev.Absences)
	for i := range records {
		records[i].Stated = kept(records[i].Stated)
	}
	find := finderOf(records)
	var added verdict.Absences
	for i := range e.settled.State.Placements {
		if row := &e.settled.State.Placements[i]; !row.Unavailable {
			continue
		} else if _, found := find(&row.Target); !found { // It may have been so under earlier rules, which kept no record.
			added = append(added, verdict.Absence{Item: row.Item, Provider: row.Provider, Epochs: uint32(now - row.Since)})
		}
	}
	added = slices.Grow(added, max(0, len(e.stated)-len(records)))
	for i := range e.stated {
		if at, found := find(&e.stated[i].Target); found {
			records[at].Stated = now
		} else {
			added = append(added, verdict.Absence{Item: e.stated[i].Item, Provider: e.stated[i].Provider, Stated: now})
		}
	}
	return e.boundRecords(withAdded(records, added)), nil
}

// finderOf returns a search for copies among sorted records. Items' IDs are hashes,
// so it looks only among the few records whose IDs begin with the same bits.
func finderOf(records verdict.Absences) func(*batch.Target) (at int, found bool) {
	shift := 64 - bits.Len(uint(len(records)))
	bucketOf := func(item *mesh.ItemID) uint64 { return binary.BigEndian.Uint64(item[:]) >> shift }
	starts := make([]int32, 1<<(64-shift)+1)
	for i := range records {
		starts[bucketOf(&records[i].Item)+1]++
	}
	for i := range starts[1:] {
		starts[i+1] += starts[i]
	}
	return func(t *batch.Target) (int, bool) {
		first := int(starts[bucketOf(&t.Item)])
		some := records[first:starts[bucketOf(&t.Item)+1]]
		at, found := sort.Find(len(some), func(i int) int { return docket.CompareCopies(&t.Item, t.Provider, &some[i].Item, some[i].Provider) })
		return first + at, found
	}
}

// withAdded returns sorted records with some more, which are of other copies.
// It joins those that are of one copy, each of which gives only its Epochs or only its Stated.
func withAdded(records, added verdict.Absences) verdict.Absences {
	if len(added) == 0 {
		return records
	}
	both := func(yield func(verdict.Absence) bool) {
		for _, list := range [...]verdict.Absences{records, added} {
			for _, record := range list {
				if !yield(record) {
					return
				}
			}
		}
	}
	compare := func(a, b verdict.Absence) int { return docket.CompareCopies(&a.Item, a.Provider, &b.Item, b.Provider) }
	sorted := hashsort.Sorted(both, len(records)+len(added), func(a verdict.Absence) uint64 { return binary.BigEndian.Uint64(a.Item[:]) }, compare)
	joined := sorted[:1]
	for _, record := range sorted[1:] {
		if last := &joined[len(joined)-1]; compare(*last, record) == 0 {
			last.Epochs, last.Stated = max(last.Epochs, record.Epochs), max(last.Stated, record.Stated)
		} else {
			joined = append(joined, record)
		}
	}
	return joined
}

// findStated sets e.stated.
func (e *scoring) findStated() error {
	parts, copies := e.boundParts(docket.CountStatements(e.Charter.Roster, e.Batches)), 0
	for _, part := range parts {
		copies += part.Copies.Len()
	}
	e.stated = make([]verdict.PlacementRow, 0, min(copies, verdict.MaxAbsences))
	// A daemon lists its copies by the newest version that its latest verdict adopts.
	versions := append(slices.Clip(e.Header.Readable), e.Prev.After.Catalog)
	for _, part := range parts {
		i := slices.IndexFunc(versions, func(ref mesh.CatalogRef) bool { return ref.Seq == part.Catalog })
		if i < 0 {
			continue
		}
		version, err := epoch.VersionAt(e.Catalogs, versions[i])
		if err != nil {
			return err
		}
		if err := e.cases.Locator.Stated(version, part, func(t batch.Target) {
			e.stated = append(e.stated, verdict.PlacementRow{Target: t, Unavailable: true, Since: e.Header.Epoch})
		}); err != nil {
			return err
		}
	}
	return nil
}
