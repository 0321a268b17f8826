// Package sealed is the form in which an archive keeps its manifest in the mesh:
// as ordinary items that only the archive's key can read.
//
// The text is cut into parts. The same text under the same key gives the same
// part, so a small edit uploads little. A head lists the parts, and is known in
// the catalog by its ID and size alone. When the archive's key is rotated, a note
// in the catalog lets the new key read what the old one sealed.
//
// All encryption is AES-256-GCM, under keys from HKDF-SHA-256. docs/archive.md
// has the layout.
package sealed

import (
	"bytes"
	"compress/gzip"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	headVersion = 1
	// A head's ID begins with headMark, and its size is headRemainder more than a
	// multiple of headBlock. One other item in 67 million looks like that.
	headMark      = "\xa7\x4e"
	headBlock     = 1024
	headRemainder = 677
	maxHead       = 16 << 20
	// A head ends in a counter, which is raised until its ID has the mark.
	counterSize = 8
	// A note has one of the noteSizes largest sizes that an item may have.
	noteSizes = 1 << 16
)

// ErrNotOurs means that an item was not sealed under this key.
var ErrNotOurs = errors.New("it is not sealed under this key")

// Key seals a manifest. With its tag it is just as long as an item's ID.
type Key [16]byte

// KeyOf returns the key that goes with an archive's secret.
func KeyOf(secret *keys.Secret) Key { return Key(secret.Derive("manifest", len(Key{}))) }

type subkey = [32]byte

func (k Key) derive(purpose string, salt []byte) subkey {
	return subkey(must(hkdf.Key(sha256.New, k[:], salt, "auditmesh/1/manifest/"+purpose, len(subkey{}))))
}

// once is the cipher for a key that seals only one text, and zeroNonce its nonce.
func once(key subkey) cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(key[:])))) }

var zeroNonce = make([]byte, 12)

func (k Key) headCipher() cipher.AEAD {
	key := k.derive("head", nil)
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key[:]))))
}

// must is for calls that fail only on a wrong length of key, or in writing to memory.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Part names one piece of the text, and opens it.
type Part struct {
	ID  mesh.ItemID
	key subkey
}

const partSize = len(mesh.ItemID{}) + len(subkey{})

// SealPart returns the item that holds a piece of text.
func (k Key) SealPart(text []byte) (Part, []byte) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must(w.Write(text))
	must(0, w.Close())
	digest := sha256.Sum256(packed.Bytes())
	key := k.derive("part", digest[:])
	item := once(key).Seal(nil, zeroNonce, packed.Bytes(), nil)
	return Part{content.ID(item), key}, item
}

// Open returns the text in the part's item.
func (p Part) Open(item []byte) (io.Reader, error) {
	packed, err := once(p.key).Open(nil, zeroNonce, item, nil)
	if err != nil {
		return nil, fmt.Errorf("part %s: %w", p.ID, err)
	}
	return gzip.NewReader(bytes.NewReader(packed))
}

// MayBeHead reports whether an item looks like a head, under any key.
func MayBeHead(it catalog.Item) bool {
	return it.Size%headBlock == headRemainder && it.Size <= maxHead && string(it.ID[:len(headMark)]) == headMark
}

// SealHead returns the item that lists parts. It hashes it about 65,000 times.
func (k Key) SealHead(parts []Part) []byte {
	text := binary.BigEndian.AppendUint32([]byte{headVersion}, uint32(len(parts)))
	for _, p := range parts {
		text = append(append(text, p.ID[:]...), p.key[:]...)
	}
	aead := k.headCipher()
	for (len(text)+aead.Overhead()+counterSize)%headBlock != headRemainder {
		text = append(text, 0)
	}
	item := append(aead.Seal(nil, nil, text, nil), make([]byte, counterSize)...)
	for counter := uint64(0); ; counter++ {
		binary.BigEndian.PutUint64(item[len(item)-counterSize:], counter)
		if id := content.ID(item); string(id[:len(headMark)]) == headMark {
			return item
		}
	}
}

// OpenHead returns the parts that a head lists, in order, or ErrNotOurs.
func (k Key) OpenHead(item []byte) ([]Part, error) {
	text, err := k.headCipher().Open(nil, nil, item[:max(len(item)-counterSize, 0)], nil)
	if err != nil {
		return nil, ErrNotOurs
	}
	return decodeHead(text)
}

func decodeHead(text []byte) (parts []Part, err error) {
	if len(text) < 5 || text[0] != headVersion {
		return nil, fmt.Errorf("the stored manifest is not of version %d, which this build reads", headVersion)
	}
	count, list := uint64(binary.BigEndian.Uint32(text[1:])), text[5:]
	if count > uint64(len(list)/partSize) {
		return nil, errors.New("the stored manifest's list of parts is cut short")
	}
	for ; count > 0; count, list = count-1, list[partSize:] {
		parts = append(parts, Part{mesh.ItemID(list), subkey(list[len(mesh.ItemID{}):])})
	}
	return parts, nil
}

// Note returns an entry for the catalog from which k can learn the key before it.
// It has no bytes and no holders: its ID is the sealed key. So it is signed in the
// very change that rotates the key, number seq, with no provider's help.
func (k Key) Note(before Key, seq uint64) catalog.Item {
	size := catalog.MaxItemSize - seq%noteSizes
	return catalog.Item{ID: mesh.ItemID(k.noteCipher(size).Seal(nil, zeroNonce, before[:], nil)), Size: size}
}

// IsNote reports whether an entry of the catalog is a note, and no item to store.
func IsNote(it catalog.Item) bool {
	return it.Size > catalog.MaxItemSize-noteSizes && len(it.Holders) == 0
}

// OpenNote returns the key in a note, if the note is for k.
func (k Key) OpenNote(note catalog.Item) (before Key, ok bool) {
	text, err := k.noteCipher(note.Size).Open(nil, zeroNonce, note.ID[:], nil)
	copy(before[:], text)
	return before, err == nil
}

func (k Key) noteCipher(size uint64) cipher.AEAD {
	return once(k.derive("note", binary.BigEndian.AppendUint64(nil, size)))
}
