package job

import (
	"encoding/binary"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// RecordPath, under a provider's address, takes a POST of the countersigned record of a job that ran there.
	RecordPath = "/v1/job-records"
	// RepeatPath, under an auditor's address, takes a POST of a record that is overdue. The query names the epoch that is to count it.
	RepeatPath = "/v1/jobs/repeat"
)

// RepeatSeats returns the seats of the auditors that take an overdue record in an epoch. Its provider cannot
// choose them, so it cannot fill one auditor's batches. They change with the epoch, so liars cannot keep it out for long.
func RepeatSeats(id mesh.Hash, epoch mesh.Epoch, auditors int) []int {
	return drawSeats("job repeat", id, epoch, Witnesses, auditors)
}

// drawSeats returns count different seats, or all if there are fewer.
func drawSeats(purpose string, id mesh.Hash, epoch mesh.Epoch, count, auditors int) (seats []int) {
	for try := uint64(0); len(seats) < min(count, auditors); try++ {
		sum := mesh.Sum(purpose, id[:], binary.BigEndian.AppendUint64(nil, uint64(epoch)), binary.BigEndian.AppendUint64(nil, try))
		if seat := int(binary.BigEndian.Uint64(sum[:]) % uint64(auditors)); !slices.Contains(seats, seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}
