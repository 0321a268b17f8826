package verdict

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// PostponedSection holds a verdict's Postponed, from rules 4 on.
const PostponedSection SectionName = "postponed"

// Postponed gives the whole time for copying to assigned copies whose change took force
// late. It maps the due epoch that the catalog has to the later one that holds, until that comes.
type Postponed map[mesh.Epoch]mesh.Epoch

// Due returns when a copy is due that the catalog lists as due in an epoch.
func (p Postponed) Due(listed mesh.Epoch) mesh.Epoch { return max(listed, p[listed]) }

// Last returns the latest epoch to which anything is postponed, or 0.
func (p Postponed) Last() (last mesh.Epoch) {
	for _, until := range p {
		last = max(last, until)
	}
	return last
}

// Section returns p as a PostponedSection.
func (p Postponed) Section() *merkle.Map {
	var b merkle.Builder
	for _, listed := range slices.Sorted(maps.Keys(p)) {
		var w wire.Writer
		w.Uint(rowVersion)
		w.Uint(uint64(p[listed]))
		b.Add(PostponedQuery(listed).Key, w.Buf)
	}
	return b.Map()
}

// PostponedQuery returns the query for the copies that the catalog lists as due in an epoch.
func PostponedQuery(listed mesh.Epoch) Query {
	return Exact(PostponedSection, binary.BigEndian.AppendUint64(nil, uint64(listed)))
}

// AllPostponed is the query for the whole section.
var AllPostponed = Prefix(PostponedSection, nil)

// FindPostponed returns the postponements that match a query, or nil if none does.
func FindPostponed(r Reader, q Query) (Postponed, error) {
	rows, err := r.Find(q)
	if len(rows) == 0 {
		return nil, err
	}
	p := Postponed{}
	for _, row := range rows {
		until, err := decodeNumber(row.Value)
		if err != nil || len(row.Key) != 8 {
			return nil, fmt.Errorf("%w verdict: the postponement %x", wire.ErrMalformed, row.Key)
		}
		p[mesh.Epoch(binary.BigEndian.Uint64(row.Key))] = mesh.Epoch(until)
	}
	return p, nil
}
