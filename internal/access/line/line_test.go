package line

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const limit = 5 * time.Second

func hang() error { time.Sleep(limit); return os.ErrDeadlineExceeded }

// carryAll runs n transfers at once, and returns how many failed and how long they took.
func carryAll(ctx context.Context, l *Line, n int, peer string, try func() error) (int64, time.Duration) {
	var failed atomic.Int64
	var all sync.WaitGroup
	began := time.Now()
	for range n {
		all.Go(func() {
			if l.Carry(ctx, peer, TimedOut, try) != nil {
				failed.Add(1)
			}
		})
	}
	all.Wait()
	return failed.Load(), time.Since(began)
}

// narrow returns a transfer of a second that starves among more than so many.
func narrow(most int64) func() error {
	var running atomic.Int64
	return func() error {
		running.Add(1)
		defer running.Add(-1)
		if time.Sleep(time.Second / 2); running.Load() > most {
			return hang()
		}
		time.Sleep(time.Second / 2)
		return nil
	}
}

func TestNoTransferFailsForItsCompany(t *testing.T) {
	for _, most := range []int64{1, 2, 5, 63} {
		synctest.Test(t, func(t *testing.T) {
			if failed, took := carryAll(t.Context(), New(), 64, "p", narrow(most)); failed > 0 {
				t.Errorf("with room for %d, %d failed in %v", most, failed, took)
			}
		})
	}
}

func TestADeadPeerCostsOneMoreTimeLimitOnceAndSlowsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New()
		for _, want := range []time.Duration{2 * limit, limit} {
			if failed, took := carryAll(t.Context(), l, 64, "dead", hang); failed != 64 || took != want || !l.Silent("dead") {
				t.Errorf("%d failed in %v, want all in %v", failed, took, want)
			}
		}
		if failed, took := carryAll(t.Context(), l, 64, "sound", narrow(64)); failed > 0 || took != time.Second {
			t.Errorf("%d failed in %v", failed, took)
		}
		if carryAll(t.Context(), l, 1, "dead", narrow(1)); l.Silent("dead") {
			t.Error("a peer that came back is still silent")
		}
	})
}

func TestARefusalOrALoneTimeoutIsFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if failed, took := carryAll(t.Context(), New(), 64, "p", func() error { time.Sleep(time.Second); return io.EOF }); failed != 64 || took != time.Second {
			t.Errorf("%d failed in %v", failed, took)
		}
		if failed, took := carryAll(t.Context(), New(), 1, "p", hang); failed != 1 || took != limit {
			t.Errorf("%d failed in %v", failed, took)
		}
	})
}

func TestTheLineWidensAgainAfterAJam(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New()
		carryAll(t.Context(), l, 4, "p", narrow(1))
		carryAll(t.Context(), l, 200, "p", narrow(64))
		if _, took := carryAll(t.Context(), l, 16, "p", narrow(64)); took != time.Second {
			t.Errorf("16 transfers of a second took %v", took)
		}
	})
}

func TestAnInterruptionBlamesNoPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), limit+time.Second)
		defer stop()
		l := New()
		failed, took := carryAll(ctx, l, 8, "p", func() error {
			select {
			case <-ctx.Done():
			case <-time.After(limit):
			}
			return errors.Join(os.ErrDeadlineExceeded, ctx.Err())
		})
		if failed != 8 || took != limit+time.Second || l.Silent("p") {
			t.Errorf("%d failed in %v", failed, took)
		}
	})
}

func TestDeadPeersAreNotWaitedForInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := New(), time.Now()
		l.Mute = func(context.Context, string) bool { return hang() != nil }
		var all sync.WaitGroup
		for peer := range 'l' - 'a' {
			all.Go(func() { carryAll(t.Context(), l, 4, string('a'+peer), hang) })
		}
		if all.Wait(); time.Since(began) != 3*limit {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}
