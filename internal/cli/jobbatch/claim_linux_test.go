package jobbatch

import (
	"bytes"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A rerun would refuse the folder, if a kill left any file but the claim in it.
func TestClaimingAFolderMakesNoOtherFileEvenForAMoment(t *testing.T) {
	dir := t.TempDir()
	f := jobFolders{root: filepath.Join(dir, "files"), out: filepath.Join(dir, "out"), results: dir}
	noError(t, durable.MkdirAll(filepath.Dir(f.claimPath())))
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	noError(t, err)
	defer unix.Close(watch)
	_, err = unix.InotifyAddWatch(watch, filepath.Dir(f.claimPath()), unix.IN_CREATE)
	noError(t, err)
	noError(t, f.claim())
	events := make([]byte, 4096)
	n, err := unix.Read(watch, events)
	noError(t, err)
	if made := string(bytes.TrimRight(events[unix.SizeofInotifyEvent:n], "\x00")); made != filepath.Base(f.claimPath()) {
		t.Errorf("it makes %q", made)
	}
}
