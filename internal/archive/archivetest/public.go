package archivetest

import (
	"os"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ReadPublic reads the published names as a stranger would: from the catalog and the providers' disks.
// It also returns the bytes of their items.
func (f *Fixture) ReadPublic() (paths []string, items []byte) {
	held := func(id mesh.ItemID) []byte {
		data := must(os.ReadFile(f.CopyPath(f.Item(id).Holders[0].Provider, id)))
		items = append(items, data...)
		return data
	}
	id := must(publication.Seen(f.Version))
	if id == (mesh.ItemID{}) {
		return nil, nil
	}
	head := must(nametree.DecodePublicHead(held(id)))
	read := head.Packs.Reader(func(p nametree.Pack, into []byte, offset uint64) error { copy(into, held(p.ID)[offset:]); return nil })
	check(f.T, nametree.Tree{Root: head.Root, Read: read, Cache: new(nametree.Cache)}.List("", "", "", func(path string, value []byte) error {
		paths = append(paths, path+"="+string(held(must(nametree.DecodePublicFile(value)).ID)))
		return nil
	}))
	return paths, items
}
