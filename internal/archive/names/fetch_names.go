package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// ErrUnreadNames means that the mesh has names that the folder lacks.
var ErrUnreadNames = errors.New("cannot be read")

// UnreadError returns the error for heads whose names the folder lacks, or nil if there are none.
func UnreadError(unread ...archive.Problem) error {
	if len(unread) == 0 {
		return nil
	}
	return fmt.Errorf("the names in item %s %w: %s; run 'auditmesh archive recover' once their holders are back, or drop that item to give them up",
		unread[0].What, ErrUnreadNames, unread[0].Why)
}

// findNames returns the catalog's sealed items, and what the folder knows of them.
// An imported file that only looks like a head is not among them.
func findNames(a *archive.Archive) (*archive.SealedItems, *Stored, error) {
	s, errStored := LoadStored(a)
	found, err := archive.FindSealed(a.Version)
	if err := cmp.Or(errStored, err); err != nil {
		return nil, nil, err
	}
	unknown := map[mesh.ItemID]bool{}
	for _, head := range found.Heads {
		if !s.knows(head.ID) {
			unknown[head.ID] = true
		}
	}
	if len(unknown) > 0 {
		err = FilesOf(a, func(id mesh.ItemID) bool { return unknown[id] }, func(f File) error {
			found.Heads = slices.DeleteFunc(found.Heads, func(head catalog.Item) bool { return head.ID == f.ID })
			return nil
		})
	}
	return found, s, err
}

// keysBehind returns key, and all that the notes lead back to from it.
func keysBehind(found *archive.SealedItems, key sealed.Key) []sealed.Key {
	all := []sealed.Key{key}
	for i := 0; i < len(all); i++ {
		for _, note := range found.Notes {
			if before, ok := all[i].OpenNote(note); ok && !slices.Contains(all, before) {
				all = append(all, before)
			}
		}
	}
	return all
}

// UnmergedHeads returns the heads in the catalog that may have names that the local
// manifest lacks. It needs neither key nor provider.
func UnmergedHeads(a *archive.Archive) (heads []mesh.ItemID, err error) {
	found, s, err := findNames(a)
	if err != nil {
		return nil, err
	}
	for _, head := range found.Heads {
		if !s.knows(head.ID) {
			heads = append(heads, head.ID)
		}
	}
	return heads, nil
}

// CatchUp takes into the local manifest the names that the catalog lists and it
// lacks, as it does if it was put back from a backup. Only if there are any does it
// wait for other commands, or need the key. It returns ErrStale if some are left.
func CatchUp(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	return catchUp(ctx, a, fetcher, func(heads []mesh.ItemID) bool { return notedBeforeVersion3(a, heads) })
}

// CatchUpToEdit is CatchUp that takes no earlier release's word, since a drop must know of every name.
func CatchUpToEdit(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	return catchUp(ctx, a, fetcher, func([]mesh.ItemID) bool { return false })
}

func catchUp(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher, known func(heads []mesh.ItemID) bool) error {
	if err := a.HoldNewest(); err != nil {
		return err
	}
	if unmerged, err := UnmergedHeads(a); len(unmerged) == 0 || known(unmerged) {
		return err
	}
	err := fetchUnmerged(ctx, a, fetcher)
	if err == nil || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: the mesh has names that it may lack: %w", deliver.ErrStale, err)
}

func fetchUnmerged(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	lock, err := a.LockManifest()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := a.Reload(); err != nil { // another command may have stored names since the folder was read
		return err
	}
	if unmerged, err := UnmergedHeads(a); len(unmerged) == 0 {
		return err
	}
	if err := a.LoadKey(); err != nil {
		return err
	}
	found, _, err := MergeNames(ctx, a, fetcher)
	if err != nil {
		return err
	}
	return UnreadError(found.Unread...)
}

// LoadAnyKey is loadKey for reading names. A retired key reads those that it sealed.
func LoadAnyKey(a *archive.Archive) (err error) {
	if a.Secret, err = keys.Load(a.KeyPath); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the names need the archive's key; put it at %s, or give it to 'archive recover' with --archive-secret", a.KeyPath)
	}
	return err
}

