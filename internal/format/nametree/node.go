// Package nametree is the format of an archive's names: an immutable B+ tree in an append-only log.
//
// An edit appends the nodes that it changes, and gives a new root. Older roots stay readable.
// Each node is compressed with zstd and encrypted with AES-256-GCM under a key of its own, which
// only its parent holds. So a root opens and authenticates its own tree, and nothing else in the log.
// The log is cut into packs, which are ordinary items.
//
// docs/reference/names-format.md gives the bytes.
package nametree

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// maxNode bounds a node, both as it is stored and as it is decoded.
	maxNode  = 1 << 30
	maxLevel = 32
	maxLog   = 1 << 60
)

// ErrDamaged means that the bytes of a node are not those that were written.
var ErrDamaged = errors.New("the names are damaged")

// A Ref locates a node in the log, and opens it. The zero Ref is the root of the empty tree.
type Ref struct {
	Offset, Length uint64
	Key            [32]byte
}

// End returns the offset after the node. All the nodes under it lie before it.
func (r Ref) End() uint64 { return r.Offset + r.Length }

// Encode appends the Ref.
func (r Ref) Encode(w *wire.Writer) {
	w.Uint(r.Offset)
	w.Uint(r.Length)
	w.Fixed(r.Key[:])
}

// DecodeRef is the inverse of Ref.Encode.
func DecodeRef(r *wire.Reader) Ref {
	ref := Ref{Offset: r.UintUpTo(maxLog), Length: r.UintUpTo(maxNode)}
	r.Fixed(ref.Key[:])
	return ref
}

// An entry is a record if its level is 0. Otherwise it stands for a child, whose
// entries are one level lower, and its key is the last under that child.
type entry struct {
	level int
	key   string
	value []byte
	child Ref
}

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1)))
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder { return must(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxNode))) })
)

// zeroNonce is safe because each key encrypts only one node.
var zeroNonce = make([]byte, 12)

func (r Ref) cipher() cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(r.Key[:])))) }

// must is for calls that fail only on wrong constants.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func commonPrefix(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func encodeNode(entries []entry) []byte {
	var w wire.Writer
	w.Count(entries[0].level)
	w.Count(len(entries))
	previous := ""
	for _, e := range entries {
		shared := commonPrefix(previous, e.key)
		w.Uint(uint64(shared))
		w.Bytes([]byte(e.key[shared:]))
		if e.level == 0 {
			w.Bytes(e.value)
		} else {
			e.child.Encode(&w)
		}
		previous = e.key
	}
	return w.Buf
}

func decodeNode(plain []byte) ([]entry, error) {
	r := wire.NewReader("node", plain)
	level := int(r.UintUpTo(maxLevel))
	count := r.Count(r.Left())
	entries := make([]entry, 0, min(count, 1024))
	previous, keyBytes := "", 0
	for len(entries) < count && r.Err() == nil {
		shared := r.UintUpTo(uint64(len(previous)))
		e := entry{level: level, key: previous[:shared] + string(r.Bytes(maxNode))}
		if level == 0 {
			e.value = r.Bytes(maxNode)
		} else {
			e.child = DecodeRef(r)
		}
		keyBytes += len(e.key)
		if e.key <= previous || keyBytes > maxNode || level == 0 && len(e.value) == 0 {
			r.Failf("entry %d is out of order, too long or empty", len(entries))
		}
		entries, previous = append(entries, e), e.key
	}
	if count == 0 {
		r.Failf("it has no entries")
	}
	return entries, r.Close()
}

// sealNode returns the stored form of a node, and its Ref without the offset.
func sealNode(entries []entry) (ref Ref, stored []byte, err error) {
	plain := encodeNode(entries)
	if len(plain) > maxNode/2 {
		return ref, nil, fmt.Errorf("a record near %q is too large", entries[0].key)
	}
	_, _ = rand.Read(ref.Key[:]) // it never fails
	stored = ref.cipher().Seal(nil, zeroNonce, compressor().EncodeAll(plain, nil), nil)
	ref.Length = uint64(len(stored))
	return ref, stored, nil
}

// openNode is the inverse of sealNode. It overwrites stored.
func openNode(ref Ref, stored []byte) (entries []entry, err error) {
	plain, err := ref.cipher().Open(stored[:0], zeroNonce, stored, nil)
	if err == nil {
		plain, err = decompressor().DecodeAll(plain, nil)
	}
	if err == nil {
		entries, err = decodeNode(plain)
	}
	if err != nil {
		return nil, fmt.Errorf("%w at byte %d of their log: %w", ErrDamaged, ref.Offset, err)
	}
	return entries, nil
}
