package verdict

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// CountedJobsSection lists the jobs that this verdict counts, by provider, from rules 7 on. It lets a provider
// learn from one small proof which records it need not repeat. A key is a ProviderKey and the place of the row's first job.
const CountedJobsSection SectionName = "counted jobs"

const countedPerRow = 1024

// CountedJobs has the first eight bytes of each job's ID, rising.
type CountedJobs map[mesh.ProviderID][]uint64

// Section returns the lists as a CountedJobsSection.
func (c CountedJobs) Section() *merkle.Map {
	var b merkle.Builder
	for _, p := range slices.Sorted(maps.Keys(c)) {
		for first := 0; first < len(c[p]); first += countedPerRow {
			value := []byte{rowVersion}
			for _, id := range c[p][first:min(first+countedPerRow, len(c[p]))] {
				value = binary.BigEndian.AppendUint64(value, id)
			}
			b.Add(binary.BigEndian.AppendUint32(ProviderKey(p), uint32(first)), value)
		}
	}
	return b.Map()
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
