package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

// CacheDir has the archive's copy of the packs, each named by its ID, and of the heads; see head_files.go.
// It has the only copy of a draft, so a file is deleted only once no head needs it; see tidy.
const CacheDir = "names"

const (
	spareSuffix   = ".spare"
	damagedSuffix = ".damaged"
)

// Cached returns the packs in the cache by their IDs.
func Cached(a *archive.Archive) (map[mesh.ItemID]string, error) {
	ids, err := cachedIDs(a, "")
	paths := map[mesh.ItemID]string{}
	for _, id := range ids {
		paths[id] = cachePath(a, id)
	}
	return paths, err
}

func cachePath(a *archive.Archive, id mesh.ItemID) string {
	return filepath.Join(a.Path(CacheDir), id.String())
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

// writeTwice is writeChecked for a file that has a spare.
func writeTwice(path string, data []byte) error {
	if err := writeChecked(path+spareSuffix, data); err != nil {
		return err
	}
	return writeChecked(path, data)
}

// readEither is readChecked, which turns to the file's spare.
func readEither(path string) ([]byte, error) {
	data, err := readChecked(path)
	if data == nil && err == nil {
		return readChecked(path + spareSuffix)
	}
	return data, err
}

func removeBoth(path string) error {
	return cmp.Or(archive.IgnoreAbsent(os.Remove(path)), archive.IgnoreAbsent(os.Remove(path+spareSuffix)))
}

// logReader returns a reader of a log in the cache. A log may have very many packs.
func logReader(a *archive.Archive, packs nametree.Packs) func(into []byte, offset uint64) error {
	starts := make([]uint64, len(packs)+1)
	for i, p := range packs {
		starts[i+1] = starts[i] + p.Size
	}
	return func(into []byte, offset uint64) error {
		first, _ := slices.BinarySearch(starts[1:], offset+1)
		return packs[first:].Reader(func(p nametree.Pack, into []byte, offset uint64) error { return readPack(a, p, into, offset) })(into, offset-starts[first])
	}
}

func readPack(a *archive.Archive, p nametree.Pack, into []byte, offset uint64) error {
	file, err := os.Open(cachePath(a, p.ID))
	if errors.Is(err, fs.ErrNotExist) {
		file, err = os.Open(cachePath(a, p.ID) + damagedSuffix) // most of its nodes may be sound
	}
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(into, int64(offset))
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: their pack %s is missing or cut short", nametree.ErrDamaged, p.ID)
	}
	return err
}

// withAdvice says what to do, if an error comes from a pack that is missing or damaged.
func withAdvice(err error) error {
	if errors.Is(err, nametree.ErrDamaged) && !errors.Is(err, errRecoverAdvice) {
		return fmt.Errorf("%w; %w", err, errRecoverAdvice)
	}
	return err
}

var errRecoverAdvice = errors.New("'auditmesh archive recover' fetches them again once a provider serves them; only if they are lost for good, 'archive import --anew' goes on without them")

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
			err = archive.IgnoreAbsent(err) // another command may have tidied it away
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
