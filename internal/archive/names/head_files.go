package names

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The cache has each head that it needs in the clear, with its history (see history_files.go), so that reading needs no key.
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

// A file in wholeFormat has all of its history, and one in sharedFormat leaves some to segments. Earlier releases read only the first.
const (
	wholeFormat  = 3
	sharedFormat = 4
)

// firstLine begins the file. By it, import knows a backup of the cache for one that gives the names away.
func firstLine(format int, id mesh.Hash) string { return fmt.Sprintf("open-names-%d %s\n", format, id) }

// save writes a head to the cache, after its segments. A draft is written twice, since it is the only copy.
func (h *head) save(a *archive.Archive) error {
	w, before := &wire.Writer{Buf: []byte(firstLine(wholeFormat, h.newest().ID))}, 0
	if h.inSegments() > 0 && a.Version != nil && a.Version.Charter().Rules().SharesHistory {
		if err := h.saveSegments(a); err != nil {
			return err
		}
		before = h.inSegments()
		w.Buf = []byte(firstLine(sharedFormat, h.newest().ID))
		w.Uint(uint64(before))
	}
	h.write(w)
	h.writeTexts(w, before, len(h.snapshots))
	if h.draft == nil {
		return writeChecked(h.path(a), w.Buf)
	}
	h.draft.write(w)
	return writeTwice(h.path(a), w.Buf)
}

// remove deletes a head from the cache.
func (h *head) remove(a *archive.Archive) error { return removeBoth(h.path(a)) }

// loadHead is the inverse of save. It returns nil if the file is absent or damaged, or if some of its history is.
func loadHead(a *archive.Archive, id mesh.Hash, suffix string) (*head, error) {
	path := headPath(a, id, suffix)
	data, err := readEither(path)
	if data == nil {
		return nil, err
	}
	r := wire.NewReader(path, data)
	var end historyEnd
	switch string(r.Take(len(firstLine(wholeFormat, id)))) {
	case firstLine(wholeFormat, id):
	case firstLine(sharedFormat, id):
		end.before = int(r.UintUpTo(math.MaxInt32))
	default:
		return nil, fmt.Errorf("%s is not a head of the names that this build reads", path)
	}
	h := readHead(r)
	end.texts = readSnapshotTexts(r)
	if suffix == draftSuffix {
		h.draft = readDraft(r)
		h.top, h.draft.topBefore = slices.Clone(h.top), slices.Clone(h.draft.topBefore) // so that the rest of the file is not kept
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	if h.snapshots, err = loadHistory(a, id, end); err != nil {
		return nil, fmt.Errorf("the history of %s: %w", path, err)
	} else if h.isEmpty() && id != (mesh.Hash{}) {
		return nil, nil
	}
	return h, nil
}

// cachedFiles returns the names of the cache's files, in no order.
func cachedFiles(a *archive.Archive) ([]string, error) {
	dir, err := os.Open(a.Path(CacheDir))
	if err != nil {
		return nil, archive.IgnoreAbsent(err)
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

// cutID splits the name of a file of the cache.
func cutID(name string) (id mesh.ItemID, suffix string, found bool) {
	digits := min(len(name), 2*len(id))
	id, notID := mesh.ParseItemID(name[:digits])
	return id, name[digits:], notID == nil
}

// cachedIDs returns in order the IDs in the names of the cache's files that have a suffix.
func cachedIDs(a *archive.Archive, suffix string) ([]mesh.ItemID, error) {
	files, err := cachedFiles(a)
	return idsIn(files, suffix), err
}

// idsIn is cachedIDs for a list of the files, which takes long to make.
func idsIn(files []string, suffix string) (ids []mesh.ItemID) {
	for _, name := range files {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		if id, rest, found := cutID(name); found && rest == suffix {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, catalog.CompareIDs)
	return ids
}

// loadHeads returns the sound heads in the cache that have a suffix.
func loadHeads(a *archive.Archive, suffix string) ([]*head, error) {
	files, err := cachedFiles(a)
	if err != nil {
		return nil, err
	}
	return loadHeadsIn(a, files, suffix)
}

// loadHeadsIn is loadHeads for a list of the files.
func loadHeadsIn(a *archive.Archive, files []string, suffix string) (heads []*head, _ error) {
	for _, id := range idsIn(files, suffix) {
		h, err := loadHead(a, mesh.Hash(id), suffix)
		if err != nil {
			return nil, err
		} else if h != nil {
			heads = append(heads, h)
		}
	}
	return heads, nil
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
