package carry

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestARepeatedRecordIsCarriedOnceAndThenForgotten(t *testing.T) {
	book, c := New(schedule), charter(4)
	book.Learn(4, never)
	for range 2 {
		if err := book.Repeat(record(1, 0, 1), 5, c); err != nil {
			t.Fatal(err)
		}
	}
	carried := 0
	for epoch := mesh.Epoch(5); epoch <= 6; epoch++ {
		for slot := range mesh.Slot(schedule.Slots) {
			records, _ := book.Take(epoch, slot, c, batch.Limit(c), never)
			carried += len(records)
		}
		book.Learn(epoch, never)
	}
	if carried != 1 || len(book.held) > 0 || book.repeated > 0 || book.Counts() != (Counts{}) {
		t.Errorf("it is carried %d times, %d records are left, and the counts are %+v", carried, len(book.held), book.Counts())
	}
}

func TestRepeatsAreBoundedAndCrowdOutNoAcceptedRecord(t *testing.T) {
	book, c := New(schedule), charter(300)
	book.Learn(1, never)
	var err error
	for n := 0; err == nil && n < 1e5; n++ {
		err = book.Repeat(record(-n-1, 0, 1), 2, c)
	}
	if !errors.Is(err, ErrFull) {
		t.Fatalf("a flood of repeats ends with %v", err)
	}
	owed := map[mesh.Hash]bool{}
	for n := 0; n < 1e5 && book.Accept(record(n, 0, 2), 0, c, schedule.Start(2)) == nil; n++ {
		owed[record(n, 0, 2).ID()] = true
	}
	accepted := len(owed)
	for slot := range mesh.Slot(schedule.Slots) {
		records, _ := book.Take(2, slot, c, usable(c)+job.MaxRecordBytes, never)
		for _, rec := range records {
			delete(owed, rec.ID())
		}
	}
	if accepted < 100 || len(owed) > 0 {
		t.Errorf("of %d accepted records, %d are not carried in their epoch", accepted, len(owed))
	}
}

// Verdicts list paid jobs only for so long, so a later record could be paid twice. See journal/limits/record-outlasts-paid-list.md.
//
// Known issue (harm): A job is never paid if, for 34 epochs, its three auditors lie or are cut off, its client has ended,
// and its provider reaches no honest one of the three to which it repeats the record in each epoch.
func TestKnownBugARecordIsLostIfNobodyGetsItIntoAVerdictFor34Epochs(t *testing.T) {
	isCarriedIn := func(back mesh.Epoch) bool {
		book, c := New(schedule), charter(4)
		if err := book.Accept(record(1, 0, 1), 0, c, schedule.Start(1)); err != nil {
			t.Fatal(err)
		}
		book.Learn(back-1, never)
		got, _ := book.Take(back, 0, c, batch.Limit(c), never)
		return len(got) > 0
	}
	if !isCarriedIn(1 + job.CountedWithin) {
		t.Fatal("it is not carried in its last epoch either")
	}
	knownbug.Expect(t, !isCarriedIn(2+job.CountedWithin), "the record is given up")
}
