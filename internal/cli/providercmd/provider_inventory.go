package providercmd

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// `provider hash` often writes among the owner's files, under names that the owner did not
// choose. So it replaces only what it could have written itself.

const inventoryHeading = "hash,size,provider"

var inventoryRow = regexp.MustCompile(`^[0-9a-f]{64},[0-9]+,(.+)$`)

// isOurInventory reports whether a file is empty, or has our heading and the rows of one
// provider. A part may stop anywhere, and a power cut may have left zeros in it.
func isOurInventory(file io.Reader, part bool) (bool, error) {
	lines, provider := bufio.NewScanner(file), ""
	if !lines.Scan() {
		return lines.Err() == nil, ignoreLongLine(lines.Err())
	}
	if heading := lines.Text(); heading != inventoryHeading {
		return part && strings.HasPrefix(inventoryHeading, strings.TrimRight(heading, "\x00")) && !lines.Scan(), nil
	}
	for !part && lines.Scan() {
		row := inventoryRow.FindStringSubmatch(lines.Text())
		if row == nil || provider != "" && row[1] != provider {
			return false, nil
		}
		provider = row[1]
	}
	return lines.Err() == nil, ignoreLongLine(lines.Err())
}

func ignoreLongLine(err error) error {
	if errors.Is(err, bufio.ErrTooLong) {
		return nil
	}
	return err
}

func notOurInventory(path string) error {
	return fmt.Errorf("%s is not an inventory that this command wrote, and would be overwritten; move it, or give another --inventory", path)
}

// openUnfollowed is osfile.OpenFile that refuses a link.
func openUnfollowed(name string, flag int, perm fs.FileMode) (*os.File, error) {
	return osfile.OpenFile(name, flag|osfile.NoFollow, perm)
}

// checkOurInventory returns an error unless path is free, or is an inventory of ours.
func checkOurInventory(path string) error {
	file, _, err := durable.OpenRegular(openUnfollowed, path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, syscall.ELOOP) || errors.Is(err, durable.ErrNotRegular):
		return notOurInventory(path)
	case err != nil:
		return err
	}
	defer file.Close()
	if ours, err := isOurInventory(file, false); ours || err != nil {
		return err
	}
	return notOurInventory(path)
}

// finishInventory gives a part its name, unless another file has taken that during the run.
func finishInventory(part, path string) error {
	if err := checkOurInventory(path); err != nil {
		return errors.Join(err, osfile.Remove(part))
	}
	if err := osfile.Rename(part, path); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// createAlone empties an inventory's part and locks it until it is closed. Under a random
// name, what a killed run left would be hashed as data by the next.
func createAlone(path string) (*os.File, error) {
	file, err := openUnfollowed(path, os.O_RDWR|os.O_CREATE|syscall.O_NONBLOCK, 0o644)
	if err != nil {
		return nil, err
	}
	if err := takePart(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func takePart(file *os.File) error {
	if err := osfile.TryLock(file); err != nil {
		return fmt.Errorf("%s is in use by another run: %w", file.Name(), err)
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if names, err := osfile.Names(file.Name(), info); err != nil {
		return err
	} else if !info.Mode().IsRegular() || names > 1 {
		return notOurInventory(file.Name())
	}
	if ours, err := isOurInventory(io.NewSectionReader(file, 0, info.Size()), true); err != nil {
		return err
	} else if !ours {
		return notOurInventory(file.Name())
	}
	return file.Truncate(0)
}
