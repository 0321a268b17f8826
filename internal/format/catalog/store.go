package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A store's folders. Each but the last holds one immutable file for a change,
// named by its number, so a store can be copied with hard links.
const (
	changesDir = "changes"
	treesDir   = "trees"
	indexDir   = "index" // written last: a change is committed once its index exists
	tempDir    = "tmp"
)

// Up to keptOpen recently used versions stay loaded, with up to keptProviders between them.
const (
	keptOpen      = 8
	keptProviders = 2 * MaxProviders
)

// Store holds a chain of changes and the versions built from it. It is safe
// for concurrent use, and readers never wait for an import. It needs no closing.
type Store struct {
	dir     string
	head    atomic.Pointer[mesh.CatalogRef]
	genesis atomic.Pointer[mesh.Genesis]
	vouched sync.Map // a set of mesh.CatalogRef; see Import
	writing sync.Mutex
	cache   *cache // nil unless made by OpenCache

	mu     sync.Mutex
	recent []*Version                               // most recently used first
	lists  map[mesh.Hash]weak.Pointer[providerList] // by the root of the providers
}

// Open opens the store in dir, creating an empty one if there is none.
func Open(dir string) (*Store, error) {
	s := &Store{dir: dir}
	for _, sub := range []string{changesDir, treesDir, indexDir, tempDir} {
		if err := durable.MkdirAll(filepath.Join(dir, sub)); err != nil {
			return nil, fmt.Errorf("opening the catalog: %w", err)
		}
	}
	seqs, err := s.list(indexDir)
	if err != nil {
		return nil, err
	}
	var head mesh.CatalogRef
	if len(seqs) > 0 {
		h, err := s.readHeader(seqs[len(seqs)-1])
		if err != nil {
			return nil, err
		}
		head = h.Ref()
	}
	s.head.Store(&head)
	return s, nil
}

// Reopen opens the store's folder again, to see what other processes have written.
// The new store reuses the lists of providers that s has decoded, which take most of the time to load a version.
func (s *Store) Reopen() (*Store, error) {
	fresh, err := Open(s.dir)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	fresh.lists = maps.Clone(s.lists)
	return fresh, nil
}

// Bind ties the store to a mesh. From then on it refuses any chain but the one
// that the genesis pins, and any later charter that would void a promise under
// the mesh's schedule. Auditors and the archive bind before they import.
func (s *Store) Bind(g *mesh.Genesis) error {
	if g.Catalog.Seq <= s.Head().Seq {
		if err := s.Expect(g.Catalog); err != nil {
			return fmt.Errorf("the catalog in %s is not that of mesh %q: %w", s.dir, g.Name, err)
		}
	}
	s.genesis.Store(g)
	return nil
}

// Expect checks that the store holds the change that ref names. If not, it
// returns ErrUnknown or ErrConflict.
func (s *Store) Expect(ref mesh.CatalogRef) error {
	h, err := s.Header(ref.Seq)
	if err == nil && h.Ref() != ref {
		err = fmt.Errorf("%w: change %d has root %s here, not %s", ErrConflict, ref.Seq, h.Ref().Root.Short(), ref.Root.Short())
	}
	return err
}

// Head names the newest change, or is zero in an empty store.
func (s *Store) Head() mesh.CatalogRef { return *s.head.Load() }

// Latest returns the newest version.
func (s *Store) Latest() (*Version, error) { return s.At(s.Head().Seq) }

// At returns the version after change seq, or ErrUnknown or ErrPruned.
func (s *Store) At(seq uint64) (*Version, error) {
	if s.cache != nil {
		return s.cachedAt(seq)
	}
	return s.stored(seq)
}

