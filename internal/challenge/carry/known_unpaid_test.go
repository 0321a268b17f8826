package carry

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Verdicts list paid jobs only for so long, so a later record could be paid twice. See journal/limits/record-outlasts-paid-list.md.
//
// Known issue (harm): An accepted job record is never paid if its three auditors lie or are cut off for over 34
// epochs, and its client has ended.
// To avoid it: Run `job batch --wait`, which hands such a record to other auditors.
func TestKnownBugARecordIsLostIfItsAuditorsAreCutOffForOver34Epochs(t *testing.T) {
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
