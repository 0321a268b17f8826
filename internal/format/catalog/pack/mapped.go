package pack

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Mapped is a Source over one generation's files, each mapped on first use.
// It is safe for concurrent use. A mapping lasts until every Mapped that has it is garbage.
// Its nodes are copies, since a mapped page can fail at any read.
type Mapped struct {
	path  func(pack int) string
	files [MaxPacks]atomic.Pointer[mapping]
}

// NewMapped returns a Source that finds each pack at path(number).
func NewMapped(path func(pack int) string) *Mapped { return &Mapped{path: path} }

// Load maps a pack now, after which deleting its file does no harm.
func (m *Mapped) Load(pack int) error {
	if m.files[pack].Load() != nil {
		return nil
	}
	file, err := mappingOf(m.path(pack))
	if err == nil {
		m.files[pack].CompareAndSwap(nil, file)
	}
	return err
}

// Node implements Source.
func (m *Mapped) Node(r Ref) ([]byte, error) { return m.read(nil, r) }

// NodeIn is Node for a caller that has room for the copy. It replaces room that is too small.
func (m *Mapped) NodeIn(room *[]byte, r Ref) ([]byte, error) {
	node, err := m.read(*room, r)
	if need := framing + len(node); need > cap(*room) {
		*room = make([]byte, 0, need+need/2)
	}
	return node, err
}

func (m *Mapped) read(buf []byte, r Ref) ([]byte, error) {
	defer runtime.KeepAlive(m)
	if err := m.Load(r.Pack()); err != nil {
		return nil, err
	}
	return copyNode(buf, m.files[r.Pack()].Load().data, r)
}

// A Stepper is a Source for a search, which needs one node at a time. Each node overwrites
// the last, so it leaves no garbage. It is not safe for concurrent use.
type Stepper struct {
	from *Mapped
	buf  [framing + MaxNode]byte
}

var steppers = sync.Pool{New: func() any { return new(Stepper) }}

// Stepper returns a Stepper over m. Call its Release when done.
func (m *Mapped) Stepper() *Stepper {
	s := steppers.Get().(*Stepper)
	s.from = m
	return s
}

// Node implements Source. The result is valid until the next call, or Release.
func (s *Stepper) Node(r Ref) ([]byte, error) { return s.from.read(s.buf[:], r) }

// Release ends the use of s.
func (s *Stepper) Release() {
	s.from = nil
	steppers.Put(s)
}

// warmLines is how many cache lines cover a usual node of the holdings or bucket of items.
const warmLines = 10

// Warm starts bringing a node into the processor's cache, for a later call of Node.
func (m *Mapped) Warm(r Ref) {
	if file := m.files[r.Pack()].Load(); file != nil && r.offset() < int64(len(file.data)) {
		prefetch(&file.data[r.offset()], warmLines)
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
	return copyNode(nil, o.Data, r)
}

// copyNode copies a node out of a mapped pack, into buf if it fits, and checks the copy.
func copyNode(buf, data []byte, r Ref) ([]byte, error) {
	data, buf = data[min(r.offset(), int64(len(data))):], buf[:0]
	if len(data) >= framing {
		if err := durable.ReadMapped(func() { buf = append(buf, data[:min(framedSize(data), len(data))]...) }); err != nil {
			return nil, Damaged(r, err.Error())
		}
	}
	return unframe(buf, r)
}
