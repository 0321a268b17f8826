package stripe

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	shardMagic = "\x01amshard" // starts with the version
	// trailerSizes is the number of lengths that the zeros after a shard's last cell can have.
	trailerSizes = 16 << 10
	// sizeBytes is the length of the shards' size at the start of an ID.
	sizeBytes = 4
)

// An ID names a stripe. It is the size of its shards, and then a hash of all that a Stripe says.
//
// The size comes first so that the catalog finds a shard's stripe with no record for each shard.
// Shards end in a varying number of zeros, so few stripes share a size.
type ID [30]byte

// ShardSize returns the length of each of the stripe's shards.
func (id ID) ShardSize() uint64 { return uint64(binary.BigEndian.Uint32(id[:])) }

// String returns the ID in hex.
func (id ID) String() string { return fmt.Sprintf("%x", id[:]) }

// MarshalText returns String.
func (id ID) MarshalText() ([]byte, error) { return wire.Hex(id[:]) }

// UnmarshalText is the inverse of MarshalText.
func (id *ID) UnmarshalText(text []byte) error { return wire.Unhex("a stripe's ID", id[:], text) }

// Compare orders IDs by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// A Stripe says how one payload is stored. It never changes: a rebuilt shard has the bytes of the one that was lost.
type Stripe struct {
	Code     Code          `json:"code"`
	Length   uint64        `json:"length"`   // of the payload
	Contents mesh.Hash     `json:"contents"` // of the table of contents
	Shards   []mesh.ItemID `json:"shards"`   // the data shards first
}

// ID returns the stripe's name.
func (s Stripe) ID() (id ID) {
	hash := mesh.Sum("stripe", s.Encode())
	binary.BigEndian.PutUint32(id[:], uint32(s.ShardSize()))
	copy(id[sizeBytes:], hash[:])
	return id
}

// ShardSize returns the length of each shard.
func (s Stripe) ShardSize() uint64 { return s.cellsEnd() + s.trailerSize() }

// cellsEnd returns where a shard's last cell ends.
func (s Stripe) cellsEnd() uint64 { return HeaderSize + ceilDiv(s.Length, s.Code.RowSize())*CellSize }

func (s Stripe) trailerSize() uint64 {
	return uint64(binary.BigEndian.Uint16(s.Contents[:])) % trailerSizes
}

// MayBeShardSize reports whether any stripe can have shards of a size.
func MayBeShardSize(size uint64) bool {
	rows := (size - HeaderSize) / CellSize
	return size >= HeaderSize && rows >= 1 && rows <= MaxRows && (size-HeaderSize)%CellSize < trailerSizes
}

// IsShardStart reports whether the first bytes of an item are those of a shard.
func IsShardStart(start []byte) bool { return bytes.HasPrefix(start, []byte(shardMagic)) }

// header returns the start of a shard. It tells a shard that is found alone where it belongs,
// and gives different IDs to shards whose cells are equal.
func (s Stripe) header(index int) []byte {
	w := wire.Writer{Buf: append(make([]byte, 0, HeaderSize), shardMagic...)}
	s.writeShape(&w)
	w.Count(index)
	return w.Buf[:HeaderSize]
}

// writeShape writes all but the shards.
func (s Stripe) writeShape(w *wire.Writer) {
	w.Count(s.Code.K)
	w.Count(s.Code.N)
	w.Uint(s.Length)
	w.Fixed(s.Contents[:])
}

// Encode returns what the stripe's ID is the hash of.
func (s Stripe) Encode() []byte {
	w := wire.Writer{Buf: make([]byte, 0, (2+len(s.Shards))*len(mesh.ItemID{}))}
	w.Uint(1)
	s.writeShape(&w)
	for _, shard := range s.Shards {
		w.Fixed(shard[:])
	}
	return w.Buf
}

// Decode is the inverse of Encode.
func Decode(data []byte) (s Stripe, err error) {
	r := wire.NewReader("stripe", data)
	r.Version(1)
	s.Code = Code{int(r.UintUpTo(MaxShards)), int(r.UintUpTo(MaxShards))}
	if err := s.Code.Check(); err != nil {
		r.Fail(err)
	}
	if s.Length = r.UintUpTo(s.Code.Capacity()); s.Length == 0 {
		r.Failf("it is empty")
	}
	r.Fixed(s.Contents[:])
	s.Shards = make([]mesh.ItemID, s.Code.N)
	for i := range s.Shards {
		r.Fixed(s.Shards[i][:])
	}
	return s, r.Close()
}
