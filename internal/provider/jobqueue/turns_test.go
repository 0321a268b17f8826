package jobqueue

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const jobLimit = 10 * time.Second

func jobFrom(client byte, n int) job.Job {
	return job.Job{Program: job.Program{Client: job.ClientTag{client}}, InputSize: uint64(n)}
}

func TestAFloodOfJobsLeavesOtherClientsTheirTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns, until := New(1), time.Now().Add(time.Hour)
		const jobTime = 3 * time.Second
		var flood sync.WaitGroup
		defer flood.Wait()
		for n := range 5 * maxWaiting {
			flood.Go(func() {
				if turn, err := turns.Take(t.Context(), jobFrom(1, n), jobLimit, until); err == nil {
					time.Sleep(jobTime)
					turns.End(turn)
				} else if !strings.Contains(err.Error(), "busy") {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		if turns.waiting != maxWaiting/2 {
			t.Errorf("%d jobs are waiting", turns.waiting)
		}
		began := time.Now()
		turn, err := turns.Take(t.Context(), jobFrom(2, 0), jobLimit, until)
		check(t, err)
		if turns.End(turn); time.Since(began) > 2*jobTime {
			t.Errorf("the other client waited %v", time.Since(began))
		}
	})
}

// work runs a job that takes so long, unless its turn is ended first.
func (t *Queue) work(ctx context.Context, j job.Job, takes time.Duration) error {
	turn, err := t.Take(ctx, j, jobLimit, time.Now().Add(time.Hour))
	if err != nil {
		return err
	}
	defer t.End(turn)
	if !wait.For(turn.ctx, takes) {
		return context.Cause(turn.ctx)
	}
	return nil
}

func TestAClientWhoseJobsRunLongShutsNobodyOut(t *testing.T) {
	for places, most := range map[int]time.Duration{1: jobLimit + jobWait + claimGap, 2: claimGap, 8: claimGap} {
		bubble.Test(t, func(t *testing.T) {
			turns := New(places)
			ctx, stop := context.WithCancel(t.Context())
			var hog sync.WaitGroup
			defer hog.Wait()
			defer stop()
			for loop := range 12 {
				hog.Go(func() {
					for n := loop; ctx.Err() == nil; n += 12 {
						_ = turns.work(ctx, jobFrom(1, n), jobLimit+time.Minute)
					}
				})
			}
			for n := range 20 {
				time.Sleep(1700 * time.Millisecond)
				began := time.Now()
				if err := turns.work(ctx, jobFrom(2, n), 0); err != nil || time.Since(began) > most {
					t.Errorf("%d places: job %d ended after %v: %v", places, n, time.Since(began), err)
				}
			}
		})
	}
}

func TestQuickJobsCannotKeepALongOneFromFinishing(t *testing.T) {
	for places := 1; places <= 3; places++ {
		bubble.Test(t, func(t *testing.T) {
			turns := New(places)
			ctx, stop := context.WithCancel(t.Context())
			var others sync.WaitGroup
			defer others.Wait()
			defer stop()
			for loop := range 12 {
				others.Go(func() {
					for n := loop; ctx.Err() == nil; n += 12 {
						_ = turns.work(ctx, jobFrom(byte(2+loop%4), n), 1500*time.Millisecond)
					}
				})
			}
			for n := range 5 {
				check(t, turns.work(ctx, jobFrom(1, n), jobLimit+jobWait-time.Second))
			}
		})
	}
}

func TestOneClientCannotUseUpTheMemoryOfPastJobs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns := New(1)
		try := func(client byte, n int) error {
			l, err := turns.join(jobFrom(client, n), time.Now().Add(time.Hour))
			if err == nil {
				turns.leave(l)
			}
			return err
		}
		for n := range maxRemembered / 2 {
			check(t, try(1, n))
		}
		wantError(t, try(1, maxRemembered), "too many jobs")
		check(t, try(2, 0))
		time.Sleep(2 * time.Hour)
		if check(t, try(1, maxRemembered)); turns.remembered != 1 || len(turns.lines) != 1 {
			t.Errorf("%d jobs of %d clients are remembered", turns.remembered, len(turns.lines))
		}
	})
}

func TestTheFilesOfRequestsDoNotOutlastThem(t *testing.T) {
	dir := t.TempDir()
	restart := func() *Queue {
		q := New(1)
		q.Remember(dir, slog.New(slog.DiscardHandler))
		return q
	}
	for n := range 2 {
		check(t, restart().work(t.Context(), jobFrom(1, n), 0))
	}
	if files, _ := os.ReadDir(dir); len(files) == 0 {
		t.Fatal("no request was kept")
	}
	restart().sweep(time.Now().Add(24 * time.Hour).Unix())
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%d files outlast their requests", len(left))
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want an error with %q", err, cause)
	}
}
