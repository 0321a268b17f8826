package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	slashed "path"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/spool"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	// ErrNotMember means that no key at hand opens a private folder.
	ErrNotMember = errors.New("it is private, and this key is not in its group")
	// ErrNoMemberKey means that a folder is private, and that the user has given no key for it.
	ErrNoMemberKey = errors.New("it is private; give --member-key, or the recovery phrase with --phrase-file")
)

// An Opener reads the names of private folders. It is safe for concurrent use.
type Opener struct {
	ctx     context.Context
	archive *archive.Archive
	keys    func() ([]group.Keys, error)
	reader  func() (*transfer.Reader, error)

	mu     sync.Mutex
	cached map[mesh.ItemID]bool // the items that the spool has intact
}

// NewOpener returns an Opener, which calls keys only if it meets a private folder. Its reads end with ctx.
func NewOpener(ctx context.Context, a *archive.Archive, keys func() ([]group.Keys, error)) *Opener {
	reader := sync.OnceValues(func() (*transfer.Reader, error) {
		if a.Fetcher == nil {
			return nil, errors.New("this command reaches no provider")
		}
		return transfer.NewReader(a, a.Fetcher, nil)
	})
	return &Opener{ctx: ctx, archive: a, keys: sync.OnceValues(keys), reader: reader, cached: map[mesh.ItemID]bool{}}
}

// item returns an item of names, from the spool or else from providers.
func (o *Opener) item(id mesh.ItemID) ([]byte, error) {
	if data := spool.ReadNames(o.archive, id); data != nil {
		return data, nil
	}
	reader, err := o.reader()
	if err != nil {
		return nil, err
	}
	data, err := reader.Whole(o.ctx, id)
	if err == nil {
		_, err = spool.SaveNames(o.archive, data)
	}
	return data, err
}

// cache sees that the spool has a pack.
func (o *Opener) cache(p nametree.Pack) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.cached[p.ID] {
		return nil
	}
	if _, err := o.item(p.ID); err != nil {
		return cmp.Or(o.ctx.Err(), fmt.Errorf("%w: pack %s of a private folder: %s", nametree.ErrDamaged, p.ID, err.Error()))
	}
	o.cached[p.ID] = true
	return nil
}

// tree returns the names that an index opens.
func (o *Opener) tree(x group.Index) nametree.Tree {
	read := x.Packs.Reader(func(p nametree.Pack, into []byte, offset uint64) error {
		if err := o.cache(p); err != nil {
			return err
		}
		file, err := os.Open(spool.Path(o.archive, p.ID, true))
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = file.ReadAt(into, int64(offset))
		return err
	})
	return nametree.Tree{Root: x.Root(), Read: read, Cache: new(nametree.Cache)}
}

// An opened is the newest index of a folder that can be used.
type opened struct {
	group.Index
	keys group.Keys
	// found is false if there is none.
	found bool
	// unread says why a newer one cannot be read, and foreign has the newer ones that were not made with the keys at hand.
	unread  error
	foreign []File
}

// newest returns the first of some indexes that one of the keys opens, and whose packs are all there.
// With fetch it gets each pack to be sure of that.
func (o *Opener) newest(folder string, indexes []indexEntry, keys []group.Keys, fetch bool) (got opened, err error) {
	for _, entry := range indexes {
		x, k, err := o.index(folder, entry, keys)
		for _, p := range x.Packs {
			if err == nil && (fetch || !isStored(o.archive, p.ID)) {
				err = o.cache(p)
			}
		}
		switch {
		case o.ctx.Err() != nil:
			return got, o.ctx.Err()
		case err == nil:
			got.Index, got.keys, got.found = x, k, true
			return got, nil
		case errors.Is(err, group.ErrForeignIndex):
			got.foreign = append(got.foreign, entry.File)
		case got.unread == nil:
			got.unread = fmt.Errorf("the names of its import number %d cannot be read; if another machine has made them, wait until that has run 'archive place', and try again (%s)", entry.number, err.Error())
		}
	}
	return got, nil
}

// index reads an index, and returns the keys that open it.
func (o *Opener) index(folder string, entry indexEntry, keys []group.Keys) (x group.Index, k group.Keys, err error) {
	if entry.Size > group.MaxIndexBytes {
		return x, k, group.ErrForeignIndex
	}
	item, err := o.item(entry.ID)
	if err != nil {
		return x, k, err
	}
	for _, k := range keys {
		x, err := k.Open(item)
		if err == nil && (x.Folder != folder || x.Number != entry.number) { // a true index in a false place
			break
		} else if !errors.Is(err, group.ErrForeignIndex) {
			return x, k, err
		}
	}
	return x, k, group.ErrForeignIndex
}

// openIndex returns the newest index of a private folder. The error says why none is found, or why it is not that of the newest import.
func (o *Opener) openIndex(outer View, folder string) (got opened, err error) {
	if o == nil {
		return got, ErrNoMemberKey
	}
	keys, err := o.keys()
	if errors.Is(err, archive.ErrNeedsRoot) {
		return got, ErrNoMemberKey
	} else if err != nil {
		return got, err
	}
	indexes, _, err := outer.indexes(folder)
	if err == nil {
		got, err = o.newest(folder, indexes, keys, false)
	}
	switch {
	case err != nil:
		return opened{}, err
	case !got.found && len(got.foreign) > 0:
		return got, ErrNotMember
	case !got.found:
		return got, cmp.Or(got.unread, errUnfinished)
	}
	return got, got.unread
}

