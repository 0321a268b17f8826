package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// Name is a published file or folder. Its path begins with the name under which
// the archive published a folder, as in "films/2019/trailer.mkv". It need not be UTF-8.
type Name struct {
	Path string `json:"path"` // a folder's ends in the delimiter, and it has no other field
	ID   ItemID `json:"id,omitzero"`
	Size uint64 `json:"size"`
	// Modified is the file's time of modification, in whole seconds.
	Modified time.Time `json:"modified,omitzero"`
	// Encrypted is nil unless the file was imported as private. Then no item has the ID, and Client.Decrypt reads the file.
	Encrypted *EncryptedItem `json:"encrypted,omitempty"`
}

// IsFolder reports whether the name stands for the paths under it.
func (n Name) IsFolder() bool { return n.ID == ItemID{} }

// ErrWithdrawn means that a path was published, and is not now. It can return, but only with the same bytes.
// An error that wraps it also wraps ErrNotFound.
var ErrWithdrawn = errors.New("the archive has withdrawn it")

// askPublished asks for the record that leads to the published names.
var askPublished = Question{Kind: AskRecord, Record: nametree.Published.Key(catalog.RecordID{})}

// Lookup returns the published file at a path, or ErrNotFound if it is proved that there is none.
// The latest verdict vouches for the answer, and Get reads the file by its ID.
func (c *Client) Lookup(ctx context.Context, path string) (*Name, error) {
	if c.lately() == nil {
		if err := c.searchBesideNames(ctx, path); err != nil {
			return nil, err
		}
	}
	return readPublished(ctx, c, func(tree nametree.Tree, v *Verdict) (*Name, error) { return lookUpName(tree, v, path) })
}

func lookUpName(tree nametree.Tree, v *Verdict, path string) (*Name, error) {
	f, found, err := tree.File(path)
	if err != nil {
		return nil, err
	} else if found {
		return new(nameOf(path, f)), nil
	}
	absent := v.notFound(fmt.Sprintf("a published file at %q", path))
	_, withdrawn, err := tree.Bound(path)
	if err != nil {
		return nil, err
	} else if withdrawn {
		return nil, fmt.Errorf("%w: %w", absent, ErrWithdrawn)
	}
	return nil, absent
}

func decodeName(path string, value []byte) (Name, error) {
	f, err := nametree.DecodePublicFile(value)
	return nameOf(path, f), err
}

func nameOf(path string, f nametree.PublicFile) Name {
	name := Name{Path: path, ID: f.ID, Size: f.Size, Modified: f.Modified}
	if !f.Encrypted.IsZero() {
		return EncryptedName(name, f.Encrypted)
	}
	return name
}

// DefaultListLimit is the length of a page, unless ListOptions gives one.
const DefaultListLimit = 1000

// ListOptions selects a page of published names.
type ListOptions struct {
	// Prefix begins every path. To list a folder, end it with a slash. Empty lists the published folders.
	Prefix string
	// After leaves out the names up to and including this path. Give Page.Next to get the next page.
	After string
	// Epoch, if not 0, is that of the verdict to go by. Give Page.Epoch with Page.Next, so that all pages are of one verdict.
	Epoch Epoch
	// Recursive lists every file. Otherwise the paths with a delimiter after Prefix are listed as their folder.
	Recursive bool
	// Delimiter ends the name of a folder. The default is a slash.
	Delimiter string
	// Limit is the most names on the page.
	Limit int
}

// Page is some published names, in the byte order of their paths.
type Page struct {
	Names []Name `json:"names"`
	// Next is empty on the last page.
	Next string `json:"next,omitempty"`
	// Epoch is that of the verdict which vouches for the page. Without ListOptions.Epoch, a later page may go by a later one.
	Epoch Epoch `json:"epoch"`
}

// List returns a page of the published names. None can be left out or made up without an error.
// Its cost depends on the length of the page, and not on the size of any folder.
func (c *Client) List(ctx context.Context, o ListOptions) (*Page, error) {
	if o.Limit <= 0 {
		o.Limit = DefaultListLimit
	}
	if o.Epoch == 0 {
		return readPublished(ctx, c, func(tree nametree.Tree, v *Verdict) (*Page, error) { return listNames(tree, v, o) })
	}
	v, err := c.listedAt(ctx, o.Epoch)
	if err != nil {
		return nil, err
	}
	tree, err := c.publishedTree(ctx, v)
	if err != nil {
		return nil, err
	}
	return listNames(tree, v, o)
}

// listedAt is At, without a request if that verdict's names were read lately.
func (c *Client) listedAt(ctx context.Context, epoch Epoch) (*Verdict, error) {
	if known, ok := c.names.heads.Get(epoch); ok {
		return known.verdict, nil
	}
	return c.At(ctx, epoch)
}

