package archive

import (
	"errors"
	"fmt"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Two locks keep commands apart. The folder's is held while a change is worked
// out and signed, since two from one version could undo one another. The
// names' is held while names are rewritten, and is always taken first. Long
// work, such as hashing and copying, never holds the folder's.
const namesLockFile = "manifest.lock"

// ErrBusy means that another command holds a lock.
var ErrBusy = errors.New("another command is changing the archive")

// take waits for a lock in the queue that has a name; see lock_queue.go.
func (a *Archive) take(lock *flock.Flock, queue string) error {
	ticket := a.ticketFor(queue)
	defer ticket.leave()
	for {
		if ticket.isNext() {
			if locked, err := lock.TryLock(); err != nil {
				return fmt.Errorf("locking %s: %w", a.Dir, err)
			} else if locked {
				return nil
			}
		}
		if ticket.renew(); !a.Wait() {
			return fmt.Errorf("%w in %s", ErrBusy, a.Dir)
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

// Exclude takes the folder for this process until Close, and reads it afresh.
func (a *Archive) Exclude() error {
	lock := osfile.FolderLock(a.Dir)
	if err := a.take(lock, "folder"); err != nil {
		return err
	}
	a.lock = lock
	if err := a.Reload(); err != nil {
		return err
	}
	return a.beginJournal()
}

// LockNames takes the names until the returned lock is closed.
func (a *Archive) LockNames() (*flock.Flock, error) {
	if err := a.Close(); err != nil {
		return nil, err
	}
	lock := flock.New(a.Path(namesLockFile))
	return lock, a.take(lock, "names")
}

// Begin starts every change: it takes the folder, checks that it and the key are
// current, and signs what an interrupted command still owes.
// It refuses if the mesh is on older rules, unless that change is the upgrade.
func (a *Archive) Begin() error {
	if err := a.takeAndSettle(); err != nil {
		return err
	}
	return a.checkUpgraded()
}

func (a *Archive) takeAndSettle() error {
	if a.lock == nil {
		err := a.Exclude()
		if err == nil {
			err = a.Resume()
		}
		if err == nil && a.Version != nil {
			err = a.Guard(a.Version.Charter().Roster)
		}
		if err != nil {
			return errors.Join(err, a.Close())
		}
	}
	if err := a.LoadKey(); err != nil {
		return err
	}
	if err := a.Settle(); err != nil {
		return err
	}
	return a.finishOldNotes()
}

// Resume takes up the changes that were signed in this folder and not committed, as after a
// crash or in a backup that was taken while they were signed. The caller holds the folder.
func (a *Archive) Resume() error {
	if !a.Store.Unfinished() {
		return nil
	}
	err := a.Store.Resume()
	if errors.Is(err, catalog.ErrStranded) {
		err = fmt.Errorf("%w; run 'auditmesh archive recover', and if the mesh lacks that change too, move the file away and repeat the command that signed it", err)
	}
	return errors.Join(err, a.Reload())
}

// Ready returns the reason, if any, why a change could not be signed after long work.
func (a *Archive) Ready() error { return errors.Join(a.Begin(), a.Close()) }
