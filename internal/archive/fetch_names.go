package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// sealedItems is what a catalog has of sealed manifests.
type sealedItems struct {
	heads, notes []catalog.Item
	// Of the heads, the local manifest includes those that are merged. The unread
	// may be ours, and could not be merged in full. All others are under another key.
	merged []mesh.ItemID
	unread []Problem
}

// ErrUnreadNames means that the mesh has names that the folder lacks.
var ErrUnreadNames = errors.New("cannot be read")

// unreadError returns the error for heads whose names the folder lacks, or nil if there are none.
func unreadError(unread ...Problem) error {
	if len(unread) == 0 {
		return nil
	}
	return fmt.Errorf("the names in item %s %w: %s; run 'auditmesh archive recover' once their holders are back, or drop that item to give them up",
		unread[0].What, ErrUnreadNames, unread[0].Why)
}

func findSealed(v *catalog.Version) (*sealedItems, error) {
	found := new(sealedItems)
	return found, v.Items(func(it catalog.Item) error {
		if entry := (catalog.Item{ID: it.ID, Size: it.Size}); sealed.IsNote(it) {
			found.notes = append(found.notes, entry)
		} else if sealed.MayBeHead(it) && len(it.Holders) > 0 {
			found.heads = append(found.heads, entry)
		}
		return nil
	})
}

// findNames returns the catalog's sealed items, and what the folder knows of them.
// An imported file that only looks like a head is not among them.
func (a *Archive) findNames() (*sealedItems, *stored, error) {
	s, errStored := a.loadStored()
	found, err := findSealed(a.Version)
	if err := cmp.Or(errStored, err); err != nil {
		return nil, nil, err
	}
	unknown := map[mesh.ItemID]bool{}
	for _, head := range found.heads {
		if !s.knows(head.ID) {
			unknown[head.ID] = true
		}
	}
	if len(unknown) > 0 {
		err = a.filesOf(func(id mesh.ItemID) bool { return unknown[id] }, func(f File) error {
			found.heads = slices.DeleteFunc(found.heads, func(head catalog.Item) bool { return head.ID == f.ID })
			return nil
		})
	}
	return found, s, err
}

// keysBehind returns key, and all that the notes lead back to from it.
func (found *sealedItems) keysBehind(key sealed.Key) []sealed.Key {
	all := []sealed.Key{key}
	for i := 0; i < len(all); i++ {
		for _, note := range found.notes {
			if before, ok := all[i].OpenNote(note); ok && !slices.Contains(all, before) {
				all = append(all, before)
			}
		}
	}
	return all
}

// unmergedHeads returns the heads in the catalog that may have names that the local
// manifest lacks. It needs neither key nor provider.
func (a *Archive) unmergedHeads() (heads []mesh.ItemID, err error) {
	found, s, err := a.findNames()
	if err != nil {
		return nil, err
	}
	for _, head := range found.heads {
		if !s.knows(head.ID) {
			heads = append(heads, head.ID)
		}
	}
	return heads, nil
}

// CatchUp takes into the local manifest the names that the catalog lists and it
// lacks, as it does if it was put back from a backup. Only if there are any does it
// wait for other commands, or need the key. It returns ErrStale if some are left.
func (a *Archive) CatchUp(ctx context.Context, fetcher *fetch.Fetcher) error {
	return a.catchUp(ctx, fetcher, a.notedBeforeVersion3)
}

// CatchUpToEdit is CatchUp that takes no earlier release's word, since a drop must know of every name.
func (a *Archive) CatchUpToEdit(ctx context.Context, fetcher *fetch.Fetcher) error {
	return a.catchUp(ctx, fetcher, func([]mesh.ItemID) bool { return false })
}

func (a *Archive) catchUp(ctx context.Context, fetcher *fetch.Fetcher, known func(heads []mesh.ItemID) bool) error {
	if err := a.holdNewest(); err != nil {
		return err
	}
	if unmerged, err := a.unmergedHeads(); len(unmerged) == 0 || known(unmerged) {
		return err
	}
	err := a.fetchUnmerged(ctx, fetcher)
	if err == nil || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: the mesh has names that it may lack: %w", ErrStale, err)
}

func (a *Archive) fetchUnmerged(ctx context.Context, fetcher *fetch.Fetcher) error {
	lock, err := a.lockManifest()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := a.load(); err != nil { // another command may have stored names since the folder was read
		return err
	}
	if unmerged, err := a.unmergedHeads(); len(unmerged) == 0 {
		return err
	}
	if err := a.loadKey(); err != nil {
		return err
	}
	found, _, err := a.mergeNames(ctx, fetcher)
	if err != nil {
		return err
	}
	return unreadError(found.unread...)
}

// loadAnyKey is loadKey for reading names. A retired key reads those that it sealed.
func (a *Archive) loadAnyKey() (err error) {
	if a.secret, err = keys.Load(a.keyPath); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the names need the archive's key; put it at %s, or give it to 'archive recover' with --archive-secret", a.keyPath)
	}
	return err
}

