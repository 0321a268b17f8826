// Package unconfirmed keeps two things in an archive's folder: the items that it has imported and
// not yet seen stored, and the layouts through which it has read an item.
//
// Any key that may store can list a layout, and auditors test only shards. So the folder that has
// an item's original takes no layout on the catalog's word.
package unconfirmed

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

const (
	dir    = "unconfirmed"
	suffix = ".items"
	// perList bounds the items in one file, and so in memory.
	perList = 1 << 18
	idSize  = len(mesh.ItemID{})
)

// A list is one file: a head, and then the items' IDs.
type list struct {
	head
	items []mesh.ItemID
}

// A head says that a list's first items were stored in some version. They stay until no rival can take that one's place.
type head struct {
	Stored uint64
	In     mesh.CatalogRef
}

func (l list) save(path string) error {
	if len(l.items) == 0 {
		return archive.IgnoreAbsent(os.Remove(path))
	}
	data, err := binary.Append(nil, binary.BigEndian, l.head)
	if err != nil {
		return err
	}
	for _, id := range l.items {
		data = append(data, id[:]...)
	}
	return durable.WriteFile(path, data)
}

func load(path string) (l list, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return l, err
	}
	n, err := binary.Decode(data, binary.BigEndian, &l.head)
	if err != nil || (len(data)-n)%idSize != 0 || l.Stored > uint64((len(data)-n)/idSize) {
		return l, fmt.Errorf("%s is damaged; delete it, and restore the latest imports once before you delete their originals", path)
	}
	for id := range slices.Chunk(data[n:], idSize) {
		l.items = append(l.items, mesh.ItemID(id))
	}
	return l, nil
}

// An Import collects the items of the files that one import has read.
type Import struct{ items []mesh.ItemID }

// Add takes an item. It is on disk after the next Save at the latest.
func (im *Import) Add(a *archive.Archive, id mesh.ItemID) error {
	if im.items = append(im.items, id); len(im.items) < perList {
		return nil
	}
	return im.Save(a)
}

// Save writes the items that were added since the last call.
func (im *Import) Save(a *archive.Archive) error {
	if len(im.items) == 0 {
		return nil
	}
	if err := durable.MkdirAll(a.Path(dir)); err != nil {
		return err
	}
	slices.SortFunc(im.items, func(x, y mesh.ItemID) int { return bytes.Compare(x[:], y[:]) })
	l := list{items: slices.Compact(im.items)}
	im.items = nil
	return l.save(a.Path(filepath.Join(dir, rand.Text()+suffix)))
}

// Lists names the imports that were unconfirmed at one moment.
type Lists []string

// Open returns the imports that are unconfirmed now.
func Open(a *archive.Archive) (lists Lists, _ error) {
	files, err := os.ReadDir(a.Path(dir))
	for _, file := range files {
		if filepath.Ext(file.Name()) == suffix {
			lists = append(lists, filepath.Join(dir, file.Name()))
		}
	}
	return lists, archive.IgnoreAbsent(err)
}

// Sift shows check the unconfirmed items, some at a time, until it returns an error. Those that it finds stored in the
// archive's version are not shown again, unless that version loses a race. Commands may sift side by side.
func (lists Lists) Sift(a *archive.Archive, check func([]mesh.ItemID) (stored map[mesh.ItemID]bool, err error)) error {
	for _, name := range lists {
		if err := siftList(a, a.Path(name), check); err != nil {
			return err
		}
	}
	return nil
}

func siftList(a *archive.Archive, path string, check func([]mesh.ItemID) (map[mesh.ItemID]bool, error)) error {
	l, err := load(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	was := l.head
	if l.Stored > 0 && a.IsFinal(l.In) {
		l = list{items: l.items[l.Stored:]}
	} else if l.Stored > 0 && a.Store.Expect(l.In) != nil {
		l.head = head{}
	}
	var stored map[mesh.ItemID]bool
	if open := l.items[l.Stored:]; len(open) > 0 {
		stored, err = check(open)
	}
	for i := l.Stored; i < uint64(len(l.items)); i++ {
		if stored[l.items[i]] {
			l.items[l.Stored], l.items[i] = l.items[i], l.items[l.Stored]
			l.head = head{l.Stored + 1, a.Version.Ref()}
		}
	}
	if l.head == was && len(stored) == 0 {
		return err
	}
	if unsaved := l.save(path); unsaved != nil {
		return unsaved
	}
	return err
}
