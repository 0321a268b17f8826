package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	slashed "path"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Published says what Publish or Unpublish did.
type Published struct {
	publication.Report
	NamesKept
}

// Publish makes public the files that restore would give for a folder.
// Later imports change nothing until it is called again. A drop takes its names out.
func Publish(ctx context.Context, a *archive.Archive, request publication.Request) (*Published, error) {
	return PublishWith(ctx, a, request, nil)
}

// PublishWith is Publish if o is nil. Otherwise it ends the embargo on a folder that is private, or lies in one.
// That publishes the key of each of those files, and no other key.
func PublishWith(ctx context.Context, a *archive.Archive, request publication.Request, o *Opener) (got *Published, err error) {
	if request.Folder, err = Absolute(request.Folder); err != nil {
		return nil, err
	}
	got = new(Published)
	return got, Change(ctx, a, func(e *Edit) error {
		v, private, err := e.viewToPublish(request.Folder, o)
		if err != nil {
			return err
		}
		if request.Within = private; private != "" && private != request.Folder { // every working key reads the command
			request.Name = cmp.Or(request.Name, slashed.Base(request.Folder))
		}
		next, report, err := e.next.public.Publish(publicStore{a}, e.publicFolder(ctx, v, request), request)
		if err != nil {
			return err
		}
		got.Report = report
		e.setPublic(next)
		command := "publish " + cmp.Or(private, request.Folder)
		if request.Name != "" { // a publish under another name must not pass for a repeat of this one
			command += " --as " + request.Name
		}
		if o != nil {
			command += " --end-embargo"
		}
		_, err = e.Commit(ctx, command)
		return err
	})
}

// viewToPublish returns the names that have a folder's files, and the private folder that it lies in. o is nil unless an embargo is to end.
func (e *Edit) viewToPublish(folder string, o *Opener) (v View, private string, err error) {
	v = e.View()
	private, err = v.PrivateFolderOf(folder)
	switch {
	case err != nil || private == "" && o == nil:
		return v, "", err
	case private == "":
		return v, "", fmt.Errorf("%q is not private, so it has no embargo to end", folder)
	case o == nil:
		return v, "", fmt.Errorf("%q is private; --end-embargo lets anyone read it, which cannot be taken back", folder)
	}
	inner, err := o.open(v, private)
	if err != nil {
		return v, "", fmt.Errorf("%q: %w", private, err)
	}
	return *inner, private, nil
}

// publicFolder returns the entries of a folder that may be published.
func (e *Edit) publicFolder(ctx context.Context, v View, request publication.Request) publication.Folder {
	folder, name := request.Folder, cmp.Or(request.Name, slashed.Base(request.Folder))
	prefix := strings.TrimSuffix(folder, "/") + "/"
	return func(visit func(publication.Entry) error) error {
		hiding, err := e.foldersHiding(name)
		if err != nil {
			return err
		}
		var count uint64
		return v.publishable(folder, func(f File) error {
			if len(hiding) > 0 && hiding[memberFolder(name+"/"+f.Path[len(prefix):])] {
				return fmt.Errorf("members of group %q have a private folder at the public path of %q; give another name with --as", name, f.Path)
			}
			if f.IsRegular() && !isStored(e.archive, f.Item()) {
				return fmt.Errorf("no provider holds %q yet, so nobody could read it; run 'auditmesh archive place' first", f.Path)
			}
			count++
			e.archive.Progress(count, 0)
			file := nametree.PublicFile{ID: f.Item(), Size: f.Size, Modified: f.ModTime(), Encrypted: f.Encrypted}
			if !f.Encrypted.IsZero() {
				file.Plain = f.ID
			}
			return cmp.Or(ctx.Err(), visit(publication.Entry{Path: f.Path[len(prefix):], Link: f.Link, File: file}))
		})
	}
}

