package jobqueue

import (
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

func TestAJobGetsItsTurnOnlyOnceItsRequestIsOnTheDisk(t *testing.T) {
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	for _, failure := range []error{nil, errors.New("the disk is full")} {
		var synced int64
		syncFile = func(f *os.File) error {
			info, err := f.Stat()
			synced = info.Size()
			return errors.Join(err, failure)
		}
		q := New(1)
		q.Remember(t.TempDir(), slog.New(slog.DiscardHandler))
		turn, err := q.Take(t.Context(), job.Job{}, time.Second, time.Now().Add(time.Hour))
		if (err != nil) != (failure != nil) || synced != int64(requestBytes) {
			t.Errorf("%d bytes were synced with the result %v, and the job got %v", synced, failure, err)
		}
		if err == nil {
			q.End(turn)
		}
	}
}
