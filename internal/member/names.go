package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// Lookup is client.Client.Lookup for the member's names.
func (r *Reader) Lookup(ctx context.Context, path string) (*client.Name, error) {
	if r.key == nil {
		return r.client.Lookup(ctx, path)
	}
	all, err := r.around(ctx, 0, path, nil)
	if err != nil {
		return nil, err
	}
	f, err := all.of(path)
	if err != nil {
		return nil, err
	} else if f == nil {
		name, err := r.client.Lookup(ctx, path)
		return name, all.explain(err, path)
	}
	tree := r.tree(ctx, f)
	record, err := tree.Get(f.key(path))
	if err != nil {
		return nil, err
	}
	name, found, err := f.file(tree, f.key(path), record)
	if found {
		found, err = r.lives(ctx, all.verdict, name.Encrypted.Item)
	}
	if err == nil && !found {
		return nil, fmt.Errorf("a file at %q is %w of epoch %d", path, client.ErrNotFound, all.verdict.Epoch)
	}
	return &name, err
}

// Explain adds to an error which says that a path is not published why it is no private one either.
func (r *Reader) Explain(ctx context.Context, absent error, path string) error {
	if r.key == nil {
		return absent
	}
	all, err := r.around(ctx, 0, "", nil)
	if err != nil {
		return absent
	}
	return fmt.Errorf("%w%s", absent, all.hint(path))
}

func (all *folders) explain(err error, path string) error {
	if errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("%w%s", err, all.hint(path))
	}
	return err
}

func (all *folders) hint(path string) string {
	if first, _, _ := strings.Cut(path, "/"); len(all.groups) == 0 && first == "" {
		return "; and the member's key is in no group"
	} else if first != "" && !slices.ContainsFunc(all.groups, func(g *granted) bool { return g.keys.Name == first }) {
		return fmt.Sprintf("; and the member's key is in no group named %q", first)
	}
	return "; and no such private folder has been placed"
}

// around returns the folders by the verdict of an epoch, or with 0 the latest. It opens the group
// that a path lies in, and any other for whose prefix also reports true, unless that is nil.
func (r *Reader) around(ctx context.Context, epoch client.Epoch, path string, also func(groupPrefix string) bool) (*folders, error) {
	v, err := r.client.Recent(ctx)
	if err == nil && epoch != 0 && epoch != v.Epoch {
		v, err = r.client.At(ctx, epoch)
	}
	if err != nil {
		return nil, err
	}
	all := &folders{unread: map[string]error{}}
	if all.grants, err = r.grantsBy(ctx, v); err != nil {
		return nil, err
	}
	for _, g := range all.groups {
		if prefix := g.keys.Name + "/"; strings.HasPrefix(path, prefix) || also != nil && also(prefix) {
			err = cmp.Or(err, r.open(ctx, all, g, path))
		} else if len(g.pointers) > 0 {
			all.unopened = append(all.unopened, prefix)
		}
	}
	return all, err
}

// file returns the name for a record of the folder's tree, if that is of a file which the last import found.
func (f *folder) file(tree nametree.Tree, key string, record []byte) (name client.Name, found bool, err error) {
	versions, err := names.Decode(key, record)
	file, found := names.Standing(versions)
	if err != nil || !found || !file.IsRegular() {
		return name, false, err
	}
	if f.root != f.index.Root() {
		if file, err = names.AsNowEncrypted(tree.At(f.index.Root()), file); err != nil {
			return name, false, err
		}
	}
	name = client.Name{Path: f.path(key), Size: file.Size, Modified: time.Unix(file.ModTime().Unix(), 0).UTC()}
	return client.EncryptedName(name, file.Encrypted), true, nil
}

