package docket

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// undrawnPerRow is how many records one row of a verdict lists.
const undrawnPerRow = 16

// Undrawn lists the records that a verdict counted for providers whose pay it holds, from rules 5 on.
// The next verdict draws from them the jobs that must be re-run.
type Undrawn map[mesh.ProviderID][]job.Record

func (u Undrawn) addTo(section *merkle.Builder) {
	for _, p := range slices.Sorted(maps.Keys(u)) {
		for first := 0; first < len(u[p]); first += undrawnPerRow {
			var w wire.Writer
			w.Uint(rowVersion)
			job.AppendRecords(&w, u[p][first:min(first+undrawnPerRow, len(u[p]))])
			key := binary.BigEndian.AppendUint32([]byte{undrawnRow}, uint32(p))
			section.Add(binary.BigEndian.AppendUint32(key, uint32(first)), w.Buf)
		}
	}
}

// read adds a provider's next row.
func (u *Undrawn) read(p mesh.ProviderID, r *wire.Reader) {
	if *u == nil {
		*u = Undrawn{}
	}
	(*u)[p] = append((*u)[p], job.ReadRecords(r, undrawnPerRow)...)
}
