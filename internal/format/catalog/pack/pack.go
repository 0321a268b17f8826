// Package pack stores tree nodes in immutable files.
//
// A pack is a format tag, a head node and then any number of nodes, children
// before parents. A node may refer to nodes in its own pack and in earlier
// packs of the same generation, so a small edit writes only the paths that it
// touches. Every node carries a checksum: a damaged disk gives an error, never
// a wrong answer.
package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	// MaxPacks is the most packs in one generation.
	MaxPacks = 1 << 12
	// MaxNode is the largest payload of a node.
	MaxNode = 1<<16 - 1
	// RefSize is the length of an encoded Ref.
	RefSize = 6

	tag        = "AMPACK\x00\x01" // the last byte is the format version
	offsetBits = 36
	framing    = 2 + 4 // length before the payload, CRC-32C after it
	firstNode  = 256   // the tag and the head node fit below this offset
	readAhead  = 2048  // enough for nearly every node in one Range request
)

// ErrDamaged means that stored catalog data is not what was written.
var ErrDamaged = errors.New("catalog file is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Ref names a node by its pack's number in the generation (12 bits) and its
// offset in that pack (36 bits). Zero means no node.
type Ref uint64

// Pack returns the number of the pack that holds the node.
func (r Ref) Pack() int { return int(r>>offsetBits) % MaxPacks }

func (r Ref) offset() int64 { return int64(r & (1<<offsetBits - 1)) }

// AppendRef appends r as RefSize big-endian bytes.
func AppendRef(b []byte, r Ref) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(r>>32)), uint32(r))
}

// ReadRef decodes the first RefSize bytes of b.
func ReadRef(b []byte) Ref {
	return Ref(binary.BigEndian.Uint16(b))<<32 | Ref(binary.BigEndian.Uint32(b[2:]))
}

// A Source returns the payloads of nodes. Callers must not modify them.
type Source interface {
	Node(Ref) ([]byte, error)
}

// Damaged returns an ErrDamaged that says what is wrong with node r.
func Damaged(r Ref, what string) error {
	return fmt.Errorf("%w: pack %d, offset %d: %s", ErrDamaged, r.Pack(), r.offset(), what)
}

// unframe checks the node at the start of b and returns its payload.
func unframe(b []byte, r Ref) ([]byte, error) {
	if len(b) < framing || len(b) < framedSize(b) {
		return nil, Damaged(r, "the file ends early")
	}
	end := framedSize(b) - 4
	if crc32.Checksum(b[:end], castagnoli) != binary.BigEndian.Uint32(b[end:]) {
		return nil, Damaged(r, "wrong checksum")
	}
	return b[2:end:end], nil
}

func framedSize(b []byte) int { return framing + int(binary.BigEndian.Uint16(b)) }

func frame(b, payload []byte) []byte {
	start := len(b)
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(payload))), payload...)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

func checkTag(b []byte) error {
	if len(b) < len(tag) || string(b[:len(tag)-1]) != tag[:len(tag)-1] {
		return fmt.Errorf("%w: not a pack file", ErrDamaged)
	}
	if v := b[len(tag)-1]; v != tag[len(tag)-1] {
		// No checksum covers the tag, and either way the cure is to build the pack again.
		return fmt.Errorf("%w, or from another release: pack format version %d is not supported", ErrDamaged, v)
	}
	return nil
}

// Readers is a Source over packs that are read in pieces, such as files on a
// web server. A node costs one read, or two if it is unusually large.
type Readers func(pack int) (io.ReaderAt, error)

// Node implements Source.
func (open Readers) Node(r Ref) ([]byte, error) {
	file, err := open(r.Pack())
	if err != nil {
		return nil, err
	}
	b, err := readUpTo(file, r.offset(), readAhead)
	if err == nil && len(b) == readAhead && framedSize(b) > readAhead {
		b, err = readUpTo(file, r.offset(), framedSize(b))
	}
	if err != nil {
		return nil, err
	}
	return unframe(b, r)
}

// ReadHead checks a pack's format and returns its head node.
func ReadHead(file io.ReaderAt) ([]byte, error) {
	b, err := readUpTo(file, 0, firstNode)
	if err != nil {
		return nil, err
	}
	if err := checkTag(b); err != nil {
		return nil, err
	}
	return unframe(b[len(tag):], Ref(len(tag)))
}

func readUpTo(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	b := make([]byte, size)
	n, err := file.ReadAt(b, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return b[:n], nil
}
