// Package member reads private folders from the mesh, with only the genesis and a member's key.
//
// A member sees each folder of a group as GROUP/FOLDER, beside the published names. The latest verdict
// proves the member's grants and the pointer to each folder's index, and the group's key authenticates that index.
package member

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
)

// How many verdicts' folders, and how many indexes, a Reader remembers.
const (
	keptVerdicts = 4
	keptIndexes  = 1024
)

// A Reader reads the names that one member can see. It is safe for concurrent use.
type Reader struct {
	// ByEdition shows a folder only as its editions, FOLDER@1 and so on, in each of which a path names one content for good.
	// Otherwise FOLDER is the newest, and an edition can be read though it is not listed.
	ByEdition bool

	client   *client.Client
	key      *client.Key
	verdicts *lru.Cache[client.Hash, *folders]
	indexes  *lru.Cache[client.ItemID, []byte]
	fetching *semaphore.Weighted // is held while a verdict's folders are found
	nodes    nametree.Cache
}

// NewReader returns a Reader. With no key it sees only the published names.
func NewReader(c *client.Client, key *client.Key) *Reader {
	verdicts, _ := lru.New[client.Hash, *folders](keptVerdicts) // only a size below 1 fails
	indexes, _ := lru.New[client.ItemID, []byte](keptIndexes)
	return &Reader{client: c, key: key, verdicts: verdicts, indexes: indexes, fetching: semaphore.NewWeighted(1)}
}

// folders are those that a member can see by one verdict.
type folders struct {
	groups []string
	all    []folder
	// unread says, for the start of a group's paths, why one of its folders is not known.
	unread map[string]error
	// takedowns means that the archive has withdrawn something.
	takedowns bool
}

// A folder is one tree of a private folder.
type folder struct {
	prefix string // of the paths that the member sees, such as "lab/trial/"
	listed bool
	index  group.Index
	root   nametree.Ref
}

// foldersBy returns what a verdict lets the member see. Callers share one search.
func (r *Reader) foldersBy(ctx context.Context, v *client.Verdict) (*folders, error) {
	if known, ok := r.verdicts.Get(v.Root); ok {
		return known, nil
	}
	if err := r.fetching.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.fetching.Release(1)
	if known, ok := r.verdicts.Get(v.Root); ok {
		return known, nil
	}
	found, err := r.findFolders(ctx, v)
	if err == nil && len(found.unread) == 0 {
		r.verdicts.Add(v.Root, found)
	}
	return found, err
}

func (r *Reader) findFolders(ctx context.Context, v *client.Verdict) (*folders, error) {
	found := &folders{unread: map[string]error{}}
	if has, err := v.HasRecords(ctx); !has {
		return found, err
	}
	groups, err := group.Granted(v.Records(ctx), r.key)
	if err != nil {
		return nil, err
	}
	if _, found.takedowns, err = withdrawal.Get(v.Records(ctx), 1); err != nil {
		return nil, err
	}
	for _, keys := range groups {
		var indexes []group.Index
		err := group.Pointers.EachWithPrefix(v.Records(ctx), keys.ID[:], func(_ catalog.RecordID, ids []client.ItemID) error {
			x, err := r.newestIndex(ctx, v, keys, ids)
			if err != nil { // its absence says nothing of any path, so this does not wrap ErrNotFound
				found.unread[keys.Name+"/"] = fmt.Errorf("the names of a folder of group %q cannot be read: %s", keys.Name, err.Error())
			} else if x != nil {
				indexes = append(indexes, *x)
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		}
		found.groups = append(found.groups, keys.Name)
		slices.SortFunc(indexes, func(a, b group.Index) int {
			return cmp.Or(strings.Compare(a.Name(), b.Name()), cmp.Compare(b.Number, a.Number))
		})
		for _, x := range slices.CompactFunc(indexes, func(a, b group.Index) bool { return a.Name() == b.Name() }) {
			found.all = append(found.all, r.treesOf(keys.Name, x)...)
		}
	}
	return found, nil
}

func (r *Reader) treesOf(groupName string, x group.Index) (trees []folder) {
	name := groupName + "/" + x.Name()
	if !r.ByEdition {
		trees = append(trees, folder{prefix: name + "/", listed: true, index: x, root: x.Root()})
	}
	for _, e := range x.Editions {
		trees = append(trees, folder{prefix: name + "@" + strconv.FormatUint(e.Number, 10) + "/", listed: r.ByEdition, index: x, root: e.Root})
	}
	return trees
}

// newestIndex returns the first of some indexes that the group has made and that has been placed, or nil.
func (r *Reader) newestIndex(ctx context.Context, v *client.Verdict, keys group.Keys, ids []client.ItemID) (*group.Index, error) {
	for _, id := range ids {
		item, known := r.indexes.Get(id)
		if !known {
			if placed, err := isPlaced(ctx, v, id); err != nil {
				return nil, err
			} else if !placed {
				continue
			}
			var data bytes.Buffer
			if _, err := r.client.GetRange(ctx, id, 0, group.MaxIndexBytes, &data); err != nil {
				return nil, err
			}
			item = data.Bytes()
		}
		x, err := keys.Open(item)
		if errors.Is(err, group.ErrForeignIndex) {
			continue
		} else if err != nil {
			return nil, err
		}
		r.indexes.Add(id, item)
		if len(x.Packs) == 0 {
			return &x, nil
		}
		if placed, err := isPlaced(ctx, v, x.Packs[len(x.Packs)-1].ID); placed || err != nil {
			return &x, err
		}
	}
	return nil, nil
}

func isPlaced(ctx context.Context, v *client.Verdict, id client.ItemID) (bool, error) {
	item, err := v.Item(ctx, id)
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return err == nil && len(item.Holders)+len(item.Layouts) > 0, err
}

// of returns the folder that a path lies in, or nil. It fails if the path may lie in one whose names cannot be read.
func (all *folders) of(path string) (*folder, error) {
	if i := slices.IndexFunc(all.all, func(f folder) bool { return strings.HasPrefix(path, f.prefix) }); i >= 0 {
		return &all.all[i], nil
	}
	for prefix, err := range all.unread {
		if strings.HasPrefix(path, prefix) {
			return nil, err
		}
	}
	return nil, nil
}

// key returns the key in the folder's tree for a path that the member sees.
func (f *folder) key(path string) string { return f.index.Folder + "/" + path[len(f.prefix):] }

// path is the inverse of key.
func (f *folder) path(key string) string { return f.prefix + key[len(f.index.Folder)+1:] }

func (r *Reader) tree(ctx context.Context, f *folder) nametree.Tree {
	read := f.index.Packs.Reader(func(p nametree.Pack, into []byte, offset uint64) error {
		if _, err := r.client.GetRange(ctx, p.ID, offset, uint64(len(into)), bytes.NewBuffer(into[:0:len(into)])); err != nil {
			return cmp.Or(ctx.Err(), fmt.Errorf("the names of %q cannot be read: %s", f.prefix, err.Error()))
		}
		return nil
	})
	return nametree.Tree{Root: f.root, Read: read, Cache: &r.nodes}
}