func (s *Store) stored(seq uint64) (*Version, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.has(seq); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(s.recent, func(v *Version) bool { return v.ref.Seq == seq }); i >= 0 {
		v := s.recent[i]
		copy(s.recent[1:], s.recent[:i])
		s.recent[0] = v
		return v, nil
	}
	v, err := s.load(seq)
	if err != nil {
		return nil, fmt.Errorf("catalog version %d in %s: %w", seq, s.dir, err)
	}
	kept := min(keptOpen, keptProviders/max(len(v.Providers()), 1))
	s.recent = append([]*Version{v}, s.recent[:min(len(s.recent), kept-1)]...)
	return v, nil
}

// Header returns the header of change seq. Headers are never pruned.
func (s *Store) Header(seq uint64) (*Header, error) {
	if err := s.has(seq); err != nil {
		return nil, err
	}
	return s.readHeader(seq)
}

// Charter returns the charter after change seq, even if that version is pruned,
// and the number of the change that set it.
func (s *Store) Charter(seq uint64) (_ *mesh.Charter, since uint64, err error) {
	seq = s.charterChange(seq)
	for ; ; seq-- {
		h, err := s.Header(seq)
		if err != nil {
			return nil, 0, err
		}
		if h.CharterBytes > 0 {
			charter, err := s.readCharter(seq, h.Charter)
			return charter, seq, err
		}
	}
}

// charterChange returns the change that set the charter after change seq, if that version's index or the newest tells. Otherwise it returns seq.
func (s *Store) charterChange(seq uint64) uint64 {
	if s.has(seq) != nil {
		return seq
	}
	for _, version := range []uint64{seq, s.Head().Seq} {
		var index indexHead
		if s.readHead(indexDir, version, &index) == nil && index.CharterSeq <= seq && s.Expect(mesh.CatalogRef{Seq: version, Root: index.Root}) == nil {
			return index.CharterSeq
		}
	}
	return seq
}

// ChangeFile returns the path of change seq, in the form that Import reads.
// Changes are never pruned, since a new auditor starts from the first.
func (s *Store) ChangeFile(seq uint64) (string, error) { return s.path(changesDir, seq), s.has(seq) }

// TreeFile returns the path of the file that Remote reads for change seq. Its
// bytes are the same in every store. It is gone once its generation is pruned.
func (s *Store) TreeFile(seq uint64) (string, error) { return s.path(treesDir, seq), s.has(seq) }

// Prune deletes the generations that hold only versions older than keep.
// Those versions must no longer be in use.
func (s *Store) Prune(keep uint64) error {
	unlock, err := s.lock()
	if err != nil {
		return err
	}
	defer unlock()
	var oldest treeHead
	err = s.readHead(treesDir, min(keep, s.Head().Seq), &oldest)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // pruned already
	}
	if err != nil {
		return err
	}
	return s.remove(0, oldest.Base)
}

// remove deletes the versions from first to before limit, which are whole
// generations. It goes newest first, so that a crash leaves only whole versions.
func (s *Store) remove(first, limit uint64) error {
	doomed := func(seq uint64) bool { return first <= seq && seq < limit }
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.recent = slices.DeleteFunc(s.recent, func(v *Version) bool { return doomed(v.ref.Seq) })
	}()
	for _, sub := range []string{indexDir, treesDir} {
		seqs, err := s.list(sub)
		for _, seq := range slices.Backward(seqs) {
			if doomed(seq) && err == nil {
				err = osfile.Remove(s.path(sub, seq))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) has(seq uint64) error {
	if head := s.Head().Seq; seq == 0 || seq > head {
		return fmt.Errorf("%w: change %d was asked for, and the newest here is %d", ErrUnknown, seq, head)
	}
	return nil
}

func (s *Store) path(sub string, seq uint64) string {
	return filepath.Join(s.dir, sub, strconv.FormatUint(seq, 10))
}

// list returns the numbers of the files in a folder, rising.
func (s *Store) list(sub string) (seqs []uint64, err error) {
	dir, err := os.Open(filepath.Join(s.dir, sub))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		if seq, err := strconv.ParseUint(name, 10, 64); err == nil {
			seqs = append(seqs, seq)
		}
	}
	slices.Sort(seqs)
	return seqs, err
}
