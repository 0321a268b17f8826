package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// ErrUnreadNames means that the mesh has names that the folder lacks.
var ErrUnreadNames = errors.New("cannot be read")

func unreadError(head mesh.ItemID, why error) error {
	return fmt.Errorf("the names in item %s %w: %w; run 'auditmesh archive recover' once their holders are back, or drop that item to give them up", head, ErrUnreadNames, why)
}

var errNotFetched = errors.New("they have not been fetched")

// Unread returns the heads in the catalog that may have names that the folder lacks. It needs neither key nor provider.
func Unread(a *archive.Archive) (heads []mesh.ItemID, err error) {
	err = with(a, func(s *state) (err error) {
		for _, m := range s.unread {
			heads = append(heads, m.Head)
		}
		old, _, err := s.unmergedManifests()
		heads = append(heads, old...)
		return err
	})
	return heads, err
}

// CatchUp fetches the names that the catalog lists and the folder lacks, as it does if it was
// put back from a backup. Only if there are any does it wait for other commands, or need the key.
// It signs nothing, and returns ErrStale if some are left.
func CatchUp(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	return catchUp(ctx, a, fetcher, func(heads []mesh.ItemID) bool { return notedBeforeVersion3(a, heads) })
}

// CatchUpToEdit is CatchUp that does not rely on the notes of the second release, since a drop must know of every name.
func CatchUpToEdit(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	return catchUp(ctx, a, fetcher, func([]mesh.ItemID) bool { return false })
}

func catchUp(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher, known func(heads []mesh.ItemID) bool) error {
	if err := a.HoldNewest(); err != nil {
		return err
	}
	if unread, err := Unread(a); len(unread) == 0 || known(unread) {
		if err != nil {
			return err
		}
		return joinLateManifest(ctx, a)
	}
	lock, err := a.LockNames()
	if err == nil {
		defer lock.Close()
		err = fetchToRead(ctx, a, fetcher)
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: the mesh has names that it may lack: %w", deliver.ErrStale, err)
}

// Recover checks the cache, and fetches all that it lacks. The caller holds the names' lock.
func Recover(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	if err := mendCache(ctx, a); err != nil {
		return err
	}
	return fetchToRead(ctx, a, fetcher)
}

// fetchToRead is Fetch, and then joins all the names that the folder has in a draft. Readers also get those of heads that lack a pack.
func fetchToRead(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	unread := Fetch(ctx, a, fetcher)
	err := joinInDraft(ctx, a)
	if err == nil && errors.Is(unread, ErrUnreadNames) {
		err = withEdit(a, func(e *Edit) error { return e.savePartial(ctx) })
	}
	return cmp.Or(ctx.Err(), errors.Join(unread, err))
}

func joinInDraft(ctx context.Context, a *archive.Archive) error {
	return withEdit(a, func(e *Edit) error {
		if err := e.takeInOthers(ctx); err != nil {
			return err
		}
		return e.SaveDraft("recover")
	})
}

// Fetch brings into the folder the names that the catalog lists and it lacks. If the newest cannot be
// read, it fetches older ones, and returns ErrUnreadNames. The caller holds the names' lock.
func Fetch(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	if err := a.HoldNewest(); err != nil { // another command may have stored names since the folder was read
		return err
	}
	reader, err := transfer.NewReader(a, fetcher, nil)
	if err != nil {
		return err
	}
	f := &fetching{archive: a, reader: reader}
	var unread error
	err = with(a, func(s *state) error {
		var replaced []mesh.ItemID
		for _, m := range s.unread {
			if slices.Contains(replaced, m.Head) {
				continue
			}
			if h, err := f.snapshot(ctx, m.Head, s.cached(m.Head)); err == nil {
				replaced = append(replaced, h.replaces...)
			} else if errors.Is(err, errCacheWrite) { // no holder is to blame
				return err
			} else if errors.Is(err, sealed.ErrNotOurs) {
				unread = cmp.Or(unread, WrongKeyError(a))
			} else {
				unread = cmp.Or(unread, unreadError(m.Head, fmt.Errorf("they are those of change %d, and %w", m.Seq, err)))
			}
		}
		return ctx.Err()
	})
	if err == nil {
		err = with(a, func(s *state) error { return f.mergeManifests(ctx, s) })
	}
	return cmp.Or(err, unread)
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
	if a.Secret, err = keys.Load(a.KeyPath); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the names need the archive's key; put it at %s, or give it to 'archive recover' with --archive-secret", a.KeyPath)
	}
	return err
}

// A fetching is one call of Fetch.
type fetching struct {
	archive *archive.Archive
	reader  *transfer.Reader
}

// item returns the bytes of an item, from the cache or from its holders.
func (f *fetching) item(ctx context.Context, id mesh.ItemID) ([]byte, error) {
	if data, err := os.ReadFile(cachePath(f.archive, id)); err == nil && content.ID(data) == id {
		return data, nil
	}
	if data, err := settings.ReadInline(f.archive.Version, id); data != nil || err != nil {
		return data, err
	}
	if Holders(f.archive, id) == 0 {
		return nil, errors.New("they never reached a provider; 'archive place' in the folder that signed them stores them")
	}
	return f.reader.Whole(ctx, id)
}

// snapshot fetches a head, unless it is given, and the items that it needs.
func (f *fetching) snapshot(ctx context.Context, id mesh.ItemID, h *head) (_ *head, err error) {
	if h == nil {
		if h, err = f.head(ctx, id); err != nil {
			return nil, err
		}
	}
	lacked := slices.DeleteFunc(h.items(), func(p nametree.Pack) bool { return isCached(f.archive, p) })
	f.archive.Expect(uint64(len(lacked)), lacked.Size())
	defer f.archive.Expect(0, 0)
	var workers errgroup.Group // a failure stops none of the others, so that all that can be salvaged is here
	var mu sync.Mutex
	var done nametree.Packs
	var missing error
	workers.SetLimit(transfer.LargeAtOnce)
	for _, p := range lacked {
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
				missing = cmp.Or(missing, fmt.Errorf("their part %s is missing: %w", p.ID, err))
				return nil
			}
			done = append(done, p)
			f.archive.Progress(uint64(len(done)), done.Size())
			return nil
		})
	}
	err = workers.Wait()
	return h, cmp.Or(err, missing)
}

func (f *fetching) head(ctx context.Context, id mesh.ItemID) (*head, error) {
	data, err := f.item(ctx, id)
	if err != nil {
		return nil, err
	}
	var plain []byte
	if err := f.withKeys(func(key sealed.Key) (err error) { plain, err = key.OpenSnapshot(data); return err }); err != nil {
		return nil, err
	}
	item, err := cacheItem(f.archive, data)
	if err != nil {
		return nil, err
	}
	h, err := decodeHead(item, plain)
	if err != nil {
		return nil, err
	}
	return h, cacheHead(f.archive, h)
}

// withKeys calls open with the archive's key, and then with each retired key that the
// catalog's notes lead back to, for as long as it returns ErrNotOurs.
func (f *fetching) withKeys(open func(sealed.Key) error) error {
	all, err := f.archive.NamesKeys()
	if err != nil {
		return err
	}
	for _, key := range all {
		if err := open(key); !errors.Is(err, sealed.ErrNotOurs) {
			return err
		}
	}
	return sealed.ErrNotOurs
}
