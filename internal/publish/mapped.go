package publish

import (
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/exp/mmap"

	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxMapped bounds the epochs whose files are mapped at once.
const maxMapped = 32

// epochFiles are one epoch's files, mapped for building proofs. A proof makes
// some forty small reads, which as system calls would cost more than all the rest.
type epochFiles struct {
	serial uint64 // tells this mapping from every other
	table  *verdict.File
	inputs func() (*inputs.File, error)
}

type mappedEpochs struct {
	mu     sync.Mutex
	files  map[mesh.Epoch]*epochFiles
	opened uint64
}

func (d *Dir) open(e mesh.Epoch) (*epochFiles, error) {
	m := &d.mapped
	m.mu.Lock()
	defer m.mu.Unlock()
	if files := m.files[e]; files != nil {
		return files, nil
	}
	table, err := openMapped(d.Path(layout.Table(e)), verdict.OpenFile)
	if err != nil {
		return nil, err
	}
	m.opened++
	files := &epochFiles{m.opened, table, mapWhenAsked(d.Path(layout.Inputs(e)))}
	if m.files == nil {
		m.files = map[mesh.Epoch]*epochFiles{}
	}
	for other := range m.files { // any will do: mapping one again is cheap
		if len(m.files) < maxMapped {
			break
		}
		delete(m.files, other)
	}
	m.files[e] = files
	return files, nil
}

// mapWhenAsked does not remember a failure, which may pass: the process may only
// have been out of file descriptors.
func mapWhenAsked(path string) func() (*inputs.File, error) {
	var mapped atomic.Pointer[inputs.File]
	return func() (file *inputs.File, err error) {
		if file = mapped.Load(); file == nil {
			file, err = openMapped(path, inputs.OpenFile)
			mapped.Store(file)
		}
		return file, err
	}
}

func (m *mappedEpochs) forget(e mesh.Epoch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.files, e)
}

// openMapped maps a file until it is garbage, so that a request in flight can
// finish with an epoch that has been dropped.
func openMapped[T any](path string, open func(io.ReaderAt, int64) (*T, error)) (*T, error) {
	file, err := mmap.Open(path)
	if err != nil {
		return nil, err
	}
	opened, err := open(pinned{file}, int64(file.Len()))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

// pinned keeps a mapping's finalizer from running in the middle of a read. Its
// users must be inside durable.ReadMapped.
type pinned struct{ file *mmap.ReaderAt }

func (p pinned) ReadAt(buf []byte, offset int64) (int, error) {
	n, err := p.file.ReadAt(buf, offset)
	runtime.KeepAlive(p.file)
	return n, err
}
