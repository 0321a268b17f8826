// Package sealed encrypts the head of an archive's names, so that only the archive's key opens it.
//
// A marker in the catalog says which items are heads. When the archive's key is rotated, a note
// in the catalog lets the new key read what the old one sealed. The package also reads the form
// in which earlier releases stored their manifest: a head that lists parts.
//
// All encryption is AES-256-GCM, under keys from HKDF-SHA-256. docs/reference/names-format.md has the layout.
package sealed

import (
	"bytes"
	"compress/gzip"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// The head of a manifest has version 1, and that of a snapshot version 2.
	headVersion     = 1
	snapshotVersion = 2
	// A head's ID begins with HeadMark, and its size is headRemainder more than a
	// multiple of headBlock. One other item in 67 million looks like that.
	HeadMark      = "\xa7\x4e"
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

// RandomKey returns a key that nobody else has.
func RandomKey() (k Key) {
	must(rand.Read(k[:]))
	return k
}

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
	return it.Size%headBlock == headRemainder && it.Size <= maxHead && string(it.ID[:len(HeadMark)]) == HeadMark
}

// MostParts returns a bound on the parts of a manifest whose head has a size.
func MostParts(headSize uint64) int { return int(headSize) / partSize }

// SealHead returns the head of a manifest, which lists parts. Only tests of the conversion still make one.
func (k Key) SealHead(parts []Part) []byte {
	text := binary.BigEndian.AppendUint32([]byte{headVersion}, uint32(len(parts)))
	for _, p := range parts {
		text = append(append(text, p.ID[:]...), p.key[:]...)
	}
	return k.seal(text)
}

// SealSnapshot returns the item for the head of a snapshot. It looks like the head of a manifest,
// so that an earlier release reports names that it cannot read, and drops nothing.
func (k Key) SealSnapshot(head []byte) []byte {
	return k.seal(append(binary.BigEndian.AppendUint32([]byte{snapshotVersion}, uint32(len(head))), head...))
}

// OpenSnapshot is the inverse of SealSnapshot. It returns ErrNotOurs for an item under another key.
func (k Key) OpenSnapshot(item []byte) ([]byte, error) {
	text, err := k.open(item)
	if err != nil {
		return nil, err
	}
	if len(text) < 5 || text[0] != snapshotVersion || uint64(binary.BigEndian.Uint32(text[1:])) > uint64(len(text)-5) {
		return nil, fmt.Errorf("their head is not of version %d, which this build reads", snapshotVersion)
	}
	return text[5:][:binary.BigEndian.Uint32(text[1:])], nil
}

func (k Key) open(item []byte) ([]byte, error) {
	text, err := k.headCipher().Open(nil, nil, item[:max(len(item)-counterSize, 0)], nil)
	if err != nil {
		return nil, ErrNotOurs
	}
	return text, nil
}

func (k Key) seal(text []byte) []byte {
	aead := k.headCipher()
	for (len(text)+aead.Overhead()+counterSize)%headBlock != headRemainder {
		text = append(text, 0)
	}
	item := append(aead.Seal(nil, nil, text, nil), make([]byte, counterSize)...)
	giveMark(item)
	return item
}

// giveMark raises the counter at the end of a head until its ID has the mark. That takes about 65,000
// tries, so each hashes only the last block and the nodes above it in BLAKE3's tree.
func giveMark(item []byte) {
	chunks := len(item) / guts.ChunkSize
	var left [][8]uint32 // the roots of the whole subtrees before the last chunk
	for i := range chunks {
		root := guts.ChainingValue(guts.CompressSlice(item[i*guts.ChunkSize:][:guts.ChunkSize], &guts.IV, uint64(i), 0))
		for n := i; n%2 == 1; n, left = n/2, left[:len(left)-1] {
			root = guts.ChainingValue(guts.ParentNode(left[len(left)-1], root, &guts.IV, 0))
		}
		left = append(left, root)
	}
	last := guts.CompressSlice(item[chunks*guts.ChunkSize:], &guts.IV, uint64(chunks), 0)
	at := (len(item) - 4) &^ 3 // a whole word inside the counter
	for word := &last.Block[at%guts.BlockSize/4]; ; *word++ {
		node := last
		for _, sibling := range slices.Backward(left) {
			node = guts.ParentNode(sibling, guts.ChainingValue(node), &guts.IV, 0)
		}
		node.Flags |= guts.FlagRoot
		if uint16(guts.ChainingValue(node)[0]) == binary.LittleEndian.Uint16([]byte(HeadMark)) {
			binary.LittleEndian.PutUint32(item[at:], *word)
			return
		}
	}
}

// OpenHead returns the parts that the head of a manifest lists, in order. It returns ErrNotOurs
// for an item under another key, and for the head of a snapshot, which counts only with a marker.
func (k Key) OpenHead(item []byte) ([]Part, error) {
	text, err := k.open(item)
	if err != nil || len(text) > 0 && text[0] == snapshotVersion {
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

// IsNote reports whether an entry of the catalog is no item to store: the note of
// a rotation, a marker, or part of the pointer to the published names.
func IsNote(it catalog.Item) bool {
	return len(it.Holders) == 0 && (it.Size > catalog.MaxItemSize-noteSizes || nametree.IsPointer(it.ID))
}

// IsKeyNote reports whether an entry of the catalog is the note of a rotation.
func IsKeyNote(it catalog.Item) bool {
	return IsNote(it) && !nametree.IsPointer(it.ID) && !bytes.HasPrefix(it.ID[:], []byte(MarkerPrefix))
}

// MarkerPrefix begins the ID of every marker.
const MarkerPrefix = "am-names"

// Marker returns the entry by which change seq names an item as the head of a snapshot. It has no
// bytes and no holders. Its ID is MarkerPrefix, seq, and the first half of the head's ID.
func Marker(seq uint64, head mesh.ItemID) catalog.Item {
	return catalog.Item{ID: mesh.ItemID(append(binary.BigEndian.AppendUint64([]byte(MarkerPrefix), seq), head[:]...)), Size: catalog.MaxItemSize}
}

// ReadMarker is the inverse of Marker.
func ReadMarker(id mesh.ItemID) (seq uint64, headPrefix []byte) {
	return binary.BigEndian.Uint64(id[len(MarkerPrefix):]), id[len(MarkerPrefix)+8:]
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
