// Package encrypted turns a private file into an item, and reads ranges of it back.
//
// The item is an age file (https://age-encryption.org/v1) for one post-quantum recipient, the key of a group.
// Its file key is kept with the file's name, so that one file can be opened, or published, without any other.
package encrypted

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync"

	"filippo.io/age"
	"lukechampine.com/blake3"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// markType is the type of a stanza that comes first in every header. age ignores it. Its one argument
// pads the item to sizeRemainder more than a multiple of sizeStep, so that few other items need a look.
const markType = "auditmesh-private"

// Mark begins every encrypted item.
const Mark = "age-encryption.org/v1\n-> " + markType + " "

const (
	sizeStep      = 256
	sizeRemainder = 173
)

// MayBeItem reports whether an encrypted item can have a size.
func MayBeItem(size uint64) bool { return size%sizeStep == sizeRemainder && size >= leastStart() }

// ItemSize returns the size of the item for a file of some size.
func ItemSize(size uint64) uint64 { return leastStart() + padding(size) + payloadSize(size) }

func padding(size uint64) uint64 {
	return (sizeRemainder - leastStart() - payloadSize(size)) % sizeStep
}

// leastStart returns the size of a header and nonce with the least padding. It is the same for every recipient.
var leastStart = sync.OnceValue(func() uint64 {
	var start bytes.Buffer
	identity, err := age.GenerateHybridIdentity()
	if err == nil {
		_, err = age.Encrypt(&start, &keyNoter{to: identity.Recipient()})
	}
	if err != nil {
		panic(err) // it writes only to memory
	}
	return uint64(start.Len())
})

// IsItem reports whether the first bytes of an item are those of an encrypted one.
func IsItem(start []byte) bool { return bytes.HasPrefix(start, []byte(Mark)) }

// A Key is the age file key of one item.
type Key [16]byte

// A Ref names an encrypted item, and opens it. The zero Ref stands for a file that is not encrypted.
type Ref struct {
	Item mesh.ItemID `json:"item"`
	Size uint64      `json:"size"` // of the item
	Key  Key         `json:"-"`
}

// IsZero reports whether r stands for no item.
func (r Ref) IsZero() bool { return r == Ref{} }

// Write appends r.
func (r Ref) Write(w *wire.Writer) {
	w.Fixed(r.Item[:])
	w.Uint(r.Size)
	w.Fixed(r.Key[:])
}

// ReadRef is the inverse of Ref.Write.
func ReadRef(r *wire.Reader) (ref Ref) {
	r.Fixed(ref.Item[:])
	ref.Size = r.Uint()
	r.Fixed(ref.Key[:])
	return ref
}

// Alias returns an ID for the decrypted bytes that no item has, and that gives nothing of them away.
func (r Ref) Alias() mesh.ItemID {
	var w wire.Writer
	r.Write(&w)
	return mesh.ItemID(mesh.Sum("decrypted item", w.Buf))
}

// A Writer encrypts what is written to it.
type Writer struct {
	plain io.WriteCloser
	item  *itemWriter
	key   Key
}

// NewWriter returns a Writer that writes to w the item for a file of some size.
func NewWriter(w io.Writer, to *age.HybridRecipient, size uint64) (*Writer, error) {
	item, recipient := &itemWriter{to: w, hash: blake3.New(len(mesh.ItemID{}), nil)}, &keyNoter{to: to}
	recipient.padding = int(padding(size))
	plain, err := age.Encrypt(item, recipient)
	if err != nil {
		return nil, fmt.Errorf("encrypting: %w", err)
	}
	return &Writer{plain: plain, item: item, key: recipient.key}, nil
}

func (w *Writer) Write(p []byte) (int, error) { return w.plain.Write(p) }

// Finish writes the end of the item.
func (w *Writer) Finish() (Ref, error) {
	err := w.plain.Close()
	return Ref{Item: mesh.ItemID(w.item.hash.Sum(nil)), Size: w.item.size, Key: w.key}, err
}

// An itemWriter hashes and counts the bytes that pass through it.
type itemWriter struct {
	to   io.Writer
	hash *blake3.Hasher
	size uint64
}

func (w *itemWriter) Write(p []byte) (int, error) {
	_, _ = w.hash.Write(p) // it never fails
	w.size += uint64(len(p))
	return w.to.Write(p)
}

// A keyNoter is a recipient that remembers the file key, and puts the mark before its own stanza.
type keyNoter struct {
	to      *age.HybridRecipient
	padding int
	key     Key
}

func (r *keyNoter) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	r.key = Key(fileKey)
	stanzas, err := r.to.Wrap(fileKey)
	return append([]*age.Stanza{{Type: markType, Args: []string{strings.Repeat(".", 1+r.padding)}}}, stanzas...), err
}
