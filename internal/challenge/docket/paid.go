package docket

import (
	"encoding/binary"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// paidPerRow is how many jobs one row of a verdict lists.
const paidPerRow = 1024

// Paid lists the jobs that a verdict counted, and some verdicts before it, oldest first.
// It lets a record count after its due epoch, and yet only once. Rules 3 keep job.LateEpochs
// earlier lists. The revised rules keep job.MaxDelay more, since a client can countersign
// one job for each of that many epochs.
// Verdicts under rules 1 and 2 list nothing.
type Paid []paidEpoch

type paidEpoch struct {
	epoch mesh.Epoch
	jobs  []uint64 // the ShortID of each, in order
}

// ShortID is enough to tell that a job was not counted. A match by chance only costs a record its pay.
func ShortID(id mesh.Hash) uint64 { return binary.BigEndian.Uint64(id[:]) }

// Has reports whether a listed verdict counted the job.
func (p Paid) Has(id mesh.Hash) bool { return p.hasSince(id, 0) }

// hasSince is Has by the verdicts from an epoch on.
func (p Paid) hasSince(id mesh.Hash, first mesh.Epoch) bool {
	return slices.ContainsFunc(p, func(e paidEpoch) bool {
		if e.epoch < first {
			return false
		}
		_, found := slices.BinarySearch(e.jobs, ShortID(id))
		return found
	})
}

// First returns the epoch of the oldest list, or 0.
func (p Paid) First() mesh.Epoch {
	if len(p) == 0 {
		return 0
	}
	return p[0].epoch
}

// last returns the epoch of the verdict that p is from, or 0.
func (p Paid) last() mesh.Epoch {
	if len(p) == 0 {
		return 0
	}
	return p[len(p)-1].epoch
}

// owes reports whether a job is unpaid, by lists that go back to its due epoch.
func (p Paid) owes(id mesh.Hash, due mesh.Epoch) bool {
	return len(p) > 0 && p[0].epoch <= due && !p.Has(id)
}

// then returns the lists of the next verdict, which counts the given jobs, in order.
func (p Paid) then(c *mesh.Charter, epoch mesh.Epoch, jobs []uint64) Paid {
	kept := job.LateEpochs
	if c.Params.Revised() {
		kept += job.MaxDelay
	}
	return slices.Concat(p[max(0, len(p)-kept):], Paid{{epoch, jobs}})
}

// addTo gives each epoch a row, and more if it has many jobs.
func (p Paid) addTo(cases *merkle.Builder) {
	for _, e := range p {
		for first := 0; first == 0 || first < len(e.jobs); first += paidPerRow {
			key := binary.BigEndian.AppendUint64([]byte{paidRow}, uint64(e.epoch))
			value := append(make([]byte, 0, 1+8*paidPerRow), rowVersion)
			for _, id := range e.jobs[first:min(first+paidPerRow, len(e.jobs))] {
				value = binary.BigEndian.AppendUint64(value, id)
			}
			cases.Add(binary.BigEndian.AppendUint32(key, uint32(first)), value)
		}
	}
}

// read adds the next row, of an epoch.
func (p *Paid) read(epoch mesh.Epoch, r *wire.Reader) {
	if len(*p) == 0 || p.last() != epoch {
		*p = append(*p, paidEpoch{epoch: epoch})
	}
	for e := &(*p)[len(*p)-1]; r.Left() >= 8; {
		e.jobs = append(e.jobs, binary.BigEndian.Uint64(r.Take(8)))
	}
}
