// Package carry holds the job records that an auditor has promised to put into
// its batches, and decides which promises it can make.
//
// A client hands each record to a few auditors, ranked from 0. Rank 0 carries it at
// once. The others are backups, and carry it in its due epoch only if nobody has.
//
// A batch that was seen can still miss the input set, as when its author forks. So
// every auditor keeps a record until a verdict has counted it, and otherwise carries
// it again in the late epochs. Each record has room reserved in one epoch: a first
// copy in the due one, and a backup in the latest of the next two that is not full. That room is
// nearly always given back before first copies ask for it. After those, as when the
// auditor was cut off, a record goes in what room is spare.
//
// Rules 1 and 2 have no late epochs. There a record is let go once a batch has it.
package carry

import (
	"cmp"
	"errors"
	"fmt"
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
	ErrFull    = errors.New("this auditor's batches have no more room for job records")
	ErrOverdue = errors.New("the job record's epoch is over")
)

// A Book is safe for concurrent use.
type Book struct {
	schedule mesh.Schedule

	mu           sync.Mutex
	held         map[key]*entry
	reserved     map[mesh.Epoch]int // weight
	repeated     int                // the weight of the records that providers have repeated
	final        mesh.Epoch         // of the last verdict learnt
	counts       Counts
	told         uint64 // of counts.Missed, by Take
	toldUntraced uint64 // of counts.Untraced, by Untraced
}

// Counts says what has become of records.
type Counts struct {
	Accepted, Refused uint64
	// Missed records were accepted, and no verdict is known to have counted them: this
	// auditor was stopped or cut off to their last epoch's end, or a new charter shut them out.
	Missed uint64
	// Untraced records may have been counted, by a verdict that this auditor was away for.
	Untraced uint64
}

type key struct {
	due mesh.Epoch
	id  mesh.Hash
}

type entry struct {
	job.Record
	key
	weight   int
	ripe     int        // the first slot of its due epoch in which it is this auditor's turn
	last     mesh.Epoch // in which it can count
	roomIn   mesh.Epoch // where its weight is reserved, or 0
	unpaid   mesh.Epoch // no verdict before this one's has counted it
	carried  mesh.Epoch // the last epoch in which a batch is known to have it, or 0
	relied   bool       // that batch is another auditor's
	leaving  bool       // a verdict has fixed its client's removal
	repeated bool       // its provider handed it in, for the epoch last alone
}

// New returns an empty book.
func New(schedule mesh.Schedule) *Book {
	return &Book{schedule: schedule, held: map[key]*entry{}, reserved: map[mesh.Epoch]int{}}
}

// usable returns the weight that one batch can be counted on to carry: two
// thirds of the room for results. A run is reported only until it ends, so over
// an epoch results need under a third of theirs, though one slot's may need all.
func usable(c *mesh.Charter) int {
	return min((batch.Limit(c)-batch.Reserved(c))*2/3, batch.JobLimit(c)*leastWeight-job.MaxRecordBytes)
}

// Accept promises to carry a record whose countersignature the caller has
// verified, as it has the client's choice of this auditor and rank. A verdict must have
// fixed c as the charter of the record's due epoch.
// It leaves one slot spare, unless only one is left.
func (b *Book) Accept(rec job.Record, rank int, c *mesh.Charter, now time.Time) error {
	epoch, slot, _ := b.schedule.At(now)
	if rec.Due < epoch {
		return fmt.Errorf("%w: it was due in epoch %d, and this is epoch %d", ErrOverdue, rec.Due, epoch)
	}
	if rec.Tagged && !c.Tagged() {
		return fmt.Errorf("the job has tagged fields, and the rules of epoch %d have none", rec.Due)
	}
	e := b.newEntry(rec, rank, c, now)
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.held[e.key]; old != nil {
		old.ripe = min(old.ripe, e.ripe)
		return nil
	}
	fits := func(in mesh.Epoch) bool {
		slots := b.schedule.Slots
		if in == epoch {
			slots -= int(slot)
		}
		room := max(1, slots-1) * usable(c)
		if rank > 0 {
			room = room * backupPercent / 100
		}
		return b.reserved[in]+e.weight <= room
	}
	for e.roomIn > rec.Due && !fits(e.roomIn) {
		e.roomIn--
	}
	if !fits(rec.Due) {
		b.counts.Refused++
		return fmt.Errorf("%w in epoch %d", ErrFull, rec.Due)
	}
	b.counts.Accepted++
	b.add(e)
	return nil
}

// Restore takes a record that was accepted before a restart. It may have been
// carried since, so it waits as a backup does.
func (b *Book) Restore(rec job.Record, c *mesh.Charter, now time.Time) {
	e := b.newEntry(rec, 1, c, now)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held[e.key] == nil {
		b.add(e)
	}
}

func weightOf(rec job.Record) int { return max(len(rec.Encode()), leastWeight) }

func (b *Book) newEntry(rec job.Record, rank int, c *mesh.Charter, now time.Time) *entry {
	e := &entry{
		Record: rec, key: key{rec.Due, rec.ID()}, weight: weightOf(rec),
		ripe: rank * slotsPerRank, last: batch.LastEpoch(c, &rec), roomIn: rec.Due, unpaid: rec.Due,
	}
	if epoch, slot, _ := b.schedule.At(now); rec.Due == epoch {
		e.ripe += int(slot)
	}
	if e.ripe = min(e.ripe, b.schedule.Slots-1); rank > 0 {
		e.roomIn = e.lastWithRoom()
	}
	return e
}

