package pack

import (
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Mapped is a Source over one generation's files, each mapped on first use.
// It is safe for concurrent use. The mappings last until the Mapped is garbage,
// so whoever reads a node must keep it alive (runtime.KeepAlive) until done.
type Mapped struct {
	path  func(pack int) string
	files *mappings
}

type mappings [MaxPacks]atomic.Pointer[[]byte]

// NewMapped returns a Source that finds each pack at path(number).
func NewMapped(path func(pack int) string) *Mapped {
	m := &Mapped{path: path, files: new(mappings)}
	runtime.AddCleanup(m, func(files *mappings) {
		for i := range files {
			if data := files[i].Load(); data != nil {
				Unmap(*data)
			}
		}
	}, m.files)
	return m
}

// Load maps a pack now, after which deleting its file does no harm.
func (m *Mapped) Load(pack int) error {
	if m.files[pack].Load() != nil {
		return nil
	}
	data, err := Map(m.path(pack))
	if err == nil && !m.files[pack].CompareAndSwap(nil, &data) {
		Unmap(data)
	}
	return err
}

// Node implements Source.
func (m *Mapped) Node(r Ref) (node []byte, err error) {
	slot := &m.files[r.Pack()]
	if slot.Load() == nil {
		if err := m.Load(r.Pack()); err != nil {
			return nil, err
		}
	}
	// Checking a node touches all its pages, so any bad one is met here.
	if fault := durable.ReadMapped(func() { node, err = nodeIn(*slot.Load(), r) }); fault != nil {
		return nil, Damaged(r, fault.Error())
	}
	return node, err
}

// warmLines is how many cache lines cover a usual node of the holdings or bucket of items.
const warmLines = 10

// Warm starts bringing a node into the processor's cache, for a later call of Node.
func (m *Mapped) Warm(r Ref) {
	if data := m.files[r.Pack()].Load(); data != nil && r.offset() < int64(len(*data)) {
		prefetch(&(*data)[r.offset()], warmLines)
	}
}

// Overlay is a Source that reads one pack, not yet committed, from Data and
// all the others from Rest.
type Overlay struct {
	Number int
	Data   []byte
	Rest   Source
}

// Node implements Source.
func (o *Overlay) Node(r Ref) ([]byte, error) {
	if r.Pack() != o.Number {
		return o.Rest.Node(r)
	}
	return nodeIn(o.Data, r)
}

func nodeIn(data []byte, r Ref) ([]byte, error) {
	return unframe(data[min(r.offset(), int64(len(data))):], r)
}

// Map maps a whole file read-only.
func Map(path string) ([]byte, error) {
	f, err := osfile.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() == 0 {
		return nil, fmt.Errorf("%w: %s is empty", ErrDamaged, path)
	}
	data, err := osfile.Map(f, info.Size())
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return data, nil
}

// Unmap releases what Map returned.
func Unmap(data []byte) {
	_ = osfile.Unmap(data) // fails only for a slice that Map did not return
}
