package names

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

// CacheDir is the archive's copy of the items that hold its names, each named by its ID. A head
// is there in the clear too, so reading needs no key. No file in it ever changes.
//
// Until providers hold an item, this is its only copy. So a file is deleted only
// once a signed snapshot has all that was in it; see tidy.
const CacheDir = "names"

const (
	openHeadSuffix = ".head"
	spareSuffix    = ".spare"
	damagedSuffix  = ".damaged"
)

func cachePath(a *archive.Archive, id mesh.ItemID) string {
	return filepath.Join(a.Path(CacheDir), id.String())
}

// Cached returns the files of the cache by their items.
func Cached(a *archive.Archive) (map[mesh.ItemID]string, error) {
	entries, err := os.ReadDir(a.Path(CacheDir))
	paths := map[mesh.ItemID]string{}
	for _, entry := range entries {
		if id, notID := mesh.ParseItemID(entry.Name()); notID == nil {
			paths[id] = cachePath(a, id)
		}
	}
	return paths, archive.IgnoreAbsent(err)
}

func isCached(a *archive.Archive, p nametree.Pack) bool {
	info, err := os.Stat(cachePath(a, p.ID))
	return err == nil && uint64(info.Size()) == p.Size
}

// readCached returns the bytes of an item in the cache, and fails unless they are sound.
func readCached(a *archive.Archive, id mesh.ItemID) ([]byte, error) {
	data, err := os.ReadFile(cachePath(a, id))
	if err == nil && content.ID(data) != id {
		err = fmt.Errorf("%w: %s has the wrong hash", nametree.ErrDamaged, cachePath(a, id))
	}
	return data, err
}

// isComplete reports whether the cache has all the items of a head.
func isComplete(a *archive.Archive, h *head) bool { return allCached(a, h.items()) }

func allCached(a *archive.Archive, items nametree.Packs) bool {
	return !slices.ContainsFunc(items, func(p nametree.Pack) bool { return !isCached(a, p) })
}

var errCacheWrite = errors.New("cannot write to the archive's folder")

func writePrivate(path string, data []byte) error {
	err := durable.MkdirAll(filepath.Dir(path))
	if err == nil {
		err = durable.Replace(path, 0o600, func(f *os.File) error { _, err := f.Write(data); return err })
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errCacheWrite, err)
	}
	return nil
}

func cacheItem(a *archive.Archive, data []byte) (nametree.Pack, error) {
	p := nametree.Pack{ID: content.ID(data), Size: uint64(len(data))}
	return p, writePrivate(cachePath(a, p.ID), data)
}

// cacheNewItem is cacheItem for an item that no provider holds yet. It also writes a spare, since one flipped bit spoils a whole node.
func cacheNewItem(a *archive.Archive, data []byte) (nametree.Pack, error) {
	p, err := cacheItem(a, data)
	if err != nil {
		return p, err
	}
	return p, writePrivate(cachePath(a, p.ID)+spareSuffix, data)
}

// writeChecked stores a small file that begins with the hash of the rest.
func writeChecked(path string, data []byte) error {
	sum := content.ID(data)
	return writePrivate(path, slices.Concat(sum[:], data))
}

// readChecked is the inverse of writeChecked. It returns nil if the file is absent or damaged.
func readChecked(path string) ([]byte, error) {
	const n = len(mesh.ItemID{})
	data, err := os.ReadFile(path)
	if err != nil || len(data) < n || content.ID(data[n:]) != mesh.ItemID(data) {
		return nil, archive.IgnoreAbsent(err)
	}
	return data[n:], nil
}

func cacheHead(a *archive.Archive, h *head) error {
	return writeHead(cachePath(a, h.item.ID)+openHeadSuffix, h)
}

// writeHead stores a head in the clear.
func writeHead(path string, h *head) error {
	return writeChecked(path, append(binary.BigEndian.AppendUint64(nil, h.item.Size), h.encode()...))
}

// readHead is the inverse of writeHead. It returns nil if the file is absent or damaged.
func readHead(path string, id mesh.ItemID) (*head, error) {
	data, err := readChecked(path)
	if len(data) < 8 {
		return nil, err
	}
	h, err := decodeHead(nametree.Pack{ID: id, Size: binary.BigEndian.Uint64(data)}, data[8:])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return h, nil
}

