package group

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"path"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxIndexBytes bounds the item that holds an Index.
const MaxIndexBytes = 16 << 20

// An Index opens the names of one private folder, as one import left them. They are a tree in a log of their own.
type Index struct {
	Folder string // an absolute path
	// Number rises with each import of the folder. It is also the revision of what that import changed.
	Number uint64
	Packs  nametree.Packs
	// Editions has the oldest first. The last has the present names.
	Editions []Edition
	fields   wire.Fields
}

// An Edition is the folder from one import until the next that gives a path other bytes.
// So within an edition a path names one content, as a published path does.
type Edition struct {
	Number uint64 // of its first import
	Root   nametree.Ref
}

var indexFields = wire.NewSchema("index of a private folder")

// Name returns what members call the folder.
func (x Index) Name() string { return path.Base(x.Folder) }

// EditionMark stands between a folder's name and the number of an edition.
const EditionMark = "@"

// CutEdition returns a name without the mark and number of an edition at its end, and reports whether it has them.
func CutEdition(name string) (folder string, found bool) {
	before := strings.TrimRight(name, "0123456789")
	if folder, found = strings.CutSuffix(before, EditionMark); found && before != name {
		return folder, true
	}
	return name, false
}

// Root returns the tree of the present names, which is empty in the zero Index.
func (x Index) Root() nametree.Ref {
	if len(x.Editions) == 0 {
		return nametree.Ref{}
	}
	return x.Editions[len(x.Editions)-1].Root
}

// Seal returns the item of an index: the number of the group's newest key, and the index under that key.
// Only a member can make one, so a stolen working key cannot pass files off as the group's.
func (k Keys) Seal(x Index) []byte {
	var item, text wire.Writer
	text.Uint(version)
	text.Bytes([]byte(x.Folder))
	text.Uint(x.Number)
	x.Packs.Encode(&text)
	wire.WriteList(&text, x.Editions, func(e Edition, w *wire.Writer) {
		w.Uint(e.Number)
		e.Root.Encode(w)
	})
	x.fields.Write(&text)
	generation := len(k.generations) - 1
	item.Count(generation)
	return cipherFor([]byte(k.generations[generation].String()), "index").Seal(item.Buf, nil, text.Buf, k.ID[:])
}

// ErrForeignIndex means that an item was not sealed with a group's keys.
var ErrForeignIndex = errors.New("it was not made with the group's key")

// Open is the inverse of Seal.
func (k Keys) Open(item []byte) (x Index, err error) {
	r := wire.NewReader("index of a private folder", item)
	generation := r.UintUpTo(uint64(len(k.generations) - 1))
	if r.Err() != nil {
		return x, ErrForeignIndex
	}
	text, err := cipherFor([]byte(k.generations[generation].String()), "index").Open(nil, nil, r.Take(r.Left()), k.ID[:])
	if err != nil {
		return x, ErrForeignIndex
	}
	r = wire.NewReader("index of a private folder", text)
	r.VersionUpTo(version)
	x.Folder, x.Number, x.Packs = string(r.Bytes(r.Left())), r.Uint(), nametree.DecodePacks(r)
	x.Editions = wire.ReadList(r, r.Left(), func(r *wire.Reader) Edition { return Edition{r.Uint(), nametree.DecodeRef(r)} })
	x.fields = indexFields.Read(r)
	return x, r.Close()
}

// Tombstone returns the ID that a takedown records for the plain bytes with an ID. No item has it, and only the group can tell what it stands for.
func (k Keys) Tombstone(plain mesh.ItemID) mesh.ItemID {
	return mesh.ItemID(must(hkdf.Key(sha256.New, []byte(k.generations[0].String()), plain[:], "auditmesh/1/group/tombstone", len(plain))))
}

// MaxPointed is how many indexes a pointer can list.
const MaxPointed = catalog.MaxRecordBytes/len(mesh.ItemID{}) - 1

// Pointers is the kind of record that leads members to a private folder. It lists the items of the newest indexes, newest first,
// since providers may not hold that one yet. Its ID begins with the group's.
var Pointers = catalog.NewRecordKind(122, "indexes of a private folder",
	func(ids []mesh.ItemID, w *wire.Writer) {
		wire.WriteList(w, ids, func(id mesh.ItemID, w *wire.Writer) { w.Fixed(id[:]) })
	},
	func(r *wire.Reader) []mesh.ItemID {
		return wire.ReadList(r, MaxPointed, func(r *wire.Reader) (id mesh.ItemID) {
			r.Fixed(id[:])
			return id
		})
	})

// NewPointerID returns the ID for the pointer of one more folder.
func (k Keys) NewPointerID() (id catalog.RecordID) {
	_, _ = rand.Read(id[:]) // it never fails
	copy(id[:], k.ID[:])
	return id
}
