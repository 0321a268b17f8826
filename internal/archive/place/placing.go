package place

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// placingLock is held, shared, by each running place. The service then leaves the items that
	// have no copy to it, or both would upload each one. If locking fails, that is the only cost.
	placingLock = "placing.lock"
	// A place sets that file's time several times within pausedAfter. One that is paused keeps the lock, but does not.
	pausedAfter = time.Minute
)

// announcePlacing makes IsPlacing report true, until end is called or the process ends or is paused.
func announcePlacing(ctx context.Context, a *archive.Archive) (end func()) {
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	lock := flock.New(a.Path(placingLock))
	_, _ = lock.TryRLockContext(brief, time.Millisecond) // IsPlacing holds it for a moment
	touch := func() { _ = os.Chtimes(lock.Path(), time.Time{}, time.Now()) }
	touch()
	ctx, stop := context.WithCancel(ctx)
	var touching sync.WaitGroup
	touching.Go(func() {
		for wait.For(ctx, pausedAfter/6) {
			touch()
		}
	})
	return func() {
		stop()
		touching.Wait()
		_ = lock.Close()
	}
}

// IsPlacing reports whether a place is running in the archive's folder.
func IsPlacing(a *archive.Archive) bool {
	if info, err := os.Stat(a.Path(placingLock)); err != nil || time.Since(info.ModTime()).Abs() > pausedAfter {
		return false
	}
	lock := flock.New(a.Path(placingLock))
	defer lock.Close()
	free, err := lock.TryLock()
	return !free && err == nil
}
