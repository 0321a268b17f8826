// Package member reads private folders from the mesh, with only the genesis and a member's key.
//
// A member sees each folder of a group as GROUP/FOLDER, beside the published names. The latest verdict
// proves the member's grants and the pointer to each folder's index, and the group's key authenticates that index.
package member

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// How many verdicts' groups, and how many indexes, a Reader remembers.
const (
	keptVerdicts = 4
	keptIndexes  = 1024
)

// A Reader reads the names that one member can see. It is safe for concurrent use.
type Reader struct {
	// ByEdition shows a folder only as its editions, FOLDER@1 and so on, in each of which a path names one content for good.
	// Otherwise FOLDER is the newest, and an edition can be read though it is not listed.
	ByEdition bool
	// Warn hears of each folder that is read by an earlier import than its newest, once for each verdict.
	Warn func(error)

	client   *client.Client
	key      *client.Key
	verdicts *lru.Cache[client.Hash, *grants]
	indexes  *lru.Cache[client.ItemID, []byte]
	granting *semaphore.Weighted // is held while a verdict's groups are found
	opening  *semaphore.Weighted // has a unit for each index that is being opened
	seen     *seenIndexes
	nodes    nametree.Cache
	// patience is how long a folder that is open waits for the others of its group, and how long a failure to open one stands.
	patience time.Duration
}

// NewReader returns a Reader. With no key it sees only the published names.
func NewReader(c *client.Client, key *client.Key) *Reader {
	verdicts, _ := lru.New[client.Hash, *grants](keptVerdicts) // only a size below 1 fails
	indexes, _ := lru.New[client.ItemID, []byte](keptIndexes)
	return &Reader{
		Warn: func(error) {}, client: c, key: key, verdicts: verdicts, indexes: indexes, seen: newSeenIndexes(c.StateDir()),
		granting: semaphore.NewWeighted(1), opening: semaphore.NewWeighted(openedAtOnce), patience: 3 * time.Second,
	}
}

// folders are those that a member can see by one verdict, in the groups that a request needs.
type folders struct {
	*grants
	all []folder
	// unread says, for the start of some paths, why a folder there is not known.
	unread map[string]error
	// unopened has the start of the paths of each other group that has folders.
	unopened []string
}

// A folder is one tree of a private folder.
type folder struct {
	*opened
	prefix string // of the paths that the member sees, such as "lab/trial/"
	listed bool
	root   nametree.Ref
}

// add takes what has come of opening a group's pointers.
func (all *folders) add(groupName string, pointers []*opened, byEdition bool) {
	var open []*opened
	for _, o := range pointers {
		if o.err != nil { // its absence says nothing of any path, so this does not wrap ErrNotFound
			all.unread[groupName+"/"] = fmt.Errorf("the names of a folder of group %q cannot be read: %s", groupName, o.err.Error())
		} else if o.index.Number > 0 {
			open = append(open, o)
		}
	}
	slices.SortFunc(open, func(a, b *opened) int {
		return cmp.Or(strings.Compare(a.index.Name(), b.index.Name()), cmp.Compare(b.index.Number, a.index.Number))
	})
	twins := map[string]bool{} // an earlier release let two imports at once take one name
	for i := 1; i < len(open); i++ {
		if a, b := open[i-1].index, open[i].index; a.Name() == b.Name() && a.Folder != b.Folder {
			twins[a.Name()] = true
			why := fmt.Errorf("group %q has two folders named %q; the archive must drop one, and import it with --as", groupName, a.Name())
			all.unread[groupName+"/"+a.Name()+"/"], all.unread[groupName+"/"+a.Name()+group.EditionMark] = why, why
		}
	}
	open = slices.CompactFunc(open, func(a, b *opened) bool { return a.index.Name() == b.index.Name() })
	open = slices.DeleteFunc(open, func(o *opened) bool { return twins[o.index.Name()] })
	// The listed ones come first, since an earlier release let a folder have the name of another's edition.
	for _, o := range open {
		if !byEdition {
			all.all = append(all.all, folder{opened: o, prefix: groupName + "/" + o.index.Name() + "/", listed: true, root: o.index.Root()})
		}
	}
	for _, o := range open {
		for _, e := range o.index.Editions {
			prefix := groupName + "/" + o.index.Name() + group.EditionMark + strconv.FormatUint(e.Number, 10) + "/"
			all.all = append(all.all, folder{opened: o, prefix: prefix, listed: byEdition, root: e.Root})
		}
	}
}

// find returns the folder that a path lies in, or nil.
func (all *folders) find(path string) *folder {
	if i := slices.IndexFunc(all.all, func(f folder) bool { return strings.HasPrefix(path, f.prefix) }); i >= 0 {
		return &all.all[i]
	}
	return nil
}

// of is find that fails if the path may lie in a folder whose names cannot be read.
func (all *folders) of(path string) (*folder, error) {
	if f := all.find(path); f != nil {
		return f, nil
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

// tree returns a folder's names. Every read of them comes through here, so here the member is warned if newer ones exist.
func (r *Reader) tree(ctx context.Context, f *folder) nametree.Tree {
	if f.behind != nil {
		f.warned.Do(func() { r.Warn(f.behind) })
	}
	read := f.index.Packs.Reader(func(p nametree.Pack, into []byte, offset uint64) error {
		if _, err := r.client.GetRange(ctx, p.ID, offset, uint64(len(into)), bytes.NewBuffer(into[:0:len(into)])); err != nil {
			return cmp.Or(ctx.Err(), fmt.Errorf("the names of %q cannot be read: %s", f.prefix, err.Error()))
		}
		return nil
	})
	return nametree.Tree{Root: f.root, Read: read, Cache: &r.nodes}
}
