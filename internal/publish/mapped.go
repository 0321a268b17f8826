package publish

import (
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
	stored, err := d.readTable(e, mapFile)
	if err != nil {
		return nil, err
	}
	table, err := verdict.OpenFile(stored, stored.Size())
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
	return func() (*inputs.File, error) {
		if file := mapped.Load(); file != nil {
			return file, nil
		}
		stored, err := mapFile(path)
		if err != nil {
			return nil, err
		}
		file, err := inputs.OpenFile(stored, stored.Size())
		mapped.Store(file)
		return file, err
	}
}

func (m *mappedEpochs) forget(e mesh.Epoch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.files, e)
}

func (m *mappedEpochs) forgetAll() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.files)
}

// mapFile maps a file until it is garbage, so that a request in flight can
// finish with an epoch that has been dropped.
func mapFile(path string) (*io.SectionReader, error) {
	file, err := mmap.Open(path)
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(pinned{file}, 0, int64(file.Len())), nil
}

// pinned keeps a mapping's finalizer from running in the middle of a read. Its
// users must be inside durable.ReadMapped.
type pinned struct{ file *mmap.ReaderAt }

func (p pinned) ReadAt(buf []byte, offset int64) (int, error) {
	n, err := p.file.ReadAt(buf, offset)
	runtime.KeepAlive(p.file)
	return n, err
}
