package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
)

// locks has each way to take a lock, and to let it go.
var locks = map[string]func(*archive.Archive) (func() error, error){
	"folder": func(a *archive.Archive) (func() error, error) { return a.Close, a.Exclude() },
	"names": func(a *archive.Archive) (func() error, error) {
		lock, err := a.LockNames()
		return lock.Close, err
	},
}

func dateTickets(t *testing.T, dir string, at time.Time) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, ".waiting-*"))) {
		check(t, os.Chtimes(path, at, at))
	}
}

// A waiter is a command that looks at a lock only when it is told to.
type waiter struct {
	look chan struct{}
	// got has nil each time that it goes on waiting, and at last what lets the lock go.
	got chan func() error
}

func startWaiter(t *testing.T, dir string, take func(*archive.Archive) (func() error, error)) waiter {
	a, w := must(archive.Open(dir, "")), waiter{make(chan struct{}), make(chan func() error)}
	a.Wait = func() bool { w.got <- nil; <-w.look; return true }
	go func() { w.got <- must(take(a)) }()
	if <-w.got != nil {
		t.Fatal("it took a lock that another command holds")
	}
	return w
}

func TestCommandsGetALockInTheOrderInWhichTheyBeganToWait(t *testing.T) {
	archive.KeepTickets(t)
	for name, take := range locks {
		f := archivetest.NewFixture(t, 0)
		check(t, f.Close())
		release := must(take(f.Archive))
		var waiters []waiter
		for range 4 {
			waiters = append(waiters, startWaiter(t, f.Dir, take))
		}
		for ; len(waiters) > 0; waiters = waiters[1:] {
			check(t, release())
			if _, err := take(f.Archive); !errors.Is(err, archive.ErrBusy) {
				t.Fatalf("%s: a newcomer went ahead of %d that wait: %v", name, len(waiters), err)
			}
			for i, w := range slices.Backward(waiters) {
				w.look <- struct{}{}
				if release = <-w.got; (release != nil) != (i == 0) {
					t.Fatalf("%s: the command in place %d got the lock: %v", name, i, release != nil)
				}
			}
		}
		if check(t, release()); len(must(filepath.Glob(f.Path(".waiting-*")))) > 0 {
			t.Errorf("%s: tickets are left", name)
		}
	}
}

func TestACommandThatIsSuspendedWhileItWaitsHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	for name, take := range locks {
		f := archivetest.NewFixture(t, 0)
		check(t, f.Close())
		release := must(take(f.Archive))
		suspended := startWaiter(t, f.Dir, take)
		check(t, release())
		dateTickets(t, f.Dir, time.Now().Add(-2*time.Hour))
		check(t, must(take(f.Archive))())
		suspended.look <- struct{}{}
		if release = <-suspended.got; release == nil {
			t.Fatalf("%s: it does not get the lock once it goes on", name)
		}
		check(t, release())
	}
}