func listNames(tree nametree.Tree, v *Verdict, o ListOptions) (*Page, error) {
	page := &Page{Names: []Name{}, Epoch: v.Epoch}
	delimiter := cmp.Or(o.Delimiter, "/")
	if o.Recursive {
		delimiter = ""
	}
	err := tree.List(o.Prefix, o.After, delimiter, func(path string, value []byte) (err error) {
		if len(page.Names) == o.Limit {
			page.Next = page.Names[o.Limit-1].Path
			return nametree.ErrStop
		}
		name := Name{Path: path}
		if value != nil {
			name, err = decodeName(path, value)
		}
		page.Names = append(page.Names, name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// keptHeads is for how many verdicts a Client remembers the head of the names.
const keptHeads = 4

// publishedNames is what a Client remembers of the published names.
type publishedNames struct {
	heads    *lru.Cache[Epoch, publishedHead]
	nodes    nametree.Cache
	ranges   *lru.Cache[namesRange, []byte]
	fetching *semaphore.Weighted // is held while the head is fetched
}

type publishedHead struct {
	nametree.PublicHead
	verdict *Verdict
}

// readPublished calls read with the published names by the latest verdict. A newer
// verdict may drop their items meanwhile, so after a failure it starts over if there is one.
func readPublished[T any](ctx context.Context, c *Client, read func(nametree.Tree, *Verdict) (*T, error)) (result *T, failure error) {
	for tried := Epoch(0); ; {
		v, err := c.recent(ctx)
		if err != nil || failure != nil && v.Epoch == tried {
			return nil, cmp.Or(failure, err)
		}
		var tree nametree.Tree
		if tree, failure = c.publishedTree(ctx, v); failure == nil {
			result, failure = read(tree, v)
		}
		if failure == nil || errors.Is(failure, ErrNotFound) {
			return result, failure
		}
		tried = v.Epoch
	}
}

// publishedTree returns the published names by a verdict. The tree is empty if there are none.
func (c *Client) publishedTree(ctx context.Context, v *Verdict) (nametree.Tree, error) {
	head, err := c.publicHead(ctx, v)
	if err != nil {
		return nametree.Tree{}, err
	}
	return c.treeUnder(ctx, v, head, &c.names.nodes), nil
}

func (c *Client) treeUnder(ctx context.Context, v *Verdict, head nametree.PublicHead, nodes *nametree.Cache) nametree.Tree {
	read := head.Packs.Reader(func(p nametree.Pack, into []byte, offset uint64) error {
		data, err := c.readNames(ctx, v, p.ID, offset, uint64(len(into)))
		copy(into, data)
		return err
	})
	return nametree.Tree{Root: head.Root, Read: read, Cache: nodes}
}

// searchBesideNames finds the latest verdict, and meanwhile fetches what a look-up of a path needs.
func (c *Client) searchBesideNames(ctx context.Context, path string) error {
	ahead := c.readNamesAhead(ctx, path)
	defer ahead.stop()
	return c.searchBeside(ctx, askPublished, func(ctx context.Context, r routed) {
		ahead.finish(ctx, r)
		c.prefetchName(ctx, r.verdict, path)
	})
}

// prefetchName looks up a path, and throws the answer away. All that stays is in the
// nameCache, or is kept under the verdict's root, so a false or old verdict changes nothing.
func (c *Client) prefetchName(ctx context.Context, v *Verdict, path string) {
	head, err := c.fetchPublicHead(ctx, v)
	if err != nil {
		return
	}
	if file, found, _ := c.treeUnder(ctx, v, head, new(nametree.Cache)).File(path); found {
		_, _ = c.proved.item(ctx, v, file.ID)
	}
}

// publicHead returns the head of the published names by a verdict. Callers share one fetch.
func (c *Client) publicHead(ctx context.Context, v *Verdict) (nametree.PublicHead, error) {
	if known, ok := c.names.heads.Get(v.Epoch); ok {
		return known.PublicHead, nil
	}
	if err := c.names.fetching.Acquire(ctx, 1); err != nil {
		return nametree.PublicHead{}, err
	}
	defer c.names.fetching.Release(1)
	if known, ok := c.names.heads.Get(v.Epoch); ok {
		return known.PublicHead, nil
	}
	head, err := c.fetchPublicHead(ctx, v)
	if err == nil {
		c.names.heads.Add(v.Epoch, publishedHead{head, v})
	}
	return head, err
}

// readNames reads part of an item of a verdict's names. Its absence says nothing of any path, so that is not ErrNotFound.
func (c *Client) readNames(ctx context.Context, v *Verdict, id ItemID, offset, length uint64) ([]byte, error) {
	key := namesRange{id, offset, length}
	if data, ok := c.cachedNames(key); ok {
		return data, nil
	}
	var data bytes.Buffer
	if _, err := c.getRange(ctx, &heldItem{id: id, began: v}, offset, length, &data); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, fmt.Errorf("the published names cannot be read: %s", err.Error())
	}
	c.cacheNames(key, data.Bytes())
	c.notePack(v, id)
	return data.Bytes(), nil
}

func (c *Client) fetchPublicHead(ctx context.Context, v *Verdict) (nametree.PublicHead, error) {
	id, err := v.publicHeadID(ctx)
	if err != nil || id == (ItemID{}) {
		return nametree.PublicHead{}, err
	}
	item, err := c.readNames(ctx, v, id, 0, nametree.MaxPublicHead)
	if err != nil {
		return nametree.PublicHead{}, err
	}
	c.noteHead(v, id)
	return nametree.DecodePublicHead(item)
}

// publicHeadID returns the item that the verdict's newest catalog points readers at, or zero if there is none.
// It goes by that catalog's charter, which takes force only two epochs later.
func (v *Verdict) publicHeadID(ctx context.Context) (ItemID, error) {
	charter, err := v.announcedCharter(ctx, v.head.After.Charter)
	if err != nil {
		return ItemID{}, err
	}
	if !charter.Tagged() {
		return v.oldPublicHeadID(ctx)
	}
	id, _, err := nametree.Published.Get(v.Records(ctx), catalog.RecordID{})
	return id, err
}

// oldPublicHeadID is publicHeadID for an archive that has not upgraded.
func (v *Verdict) oldPublicHeadID(ctx context.Context) (ItemID, error) {
	var sizes nametree.PointerSizes
	var asking errgroup.Group
	for set := range sizes {
		for word := range sizes[set] {
			asking.Go(func() error {
				item, err := v.Item(ctx, nametree.PointerID(set, word))
				if err == nil {
					sizes[set][word] = item.Size
				} else if !errors.Is(err, ErrNotFound) {
					return err
				}
				return nil
			})
		}
	}
	err := asking.Wait()
	return sizes.Head(), err
}
