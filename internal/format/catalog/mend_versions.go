package catalog

import (
	"context"
	"crypto/sha256"
	"io"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// OpenCopy is Open for a store whose changes can all be fetched again, and that nothing else
// uses. The newest change vouches for the others, so while its header does not fit its
// index, it is taken back as if its import had been cut short.
func OpenCopy(dir string) (*Store, error) {
	s := &Store{dir: dir}
	seqs, _ := s.list(indexDir) // Open creates the folder, or says why not
	for _, seq := range slices.Backward(seqs) {
		var index indexHead
		if h, err := s.readHeader(seq); err == nil && s.readHead(indexDir, seq, &index) == nil && index.Root == h.Ref().Root {
			break
		}
		if err := osfile.Remove(s.path(indexDir, seq)); err != nil {
			return nil, err
		}
	}
	return Open(dir)
}

// Empty deletes all that a cache at dir holds, indexes first, so that a crash leaves no version without its files.
func Empty(dir string) error {
	for _, sub := range []string{indexDir, treesDir, changesDir} {
		if err := osfile.RemoveAll(filepath.Join(dir, sub)); err != nil {
			return err
		}
	}
	return nil
}

// MendVersions builds the kept versions again from the stored changes, replaces each
// file that differs, and returns how many did. It costs as much as importing every
// change. Nothing else may use the store meanwhile.
func (s *Store) MendVersions(ctx context.Context) (mended int, err error) {
	kept, err := s.list(indexDir)
	if err != nil || len(kept) == 0 {
		return 0, err
	}
	s.recent = nil // they may have been read from damaged files
	clear(s.lists)
	err = s.withRebuilt(ctx, kept[0], s.Head().Seq, func(built *Store) error {
		needed, err := built.list(indexDir) // with those whose own index is gone
		if err != nil {
			return err
		}
		for _, seq := range needed {
			for _, sub := range []string{treesDir, indexDir} {
				want, err := fileSum(built.path(sub, seq))
				if err != nil {
					return err
				}
				if got, err := fileSum(s.path(sub, seq)); err == nil && got == want {
					continue
				}
				if err := osfile.Rename(built.path(sub, seq), s.path(sub, seq)); err != nil {
					return err
				}
				if err := durable.SyncDir(filepath.Join(s.dir, sub)); err != nil {
					return err
				}
				mended++
			}
		}
		return nil
	})
	return mended, err
}

func fileSum(path string) (sum [sha256.Size]byte, err error) {
	file, err := osfile.Open(path)
	if err != nil {
		return sum, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return [sha256.Size]byte(hash.Sum(nil)), err
}
