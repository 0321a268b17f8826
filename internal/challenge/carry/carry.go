// Package carry holds the job records that an auditor has promised to put into
// its batches, and decides which promises it can make.
//
// A client hands each record to a few auditors, ranked from 0. Rank 0 carries
// it at once. The others are backups, and carry it only if nobody has. Every
// record that a Book accepts, a backup too, has room in a batch of the epoch in
// which it is due.
package carry

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// slotsPerRank is how long a backup waits for each rank before it: one slot
	// for that auditor's batch to be signed, and one for it to arrive.
	slotsPerRank = 2
	// backupPercent is how full an epoch may be and still take backups, so that
	// they never crowd out the only copy of a record.
	backupPercent = 90
	// leastWeight is about the size of a usual record in a list. A record weighs
	// its bytes but no less, so that weight bounds their number too.
	leastWeight = 192
)

// Reasons for Accept to refuse a record.
var (
	ErrFull   = errors.New("this auditor's batches have no more room for job records")
	ErrNotDue = errors.New("the job record is due too early or too late")
)

// A Book is safe for concurrent use.
type Book struct {
	schedule mesh.Schedule

	mu      sync.Mutex
	waiting map[mesh.Epoch]map[mesh.Hash]*entry
	weight  map[mesh.Epoch]int // of those waiting
	counts  Counts
}

// Counts says what has become of records.
type Counts struct {
	Accepted, Refused uint64
	// Missed records were accepted and seen in no batch: this auditor was stopped
	// for the rest of their epoch, or a new charter took away their room.
	Missed uint64
}

type entry struct {
	job.Record
	id     mesh.Hash
	weight int
	ripe   int // the first slot in which it is this auditor's turn
}

// New returns an empty book.
func New(schedule mesh.Schedule) *Book {
	return &Book{schedule: schedule, waiting: map[mesh.Epoch]map[mesh.Hash]*entry{}, weight: map[mesh.Epoch]int{}}
}

// usable returns the weight that one batch can be counted on to carry: two
// thirds of the room for results. A run is reported only until it ends, so over
// an epoch results need under a third of theirs, though one slot's may need all.
func usable(c *mesh.Charter) int {
	return min((batch.Limit(c)-batch.Reserved(c))*2/3, batch.MaxJobs*leastWeight-job.MaxRecordBytes)
}

// Accept promises to carry a record whose countersignature the caller has
// verified under charter c. It leaves one slot spare, unless only one is left.
func (b *Book) Accept(rec job.Record, rank int, c *mesh.Charter, now time.Time) error {
	e, slot, err := b.prepare(rec, rank, c, now)
	if err != nil {
		return err
	}
	room := max(1, b.schedule.Slots-slot-1) * usable(c)
	if rank > 0 {
		room = room * backupPercent / 100
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.waiting[rec.Due][e.id]; old != nil {
		old.ripe = min(old.ripe, e.ripe)
		return nil
	}
	if b.weight[rec.Due]+e.weight > room {
		b.counts.Refused++
		return fmt.Errorf("%w in epoch %d", ErrFull, rec.Due)
	}
	b.counts.Accepted++
	b.add(e)
	return nil
}

// Restore takes a record that was accepted before a restart. It may have been
// carried since, so it waits as a backup does.
func (b *Book) Restore(rec job.Record, c *mesh.Charter, now time.Time) error {
	e, _, err := b.prepare(rec, 1, c, now)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil && b.waiting[rec.Due][e.id] == nil {
		b.add(e)
	}
	return err
}

// prepare returns a record's entry, and the first slot that could carry it.
func (b *Book) prepare(rec job.Record, rank int, c *mesh.Charter, now time.Time) (*entry, int, error) {
	epoch, current, _ := b.schedule.At(now)
	if rec.Due < epoch || rec.Due > epoch+job.MaxAhead {
		return nil, 0, fmt.Errorf("%w: in epoch %d, and this is epoch %d", ErrNotDue, rec.Due, epoch)
	}
	slot := 0
	if rec.Due == epoch {
		slot = int(current)
	}
	weight := max(len(rec.Encode()), leastWeight)
	return &entry{rec, rec.ID(), weight, min(slot+rank*slotsPerRank, b.schedule.Slots-1)}, slot, nil
}

func (b *Book) add(e *entry) {
	if b.waiting[e.Due] == nil {
		b.waiting[e.Due] = map[mesh.Hash]*entry{}
	}
	b.waiting[e.Due][e.id] = e
	b.weight[e.Due] += e.weight
}

func (b *Book) remove(e *entry) {
	delete(b.waiting[e.Due], e.id)
	b.weight[e.Due] -= e.weight
}

// Take returns the records for a slot's batch, within room bytes. seen
// reports whether a batch of this epoch has carried a record already. A backup
// goes before its turn if later batches would not have room for it. missed
// counts the records of earlier epochs that were still waiting.
func (b *Book) Take(epoch mesh.Epoch, slot mesh.Slot, c *mesh.Charter, room int, seen func(id mesh.Hash) bool) (records []job.Record, missed int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for due, entries := range b.waiting {
		if due < epoch {
			missed += len(entries)
			delete(b.waiting, due)
			delete(b.weight, due)
		}
	}
	b.counts.Missed += uint64(missed)
	for _, e := range b.waiting[epoch] {
		if seen(e.id) {
			b.remove(e)
		}
	}
	later := (b.schedule.Slots - 1 - int(slot)) * usable(c)
	for _, e := range slices.SortedFunc(maps.Values(b.waiting[epoch]), byTurn) {
		if e.weight > room || len(records) == batch.MaxJobs || e.ripe > int(slot) && b.weight[epoch] <= later {
			break
		}
		records, room = append(records, e.Record), room-e.weight
		b.remove(e)
	}
	return records, missed
}

func byTurn(a, b *entry) int {
	return cmp.Or(cmp.Compare(a.ripe, b.ripe), slices.Compare(a.id[:], b.id[:]))
}

// Counts returns the totals so far.
func (b *Book) Counts() Counts {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.counts
}
