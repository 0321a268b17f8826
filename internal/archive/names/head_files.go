package names

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The cache has each head that it needs in the clear, with its whole history, so that reading needs no key.
// The file is named by the newest snapshot's ID, and by whether the head is a draft.
const (
	headSuffix  = ".names"
	draftSuffix = ".draft"
)

func headPath(a *archive.Archive, id mesh.Hash, suffix string) string {
	return filepath.Join(a.Path(CacheDir), id.String()+suffix)
}

func (h *head) path(a *archive.Archive) string {
	if h.draft != nil {
		return headPath(a, h.newest().ID, draftSuffix)
	}
	return headPath(a, h.newest().ID, headSuffix)
}

// firstLine begins the file. By it, import knows a backup of the cache for one that gives the names away.
func firstLine(id mesh.Hash) string { return fmt.Sprintf("open-names-3 %s\n", id) }

// save writes a head to the cache. A draft is written twice, since it is the only copy.
func (h *head) save(a *archive.Archive) error {
	w := &wire.Writer{Buf: []byte(firstLine(h.newest().ID))}
	h.write(w)
	w.Count(len(h.snapshots))
	for i := range h.snapshots {
		w.Bytes(h.text(i))
	}
	if h.draft != nil {
		h.draft.write(w)
		if err := writeChecked(h.path(a)+spareSuffix, w.Buf); err != nil {
			return err
		}
	}
	return writeChecked(h.path(a), w.Buf)
}

// remove deletes a head from the cache.
func (h *head) remove(a *archive.Archive) error {
	return cmp.Or(archive.IgnoreAbsent(os.Remove(h.path(a))), archive.IgnoreAbsent(os.Remove(h.path(a)+spareSuffix)))
}

// loadHead is the inverse of save. It returns nil if the file is absent or damaged.
func loadHead(a *archive.Archive, id mesh.Hash, suffix string) (*head, error) {
	path := headPath(a, id, suffix)
	data, err := readChecked(path)
	if data == nil && err == nil {
		data, err = readChecked(path + spareSuffix)
	}
	if data == nil {
		return nil, err
	}
	r := wire.NewReader(path, data)
	line := string(r.Take(len(firstLine(id))))
	h := readHead(r)
	h.snapshots = readList(r, func() Snapshot {
		s, _, malformed := decodeSnapshot(r.Bytes(r.Left()))
		err = cmp.Or(err, malformed)
		return s
	})
	if suffix == draftSuffix {
		h.draft = readDraft(r)
	}
	if line != firstLine(id) || h.newest().ID != id {
		return nil, fmt.Errorf("%s is not a head of the names that this build reads", path)
	}
	return h, cmp.Or(err, r.Close())
}

// cachedIDs returns the IDs in the names of the cache's files that have a suffix.
func cachedIDs(a *archive.Archive, suffix string) (ids []mesh.ItemID, err error) {
	dir, err := os.Open(a.Path(CacheDir))
	if err != nil {
		return nil, archive.IgnoreAbsent(err)
	}
	defer dir.Close()
	files, err := dir.Readdirnames(0)
	slices.Sort(files)
	for _, file := range files {
		if name, has := strings.CutSuffix(file, suffix); has {
			if id, notID := mesh.ParseItemID(name); notID == nil {
				ids = append(ids, id)
			}
		}
	}
	return ids, err
}

// loadHeads returns the sound heads in the cache that have a suffix.
func loadHeads(a *archive.Archive, suffix string) (heads []*head, err error) {
	ids, err := cachedIDs(a, suffix)
	for _, id := range ids {
		h, err := loadHead(a, mesh.Hash(id), suffix)
		if err != nil {
			return nil, err
		} else if h != nil {
			heads = append(heads, h)
		}
	}
	return heads, err
}

// mendDrafts writes both copies of each draft again from a sound one. It renames a draft that has none, and says so.
func mendDrafts(a *archive.Archive) error {
	ids, err := cachedIDs(a, draftSuffix)
	for _, id := range ids {
		h, err := loadHead(a, mesh.Hash(id), draftSuffix)
		if h != nil && err == nil {
			err = h.save(a)
		} else if path := headPath(a, mesh.Hash(id), draftSuffix); err == nil {
			a.Warn(fmt.Sprintf("the draft %s is damaged; if 'archive snapshots' lacks one of this folder's last commands, repeat that", path))
			err = os.Rename(path, path+damagedSuffix)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// longest returns the first of the heads with the most snapshots, or the zero head.
func longest(heads []*head) *head {
	return slices.MaxFunc(append(slices.Clip(heads), new(head)), func(x, y *head) int { return cmp.Compare(len(x.snapshots), len(y.snapshots)) })
}
