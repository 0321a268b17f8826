package durable

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Resume replaces the named file with what fill writes, for contents that take
// long to get. fill is given a hidden file beside it, which a failure or a crash
// leaves there for the next call with the same name and version. The contents are
// synced before they get their name; syncing the folder is left to the caller.
func Resume(root *os.Root, name string, version []byte, perm os.FileMode, fill func(part *os.File) error) error {
	digest := sha256.Sum256(append([]byte(filepath.Base(name)), version...))
	hidden := filepath.Join(filepath.Dir(name), fmt.Sprintf(".auditmesh-%x.part", digest[:8]))
	part, err := root.OpenFile(hidden, os.O_RDWR|os.O_CREATE, perm)
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", name, err)
	}
	defer part.Close()
	// The file may be a link that someone else planted, or one that another call
	// has renamed since it was opened.
	busy := unix.Flock(int(part.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	opened, err := part.Stat()
	if named, _ := root.Lstat(hidden); err != nil || busy != nil || !os.SameFile(opened, named) {
		return fmt.Errorf("cannot write %s: %s is in use", name, hidden)
	}
	if err := fill(part); err != nil {
		if info, _ := part.Stat(); info != nil && info.Size() > 0 {
			return fmt.Errorf("%w; %d bytes are kept in %s, to go on from", err, info.Size(), hidden)
		}
		return errors.Join(err, root.Remove(hidden))
	}
	if err := part.Sync(); err != nil {
		return err
	}
	return root.Rename(hidden, name)
}
