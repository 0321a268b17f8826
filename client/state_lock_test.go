package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALockThatAPausedProcessHoldsIsWaitedForOnlyOnce(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		take := func(wantLock bool, wantWait time.Duration) (unlock func()) {
			t.Helper()
			began := time.Now()
			unlock, err := lock(dir, "lock", nil)
			if waited := time.Since(began); (err == nil) != wantLock || waited < wantWait || waited > wantWait+lockPoll {
				t.Fatalf("got %v after %v", err, waited)
			}
			return unlock
		}
		resume := take(true, 0)
		take(false, lockPatience)
		take(false, 0)
		resume()
		time.AfterFunc(time.Second, take(true, 0))
		take(true, time.Second)()
	})
}
