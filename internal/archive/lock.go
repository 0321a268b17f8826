package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Two locks keep commands apart. The folder's is held while a change is worked
// out and signed, since two from one version could undo one another. The
// manifest's is held while names are rewritten, and is always taken first. Long
// work, such as hashing and copying, never holds the folder's.
const manifestLockFile = "manifest.lock"

// ErrBusy means that another command holds a lock.
var ErrBusy = errors.New("another command is changing the archive")

func (a *Archive) take(lock *flock.Flock) error {
	for {
		if locked, err := lock.TryLock(); err != nil {
			return fmt.Errorf("locking %s: %w", a.dir, err)
		} else if locked {
			return nil
		}
		if !a.Wait() {
			return fmt.Errorf("%w in %s", ErrBusy, a.dir)
		}
	}
}

// Close lets other processes change the archive. It can still be used.
func (a *Archive) Close() error {
	lock := a.lock
	if a.lock = nil; lock == nil {
		return nil
	}
	return lock.Close()
}

// exclude takes the folder for this process until Close, and reads it afresh.
func (a *Archive) exclude() error {
	lock := flock.New(a.dir, flock.SetFlag(os.O_RDONLY))
	if err := a.take(lock); err != nil {
		return err
	}
	a.lock = lock
	return a.load()
}

// lockManifest takes the manifest until the returned lock is closed.
func (a *Archive) lockManifest() (*flock.Flock, error) {
	if err := a.Close(); err != nil {
		return nil, err
	}
	lock := flock.New(a.Path(manifestLockFile))
	return lock, a.take(lock)
}

// begin starts every change: it takes the folder, checks that it and the key are
// current, and signs what an interrupted command still owes.
func (a *Archive) begin() error {
	if a.lock == nil {
		err := a.exclude()
		if err == nil && a.Version != nil {
			err = a.Guard(a.Version.Charter().Roster)
		}
		if err != nil {
			return errors.Join(err, a.Close())
		}
	}
	if err := a.loadKey(); err != nil {
		return err
	}
	if err := a.settle(); err != nil {
		return err
	}
	return a.finishResizing()
}

// Ready returns the reason, if any, why a change could not be signed after long work.
func (a *Archive) Ready() error { return errors.Join(a.begin(), a.Close()) }

func (a *Archive) loadKey() (err error) {
	current := func() bool { return a.Version == nil || a.secret.Public().Sign == a.Version.Charter().Archive }
	if a.secret != nil && current() {
		return nil
	}
	if a.secret, err = keys.Load(a.keyPath); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; put the archive's key there, or give --archive-secret", err)
	} else if err == nil && !current() {
		err = fmt.Errorf("%s is not the archive's current key, whose public half is %x", a.keyPath, a.Version.Charter().Archive)
	}
	return err
}
