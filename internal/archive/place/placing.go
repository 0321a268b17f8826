package place

import (
	"context"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// placingLock is held, shared, by each running place. The service then leaves the items that
// have no copy to it, or both would upload each one. If locking fails, that is the only cost.
const placingLock = "placing.lock"

// announcePlacing makes isPlacing report true, until end is called or the process ends.
func announcePlacing(ctx context.Context, a *archive.Archive) (end func()) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	lock := flock.New(a.Path(placingLock))
	_, _ = lock.TryRLockContext(ctx, time.Millisecond) // isPlacing holds it for a moment
	return func() { _ = lock.Close() }
}

// isPlacing reports whether a place is running in the archive's folder.
func isPlacing(a *archive.Archive) bool {
	lock := flock.New(a.Path(placingLock))
	defer lock.Close()
	free, err := lock.TryLock()
	return !free && err == nil
}