// lives reports whether the verdict that gave a file's name lists its item. A drop needs no member, so it cannot take the name away.
func (r *Reader) lives(ctx context.Context, v *client.Verdict, item client.ItemID) (bool, error) {
	_, err := v.Item(ctx, item)
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// provedAtOnce is how many of a page's items are looked up at a time.
const provedAtOnce = 32

// living returns some names without the private files whose items have gone.
func (r *Reader) living(ctx context.Context, v *client.Verdict, all []client.Name) ([]client.Name, error) {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(provedAtOnce)
	for i, name := range all {
		if name.Encrypted == nil {
			continue
		}
		asking.Go(func() error {
			lives, err := r.lives(ctx, v, name.Encrypted.Item)
			if !lives {
				all[i] = client.Name{}
			}
			return err
		})
	}
	err := asking.Wait()
	return slices.DeleteFunc(all, func(name client.Name) bool { return name.Path == "" }), err
}

// List is client.Client.List for the member's names. It leaves out the files that have been withdrawn.
// That takes a proof for each file, so it is done only in an archive that has had a takedown.
func (r *Reader) List(ctx context.Context, o client.ListOptions) (*client.Page, error) {
	if r.key == nil {
		return r.client.List(ctx, o)
	}
	o.Delimiter = cmp.Or(o.Delimiter, "/")
	all, err := r.around(ctx, o.Epoch, o.Prefix, func(groupPrefix string) bool {
		rest, under := strings.CutPrefix(groupPrefix, o.Prefix)
		return under && (o.Recursive || !strings.Contains(rest, o.Delimiter))
	})
	if err != nil {
		return nil, err
	}
	if o.Epoch = all.verdict.Epoch; o.Limit <= 0 {
		o.Limit = client.DefaultListLimit
	}
	for {
		page, err := r.page(ctx, all, o)
		if err == nil && all.takedowns {
			page.Names, err = r.living(ctx, all.verdict, page.Names)
		}
		if err != nil {
			return nil, err
		}
		if o.After = page.Next; len(page.Names) > 0 || page.Next == "" {
			return page, nil
		}
	}
}

func (r *Reader) page(ctx context.Context, all *folders, o client.ListOptions) (*client.Page, error) {
	inside, err := all.of(o.Prefix)
	if err != nil {
		return nil, err
	} else if inside != nil {
		found, err := r.listFolder(ctx, inside, o)
		return pageOf(found, o, ""), err
	}
	published, err := r.client.List(ctx, o)
	if err != nil {
		return nil, err
	}
	found, err := r.listAbove(ctx, all, o)
	for _, name := range published.Names {
		if all.find(name.Path) == nil {
			found = append(found, name)
		}
	}
	return pageOf(found, o, published.Next), err
}

// pageOf makes a page of some names. Unless last is empty, more may lie after it.
func pageOf(found []client.Name, o client.ListOptions, last string) *client.Page {
	found = slices.DeleteFunc(found, func(n client.Name) bool { return n.Path <= o.After || last != "" && n.Path > last })
	slices.SortFunc(found, func(a, b client.Name) int { return strings.Compare(a.Path, b.Path) })
	found = slices.CompactFunc(found, func(a, b client.Name) bool { return a.Path == b.Path })
	if len(found) > o.Limit {
		found, last = found[:o.Limit], found[o.Limit-1].Path
	}
	return &client.Page{Names: append([]client.Name{}, found...), Next: last, Epoch: o.Epoch}
}

// listAbove returns the private names for a prefix that is shorter than any folder's.
func (r *Reader) listAbove(ctx context.Context, all *folders, o client.ListOptions) (found []client.Name, err error) {
	for prefix, unread := range all.unread {
		if strings.HasPrefix(prefix, o.Prefix) {
			return nil, unread
		}
	}
	for _, prefix := range all.unopened {
		if rest, under := strings.CutPrefix(prefix, o.Prefix); under {
			name, _, _ := strings.Cut(rest, o.Delimiter)
			found = append(found, client.Name{Path: o.Prefix + name + o.Delimiter})
		}
	}
	for _, f := range all.all {
		rest, under := strings.CutPrefix(f.prefix, o.Prefix)
		if !under || !f.listed {
			continue
		}
		if name, _, cut := strings.Cut(rest, o.Delimiter); cut && !o.Recursive {
			found = append(found, client.Name{Path: o.Prefix + name + o.Delimiter})
			continue
		}
		whole := o
		whole.Prefix = f.prefix
		more, err := r.listFolder(ctx, &f, whole)
		if err != nil {
			return nil, err
		}
		found = append(found, more...)
	}
	return found, nil
}

// listFolder returns one more than a page of names, if there are so many. The prefix lies in the folder.
// The tree also has deleted files, links and empty folders, so a folder is listed only once a file is found in it.
func (r *Reader) listFolder(ctx context.Context, f *folder, o client.ListOptions) (found []client.Name, err error) {
	tree, prefix, after, delimiter := r.tree(ctx, f), f.key(o.Prefix), "", o.Delimiter
	if strings.HasPrefix(o.After, f.prefix) {
		after = f.key(o.After)
	} else if o.After > f.prefix {
		return nil, nil
	}
	if o.Recursive {
		delimiter = ""
	}
	err = tree.List(prefix, after, delimiter, func(key string, record []byte) (err error) {
		name, listed := client.Name{Path: f.path(key)}, false
		if record == nil {
			listed, err = f.hasFile(tree, key)
		} else {
			name, listed, err = f.file(tree, key, record)
		}
		if listed {
			found = append(found, name)
		}
		if err == nil && len(found) > o.Limit {
			return nametree.ErrStop
		}
		return err
	})
	return found, err
}

func (f *folder) hasFile(tree nametree.Tree, prefix string) (found bool, err error) {
	err = tree.ScanPrefix(prefix, func(key string, record []byte) (err error) {
		if _, found, err = f.file(tree, key, record); found {
			return nametree.ErrStop
		}
		return err
	})
	return found, err
}

// Restore gets back the private folder that a path is, or the part of one. It reports as failed a folder that has had a newer import.
func (r *Reader) Restore(ctx context.Context, path, target string, how files.Restoring, meter files.Meter) (*files.Restored, error) {
	all, err := r.around(ctx, 0, path+"/", nil)
	if err != nil {
		return nil, err
	}
	return r.restoreBy(ctx, all, path, target, how, meter)
}

func (r *Reader) restoreBy(ctx context.Context, all *folders, path, target string, how files.Restoring, meter files.Meter) (*files.Restored, error) {
	f, err := all.of(path + "/")
	if err != nil {
		return nil, err
	} else if f == nil {
		return nil, fmt.Errorf("a private folder at %q is %w of epoch %d%s", path, client.ErrNotFound, all.verdict.Epoch, all.hint(path))
	}
	read := func(ctx context.Context, id client.ItemID, offset, length uint64, w io.Writer) error {
		_, err := r.client.GetRange(ctx, id, offset, length, w)
		if !errors.Is(err, client.ErrNotFound) {
			return err
		}
		if lived, err := r.lives(ctx, all.verdict, id); lived || err != nil { // its file may have been encrypted again
			return cmp.Or(err, errors.New("its item has been dropped since the restore began; run it again"))
		}
		return files.ErrItemGone
	}
	view := names.ViewOfEdition(r.tree(ctx, f), f.index.Root())
	got, err := files.RestorePrivate(ctx, view, read, strings.TrimSuffix(f.key(path+"/"), "/"), target, how, meter)
	if f.behind != nil {
		got.Failed.Add(archive.Problem{What: path, Why: f.behind.Error()})
	}
	return got, err
}
