package docket

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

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
	// rows are as a verdict has them: the ShortID of each job in order, in shortIDBytes. Those that
	// were read alias the table, because 35 epochs of jobs can take as much memory as all providers.
	rows [][]byte
}

const shortIDBytes = 8

func newPaidEpoch(epoch mesh.Epoch, jobs []uint64) paidEpoch {
	ids := make([]byte, 0, shortIDBytes*len(jobs))
	for _, id := range jobs {
		ids = binary.BigEndian.AppendUint64(ids, id)
	}
	return paidEpoch{epoch, slices.Collect(slices.Chunk(ids, shortIDBytes*paidPerRow))}
}

func (e paidEpoch) has(id uint64) bool {
	after := sort.Search(len(e.rows), func(i int) bool { return binary.BigEndian.Uint64(e.rows[i]) > id })
	if after == 0 {
		return false
	}
	row := e.rows[after-1]
	_, found := sort.Find(len(row)/shortIDBytes, func(i int) int { return cmp.Compare(id, binary.BigEndian.Uint64(row[shortIDBytes*i:])) })
	return found
}

// ShortID is enough to tell that a job was not counted. A match by chance only costs a record its pay.
func ShortID(id mesh.Hash) uint64 { return binary.BigEndian.Uint64(id[:]) }

// Has reports whether a listed verdict counted the job.
func (p Paid) Has(id mesh.Hash) bool { return p.hasSince(ShortID(id), 0) }

// hasSince is Has for a ShortID, by the verdicts from an epoch on.
func (p Paid) hasSince(id uint64, first mesh.Epoch) bool {
	for i := len(p) - 1; i >= 0 && p[i].epoch >= first; i-- {
		if p[i].has(id) {
			return true
		}
	}
	return false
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

// Owes reports whether a job is unpaid, by lists that go back to its due epoch.
func (p Paid) Owes(id mesh.Hash, due mesh.Epoch) bool {
	return len(p) > 0 && p[0].epoch <= due && !p.Has(id)
}

// then returns the lists of the next verdict, which counts the given jobs, in order.
func (p Paid) then(c *mesh.Charter, epoch mesh.Epoch, jobs []uint64) Paid {
	kept := job.LateEpochs
	if c.Rules().PaysEachJobOnce {
		kept += job.MaxDelay
	}
	return slices.Concat(p[max(0, len(p)-kept):], Paid{newPaidEpoch(epoch, jobs)})
}

// addTo gives each epoch a row, and more if it has many jobs.
func (p Paid) addTo(section *merkle.Builder) {
	const rowOverhead = 17 // the key, the version and two lengths
	rows, size := len(p), 0
	for _, e := range p {
		for _, ids := range e.rows {
			rows, size = rows+1, size+len(ids)
		}
	}
	section.Grow(rows, size+rows*rowOverhead)
	value := []byte{rowVersion}
	for _, e := range p {
		if len(e.rows) == 0 {
			e.rows = [][]byte{nil}
		}
		for i, ids := range e.rows {
			key := binary.BigEndian.AppendUint64([]byte{paidRow}, uint64(e.epoch))
			value = append(value[:1], ids...)
			section.Add(binary.BigEndian.AppendUint32(key, uint32(i*paidPerRow)), value)
		}
	}
}

// read adds the next row, of an epoch.
func (p *Paid) read(epoch mesh.Epoch, r *wire.Reader) {
	if len(*p) == 0 || p.last() != epoch {
		*p = append(*p, paidEpoch{epoch: epoch})
	}
	if e, jobs := &(*p)[len(*p)-1], r.Left()/shortIDBytes; jobs > 0 {
		e.rows = append(e.rows, r.Take(jobs*shortIDBytes))
	}
}
