package names

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// ErrUnreadNames means that the mesh has names of which the folder knows nothing, as when its key does not open them.
var ErrUnreadNames = errors.New("cannot be read")

// ErrMissingPack means that the folder has the whole history, but not all of its log. Only the paths in that pack cannot be read.
var ErrMissingPack = errors.New("a pack of the names is missing")

// IsUnread reports whether an error means that some names could not be read. What the reader
// did get is true but may be incomplete, so it never shows that an item has no name.
func IsUnread(err error) bool {
	return errors.Is(err, ErrUnreadNames) || errors.Is(err, ErrMissingPack)
}

// loadOpened is load, which opens the catalog's head if the folder has not, and takes the packs that changes carry. It needs no provider.
func loadOpened(a *archive.Archive) (*state, error) {
	s, err := load(a)
	if err == nil && s.isUnread() {
		s, err = s.open()
	}
	if err != nil {
		return nil, err
	}
	if _, err := takeCarried(a, s.absent(s.signed().packs())); err != nil {
		return nil, err
	}
	return s, nil
}

// absent is lacked, which goes only by the names of the files. That is several times quicker, and misses a pack that is cut short.
func (s *state) absent(packs nametree.Packs) nametree.Packs {
	has := make(map[string]bool, len(s.files))
	for _, name := range s.files {
		has[name] = true
	}
	var name []byte
	return slices.DeleteFunc(packs, func(p nametree.Pack) bool {
		name = hex.AppendEncode(name[:0], p.ID[:])
		return has[string(name)]
	})
}

// takeCarried writes to the cache those of some packs that changes carry, and returns the others.
func takeCarried(a *archive.Archive, packs nametree.Packs) (others nametree.Packs, _ error) {
	for _, p := range packs {
		data, err := readCarried(a, p.ID)
		if data == nil {
			others = append(others, p)
		} else if err == nil {
			_, err = cacheItem(a, data)
		}
		if err != nil {
			return nil, err
		}
	}
	return others, nil
}

func (s *state) open() (*state, error) {
	a := s.archive
	if err := a.HoldNewest(); err != nil {
		return nil, err
	}
	h, err := openHead(a, s.base)
	if errors.Is(err, sealed.ErrNotOurs) {
		return nil, WrongKeyError(a)
	} else if err != nil {
		return nil, fmt.Errorf("the names in the catalog %w: %w", ErrUnreadNames, err)
	}
	if s.base.isEmpty() {
		err = noteUnconverted(a, h)
	}
	if err := cmp.Or(err, h.save(a)); err != nil {
		return nil, fmt.Errorf("the names in the catalog %w: %w", ErrUnreadNames, err)
	}
	return loadAt(a, a.Version)
}

func lacked(a *archive.Archive, packs nametree.Packs) nametree.Packs {
	return slices.DeleteFunc(slices.Clone(packs), func(p nametree.Pack) bool { return isCached(a, p) })
}

// Fetch brings into the folder the names that the catalog has and it lacks. It returns ErrUnreadNames or ErrMissingPack
// if it cannot get them all. It needs the key only for a head that the folder has not opened. The caller holds the names' lock.
func Fetch(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	return fetchNames(ctx, a, fetcher, func(f *fetching, old *oldNames) error { return f.old(ctx, old) })
}

func fetchNames(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher, fetchOld func(*fetching, *oldNames) error) error {
	if err := a.HoldNewest(); err != nil { // another command may have signed since the folder was read
		return err
	}
	s, err := loadOpened(a)
	if err != nil {
		return err
	}
	reader, err := transfer.NewReader(a, fetcher, nil)
	if err != nil {
		return err
	}
	f := &fetching{archive: a, reader: reader}
	if s.old != nil {
		return fetchOld(f, s.old)
	}
	missing, err := takeCarried(a, lacked(a, s.base.packs()))
	if err != nil {
		return err
	}
	return f.packs(ctx, slices.DeleteFunc(missing, func(p nametree.Pack) bool {
		_, listed, err := a.Version.Item(p.ID)
		return !listed && err == nil // it was lost, and the user has dropped it
	}))
}

