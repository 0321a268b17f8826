package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
	// unread are the heads that may be ours and could not be merged, and foreign
	// counts those that are under another key.
	unread  []Problem
	foreign int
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

// mergeNames takes into the local manifest each one in the mesh that s does not
// list, and lists it. The caller holds the manifest's lock.
func (a *Archive) mergeNames(ctx context.Context, fetcher *fetch.Fetcher, s *stored) (*sealedItems, error) {
	r, err := a.newReader(fetcher, nil)
	if err != nil {
		return nil, err
	}
	found, err := findSealed(r.version)
	if err != nil {
		return nil, err
	}
	ours := found.keysBehind(sealed.KeyOf(a.secret))
	for _, head := range found.heads {
		if _, merged := s.Merged[head.ID]; merged {
			continue
		}
		switch parts, err := a.mergeHead(ctx, r, head.ID, ours); {
		case errors.Is(err, sealed.ErrNotOurs):
			found.foreign++
		case err != nil:
			found.unread = append(found.unread, Problem{head.ID.String(), err.Error()})
		default:
			s.Merged[head.ID] = parts
		}
	}
	return found, ctx.Err()
}

func (a *Archive) mergeHead(ctx context.Context, r *reader, id mesh.ItemID, ours []sealed.Key) (ids []mesh.ItemID, err error) {
	head, err := r.whole(ctx, id)
	if err != nil {
		return nil, err
	}
	var parts []sealed.Part
	for _, key := range ours {
		if parts, err = key.OpenHead(head); !errors.Is(err, sealed.ErrNotOurs) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	text, err := durable.Nameless(a.dir)
	if err != nil {
		return nil, err
	}
	defer text.Close()
	for _, part := range parts {
		if err := fetchPart(ctx, r, part, text); err != nil {
			return nil, fmt.Errorf("part %s: %w", part.ID, err)
		}
		ids = append(ids, part.ID)
	}
	if _, err := text.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	return ids, a.mergeManifest(func(visit func(File) error) error { return readManifest("the stored manifest", text, nil, visit) })
}

func fetchPart(ctx context.Context, r *reader, part sealed.Part, to io.Writer) error {
	item, err := r.whole(ctx, part.ID)
	if err != nil {
		return err
	}
	text, err := part.Open(item)
	if err == nil {
		_, err = io.Copy(to, text)
	}
	return err
}

// mergeManifest adds another manifest's entries to the local one. No name is lost:
// where the two differ, the later import gives the newest version.
func (a *Archive) mergeManifest(other func(visit func(File) error) error) error {
	return a.replaceManifest(func(write func(File) error) error {
		var ourErr, otherErr error
		for ours, others := range pairPaths(byPath(a.Entries, &ourErr), byPath(other, &otherErr)) {
			for _, f := range mergeVersions(append(ours, others...)) {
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
