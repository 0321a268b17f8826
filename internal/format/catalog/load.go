package catalog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/catalog/holdings"
	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// load reads a version from disk. The caller holds s.mu.
func (s *Store) load(seq uint64) (*Version, error) {
	header, err := s.readHeader(seq)
	if err != nil {
		return nil, err
	}
	v := &Version{ref: header.Ref(), header: *header}
	if err := s.readHead(indexDir, seq, &v.index); errors.Is(err, fs.ErrNotExist) {
		return nil, ErrPruned
	} else if err != nil {
		return nil, err
	}
	if err := s.readHead(treesDir, seq, &v.tree); errors.Is(err, fs.ErrNotExist) {
		return nil, s.lacks(seq, treesDir, seq)
	} else if err != nil {
		return nil, err
	}
	for earlier := seq - 1; earlier > 0 && earlier >= v.tree.Base; earlier-- {
		for _, sub := range []string{treesDir, indexDir} {
			if !exists(s.path(sub, earlier)) {
				return nil, s.lacks(seq, sub, earlier)
			}
		}
	}
	if v.tree.root() != v.ref.Root || v.index.Root != v.ref.Root {
		return nil, fmt.Errorf("%w: the version's files belong to different chains", ErrDamaged)
	}
	s.share(v)
	if v.charter == nil {
		v.charter, err = s.readCharter(v.index.CharterSeq, header.Charter)
	}
	if err == nil {
		v.providers, err = s.providersOf(v)
	}
	if err == nil {
		v.directory, err = holdings.LoadDirectory(v.indexes, v.index.Directory, s.lastDirectory())
	}
	return v, err
}

// lastDirectory returns the directory of the version that was used last, or an empty one.
func (s *Store) lastDirectory() holdings.Directory {
	if len(s.recent) == 0 {
		return holdings.Directory{}
	}
	return s.recent[0].directory
}

// lacks returns the error for version seq, a file of whose generation is absent.
// Pruning deletes a version's index before any such file, so otherwise it is damage.
func (s *Store) lacks(seq uint64, sub string, file uint64) error {
	if !exists(s.path(indexDir, seq)) {
		return ErrPruned
	}
	return fmt.Errorf("%w: %s is missing", ErrDamaged, s.path(sub, file))
}

// share gives v whatever it has in common with versions already loaded.
func (s *Store) share(v *Version) {
	for _, other := range s.recent {
		if other.tree.Base == v.tree.Base {
			v.trees, v.indexes = other.trees, other.indexes
		}
		if other.header.Charter == v.header.Charter {
			v.charter = other.charter
		}
	}
	if v.trees == nil {
		v.trees, v.indexes = s.mapped(treesDir, v.tree.Base), s.mapped(indexDir, v.tree.Base)
	}
}

func (s *Store) mapped(sub string, base uint64) *pack.Mapped {
	return pack.NewMapped(func(number int) string { return s.path(sub, base+uint64(number)) })
}

func (s *Store) readHead(sub string, seq uint64, head any) error {
	f, err := osfile.Open(s.path(sub, seq))
	if err != nil {
		return err
	}
	defer f.Close()
	return readPackHead(f, head)
}

// openChange returns a stored change, positioned at its body.
func (s *Store) openChange(seq uint64) (*os.File, *Header, error) {
	f, err := osfile.Open(s.path(changesDir, seq))
	// Only a change that has just been displaced may be absent.
	if errors.Is(err, fs.ErrNotExist) && (s.head.Load() == nil || s.has(seq) == nil) {
		if s.wasDisplaced(seq) {
			return nil, nil, fmt.Errorf("%w: %w", ErrDisplaced, err)
		}
		err = damaged(err)
	}
	if err != nil {
		return nil, nil, err
	}
	h, err := ReadHeader(f)
	if err == nil && h.Seq != seq {
		err = fmt.Errorf("it holds change %d", h.Seq)
	}
	if err != nil {
		f.Close()
		return nil, nil, fmt.Errorf("%s: %w", f.Name(), damaged(err))
	}
	return f, h, nil
}

// wasDisplaced reports whether a change was absent because another process had set it aside.
// That process removes its index and all later changes first, and may since have stored the rival.
func (s *Store) wasDisplaced(seq uint64) bool {
	aside, _ := fs.Glob(os.DirFS(filepath.Join(s.dir, rivalsDir)), fmt.Sprintf("%d-*", seq)) // the pattern is valid
	isGone := !exists(s.path(indexDir, seq)) && !exists(s.path(changesDir, seq+1))
	return len(aside) > 0 && (isGone || exists(s.path(changesDir, seq)))
}

func (s *Store) readHeader(seq uint64) (*Header, error) {
	f, h, err := s.openChange(seq)
	if err != nil {
		return nil, err
	}
	return h, f.Close()
}

func (s *Store) readCharter(seq uint64, want mesh.Hash) (*mesh.Charter, error) {
	f, h, err := s.openChange(seq)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, int64(h.CharterBytes)))
	if err != nil {
		return nil, err
	}
	charter, err := mesh.DecodeCharter(data)
	if errors.Is(err, wire.ErrTooNew) && mesh.Sum("charter", data) == want { // a later release stored it, and it is intact
		return nil, err
	}
	if err != nil || charter.Hash() != want {
		return nil, fmt.Errorf("%w: %s does not hold the charter", ErrDamaged, f.Name())
	}
	return charter, nil
}
