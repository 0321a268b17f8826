package names

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Providers hold the published names, and the packs that are too large for a change to carry. Package place uploads those.

// Items returns the packs in the cache that the catalog lists for providers to hold. Those of the published names come last.
func Items(a *archive.Archive) (items []catalog.Item, err error) {
	err = withKnown(a, func(s *state) error {
		packs, err := s.packsForProviders()
		for _, p := range packs {
			it, listed, errItem := a.Version.Item(p.ID)
			if listed {
				items = append(items, it)
			}
			err = cmp.Or(err, errItem)
		}
		return err
	})
	return items, err
}

// Unstored reports whether an edit waits for providers: a draft that is too large to be signed before
// they hold its packs, or published names that readers are not pointed at yet.
func Unstored(a *archive.Archive) (unstored bool, err error) {
	err = withKnown(a, func(s *state) error {
		seen, err := s.pointsAt(s.signed().public)
		unstored = s.old == nil && !s.isUnread() && (!seen || s.hasUnsigned() && !s.hasInterruptedImport())
		return err
	})
	return unstored, err
}

// CheckPlaceable fails if an edit waits for providers, and the archive has none that takes uploads.
func CheckPlaceable(a *archive.Archive) error {
	if unstored, err := Unstored(a); !unstored || err != nil || takesUploads(a) {
		return err
	}
	return fmt.Errorf("published names, and edits of over %d MiB of names, need a provider that takes uploads; add a provider daemon", MaxCarriedAlone>>20)
}

// Retire signs the change that ends the storing of the names. It points readers at the published names once those have a copy.
// It drops the items that the head replaces once its own packs have as many copies as those, or the wanted number.
// copies counts the copies of an item that are not known to be gone. The caller holds the names' lock.
func Retire(a *archive.Archive, wanted int, copies func(catalog.Item) int) error {
	defer tidy(a)
	var d catalog.Draft
	decide := func(s *state) (err error) {
		d, err = s.retirement(wanted, copies)
		return err
	}
	if err := withKnown(a, decide); err != nil || isEmptyDraft(d) {
		return err
	}
	defer a.Close()
	if err := a.Begin(); err != nil {
		return err
	}
	if err := withKnown(a, decide); err != nil { // by the catalog that the change follows
		return err
	}
	if err := a.Commit(d); !errors.Is(err, archive.ErrNoChange) {
		return err
	}
	return nil
}

func (s *state) retirement(wanted int, copies func(catalog.Item) int) (d catalog.Draft, err error) {
	a, signed := s.archive, s.signed()
	fewest := func(packs nametree.Packs) int {
		n := wanted
		for _, p := range packs {
			it, _ := a.Listed(p.ID) // one that is not listed has no copy
			n = min(n, copies(it))
		}
		return n
	}
	if signed.isEmpty() || s.isUnread() || fewest(signed.public.Items()) == 0 {
		return d, nil
	}
	if d, err = publication.PointAt(a.Version, signed.public.Head()); err != nil {
		return d, err
	}
	enough := 0
	for _, id := range signed.replaces {
		enough = max(enough, min(Holders(a, id), wanted))
	}
	held := slices.DeleteFunc(signed.packs(), func(p nametree.Pack) bool { return Holders(a, p.ID) == 0 || !isCached(a, p) })
	if fewest(held) < enough || !a.May(mesh.MayDrop) {
		return d, nil
	}
	replaced, err := s.needless(signed.replaces)
	d.Drop = append(d.Drop, replaced...)
	return d, err
}

// needless returns those of some items that are listed, and that neither the names nor any file needs.
func (s *state) needless(ids []mesh.ItemID) (drop []mesh.ItemID, err error) {
	needed := map[mesh.ItemID]bool{}
	for _, p := range slices.Concat(s.signed().packs(), s.current.public.Items()) {
		needed[p.ID] = true
	}
	for _, id := range ids {
		_, listed, errItem := s.archive.Version.Item(id)
		if listed && !needed[id] {
			drop = append(drop, id)
		}
		err = cmp.Or(err, errItem)
	}
	// An item of the names may have been imported as a file, from a provider's disk.
	errFiles := FilesOf(s.archive, drop, func(f File) error {
		needed[f.ID] = true
		return nil
	})
	if IsUnread(errFiles) { // they stay, which costs only space
		return nil, err
	}
	return slices.DeleteFunc(drop, func(id mesh.ItemID) bool { return needed[id] }), cmp.Or(err, errFiles)
}

func isEmptyDraft(d catalog.Draft) bool { return d.Items == nil && len(d.Drop)+len(d.Records) == 0 }

// pointsAt reports whether the catalog points readers at some published names.
func (s *state) pointsAt(public publication.State) (bool, error) {
	seen, err := publication.Seen(s.archive.Version)
	return seen == public.Head(), err
}

// ReadersSee returns the imported folder behind each public name that the catalog points readers at, and reports
// whether those are the newest published names. If they are older, it knows them only while it has their head.
func ReadersSee(a *archive.Archive) (folders map[string]string, newest bool, err error) {
	err = withKnown(a, func(s *state) error {
		newest = s.isUnread() // the folder is the one that is behind
		others, err := loadHeads(a, headSuffix)
		for _, h := range slices.Concat([]*head{s.current}, s.drafts, others) {
			if seen, err := h.public.IsListedBy(a.Version); seen || err != nil {
				folders, newest = h.public.Published(), h == s.current
				return err
			}
		}
		return err
	})
	return folders, newest, err
}

// repeatsUnpublish reports whether a name has been taken away by the last edit, or by one that readers do not see yet.
func (e *Edit) repeatsUnpublish(name string) (bool, error) {
	seen, _, err := ReadersSee(e.archive)
	_, found := seen[name]
	return found || e.from.current.newest().Command == "unpublish "+name, err
}
