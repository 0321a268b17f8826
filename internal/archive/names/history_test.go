package names_test

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
)

func TestASnapshotUnderAWrongClockStandsForNoOtherDate(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	in := func(year int) time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
	for i, year := range []int{2020, 2022, 2001, 2099, 2024, 2026} {
		f.Now = func() time.Time { return in(year) }
		f.Write("a", []byte{byte(i)})
		f.Reimport()
	}
	_, err := names.SnapshotAt(f.Archive, in(2021))
	wantError(t, err, "a clock was wrong")
	if got := must(names.SnapshotAt(f.Archive, in(2025))); got.Number != 5 {
		t.Errorf("got snapshot %d, want 5", got.Number)
	}
}