// lastWithRoom returns the last epoch in which room may be reserved for the record.
func (e *entry) lastWithRoom() mesh.Epoch { return min(e.last, e.due+job.LateEpochs) }

func (b *Book) add(e *entry) {
	b.held[e.key] = e
	b.reserved[e.roomIn] += e.weight
}

// release gives back an entry's room.
func (b *Book) release(e *entry) {
	if e.roomIn == 0 {
		return
	}
	if b.reserved[e.roomIn] -= e.weight; b.reserved[e.roomIn] == 0 {
		delete(b.reserved, e.roomIn)
	}
	e.roomIn = 0
}

func (b *Book) remove(e *entry) {
	if e.repeated {
		b.repeated -= e.weight
	}
	b.release(e)
	delete(b.held, e.key)
}

// mayRely reports whether another auditor's batch of the due epoch spares carrying the
// record in it: if there is room to make up for that batch later, or nothing later counts.
func (e *entry) mayRely() bool { return e.roomIn > e.due && !e.leaving || e.last == e.due }

// noteCarried takes word that a batch of an epoch has a record.
func (b *Book) noteCarried(e *entry, epoch mesh.Epoch) {
	if e.carried, e.relied = epoch, false; e.last == e.due {
		b.remove(e) // no verdict will say more
	} else if e.roomIn == epoch {
		b.release(e)
	}
}

// Learn takes the verdict of an epoch, and lets go of the records that paid shows it
// or an earlier one to have counted. Paid must know of as many verdicts before it as a record can be late.
func (b *Book) Learn(final mesh.Epoch, paid func(id mesh.Hash) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.final = final
	for _, e := range b.held {
		if final <= e.unpaid+max(job.LateEpochs, e.last-e.due) {
			e.unpaid = max(e.unpaid, final+1)
		}
		switch {
		case paid(e.id):
		case e.last > final:
			continue
		case e.repeated: // Its provider reports it if it is missed.
		case e.last < e.unpaid:
			b.counts.Missed++
		default:
			b.counts.Untraced++
		}
		b.remove(e)
	}
}

// Staying takes the clients of the last charter that is fixed. For any other's records the auditor relies on no
// peer's batch: if that missed the verdict, this auditor's word might no longer be enough.
func (b *Book) Staying(clients job.Clients) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.held {
		_, stays := clients[e.Client]
		if e.leaving = !stays; e.leaving && e.relied && e.carried > b.final {
			e.carried, e.relied = 0, false
		}
	}
}

// Forget lets go of the records that were due before the first verdict whose jobs are still
// listed. Only a restart soon after a change of the rules brings such back, and none can count.
func (b *Book) Forget(first mesh.Epoch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.held {
		if e.due < first {
			b.remove(e)
		}
	}
}

// Take returns the records for a slot's batch, within room bytes. seen reports
// whether a batch of this epoch has carried a record already. A record whose room is
// in this epoch goes before its turn if later batches could not take it. missed
// counts the records that were given up since the last call.
func (b *Book) Take(epoch mesh.Epoch, slot mesh.Slot, c *mesh.Charter, room int, seen func(id mesh.Hash) bool) (records []job.Record, missed int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var waiting []*entry
	for _, e := range b.held {
		switch {
		case epoch < e.due, e.carried == epoch:
		case epoch > e.last:
			if e.last == e.due {
				b.remove(e)
				b.counts.Missed++
			}
		case epoch == e.due && e.mayRely() && seen(e.id):
			b.noteCarried(e, epoch)
			e.relied = true
		default:
			waiting = append(waiting, e)
		}
	}
	slices.SortFunc(waiting, func(x, y *entry) int {
		return cmp.Or(cmp.Compare(b.turn(x, epoch), b.turn(y, epoch)), slices.Compare(x.id[:], y.id[:]))
	})
	later := (b.schedule.Slots - 1 - int(slot)) * usable(c)
	// Those that have room here go first if they must, and then all whose turn has come.
	for _, urgent := range [...]bool{true, false} {
		for _, e := range waiting {
			if e.carried == epoch || urgent && (e.roomIn != epoch || b.reserved[epoch] <= later) || !urgent && b.turn(e, epoch) > int(slot) {
				continue
			}
			if e.weight > room || len(records) == batch.JobLimit(c) {
				break
			}
			records, room = append(records, e.Record), room-e.weight
			b.noteCarried(e, epoch)
		}
	}
	missed, b.told = int(b.counts.Missed-b.told), b.counts.Missed
	return records, missed
}

// turn returns the first slot of an epoch in which to carry a record. A late one
// waits for the verdict on the batch that had it, unless this is its last chance of room.
func (b *Book) turn(e *entry, epoch mesh.Epoch) int {
	switch {
	case epoch == e.due:
		return e.ripe
	case epoch == e.last, epoch == e.lastWithRoom(), e.carried <= b.final:
		return -1
	}
	return b.schedule.Slots
}

// Untraced returns how many records have been counted as such since the last call.
func (b *Book) Untraced() (n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n, b.toldUntraced = int(b.counts.Untraced-b.toldUntraced), b.counts.Untraced
	return n
}

// Counts returns the totals so far.
func (b *Book) Counts() Counts {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.counts
}
