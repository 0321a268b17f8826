package client

import (
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A file's time moves in steps: up to 16 ms on most systems, and 2 s on those that keep no fractions.
const fineStep, coarseStep = 50 * time.Millisecond, 3 * time.Second

// A watchedFile is a small file that other processes replace, and that must be read before every answer.
// While it has not changed, that takes one system call in place of eight.
type watchedFile struct{ last atomic.Pointer[fileContents] }

type fileContents struct {
	info fs.FileInfo
	data []byte
}

// read is os.ReadFile, always of the same path. The result must not be changed.
func (f *watchedFile) read(path string) ([]byte, error) {
	now := time.Now()
	info, err := os.Stat(path)
	if os.IsNotExist(err) {
		return nil, err
	} else if err != nil {
		return osfile.ReadFile(path)
	}
	if last := f.last.Load(); last != nil && last.info.ModTime().Equal(info.ModTime()) && last.info.Size() == info.Size() && os.SameFile(last.info, info) {
		return last.data, nil
	}
	step := fineStep
	if info.ModTime().Nanosecond()%int(10*time.Millisecond) == 0 {
		step = coarseStep
	}
	data, err := osfile.ReadFile(path)
	if err == nil && now.Sub(info.ModTime()) > step { // or a further write could leave the same time
		f.last.Store(&fileContents{info, data})
	}
	return data, err
}
