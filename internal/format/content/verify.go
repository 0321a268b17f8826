package content

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Damage is an ErrMismatch that says where. Every read of byte Start meets it.
type Damage struct {
	Start, End uint64
	what       string
}

func (d Damage) Error() string {
	return fmt.Sprintf("%v: wrong %s bytes %d to %d", ErrMismatch, d.what, d.Start, d.End)
}

func (Damage) Unwrap() error { return ErrMismatch }

// ReadSlice reads the Bao slice for r of an item, and writes the bytes of r to
// w, each only after it has been verified. It reads at most SliceSize bytes.
// Wrong bytes are ErrMismatch, and a slice that stops is io.ErrUnexpectedEOF.
func ReadSlice(w io.Writer, slice io.Reader, id mesh.ItemID, size uint64, r Range) error {
	src := streamPool.Get().(*stream)
	src.r = slice
	defer func() { src.r = nil; streamPool.Put(src) }()
	header, err := src.next(8)
	if err != nil {
		return err
	}
	if claimed := binary.LittleEndian.Uint64(header); claimed != size {
		return fmt.Errorf("%w: slice is of %d bytes, the item has %d", ErrMismatch, claimed, size)
	}
	return verify(w, src, id, size, r)
}

// nodes gives the nodes that a walk asks for, parents first and left to right.
type nodes interface {
	parent(node span) (left, right cv, err error)
	leaf(node span) ([]byte, error)
}

func verify(w io.Writer, src nodes, id mesh.ItemID, size uint64, r Range) error {
	v := verifier{w: w, src: src, leaf: r.leafSize(), leaves: r.leaves(size, r.leafSize()), wanted: r.wanted(size)}
	return v.node(span{0, size}, readCV(id[:]), guts.FlagRoot)
}

type verifier struct {
	w              io.Writer
	src            nodes
	leaf           uint64
	leaves, wanted span
}

// node checks the subtree over node against a hash that is already trusted. It
// recurses only where the range forks, so a short read fits in a small stack.
func (v *verifier) node(node span, want cv, flags uint32) error {
	for ; node.len() > v.leaf; flags = 0 {
		left, right, err := v.src.parent(node)
		if err != nil {
			return err
		}
		if hashParent(left, right, flags) != want {
			return Damage{node.start, node.end, "path above"}
		}
		l, r := node.split()
		if !r.overlaps(v.leaves) {
			node, want = l, left
			continue
		}
		if l.overlaps(v.leaves) {
			if err := v.node(l, left, 0); err != nil {
				return err
			}
		}
		node, want = r, right
	}
	return v.leafNode(node, want, flags)
}

func (v *verifier) leafNode(node span, want cv, flags uint32) error {
	data, err := v.src.leaf(node)
	if err != nil {
		return err
	}
	if hashLeaf(data, node.start, flags) != want {
		return Damage{node.start, node.end, "data in"}
	}
	if start, end := max(node.start, v.wanted.start), min(node.end, v.wanted.end); start < end {
		_, err = v.w.Write(data[start-node.start : end-node.start])
	}
	return err
}

// stream takes nodes from a Bao slice, which has them in walking order.
type stream struct {
	r   io.Reader
	buf [GroupSize]byte
}

var streamPool = sync.Pool{New: func() any { return new(stream) }}

func (s *stream) next(n uint64) ([]byte, error) {
	_, err := io.ReadFull(s.r, s.buf[:n])
	return s.buf[:n], unexpected(err)
}

func (s *stream) leaf(node span) ([]byte, error) { return s.next(node.len()) }

func (s *stream) parent(span) (left, right cv, err error) {
	b, err := s.next(2 * cvSize)
	return readCV(b), readCV(b[cvSize:]), err
}
