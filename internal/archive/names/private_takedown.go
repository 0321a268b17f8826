package names

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	slashed "path"
	"slices"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/spool"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/encrypted"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Equal files have different encrypted items, so only the names of the private folders show which items a takedown must take.
// The newest index of a folder lacks the items that were encrypted again or imported anew, so the search reads every index.

// anySize stands for the size of a file that is known only by its ID.
const anySize = math.MaxUint64

// A privateHistory has every index of a private folder that can be read, newest first.
type privateHistory struct {
	folder  string
	indexes []opened
	// live means that the first of them is the one that members read.
	live bool
	// closed says why the folder's present names cannot be read, and unread why some earlier ones cannot.
	closed, unread error
}

// addPrivatePath adds the versions that a path has had in private folders.
func (s *search) addPrivatePath(path string, recursive bool, add func(File)) error {
	for _, folder := range slices.Sorted(maps.Keys(s.current.marks())) {
		inside := Within(path, folder) && path != folder && !IsEncryptedEntry(path)
		if !inside && (!recursive || !Within(folder, path)) {
			continue
		}
		h, err := s.historyOf(folder)
		if err != nil {
			return err
		} else if inside && h.closed != nil {
			return fmt.Errorf("%q: %w", folder, h.closed)
		}
		err = s.eachPrivate(h, func(f File, _ group.Keys, newest bool) {
			if f.Path != path && (!recursive || !Within(f.Path, path)) {
				return
			}
			if add(f); newest && f.IsCurrent() && isWithdrawn(s.archive, f.Item()) {
				s.WerePresent[f.ID] = true
			}
		})
		if err == nil && inside {
			err = s.noteUnexplained(h, func(uint64) bool { return true })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addTwins adds whatever has the same plain bytes as the items that were found.
func (s *search) addTwins() error {
	var all []*privateHistory
	for _, folder := range slices.Sorted(maps.Keys(s.current.marks())) {
		h, err := s.historyOf(folder)
		if err != nil {
			return err
		} else if all = append(all, h); h.closed != nil {
			s.Unsearched.Add(archive.Problem{What: folder, Why: h.closed.Error()})
		}
	}
	plain, tombstones, seen := maps.Clone(s.items), map[mesh.ItemID]bool{}, map[mesh.ItemID]bool{}
	var err error
	for _, h := range all {
		err = cmp.Or(err, s.eachPrivate(h, func(f File, _ group.Keys, _ bool) {
			if s.items[f.Item()] {
				plain[f.ID], s.sizes[f.Size] = true, true
			}
		}))
	}
	for _, h := range all {
		var errEntry error
		errFiles := s.eachPrivate(h, func(f File, keys group.Keys, newest bool) {
			if !plain[f.ID] || seen[f.Item()] && !newest {
				return
			}
			lives, err := View{paths: s.paths}.hasPrivateFile(h.folder, f)
			f.Earlier, errEntry = f.Earlier || !lives || !newest, cmp.Or(errEntry, err)
			seen[f.Item()], s.items[f.Item()], tombstones[keys.Tombstone(f.ID)] = true, true, true
			s.Private = append(s.Private, f)
		})
		err = cmp.Or(err, errFiles, errEntry, s.noteUnexplained(h, s.mayBeTwin))
	}
	if err != nil {
		return err
	}
	s.Tombstones = slices.SortedFunc(maps.Keys(tombstones), catalog.CompareIDs)
	// A plain hash may enter the public record only if the catalog has had it already.
	known, err := s.everListed(slices.DeleteFunc(slices.Collect(maps.Keys(plain)), func(id mesh.ItemID) bool { return s.items[id] }))
	for id, is := range known {
		if is {
			s.items[id] = true
		}
	}
	return err
}

// mayBeTwin reports whether an encrypted item of some size may have the bytes of a file that was found.
func (s *search) mayBeTwin(itemSize uint64) bool {
	for size := range s.sizes {
		if size == anySize || size == itemSize || encrypted.ItemSize(size) == itemSize {
			return true
		}
	}
	return false
}

// eachEntry visits every version that the archive's tree has had for the entries of a private folder with a prefix. It may visit one twice.
func (s *search) eachEntry(folder, prefix string, visit func(File)) error {
	return s.eachFullest(folder, func(v View, _ []mesh.ItemID) error {
		return v.paths.ScanPrefix(folder+prefix, decoded(func(versions []File) error {
			for _, f := range versions {
				if f.Private && f.IsRegular() {
					visit(f)
				}
			}
			return nil
		}))
	})
}

// historyOf opens all the indexes that a private folder has had.
func (s *search) historyOf(folder string) (*privateHistory, error) {
	if h := s.private[folder]; h != nil {
		return h, nil
	}
	h, outer := &privateHistory{folder: folder}, View{paths: s.paths}
	s.private[folder] = h
	present, _, err := outer.indexes(folder)
	if err != nil {
		return nil, err
	}
	var newest opened
	if len(present) > 0 {
		if newest, h.closed = s.opener.openIndex(outer, folder); !newest.found {
			return h, nil
		}
		h.indexes, h.live = []opened{newest}, true
	}
	byID := map[mesh.ItemID]indexEntry{}
	err = s.eachEntry(folder, indexPrefix, func(f File) {
		if number, malformed := strconv.ParseUint(strings.TrimPrefix("/"+slashed.Base(f.Path), indexPrefix), 10, 32); malformed == nil {
			byID[f.ID] = indexEntry{f, number}
		}
	})
	if err != nil || len(byID) == 0 {
		return h, err
	} else if s.opener == nil {
		h.unread = ErrNoMemberKey
		return h, nil
	}
	keys, err := s.opener.keys()
	if err != nil {
		h.unread = err
		return h, nil //nolint:nilerr // it matters only if the folder still has bytes
	}
	for _, entry := range slices.SortedFunc(maps.Values(byID), func(x, y indexEntry) int {
		return cmp.Or(cmp.Compare(y.number, x.number), catalog.CompareIDs(x.ID, y.ID))
	}) {
		switch got, err := s.openPast(folder, entry, keys); {
		case s.opener.ctx.Err() != nil:
			return nil, s.opener.ctx.Err()
		case err != nil:
			h.unread = cmp.Or(h.unread, fmt.Errorf("the names of its import number %d cannot be read: %w", entry.number, err))
		default:
			h.indexes = append(h.indexes, got)
		}
	}
	return h, nil
}

// openPast opens an index that may have been dropped, with all its packs.
func (s *search) openPast(folder string, entry indexEntry, keys []group.Keys) (opened, error) {
	if entry.Size <= group.MaxIndexBytes {
		s.recall(nametree.Pack{ID: entry.ID, Size: entry.Size})
	}
	x, k, err := s.opener.index(folder, entry, keys)
	for _, p := range x.Packs {
		if err == nil && !s.opener.has(p.ID) {
			s.recall(p)
			err = s.opener.cache(p)
		}
	}
	return opened{Index: x, keys: k, found: true}, err
}

func (o *Opener) has(id mesh.ItemID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.cached[id]
}

// recall gets an item of private names that has been dropped into the spool, if a stripe still has it. Whoever then reads the item reports a failure.
func (s *search) recall(p nametree.Pack) {
	a, o := s.archive, s.opener
	if _, unlisted := a.Listed(p.ID); unlisted == nil || spool.ReadNames(a, p.ID) != nil {
		return
	}
	reader, err := o.reader()
	if err != nil {
		return
	}
	var data bytes.Buffer
	err = reader.ReadItem(catalog.Item{ID: p.ID, Size: p.Size}, nil, func(it download.Item) ([]download.Share, error) {
		return download.Range(o.ctx, reader.Fetcher, it, 0, it.Size, &data)
	})
	if err == nil {
		_, _ = spool.SaveNames(a, data.Bytes())
	}
}

// eachPrivate visits every version of every file in a folder's history that is not empty. Of an older
// index it reads only what differs from the one after. newest is set for the names that members read.
func (s *search) eachPrivate(h *privateHistory, visit func(f File, keys group.Keys, newest bool)) error {
	for i, x := range h.indexes {
		tree, before := s.opener.tree(x.Index), nametree.Ref{}
		if i > 0 && isPrefix(x.Packs, h.indexes[i-1].Packs) {
			tree, before = s.opener.tree(h.indexes[i-1].Index), h.indexes[i-1].Root()
		}
		err := diffVersions(tree.At(before), tree.At(x.Root()), func(_ string, _, versions []File) error {
			for _, f := range versions {
				if f.IsRegular() && f.Size > 0 {
					visit(f, x.keys, i == 0 && h.live)
				}
			}
			return s.opener.ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func isPrefix(start, whole nametree.Packs) bool {
	return len(start) <= len(whole) && slices.Equal(start, whole[:len(start)])
}

// noteUnexplained reports a folder as unsearched if it has had an encrypted file of a size that suits, which no readable
// index names, and whose bytes holders may still have. So a folder that was dropped long ago holds up no takedown.
func (s *search) noteUnexplained(h *privateHistory, suits func(size uint64) bool) error {
	if h.unread == nil || h.closed != nil {
		return nil
	}
	left := map[mesh.ItemID]bool{}
	errEntries := s.eachEntry(h.folder, filePrefix, func(f File) {
		if suits(f.Size) && !s.items[f.ID] {
			left[f.ID] = true
		}
	})
	errFiles := s.eachPrivate(h, func(f File, _ group.Keys, _ bool) { delete(left, f.Item()) })
	lately, err := s.droppedSince(s.archive.Now().Add(-heldAfterDrop), Snapshot.isDrop)
	if err := errors.Join(errEntries, errFiles, err); err != nil {
		return err
	}
	for _, id := range slices.SortedFunc(maps.Keys(left), catalog.CompareIDs) {
		has, err := hasBytes(s.archive.Version, id)
		if err != nil {
			return err
		} else if (has || lately[id]) && !isWithdrawn(s.archive, id) {
			s.Unsearched.Add(archive.Problem{What: h.folder, Why: fmt.Sprintf("%v; so item %s may have the same bytes", h.unread, id)})
			h.unread = nil // once is enough
			break
		}
	}
	return nil
}
