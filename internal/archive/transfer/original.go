package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/intake"
)

// An imported file may give no bytes for originalPatience before holders are asked
// instead. One that is the only source gets lastPatience, enough for a recall from tape.
var OriginalPatience, LastPatience = 30 * time.Second, 10 * time.Minute

const (
	// maxHungReads bounds the threads that wait on hung disks, since nothing can end them.
	maxHungReads = 1024
	// originalStep is how much is read at a time.
	originalStep = 256 << 10
)

// HungReads counts this process's reads of imported files that were given up on, and have not returned.
var HungReads atomic.Int64

var (
	// ErrChanged means that a file does not have the bytes that were imported.
	ErrChanged = errors.New("it has changed since it was imported; import it again, or drop it")
	errHung    = errors.New("its disk does not answer")
)

// An Original is an imported file, which may have changed or lie on a disk that hangs.
type Original struct {
	Path     string
	Item     catalog.Item
	Patience time.Duration
	// Searched means that an import has searched the item's bytes for secret keys.
	Searched bool
	// Permit, unless nil, fails for a path that must not be read. It may ask the disk.
	Permit func(path string) error
}

// Check returns nil if the file has its item's bytes, and they hold no secret key.
// It searches only a file that an earlier release has listed without a search.
func (o Original) Check(ctx context.Context) error {
	data := o.Open(ctx)
	defer data.Close()
	hash := intake.Hash
	if o.Searched {
		hash = content.Hash
	}
	id, err := hash(data, o.Item.Size, nil)
	if err == nil && id != o.Item.ID {
		err = ErrChanged
	}
	return err
}

// Open returns the file's bytes. A system call on a hung disk cannot be cancelled, so
// another goroutine makes them all, and is left behind when ctx ends or patience runs out.
func (o Original) Open(ctx context.Context) io.ReadCloser { return o.OpenRange(ctx, 0, o.Item.Size) }

// OpenRange is Open for some of the file's bytes. It does not use Item.
func (o Original) OpenRange(ctx context.Context, offset, length uint64) io.ReadCloser {
	r, w := io.Pipe()
	if HungReads.Load() >= maxHungReads {
		w.CloseWithError(errHung)
		return r
	}
	stop := context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })
	go func() {
		defer stop()
		w.CloseWithError(o.copyTo(w, offset, length))
	}()
	return r
}

func (o Original) copyTo(w *io.PipeWriter, offset, length uint64) error {
	patiently := func(call func() error) error { return watched(o.Patience, func() { w.CloseWithError(errHung) }, call) }
	var f *os.File
	if err := patiently(func() (err error) { f, err = o.openFile(); return err }); err != nil {
		return err
	}
	defer func() { go f.Close() }() // which may hang as well
	if offset > 0 {
		if err := patiently(func() error { _, err := f.Seek(int64(offset), io.SeekStart); return err }); err != nil {
			return err
		}
	}
	buffer := make([]byte, min(length, originalStep))
	for left := length; left > 0; {
		step := buffer[:min(left, originalStep)]
		if err := patiently(func() error { _, err := io.ReadFull(f, step); return err }); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return ErrChanged
		} else if err != nil {
			return err
		}
		if _, err := w.Write(step); err != nil {
			return err
		}
		left -= uint64(len(step))
	}
	return nil
}

// openFile does not compare sizes, since some file systems state wrong ones.
func (o Original) openFile() (*os.File, error) {
	if o.Permit != nil {
		if err := o.Permit(o.Path); err != nil {
			return nil, err
		}
	}
	f, err := os.Open(o.Path)
	if err != nil {
		return nil, err
	}
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(ErrChanged, err, f.Close())
	}
	return f, nil
}

// watched makes a call on a disk, and runs hung if that outlasts patience.
func watched(patience time.Duration, hung func(), call func() error) error {
	watchdog := time.AfterFunc(patience, func() { HungReads.Add(1); hung() })
	err := call()
	if !watchdog.Stop() {
		HungReads.Add(-1)
	}
	return err
}

// StatPatiently is os.Stat for a file that can be done without, so it is not even tried while a disk hangs.
func StatPatiently(ctx context.Context, path string) (fs.FileInfo, error) {
	if HungReads.Load() > 0 {
		return nil, errHung
	}
	var info fs.FileInfo
	done := make(chan error, 2)
	go func() {
		done <- watched(OriginalPatience, func() { done <- errHung }, func() (err error) { info, err = os.Stat(path); return err })
	}()
	select {
	case err := <-done:
		if err != nil {
			return nil, err
		}
		return info, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