// foldersHiding returns the private folders, as GROUP/FOLDER, that would hide paths of a new public name from their members.
func (e *Edit) foldersHiding(name string) (map[string]bool, error) {
	hiding := map[string]bool{}
	for folder, m := range e.next.marks() {
		if m.Group != name || e.next.public.Folders[name] != "" {
			continue
		}
		private, err := e.View().PrivateFolderOf(folder)
		if err != nil {
			return nil, err
		}
		hiding[name+"/"+slashed.Base(folder)] = private == folder
	}
	return hiding, nil
}

// Unpublish takes a public name away. It may be repeated, so that the caller can finish storing the edit.
func Unpublish(ctx context.Context, a *archive.Archive, name string) (*Published, error) {
	got := &Published{Report: publication.Report{Name: name}}
	return got, Change(ctx, a, func(e *Edit) error {
		next, withdrawn, err := e.next.public.Unpublish(publicStore{a}, name)
		if errors.Is(err, publication.ErrNotPublished) {
			if repeats, err := e.repeatsUnpublish(name); err != nil {
				return err
			} else if repeats { // the earlier run's draft may be unsigned, and may yet be overtaken
				_, err := e.Commit(ctx, "unpublish "+name)
				return err
			}
		}
		if err != nil {
			return err
		}
		got.Changed = withdrawn
		e.setPublic(next)
		if _, err := e.Commit(ctx, "unpublish "+name); err != nil || len(next.Published()) > 0 {
			return err
		}
		return publication.HideAll(a)
	})
}

// setPublic gives the edit its published names.
func (e *Edit) setPublic(next publication.State) {
	if now := e.next.public; next.Root != now.Root || !maps.Equal(next.Folders, now.Folders) {
		e.next.public, e.changed = next, true
	}
}

// withdraw takes dropped versions out of the published names. A public path goes if its imported path was
// named, or with the version that was published. A link that was published as a file goes with that file.
func (d *drop) withdraw(dropped []File) error {
	if len(dropped) == 0 {
		return nil
	}
	ids, named := map[mesh.ItemID]bool{}, map[string]bool{}
	for _, f := range dropped {
		ids[f.ID] = true
		named[f.Path] = d.paths[f.Path]
	}
	concerns := func(folder string) bool {
		return slices.ContainsFunc(dropped, func(f File) bool { return Within(f.Path, folder) || f.Private && Within(folder, slashed.Dir(f.Path)) })
	}
	left := d.View().paths
	left.Damaged = func(*nametree.NodeError) {} // a path that has gone may have been next to a lost node
	goes := func(imported string, id mesh.ItemID) (bool, error) {
		if named[imported] || !ids[id] {
			return named[imported], nil
		}
		versions, err := versionsAt(left, imported)
		return !slices.ContainsFunc(versions, func(f File) bool { return f.ID == id && !f.Dropped }), err
	}
	links := func(imported string) (targets []string, _ error) {
		versions, err := versionsAt(left, imported)
		for _, f := range versions {
			if f.Link != "" && !f.Dropped && !named[imported] {
				targets = append(targets, f.Link)
			}
		}
		return targets, err
	}
	next, err := d.next.public.Withdraw(publicStore{d.archive}, publication.Drop{Concerns: concerns, Goes: goes, Links: links})
	if err == nil {
		d.setPublic(next)
	}
	return err
}

// publicStore keeps the items of the published names in the cache.
type publicStore struct{ archive *archive.Archive }

func (s publicStore) SaveItem(data []byte) error {
	_, err := cacheNewItem(s.archive, data)
	return err
}

func (s publicStore) OpenLog(packs nametree.Packs) (publication.Log, error) {
	end, err := newTail(s.archive, packs, logReader(s.archive, packs))
	if err != nil {
		return nil, err
	}
	return publicLog{s.archive, end}, nil
}

type publicLog struct {
	archive *archive.Archive
	tail    *tail
}

func (l publicLog) Read(into []byte, offset uint64) error { return l.tail.read(into, offset) }
func (l publicLog) Append(node []byte) (uint64, error)    { return l.tail.append(node) }
func (l publicLog) Save() (nametree.Packs, error)         { return l.tail.join(l.archive) }
func (l publicLog) Close()                                { l.tail.file.Close() }
