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

func older(c *mesh.Charter) *mesh.Charter {
	c.Params.Rules = 2
	return c
}

func record(n, argBytes int, due mesh.Epoch) job.Record {
	return job.Record{Job: job.Job{Epoch: 1, Args: []string{fmt.Sprint(n), strings.Repeat("x", argBytes)}}, Due: due}
}

func never(mesh.Hash) bool { return false }

func TestEveryAcceptedRecordIsCarriedInItsEpochUnderOlderRules(t *testing.T) {
	for seed := range uint64(10) {
		r, c, book := rand.New(rand.NewPCG(seed, 0)), older(charter([]int{4, 300}[seed%2])), New(schedule)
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
				if size := len(encode(records)); size > room || len(records) > batch.JobLimit(c) {
					t.Fatalf("seed %d: a batch has %d records in %d bytes", seed, len(records), size)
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
	underBothRules(t, func(t *testing.T, charter func(int) *mesh.Charter) {
		book, c, n := New(schedule), charter(300), 0
		for ; book.Accept(record(n, 0, 1), 1, c, schedule.Start(1)) == nil; n++ {
		}
		if err := book.Accept(record(n, 0, 1), 0, c, schedule.Start(1)); n == 0 || err != nil {
			t.Fatalf("after %d backups, a first copy gave %v", n, err)
		}
	})
}

func TestABackupWaitsAndIsNotCarriedOnceSeen(t *testing.T) {
	underBothRules(t, func(t *testing.T, charter func(int) *mesh.Charter) {
		book, c, lone, carried := New(schedule), charter(300), record(1, 0, 1), record(2, 0, 1)
		book.Restore(carried, c, schedule.Start(1))
		if err := book.Accept(lone, 1, c, schedule.Start(1)); err != nil {
			t.Fatal(err)
		}
		for slot, want := range []int{0, 0, 1, 0} {
			got, _ := book.Take(1, mesh.Slot(slot), c, batch.Limit(c), func(id mesh.Hash) bool { return slot > 0 && id == carried.ID() })
			if len(got) != want || want == 1 && got[0].ID() != lone.ID() {
				t.Errorf("slot %d carries %d records, want %d", slot, len(got), want)
			}
		}
	})
}

func TestABackupReliesOnNobodyOnceItsClientIsLeaving(t *testing.T) {
	book, c, rec := New(schedule), charter(4), record(1, 0, 1)
	book.Restore(rec, c, schedule.Start(1))
	for slot, want := range []int{0, 0, 0, 1, 0} {
		clients := job.Clients{}
		if slot < 3 {
			clients[rec.Client] = c.Archive
		}
		book.Staying(clients)
		if got, _ := book.Take(1, mesh.Slot(slot), c, batch.Limit(c), func(mesh.Hash) bool { return true }); len(got) != want {
			t.Errorf("slot %d carries %d records, want %d", slot, len(got), want)
		}
	}
}

func TestRecordsThatMissTheirEpochAreCounted(t *testing.T) {
	book, c := New(schedule), older(charter(4))
	if err := book.Accept(record(1, 0, 1), 0, c, schedule.Start(1)); err != nil {
		t.Fatal(err)
	}
	if got, missed := book.Take(2, 0, c, batch.Limit(c), never); len(got) != 0 || missed != 1 {
		t.Errorf("epoch 2 carries %d records of epoch 1, and missed %d", len(got), missed)
	}
	if err := book.Accept(record(2, 0, 1), 0, c, schedule.Start(2)); !errors.Is(err, ErrOverdue) {
		t.Errorf("in epoch 2, a record due in 1 gave %v", err)
	}
}

// Peers' batches show any share of the records and then miss the input set, and verdicts may be late.
func TestEveryAcceptedRecordIsCountedWhateverBecomesOfOtherBatches(t *testing.T) {
	underBothRules(t, func(t *testing.T, charter func(int) *mesh.Charter) {
		const busyEpochs = 4
		for seed := range uint64(12) {
			r, c, book := rand.New(rand.NewPCG(seed, 0)), charter([]int{4, 300}[seed%2]), New(schedule)
			lag, shown := mesh.Epoch(seed/2%3), byte(seed/6*128+127)
			last, paidIn, made := map[mesh.Hash]mesh.Epoch{}, map[mesh.Hash]mesh.Epoch{}, 0
			for epoch := mesh.Epoch(1); epoch <= busyEpochs+1+job.LateEpochs; epoch++ {
				for slot := range mesh.Slot(schedule.Slots) {
					if final := epoch - 1 - lag; slot == 1 && epoch > 1+lag {
						book.Learn(final, func(id mesh.Hash) bool { return paidIn[id] != 0 && paidIn[id] <= final })
					}
					for n := r.IntN(600 * batch.JobLimit(c) / 256); n > 0 && epoch <= busyEpochs; n-- {
						made++
						rec, rank := record(made, r.IntN(2)*r.IntN(240), epoch+mesh.Epoch(r.IntN(2))), r.IntN(3)
						if book.Accept(rec, rank, c, schedule.SlotStart(epoch, slot)) == nil {
							last[rec.ID()] = rec.Due + mesh.Epoch(min(rank, 1))*job.LateEpochs
						}
					}
					room := usable(c) + job.MaxRecordBytes
					records, _ := book.Take(epoch, slot, c, room, func(id mesh.Hash) bool { return id[0] <= shown })
					if size := len(encode(records)); size > room || len(records) > batch.JobLimit(c) {
						t.Fatalf("seed %d: a batch has %d records in %d bytes", seed, len(records), size)
					}
					for _, rec := range records {
						if id := rec.ID(); epoch >= rec.Due && paidIn[id] == 0 {
							paidIn[id] = epoch
						}
					}
				}
			}
			for id, by := range last {
				if paidIn[id] == 0 || paidIn[id] > by {
					t.Fatalf("seed %d: a record that was promised by epoch %d was counted in %d", seed, by, paidIn[id])
				}
			}
			book.Learn(100, func(id mesh.Hash) bool { return paidIn[id] != 0 })
			if counts := book.Counts(); counts.Refused == 0 || counts.Missed > 0 || len(book.held)+len(book.reserved) > 0 {
				t.Fatalf("seed %d: %+v, and %d records are left", seed, counts, len(book.held))
			}
		}
	})
}

func encode(records []job.Record) []byte {
	var w wire.Writer
	job.AppendRecords(&w, records)
	return w.Buf
}

func underRules3(c *mesh.Charter) *mesh.Charter {
	c.Params.Rules = 3
	return c
}

func TestARecordThatNoVerdictCountsIsReported(t *testing.T) {
	for late, c := range map[mesh.Epoch]*mesh.Charter{job.LateEpochs: underRules3(charter(4)), job.CountedWithin: charter(4)} {
		book := New(schedule)
		book.Restore(record(1, 0, 1), c, schedule.Start(1))
		for epoch := mesh.Epoch(1); epoch <= 2+late; epoch++ {
			book.Learn(epoch-1, never)
			got, missed := book.Take(epoch, 9, c, batch.Limit(c), never)
			if givenUp := epoch > 1+late; (len(got) == 0) != givenUp || (missed == 1) != givenUp {
				t.Errorf("under rules %d, epoch %d carries %d records, and missed %d", c.Params.Rules, epoch, len(got), missed)
			}
		}
	}
}

// A bad day brings each of 300 auditors 210 first copies an epoch, and twice as many backups.
func TestABadDayHasRoomWithAThirdOfTheAuditorsDown(t *testing.T) {
	underBothRules(t, func(t *testing.T, charter func(int) *mesh.Charter) {
		const books, perSlot, lead = 12, 12 * 21 * 3 / 2, 5
		r, c, all := rand.New(rand.NewPCG(1, 0)), charter(300), make([]*Book, books)
		for i := range all {
			all[i] = New(schedule)
		}
		carriedAt, made := map[mesh.Hash]int{}, 0
		for tick := range 6 * schedule.Slots {
			epoch, slot := mesh.Epoch(1+tick/schedule.Slots), mesh.Slot(tick%schedule.Slots)
			for range perSlot {
				made++
				rec := record(made, 0, mesh.Epoch(1+(tick+lead)/schedule.Slots))
				rec.MemoryBytes, rec.OutputBytes, rec.InputSize, rec.Provider, rec.Args = 64<<20, 1<<20, 160<<20, mesh.ProviderID(made), nil
				taken, asked := 0, r.Perm(books)[:9]
				for _, i := range asked {
					if taken < 3 && all[i].Accept(rec, taken, c, schedule.SlotStart(epoch, slot)) == nil {
						taken++
					}
				}
				if taken < 3 {
					t.Fatalf("in slot %d of epoch %d, only %d of 9 auditors had room", slot, epoch, taken)
				}
			}
			for _, book := range all {
				if slot == 2 { // A late verdict.
					book.Learn(epoch-1, func(id mesh.Hash) bool { return carriedAt[id] > 0 && carriedAt[id] <= tick-2 })
				}
				records, _ := book.Take(epoch, slot, c, usable(c), func(id mesh.Hash) bool { return carriedAt[id] > 0 && carriedAt[id] <= tick })
				for _, rec := range records {
					carriedAt[rec.ID()] = tick + 1
				}
			}
		}
	})
}

func TestARecordIsMissedOnlyIfEveryVerdictThatCouldCountItWasSeen(t *testing.T) {
	// A record of epoch 1 that is due in epoch 3 can count until last. No list that is seen has it.
	for last, c := range map[mesh.Epoch]*mesh.Charter{5: underRules3(charter(4)), 35: charter(4)} {
		for _, tc := range []struct {
			learnt []mesh.Epoch
			missed bool
		}{
			{[]mesh.Epoch{last}, true}, {[]mesh.Epoch{3, last + 1}, true},
			{[]mesh.Epoch{2, last + 1}, false}, {[]mesh.Epoch{4, last + 3}, false}, {[]mesh.Epoch{last + 4}, false},
		} {
			book := New(schedule)
			book.Restore(record(1, 0, 3), c, schedule.Start(3))
			for _, final := range tc.learnt {
				book.Learn(final, never)
			}
			if counts := book.Counts(); (counts.Missed == 1) != tc.missed || int(counts.Missed)+book.Untraced() != 1 || book.Untraced() != 0 {
				t.Errorf("under rules %d, after verdicts %v: %+v", c.Params.Rules, tc.learnt, counts)
			}
		}
	}
}

func underBothRules(t *testing.T, test func(*testing.T, func(auditors int) *mesh.Charter)) {
	t.Run("rules 3", func(t *testing.T) { test(t, func(n int) *mesh.Charter { return underRules3(charter(n)) }) })
	t.Run("default rules", func(t *testing.T) { test(t, charter) })
}