// errNewerForeign means that a folder has a newer index than the one that is read.
var errNewerForeign = errors.New("a newer import of it was not made with these keys of its group; import it again, and if a thief has made that one, run 'archive undo'")

// open is openIndex that returns the folder's view, or nil.
func (o *Opener) open(outer View, folder string) (*View, error) {
	got, err := o.openIndex(outer, folder)
	if !got.found {
		return nil, err
	}
	if err == nil && len(got.foreign) > 0 {
		err = errNewerForeign
	}
	inner := ViewOf(o.tree(got.Index))
	inner.paths.Damaged = outer.paths.Damaged
	inner.lives = func(f File) (bool, error) { return outer.hasPrivateFile(folder, f) }
	return &inner, err
}

// ViewOf returns a View of a private folder's own tree.
func ViewOf(tree nametree.Tree) View { return View{paths: tree} }

// ViewOfEdition is ViewOf for an edition that may be older than the tree at newest; see AsNowEncrypted.
func ViewOfEdition(tree nametree.Tree, newest nametree.Ref) View {
	v := ViewOf(tree)
	if newest != tree.Root {
		v.newest = new(tree.At(newest))
	}
	return v
}

// AsNowEncrypted gives a file of an earlier edition the item that a newer tree has for the same bytes.
// If it has been encrypted again, the edition's own item is dropped.
func AsNowEncrypted(newest nametree.Tree, f File) (File, error) {
	versions, err := versionsAt(newest, f.Path)
	if i := slices.IndexFunc(versions, f.SameContent); i >= 0 && f.IsRegular() {
		f.Encrypted = versions[i].Encrypted
	}
	return f, err
}

// hasPrivateFile reports whether the item of a file in a private folder still has its entry, which a drop takes away.
func (v View) hasPrivateFile(folder string, f File) (bool, error) {
	versions, err := versionsAt(v.paths, folder+filePrefix+f.Encrypted.Item.String())
	return slices.ContainsFunc(versions, func(f File) bool { return !f.Dropped }), err
}

// privateViews has the private folders that a View has met.
type privateViews struct {
	opener *Opener
	report func(folder string, why error)

	mu       sync.Mutex
	byFolder map[string]*View
}

// WithPrivate returns a View that shows each private folder by its own names, and never by its encrypted items.
// o may be nil. report hears once of each that is left out, or is not as its last import found it.
func (v View) WithPrivate(o *Opener, report func(folder string, why error)) View {
	v.private = &privateViews{opener: o, report: report, byFolder: map[string]*View{}}
	return v
}

// inner returns the view of a private folder, which is empty if that cannot be opened.
func (v View) inner(folder string) View {
	p := v.private
	p.mu.Lock()
	defer p.mu.Unlock()
	view, known := p.byFolder[folder]
	if !known {
		var why error
		if view, why = p.opener.open(v, folder); why != nil {
			p.report(folder, why)
		}
		p.byFolder[folder] = view
	}
	return *cmp.Or(view, &View{paths: v.paths.At(nametree.Ref{})})
}

// viewFor returns the view whose own tree has a path.
func (v View) viewFor(path string) (View, error) {
	if v.private == nil {
		return v, nil
	}
	folder, err := v.PrivateFolderOf(path)
	if folder == "" {
		return v, err
	}
	return v.inner(folder), nil
}

// splicing adapts a visitor of the view's paths to the records of its own tree.
func (v View) splicing(visit func([]File) error) func([]File) error {
	var inside string
	return func(versions []File) (err error) {
		switch path := versions[0].Path; {
		case v.lives != nil || v.newest != nil:
			versions, err = v.asNow(versions)
		case v.private == nil:
		case inside != "" && Within(path, inside) && path != inside:
			return nil
		case isPrivateFolder(versions):
			inside = slashed.Clean(path)
			return v.inner(inside).PathsUnder(inside, visit)
		}
		if err != nil {
			return err
		}
		return visit(versions)
	}
}

// asNow applies to the versions of a private file what has happened to their items since its tree was written.
func (v View) asNow(versions []File) (_ []File, err error) {
	if v.lives != nil {
		return v.withDrops(versions)
	}
	for i := 0; v.newest != nil && i < len(versions) && err == nil; i++ {
		versions[i], err = AsNowEncrypted(*v.newest, versions[i])
	}
	return versions, err
}

// withDrops marks the versions of a private file whose items have been dropped. A drop needs no member, so it cannot mark them itself.
func (v View) withDrops(versions []File) ([]File, error) {
	for i, f := range versions {
		if !f.IsRegular() {
			continue
		}
		lives, err := v.lives(f)
		if err != nil {
			return nil, err
		}
		versions[i].Dropped = !lives
	}
	slices.SortStableFunc(versions, readFirst)
	return versions, nil
}

// Decode returns the versions of a path from its record in a private folder's own tree.
func Decode(path string, record []byte) ([]File, error) { return decodeVersions(path, record) }

// Standing returns the one of a path's versions that its last finished import found.
func Standing(versions []File) (f File, found bool) {
	if all := finished(versions); len(all) > 0 && all[0].Deleted == 0 {
		return all[0], true
	}
	return f, false
}