// cachedHeads returns the sound heads in the cache, the one with the longest history first.
func cachedHeads(a *archive.Archive) (heads []*head, err error) {
	entries, err := os.ReadDir(a.Path(CacheDir))
	if err != nil {
		return nil, archive.IgnoreAbsent(err)
	}
	for _, entry := range entries {
		name, isHead := strings.CutSuffix(entry.Name(), openHeadSuffix)
		id, notID := mesh.ParseItemID(name)
		if !isHead || notID != nil {
			continue
		}
		if h, err := readHead(cachePath(a, id)+openHeadSuffix, id); err != nil {
			return nil, err
		} else if h != nil {
			heads = append(heads, h)
		}
	}
	slices.SortStableFunc(heads, func(x, y *head) int {
		return cmp.Or(cmp.Compare(y.number, x.number), cmp.Compare(y.revision, x.revision))
	})
	return heads, nil
}

// cachedLog returns a reader of a log in the cache, and what closes it. It opens the packs
// that are not full at once, since the next edit may replace and delete them.
func cachedLog(a *archive.Archive, packs nametree.Packs) (read func(into []byte, offset uint64) error, closeLog func()) {
	open := func(p nametree.Pack) (*os.File, error) {
		file, err := os.Open(cachePath(a, p.ID))
		if errors.Is(err, fs.ErrNotExist) {
			if file, absent := os.Open(cachePath(a, p.ID) + damagedSuffix); absent == nil {
				return file, nil // most of its nodes may be sound
			}
		}
		return file, err
	}
	held := map[mesh.ItemID]*os.File{}
	for _, p := range packs {
		if p.Size < nametree.PackSize {
			held[p.ID], _ = open(p) // a read meets the error again
		}
	}
	read = packs.Reader(func(p nametree.Pack, into []byte, offset uint64) (err error) {
		file := held[p.ID]
		if file == nil {
			if file, err = open(p); err == nil {
				defer file.Close()
			}
		}
		if err == nil {
			_, err = file.ReadAt(into, int64(offset))
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: %s is missing or cut short", nametree.ErrDamaged, cachePath(a, p.ID))
		}
		return err
	})
	return read, func() {
		for _, file := range held {
			file.Close()
		}
	}
}

// withAdvice says what to do, if an error comes from damage to the cache.
func withAdvice(err error) error {
	if errors.Is(err, nametree.ErrDamaged) && !errors.Is(err, errRecoverAdvice) {
		return fmt.Errorf("%w; %w", err, errRecoverAdvice)
	}
	return err
}

var errRecoverAdvice = errors.New("'auditmesh archive recover' fetches them again")

// mendCache hashes every item in the cache. Of an item and its spare, a sound one replaces
// a damaged one. An item with neither is renamed, so that it is fetched again.
func mendCache(ctx context.Context, a *archive.Archive) error {
	paths, err := Cached(a)
	if err != nil {
		return err
	}
	for id, path := range paths {
		data, err := os.ReadFile(path)
		spare, errSpare := os.ReadFile(path + spareSuffix)
		switch sound, soundSpare := content.ID(data) == id, content.ID(spare) == id; {
		case err != nil && !oserr.Is(err, syscall.EIO):
		case !sound && soundSpare:
			err = writePrivate(path, spare)
		case !sound:
			err = os.Rename(path, path+damagedSuffix)
		case !soundSpare && errSpare == nil:
			err = writePrivate(path+spareSuffix, data)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// tidy deletes the files that no head needs, and the heads that the signed one includes and the catalog
// no longer lists. The caller holds the names' lock. A failure costs only space, so it is not reported.
func tidy(a *archive.Archive) {
	s, err := load(a)
	if err != nil {
		return
	}
	defer s.close()
	if s.current != s.signed || len(s.unread) > 0 {
		return
	}
	_ = os.Remove(partialPath(a))
	needed := map[mesh.ItemID]bool{}
	for _, h := range s.heads {
		if included, _ := s.includes(h.key()); included && !s.lists(h) {
			_ = os.Remove(cachePath(a, h.item.ID) + openHeadSuffix)
			continue
		}
		for _, p := range h.items() {
			needed[p.ID] = true
		}
	}
	paths, _ := Cached(a)
	for id, path := range paths {
		if !needed[id] || Holders(a, id) > 0 {
			_ = os.Remove(path + spareSuffix)
		}
		if needed[id] {
			path += damagedSuffix // it has been fetched again
		}
		_ = os.Remove(path)
	}
	durable.RemoveStale(a.Path(CacheDir), ".*", 0) // left by a command that was killed
}
