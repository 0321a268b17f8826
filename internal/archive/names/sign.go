package names

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A snapshot enters the catalog only once any other folder could read it, so no folder's loss takes a part of the history along.
// Either its change carries its packs, or providers hold them first.
//
// Auditors keep changes for good. So a change carries at most MaxCarried bytes of packs, or MaxCarriedAlone
// if the archive has no provider that takes uploads. Tests lower both.
var (
	MaxCarried      uint64 = 1 << 20
	MaxCarriedAlone uint64 = 32 << 20
)

// maxSignTries bounds how often drafts are made again because the names moved just before they were signed.
const maxSignTries = 50

// Settle signs the folder's drafts, and lists their files. It counts those that the catalog lacked or had with a wrong size.
// The caller holds the names' lock, unless it is a dry run.
func Settle(ctx context.Context, a *archive.Archive, dryRun bool) (listed uint64, err error) {
	if !dryRun {
		return signDrafts(ctx, a, nil)
	}
	err = with(a, func(s *state) error {
		return s.newFiles(ctx, func(f File) error {
			it, found, err := a.Version.Item(f.ID)
			if !found || it.Size != f.Size {
				listed++
			}
			return err
		})
	})
	return listed, err
}

// signDrafts is Settle. It tells own what became of that edit, unless own is nil.
func signDrafts(ctx context.Context, a *archive.Archive, own *ownEdit) (listed uint64, err error) {
	for range maxSignTries {
		s, err := prepare(ctx, a, own)
		if err != nil {
			return 0, err
		}
		listed, err = s.sign(ctx)
		if err := errors.Join(err, a.Close()); !errors.Is(err, errMoved) {
			if err == nil {
				err = afterSigning(a)
			}
			return listed, withAdvice(err)
		}
	}
	return 0, ErrOvertaken
}

func afterSigning(a *archive.Archive) error {
	tidy(a)
	_ = withIndex(a, withKnown, func(View, *index) error { return nil }) // if it fails, the next reader tries again
	return setManifestAside(a)
}

// prepare opens the catalog's head, takes over the names of an earlier release or archive, and makes the displaced drafts again.
// It signs nothing. The caller holds the names' lock.
func prepare(ctx context.Context, a *archive.Archive, own *ownEdit) (*state, error) {
	if err := a.HoldNewest(); err != nil {
		return nil, err
	}
	s, err := loadOpened(a)
	switch {
	case err != nil:
		return nil, err
	case s.old != nil:
		err = s.old.convert(ctx, false)
	case s.signed().isEmpty() && isOtherChain(a, s.current.chain):
		err = s.inherit()
	default:
		return s.redoDisplaced(ctx, own)
	}
	if err == nil {
		s, err = load(a)
	}
	if err != nil {
		return nil, err
	}
	return s.redoDisplaced(ctx, own)
}

var errMoved = errors.New("the names have moved")

// sign signs one change with the unsigned snapshots, their files and their drops. If providers
// must hold their packs first, the change lists only those and the files. It leaves the folder taken.
func (s *state) sign(ctx context.Context) (listed uint64, err error) {
	a := s.archive
	if unlisted, err := s.unlistedPacks(); err != nil || len(unlisted) == 0 && !s.hasUnsigned() {
		return 0, err
	}
	items, resized := inventory.NewSorter(a.Dir), inventory.NewSorter(a.Dir)
	defer items.Close()
	defer resized.Close()
	err = s.newFiles(ctx, func(f File) error {
		if it, found, err := a.Version.Item(f.ID); err != nil {
			return err
		} else if found && it.Size != f.Size {
			return resized.Add(inventory.Row{ID: f.ID, Size: f.Size}, 0)
		}
		return items.Add(inventory.Row{ID: f.ID, Size: f.Size}, 0)
	})
	if err := cmp.Or(err, a.Begin()); err != nil {
		return 0, err
	}
	if now, err := loadAt(a, a.Version); err != nil {
		return 0, err
	} else if now.listed != s.listed || now.current.newest().ID != s.current.newest().ID {
		return 0, errMoved
	}
	// Correcting a size takes two changes. They come first, so that no signed name has a wrong one.
	corrected, err := a.ListHashed(ctx, resized, catalog.Draft{})
	if err != nil {
		return 0, err
	}
	d, packs, err := s.draftChange()
	for _, p := range packs {
		err = cmp.Or(err, items.Add(inventory.Row{ID: p.ID, Size: p.Size}, 0))
	}
	if err != nil {
		return 0, err
	}
	listed, err = a.ListHashed(ctx, items, d)
	return corrected + listed - min(listed, uint64(len(packs))), errors.Join(err, a.Version.KeepItems())
}

// draftChange returns the records and drops of the change, and the packs that it lists for providers to hold.
func (s *state) draftChange() (d catalog.Draft, list nametree.Packs, err error) {
	a := s.archive
	list, errList := s.unlistedPacks()
	unheld, errUnheld := s.unheldPacks()
	if err := cmp.Or(errList, errUnheld); err != nil || !s.hasUnsigned() || !fitsInChange(a, unheld) {
		return d, list, err
	}
	for _, h := range s.unsigned {
		d.Drop = append(d.Drop, h.draft.drop...)
	}
	if s.signed().isEmpty() {
		if d.Drop, err = appendOldEntries(d.Drop, a.Version); err != nil {
			return d, nil, err
		}
	}
	if d.Drop, err = s.stillToDrop(d.Drop); err != nil {
		return d, nil, err
	}
	if err := putHead(&d, a, s.current, len(s.signed().snapshots)); err != nil {
		return d, nil, err
	}
	return d, list, carry(&d, a, unheld)
}

