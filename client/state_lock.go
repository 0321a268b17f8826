package client

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

const (
	// lockPatience is how long another process may hold a lock of the state folder. It needs one for a few
	// small writes, so after that time it has been paused, or its disk hangs.
	lockPatience = 30 * time.Second
	lockPoll     = 2 * time.Millisecond
)

// stuckLocks has the time at which this process last gave up on each lock, by its path.
// Callers queue for a lock, and must not each wait for lockPatience in turn.
var stuckLocks sync.Map

// lock excludes other users of the named lock, in any process, until unlock. checkDir is Options.CheckStateDir.
func lock(dir, name string, checkDir func() error) (unlock func(), err error) {
	if checkDir != nil {
		if err := checkDir(); err != nil {
			return nil, err
		}
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	l := flock.New(filepath.Join(dir, name))
	locked, err := l.TryLock()
	if !locked && err == nil && !isStuck(l.Path()) {
		ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
		defer cancel()
		locked, err = l.TryLockContext(ctx, lockPoll)
	}
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return nil, err
	}
	if !locked {
		stuckLocks.Store(l.Path(), time.Now())
		return nil, fmt.Errorf("another process has held %s for over %v, and may be paused; resume or end it, or use another state folder", l.Path(), lockPatience)
	}
	stuckLocks.Delete(l.Path())
	return func() { _ = l.Unlock() }, nil // closing the file releases it anyway
}

func isStuck(path string) bool {
	last, failed := stuckLocks.Load(path)
	return failed && time.Since(last.(time.Time)) < lockPatience
}