// mergeNames takes into the local manifest each one in the mesh that it does not
// include yet, and notes that it has. The caller holds the manifest's lock.
func (a *Archive) mergeNames(ctx context.Context, fetcher *fetch.Fetcher) (*sealedItems, *stored, error) {
	r, errReader := a.newReader(fetcher, nil)
	found, s, errFound := a.findNames()
	if err := cmp.Or(errReader, errFound); err != nil {
		return nil, nil, err
	}
	ours := found.keysBehind(sealed.KeyOf(a.secret))
	for _, head := range found.heads {
		if !s.knows(head.ID) {
			switch parts, err := a.mergeHead(ctx, r, head.ID, ours, s); {
			case err == nil:
				s.Merged[head.ID] = parts
			case !errors.Is(err, sealed.ErrNotOurs):
				found.unread = append(found.unread, Problem{head.ID.String(), err.Error()})
			case a.secret.Public().Sign == a.Version.Charter().Archive: // a retired key cannot tell
				s.Foreign = append(s.Foreign, head.ID)
			}
		}
		if _, merged := s.Merged[head.ID]; merged {
			found.merged = append(found.merged, head.ID)
		}
	}
	return found, s, cmp.Or(a.saveStored(s), ctx.Err())
}

// mergeHead merges the manifest that a head lists, and returns its parts. If some
// cannot be read it fails, but merges the others first.
func (a *Archive) mergeHead(ctx context.Context, r *reader, id mesh.ItemID, ours []sealed.Key, s *stored) (ids []mesh.ItemID, err error) {
	parts, err := openHead(ctx, r, id, ours)
	if err != nil {
		return nil, err
	}
	text, err := durable.Nameless(a.dir)
	if err != nil {
		return nil, err
	}
	defer text.Close()
	var missing error
	included := s.parts()
	for i, part := range parts {
		ids = append(ids, part.ID)
		var lines []byte
		if !included[part.ID] {
			if lines, err = fetchPart(ctx, r, part); err != nil {
				missing = cmp.Or(missing, fmt.Errorf("part %s: %w", part.ID, err))
			}
		}
		if i == 0 && lines == nil { // every part is whole lines, and the first begins with the head line
			err = a.writeManifest(text, 0, func(func(File) error) error { return nil })
		} else {
			_, err = text.Write(lines)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	// Lines may have been out of order when they were stored. None is left out, since there is no other copy.
	read, err := ordered(func(visit func(File) error) error {
		return a.readManifest("the stored manifest", fromStart(text), nil, visit)
	}, slices.Clip)
	if err == nil {
		err = a.mergeManifest(read)
	}
	return ids, cmp.Or(err, missing)
}

func openHead(ctx context.Context, r *reader, id mesh.ItemID, ours []sealed.Key) ([]sealed.Part, error) {
	head, err := r.whole(ctx, id)
	if err != nil {
		return nil, err
	}
	for _, key := range ours {
		if parts, err := key.OpenHead(head); !errors.Is(err, sealed.ErrNotOurs) {
			return parts, err
		}
	}
	return nil, sealed.ErrNotOurs
}

// fetchPart returns all of a part's text, or none.
func fetchPart(ctx context.Context, r *reader, part sealed.Part) ([]byte, error) {
	item, err := r.whole(ctx, part.ID)
	if err != nil {
		return nil, err
	}
	text, err := part.Open(item)
	if err != nil {
		return nil, err
	}
	lines, err := io.ReadAll(text)
	if err != nil {
		return nil, err
	}
	return lines, nil
}

// mergeManifest adds the lines of another manifest, which it reads twice, to the
// local one. Where the two differ, the later revision counts.
func (a *Archive) mergeManifest(other func(visit func(File) error) error) error {
	revision, err := a.nextRevision()
	if err == nil {
		err = other(func(f File) error { revision = max(revision, f.Revision); return nil })
	}
	if err != nil {
		return err
	}
	return a.replaceManifest(revision, func(write func(File) error) error {
		var ourErr, otherErr error
		for ours, others := range pairPaths(byPath(a.lines, &ourErr), byPath(other, &otherErr)) {
			// Lines without revisions can tie. The local manifest does not descend from
			// the other, so it is the likelier to be old.
			for _, f := range mergeVersions(append(others, ours...)) {
				if err := write(f); err != nil {
					return err
				}
			}
		}
		return cmp.Or(ourErr, otherErr)
	})
}

// keyNote returns what a change of key must list for the next key to read the
// manifests that are in the mesh, or nil if none is.
func (a *Archive) keyNote(next *keys.Secret) (iter.Seq[catalog.Item], error) {
	found, err := findSealed(a.Version)
	if err != nil || len(found.heads) == 0 {
		return nil, err
	}
	return catalog.Sorted(sealed.KeyOf(next).Note(sealed.KeyOf(a.secret), a.Version.Ref().Seq+1)), nil
}