// stillToDrop returns those of some items that are listed, and to which no later draft has given a name.
func (s *state) stillToDrop(ids []mesh.ItemID) (drop []mesh.ItemID, err error) {
	named := map[mesh.ItemID]bool{}
	if len(ids) > 0 && len(s.unsigned) > 1 {
		err = s.newFiles(context.Background(), func(f File) error {
			named[f.ID] = true
			return nil
		})
	}
	slices.SortFunc(ids, catalog.CompareIDs)
	for _, id := range slices.Compact(ids) {
		_, listed, errItem := s.archive.Version.Item(id)
		if listed && !named[id] {
			drop = append(drop, id)
		}
		err = cmp.Or(err, errItem)
	}
	return drop, err
}

func fitsInChange(a *archive.Archive, packs nametree.Packs) bool {
	return packs.Size() <= MaxCarried || !takesUploads(a) && packs.Size() <= MaxCarriedAlone
}

// takesUploads reports whether the archive has a provider that can be given packs.
func takesUploads(a *archive.Archive) bool {
	return slices.ContainsFunc(a.Version.Providers(), func(p catalog.Provider) bool { return p.Kind == catalog.Daemon && !p.Retired })
}

// unheldPacks returns the packs that the unsigned snapshots add, and that only the cache has.
func (s *state) unheldPacks() (unheld nametree.Packs, err error) {
	a, public := s.archive, s.signed().public.Items()
	added := s.current.logAfter(len(s.signed().snapshots))
	for _, p := range append(added, s.current.public.Items()...) {
		seq, err := carrierOf(a.Version, p.ID)
		if err != nil {
			return nil, err
		}
		if seq == 0 && Holders(a, p.ID) == 0 && isCached(a, p) && !slices.Contains(public, p) {
			unheld = append(unheld, p)
		}
	}
	return unheld, nil
}

// packsForProviders returns the packs in the cache that providers are to hold: the published
// names, and those that no change carries or is about to.
func (s *state) packsForProviders() (packs nametree.Packs, err error) {
	a := s.archive
	unheld, err := s.unheldPacks()
	if !fitsInChange(a, unheld) {
		unheld = nil
	}
	for _, p := range s.current.log() {
		seq, errCarrier := carrierOf(a.Version, p.ID)
		if seq == 0 && !slices.Contains(unheld, p) {
			packs = append(packs, p)
		}
		err = cmp.Or(err, errCarrier)
	}
	return slices.DeleteFunc(append(packs, s.current.public.Items()...), func(p nametree.Pack) bool { return !isCached(a, p) }), err
}

// unlistedPacks returns those of packsForProviders that the catalog lacks, if there is a provider to take them.
func (s *state) unlistedPacks() (unlisted nametree.Packs, err error) {
	if !takesUploads(s.archive) {
		return nil, nil
	}
	packs, err := s.packsForProviders()
	for _, p := range packs {
		_, listed, errItem := s.archive.Version.Item(p.ID)
		if !listed {
			unlisted = append(unlisted, p)
		}
		err = cmp.Or(err, errItem)
	}
	return unlisted, err
}

// newFiles visits the files that the unsigned drafts have recorded, and that no later one has taken back.
func (s *state) newFiles(ctx context.Context, visit func(File) error) error {
	if s.hasUnsigned() && s.signed().isEmpty() && !s.base.isEmpty() {
		if err := s.neverListed(ctx, visit); err != nil {
			return err
		}
	}
	for _, h := range s.unsigned {
		if h.draft.kind != kindImport && h.draft.kind != kindInterrupted {
			continue
		}
		before, after := h.trees(s.archive)
		err := diffVersions(before, after, func(path string, _, is []File) (err error) {
			left := is
			if h != s.current {
				left, err = versionsAt(s.paths, path)
			}
			for _, f := range is {
				stays := func(now File) bool {
					return now.SameContent(f) && !now.Dropped && (!now.Unfinished || now.Deleted == 0 && !now.Earlier)
				}
				if f.IsRegular() && f.Revision == h.revision && slices.ContainsFunc(left, stays) {
					err = cmp.Or(err, visit(f))
				}
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// neverListed visits the current files whose items the catalog has never had. Names that were converted,
// or brought along from another archive, have such files if they were imported and not yet signed or placed.
func (s *state) neverListed(ctx context.Context, visit func(File) error) error {
	a, v := s.archive, View{paths: s.paths}
	v.paths.Damaged = func(*nametree.NodeError) {}
	each := func(visit func(File) error) error {
		return v.Under("/", func(f File) error {
			if !f.IsRegular() || !f.IsCurrent() || f.Unfinished {
				return ctx.Err()
			}
			if _, listed, err := a.Version.Item(f.ID); listed || err != nil {
				return err
			}
			return visit(f)
		})
	}
	var unlisted []mesh.ItemID
	errNames := each(func(f File) error {
		unlisted = append(unlisted, f.ID)
		return nil
	})
	dropped, err := a.Store.Dropped(a.Version.Ref().Seq, unlisted)
	if err := cmp.Or(errNames, err); err != nil || len(unlisted) == 0 {
		return err
	}
	return each(func(f File) error {
		if dropped[f.ID] > 0 {
			return nil
		}
		return visit(f)
	})
}
