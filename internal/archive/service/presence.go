package service

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// runningLock is held, shared, by each service that uploads what the folder imports. Those of earlier releases hold earlierLock.
const (
	runningLock = "running.lock"
	earlierLock = "service.lock"
)

// announce makes IsRunning report true, until end is called or the process ends.
func announce(ctx context.Context, dir string) (end func()) {
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	lock := flock.New(filepath.Join(dir, runningLock))
	_, _ = lock.TryRLockContext(brief, time.Millisecond) // IsRunning holds it for a moment
	return func() { _ = lock.Close() }
}

// IsRunning reports whether a service is running in the archive's folder.
func IsRunning(a *archive.Archive) bool { return isHeld(a.Path(runningLock)) || EarlierIsRunning(a) }

// EarlierIsRunning is IsRunning for the service of an earlier release.
func EarlierIsRunning(a *archive.Archive) bool { return isHeld(a.Path(earlierLock)) }

func isHeld(path string) bool {
	if _, err := os.Stat(path); err != nil {
		return false
	}
	lock := flock.New(path)
	defer lock.Close()
	free, err := lock.TryLock()
	return !free && err == nil
}