// MergeNames takes into the local manifest each one in the mesh that it does not
// include yet, and notes that it has. The caller holds the manifest's lock.
func MergeNames(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) (*archive.SealedItems, *Stored, error) {
	r, errReader := transfer.NewReader(a, fetcher, nil)
	found, s, errFound := findNames(a)
	if err := cmp.Or(errReader, errFound); err != nil {
		return nil, nil, err
	}
	ours := keysBehind(found, sealed.KeyOf(a.Secret))
	for _, head := range found.Heads {
		if !s.knows(head.ID) {
			switch parts, err := mergeHead(ctx, a, r, head.ID, ours, s); {
			case err == nil:
				s.Merged[head.ID] = parts
			case !errors.Is(err, sealed.ErrNotOurs):
				found.Unread = append(found.Unread, archive.Problem{What: head.ID.String(), Why: err.Error()})
			case a.Secret.Public().Sign == a.Version.Charter().Archive: // a retired key cannot tell
				s.Foreign = append(s.Foreign, head.ID)
			}
		}
		if _, merged := s.Merged[head.ID]; merged {
			found.Merged = append(found.Merged, head.ID)
		}
	}
	return found, s, cmp.Or(SaveStored(a, s), ctx.Err())
}

// mergeHead merges the manifest that a head lists, and returns its parts. If some
// cannot be read it fails, but merges the others first.
func mergeHead(ctx context.Context, a *archive.Archive, r *transfer.Reader, id mesh.ItemID, ours []sealed.Key, s *Stored) (ids []mesh.ItemID, err error) {
	parts, err := openHead(ctx, r, id, ours)
	if err != nil {
		return nil, err
	}
	text, err := durable.Nameless(a.Dir)
	if err != nil {
		return nil, err
	}
	defer text.Close()
	var missing error
	included := s.Parts()
	for i, part := range parts {
		ids = append(ids, part.ID)
		var lines []byte
		if !included[part.ID] {
			if lines, err = fetchPart(ctx, r, part); err != nil {
				missing = cmp.Or(missing, fmt.Errorf("part %s: %w", part.ID, err))
			}
		}
		if i == 0 && lines == nil { // every part is whole lines, and the first begins with the head line
			lines = uncheckedHead(headOf(a, 0))
		}
		if _, err := text.Write(lines); err != nil || ctx.Err() != nil {
			return nil, cmp.Or(err, ctx.Err())
		}
	}
	// An earlier release may have stored lines out of order.
	read, err := ordered(func(visit func(File) error) error {
		return ReadManifest(a, "the stored manifest", fromStart(text), nil, visit)
	})
	if err == nil {
		err = MergeManifest(a, read)
	}
	return ids, cmp.Or(err, missing)
}

func openHead(ctx context.Context, r *transfer.Reader, id mesh.ItemID, ours []sealed.Key) ([]sealed.Part, error) {
	head, err := r.Whole(ctx, id)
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
func fetchPart(ctx context.Context, r *transfer.Reader, part sealed.Part) ([]byte, error) {
	item, err := r.Whole(ctx, part.ID)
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

// MergeManifest adds the lines of another manifest, which it reads twice, to the
// local one. Where the two differ, the later revision counts.
func MergeManifest(a *archive.Archive, other func(visit func(File) error) error) error {
	revision, err := NextRevision(a)
	if err == nil {
		err = other(func(f File) error { revision = max(revision, f.Revision); return nil })
	}
	if err != nil {
		return err
	}
	return ReplaceManifest(a, revision, func(write func(File) error) error {
		var ourErr, otherErr error
		for ours, others := range PairPaths(ByPath(AllLines(a), &ourErr), ByPath(other, &otherErr)) {
			// Lines without revisions can tie. The local manifest does not descend from
			// the other, so it is the likelier to be old.
			for _, f := range MergeVersions(append(others, ours...)) {
				if err := write(f); err != nil {
					return err
				}
			}
		}
		return cmp.Or(ourErr, otherErr)
	})
}
