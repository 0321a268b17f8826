package carry

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

var schedule = mesh.Schedule{First: 1, StartMillis: 1 << 40, EpochMillis: 60_000, GraceMillis: 8000, Slots: 10}

func charter(auditors int) *mesh.Charter {
	return &mesh.Charter{Roster: make(mesh.Roster, auditors), Params: mesh.DefaultParams()}
}

func record(n, argBytes int, due mesh.Epoch) job.Record {
	return job.Record{Job: job.Job{Epoch: 1, Args: []string{fmt.Sprint(n), strings.Repeat("x", argBytes)}}, Due: due}
}

func never(mesh.Hash) bool { return false }

func TestEveryAcceptedRecordIsCarriedInItsEpoch(t *testing.T) {
	for seed := range uint64(10) {
		r, c, book := rand.New(rand.NewPCG(seed, 0)), charter([]int{4, 300}[seed%2]), New(schedule)
		owed, made := map[mesh.Hash]mesh.Epoch{}, 0
		for epoch := mesh.Epoch(1); epoch <= 3; epoch++ {
			for slot := range mesh.Slot(schedule.Slots) {
				for range r.IntN(600) {
					made++
					rec := record(made, r.IntN(2)*r.IntN(240), min(3, epoch+mesh.Epoch(r.IntN(2))))
					if err := book.Accept(rec, r.IntN(3), c, schedule.SlotStart(epoch, slot)); err == nil {
						owed[rec.ID()] = rec.Due
					} else if !errors.Is(err, ErrFull) {
						t.Fatal(err)
					}
				}
				room := usable(c) + job.MaxRecordBytes
				records, _ := book.Take(epoch, slot, c, room, never)
				var w wire.Writer
				if job.AppendRecords(&w, records); len(w.Buf) > room || len(records) > batch.MaxJobs {
					t.Fatalf("seed %d: a batch has %d records in %d bytes", seed, len(records), len(w.Buf))
				}
				for _, rec := range records {
					if owed[rec.ID()] != epoch {
						t.Fatalf("seed %d: epoch %d carried a record that it did not owe", seed, epoch)
					}
					delete(owed, rec.ID())
				}
			}
		}
		if counts := book.Counts(); len(owed) > 0 || counts.Refused == 0 || counts.Missed > 0 {
			t.Fatalf("seed %d: %d accepted records were never carried; %+v", seed, len(owed), counts)
		}
	}
}

func TestBackupsLeaveRoomForFirstCopies(t *testing.T) {
	book, c, n := New(schedule), charter(300), 0
	for ; book.Accept(record(n, 0, 1), 1, c, schedule.Start(1)) == nil; n++ {
	}
	if err := book.Accept(record(n, 0, 1), 0, c, schedule.Start(1)); n == 0 || err != nil {
		t.Fatalf("after %d backups, a first copy gave %v", n, err)
	}
}

func TestABackupWaitsAndIsDroppedOnceSeen(t *testing.T) {
	book, c, lone, carried := New(schedule), charter(300), record(1, 0, 1), record(2, 0, 1)
	if err := errors.Join(book.Accept(lone, 1, c, schedule.Start(1)), book.Restore(carried, c, schedule.Start(1))); err != nil {
		t.Fatal(err)
	}
	for slot, want := range []int{0, 0, 1, 0} {
		got, _ := book.Take(1, mesh.Slot(slot), c, batch.Limit(c), func(id mesh.Hash) bool { return slot > 0 && id == carried.ID() })
		if len(got) != want || want == 1 && got[0].ID() != lone.ID() {
			t.Errorf("slot %d carries %d records, want %d", slot, len(got), want)
		}
	}
}

func TestRecordsThatMissTheirEpochAreCounted(t *testing.T) {
	book, c := New(schedule), charter(4)
	if err := book.Accept(record(1, 0, 1), 0, c, schedule.Start(1)); err != nil {
		t.Fatal(err)
	}
	if got, missed := book.Take(2, 0, c, batch.Limit(c), never); len(got) != 0 || missed != 1 {
		t.Errorf("epoch 2 carries %d records of epoch 1, and missed %d", len(got), missed)
	}
	for _, due := range []mesh.Epoch{1, 3 + job.MaxAhead} {
		if err := book.Accept(record(2, 0, due), 0, c, schedule.Start(2)); !errors.Is(err, ErrNotDue) {
			t.Errorf("in epoch 2, a record due in %d gave %v", due, err)
		}
	}
}
