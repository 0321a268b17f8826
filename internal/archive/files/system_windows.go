package files

import (
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// statOf records no device or mode, since Windows has neither.
func statOf(fs.FileInfo) (device uint64, mode uint32, links uint64) { return 0, 0, 1 }

// setTime follows no link, since on Windows a Root's Chtimes does not.
func setTime(dir *os.Root, name string, f names.File) error {
	at := f.ModTime()
	if !time.Unix(0, at.UnixNano()).Equal(at) {
		return fmt.Errorf("its time of modification: %v is out of range", at)
	}
	if err := dir.Chtimes(name, at, at); err != nil {
		return fmt.Errorf("its time of modification: %w", err)
	}
	return nil
}

// syncFolder opens the folder again, since Windows syncs nothing that is open only for reading.
func syncFolder(dir *os.File) error { return durable.SyncDir(dir.Name()) }