// CatchUp is Fetch for a caller that does not hold the lock. It signs nothing, and returns ErrStale if the folder may lack names.
// A missing pack is only a warning, since whatever needs it says so.
func CatchUp(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	err := fetchNames(ctx, a, fetcher, func(f *fetching, old *oldNames) error { return f.oldWithLock(ctx, old) })
	switch {
	case err == nil || ctx.Err() != nil || errors.Is(err, errCacheWrite):
		return cmp.Or(ctx.Err(), err)
	case errors.Is(err, ErrMissingPack) && !errors.Is(err, ErrUnreadNames):
		a.Warn(err.Error())
		return nil
	}
	return fmt.Errorf("%w: the mesh has names that it may lack: %w", deliver.ErrStale, err)
}

// CatchUpAndMend is CatchUp for a caller that is about to copy the cache. It first hashes every pack, so that a damaged one is fetched again.
func CatchUpAndMend(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	if err := mendCache(ctx, a); err != nil {
		return err
	}
	return CatchUp(ctx, a, fetcher)
}

// Recover checks the cache, fetches all that it lacks, and makes the displaced drafts again. It signs nothing. The caller holds the names' lock.
func Recover(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	if err := cmp.Or(mendCache(ctx, a), mendSegments(a), mendDrafts(a), forgetConversion(a)); err != nil {
		return err
	}
	missing := Fetch(ctx, a, fetcher)
	if missing != nil && !errors.Is(missing, ErrMissingPack) {
		return missing
	}
	s, err := load(a)
	if err == nil {
		_, err = s.redoDisplaced(ctx, nil)
	}
	return cmp.Or(err, missing)
}

// WrongKeyError says that the key which is loaded does not open the names in the mesh.
func WrongKeyError(a *archive.Archive) error {
	current := a.Version.Charter().Archive
	why := fmt.Sprintf("the archive's current key has the public half %x", current)
	if a.Secret.Public().Sign == current {
		why = "another archive stored them, and this one has not run 'archive place' with names of its own since"
	}
	return fmt.Errorf("%s does not open the names that the mesh holds, so they %w; %s", a.KeyPath, ErrUnreadNames, why)
}

// LoadAnyKey is Archive.LoadKey for reading names. A retired key reads those that it encrypted.
func LoadAnyKey(a *archive.Archive) (err error) {
	if a.ReadsAsRoot {
		return a.ActAsRoot()
	}
	if a.Secret = nil; a.LoadKey() == nil { // it finds the former key, if the change that brought a new one has been set aside
		return nil
	}
	if a.Secret, err = keys.Load(a.KeyPath); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the names need the archive's key; put it at %s, or give it to 'archive recover' with --archive-secret, or the recovery phrase with --phrase-file", a.KeyPath)
	}
	return err
}

// A fetching is one call of Fetch.
type fetching struct {
	archive *archive.Archive
	reader  *transfer.Reader
}

// item returns the bytes of an item, from the cache or from the mesh.
func (f *fetching) item(ctx context.Context, id mesh.ItemID) ([]byte, error) {
	if data, err := readCached(f.archive, id); err == nil {
		return data, nil
	}
	if data, err := readOldInline(f.archive.Version, id); data != nil || err != nil {
		return data, err
	}
	if Holders(f.archive, id) == 0 {
		return nil, errors.New("no provider holds it; 'archive place' in a folder that has it stores it")
	}
	return f.reader.Whole(ctx, id)
}

// packs fetches some packs. The failure of one stops none of the others.
func (f *fetching) packs(ctx context.Context, packs nametree.Packs) error {
	if len(packs) == 0 {
		return nil
	}
	f.archive.Expect(uint64(len(packs)), packs.Size())
	defer f.archive.Expect(0, 0)
	var workers errgroup.Group
	var mu sync.Mutex
	var done nametree.Packs
	var missing error
	workers.SetLimit(transfer.LargeAtOnce)
	for _, p := range packs {
		workers.Go(func() error {
			data, err := f.item(ctx, p.ID)
			if err == nil {
				if _, err := cacheItem(f.archive, data); err != nil {
					return err
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				missing = cmp.Or(missing, fmt.Errorf("%w, so the paths in it cannot be read: item %s: %w", ErrMissingPack, p.ID, err))
				return nil
			}
			done = append(done, p)
			f.archive.Progress(uint64(len(done)), done.Size())
			return nil
		})
	}
	err := workers.Wait()
	return cmp.Or(ctx.Err(), err, missing)
}
