package verdict

import (
	"encoding/binary"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// CountedJobsSection lists the jobs that this verdict counts, by provider, from rules 7 on. It lets a provider
// learn from one small proof which records it need not repeat. A key is a ProviderKey and the place of the row's first job.
const CountedJobsSection SectionName = "counted jobs"

const countedPerRow = 1024

// CountedJobs has the first eight bytes of each job's ID, by provider and then rising.
type CountedJobs struct {
	IDs  []uint64
	Ends []uint32 // by provider: the place in IDs after its last job
}

// Section returns the lists as a CountedJobsSection. It saves work by another one as merkle.Builder.MapLike does.
func (c CountedJobs) Section(like *merkle.Map) *merkle.Map {
	const rowOverhead = 12 // the key, the version and two lengths
	var b merkle.Builder
	rows := min(len(c.IDs), len(c.Ends)) + len(c.IDs)/countedPerRow
	b.Grow(rows, rows*rowOverhead+8*len(c.IDs))
	var key, value []byte
	start := uint32(0)
	for p, end := range c.Ends {
		for first := start; first < end; first += countedPerRow {
			key = binary.BigEndian.AppendUint32(append(key[:0], ProviderKey(mesh.ProviderID(p))...), first-start)
			value = append(value[:0], rowVersion)
			for _, id := range c.IDs[first:min(first+countedPerRow, end)] {
				value = binary.BigEndian.AppendUint64(value, id)
			}
			b.Add(key, value)
		}
		start = end
	}
	return b.MapLike(like)
}

// CountedJobsQuery returns the query for FindCountedJobs.
func CountedJobsQuery(p mesh.ProviderID) Query { return Prefix(CountedJobsSection, ProviderKey(p)) }

// FindCountedJobs returns one provider's list.
func FindCountedJobs(from Reader, p mesh.ProviderID) (jobs []uint64, err error) {
	rows, err := from.Find(CountedJobsQuery(p))
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		r := wire.NewReader("counted jobs", row.Value)
		r.Version(rowVersion)
		for r.Left() > 0 && r.Err() == nil {
			var id [8]byte
			r.Fixed(id[:])
			jobs = append(jobs, binary.BigEndian.Uint64(id[:]))
		}
		if err := r.Close(); err != nil {
			return nil, err
		}
	}
	return jobs, nil
}
