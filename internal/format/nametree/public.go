package nametree

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/encrypted"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The published names are a tree in a log of their own. Its keys are paths such as "films/2019/a.mkv".

const (
	publicVersion = 1
	// MaxPublicHead bounds the item that holds a PublicHead.
	MaxPublicHead = 16 << 20
)

// A PublicHead opens the published names. It is stored as an item, unencrypted.
type PublicHead struct {
	Packs Packs
	Root  Ref
}

// Encode returns the head's item.
func (h PublicHead) Encode() []byte {
	var w wire.Writer
	w.Uint(publicVersion)
	h.Packs.Encode(&w)
	h.Root.Encode(&w)
	return w.Buf
}

// DecodePublicHead is the inverse of PublicHead.Encode.
func DecodePublicHead(item []byte) (PublicHead, error) {
	r := wire.NewReader("head of the published names", item)
	r.Version(publicVersion)
	h := PublicHead{Packs: DecodePacks(r), Root: DecodeRef(r)}
	return h, r.Close()
}

// A PublicFile is all that is published of a file, besides its path.
type PublicFile struct {
	ID       mesh.ItemID
	Size     uint64
	Modified time.Time // in whole seconds
	// Encrypted is not zero for a file whose embargo has ended. Its item is ID, and Size is that of the plain bytes.
	Encrypted encrypted.Ref
	// Plain is the ID of such a file's plain bytes, which stays if they are encrypted again. The sixth release did not publish it.
	Plain mesh.ItemID
}

// Content returns the ID that stands for the file's bytes, and to which its path is bound.
func (f PublicFile) Content() mesh.ItemID { return cmp.Or(f.Plain, f.ID) }

// Has reports whether the file has the bytes for which another's Content stands.
func (f PublicFile) Has(content mesh.ItemID) bool { return content == f.ID || content == f.Content() }

// The tagged fields that end a published file's value, if it has any.
var (
	publicFields = wire.NewSchema("published file")
	keyField     = wire.Required(publicFields, 1, "key of an encrypted file", encrypted.Ref.Write, encrypted.ReadRef)
	plainField   = wire.Optional(publicFields, 2, "ID of the plain bytes",
		func(id mesh.ItemID, w *wire.Writer) { w.Fixed(id[:]) },
		func(r *wire.Reader) (id mesh.ItemID) { r.Fixed(id[:]); return id })
)

// Encode returns the file's value in the tree.
func (f PublicFile) Encode() []byte {
	var w wire.Writer
	w.Fixed(f.ID[:])
	w.Uint(f.Size)
	w.Uint(uint64(f.Modified.Unix()))
	if !f.Encrypted.IsZero() {
		var fields wire.Fields
		keyField.Set(&fields, f.Encrypted)
		if f.Plain != (mesh.ItemID{}) {
			plainField.Set(&fields, f.Plain)
		}
		fields.Write(&w)
	}
	return w.Buf
}

// DecodePublicFile is the inverse of PublicFile.Encode.
func DecodePublicFile(value []byte) (f PublicFile, err error) {
	r := wire.NewReader("published file", value)
	r.Fixed(f.ID[:])
	f.Size = r.UintUpTo(catalog.MaxItemSize)
	f.Modified = time.Unix(int64(r.Uint()), 0).UTC()
	if r.Left() > 0 {
		fields := publicFields.Read(r)
		f.Encrypted, _ = keyField.Get(fields)
		f.Plain, _ = plainField.Get(fields)
	}
	if !f.Encrypted.IsZero() && f.Encrypted.Item != f.ID {
		r.Failf("its key is for another item")
	}
	return f, r.Close()
}

// Published is the kind of the catalog's one record that has the ID of the public head. Its RecordID is zero.
// A catalog without it has never published anything.
var Published = catalog.NewRecordKind(104, "head of the published names",
	func(head mesh.ItemID, w *wire.Writer) { w.Fixed(head[:]) },
	func(r *wire.Reader) (head mesh.ItemID) {
		r.Fixed(head[:])
		return head
	})

// List visits in order the paths that have a prefix and come after a given one. If the delimiter is not empty,
// paths that have it after the prefix are cut after it, and each such folder is visited once, with a nil value.
// It reads no more of such a folder than its first path.
func (t Tree) List(prefix, after, delimiter string, visit func(path string, value []byte) error) error {
	for from := max(prefix, after+"\x00", firstPath); ; {
		var folder string
		err := t.Scan(from, func(path string, value []byte) error {
			rest, inside := strings.CutPrefix(path, prefix)
			if !inside {
				return ErrStop
			}
			if name, _, deeper := strings.Cut(rest, delimiter); deeper && delimiter != "" {
				folder = prefix + name + delimiter
				return ErrStop
			}
			return visit(path, value)
		})
		if err == nil && folder > after {
			err = visit(folder, nil)
		}
		if errors.Is(err, ErrStop) {
			return nil
		} else if err != nil || folder == "" {
			return err
		}
		if from = pastPrefix(folder); from == "" {
			return nil
		}
	}
}

// pastPrefix returns the least string that sorts after all strings with a prefix, or "" if there is none.
func pastPrefix(prefix string) string {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] < 0xff {
			return prefix[:i] + string([]byte{prefix[i] + 1})
		}
	}
	return ""
}
