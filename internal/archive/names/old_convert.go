package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// ConvertedFile is where the manifest of an earlier release is left, once a signed snapshot has its names.
const ConvertedFile = archive.ManifestFile + ".converted"

// oldNames are the names that an earlier release has left in the catalog and the folder: heads, or else a manifest.
// They are read as they are, and converted once the catalog can hold records. Nothing is joined on the way.
type oldNames struct {
	archive *archive.Archive
	markers []archive.Marker // newest first
	heads   []*oldHead
	// signed is the listed head with the longest history. If none is listed, as after starting again, it is any in the cache, or nil.
	signed *oldHead
	// readable is what commands read: signed, or a draft that continues it. It is the zero head if they read the manifest.
	readable *head
}

// loadOld returns nil if there are no old names.
func loadOld(a *archive.Archive, v *catalog.Version) (*oldNames, error) {
	markers, errMarkers := archive.FindMarkers(v)
	stored, errStored := archive.FindHeads(v)
	heads, errHeads := loadOldHeads(a)
	_, absent := os.Lstat(a.Path(archive.ManifestFile))
	if err := cmp.Or(errMarkers, errStored, errHeads, archive.IgnoreAbsent(absent)); err != nil || len(markers)+len(stored)+len(heads) == 0 && absent != nil {
		return nil, err
	}
	o := &oldNames{archive: a, markers: markers, heads: heads, readable: new(head)}
	if len(heads) == 0 {
		return o, nil
	}
	o.signed = heads[max(0, slices.IndexFunc(heads, func(h *oldHead) bool { return o.isMarked(h.item.ID) }))]
	newest := o.signed
	if i := slices.IndexFunc(heads, func(h *oldHead) bool { return h.isDraft && h.base == o.signed.item.ID }); i >= 0 {
		newest = heads[i]
	}
	history, err := newest.readHistory(a)
	if err != nil {
		return nil, err
	}
	o.readable = newest.convert(history, Snapshot{})
	return o, nil
}

func (o *oldNames) isMarked(id mesh.ItemID) bool {
	return slices.ContainsFunc(o.markers, func(m archive.Marker) bool { return m.Head == id })
}

// unread returns the heads in the catalog that may have names which the folder lacks. It needs neither key nor provider.
func (o *oldNames) unread() (heads []mesh.ItemID, err error) {
	for _, m := range o.markers {
		if !o.signed.accountsFor(m.Head) {
			heads = append(heads, m.Head)
		}
	}
	manifests, _, err := o.unmergedManifests()
	return append(heads, manifests...), err
}

// checkRead fails with ErrUnreadNames if the mesh may have names that the folder does not read.
func (o *oldNames) checkRead() error {
	unread, err := o.unread()
	switch {
	case len(unread) == 0:
		return err
	case slices.ContainsFunc(o.heads, func(h *oldHead) bool { return h.item.ID == unread[0] }):
		return unreadError(unread[0], errors.New("they are a second history, which only 'archive place' of the earlier release joins"))
	}
	return unreadError(unread[0], errors.New("they have not been fetched"))
}

func unreadError(head mesh.ItemID, why error) error {
	return fmt.Errorf("the names in item %s %w: %w", head, ErrUnreadNames, why)
}

// losses returns what a conversion would lose, as the folder is now.
func (o *oldNames) losses() error {
	a := o.archive
	if o.signed == nil {
		return o.checkRead()
	}
	history, errHistory := o.signed.readHistory(a)
	manifest, _, errManifest := identifyManifest(a)
	if err := cmp.Or(errHistory, errManifest); err != nil {
		return err
	}
	lost := o.checkRead()
	if missing := lacked(a, o.signed.items()); len(missing) > 0 {
		lost = errors.Join(lost, fmt.Errorf("%w: item %s", ErrMissingPack, missing[0].ID))
	}
	lacks := func(key string) bool {
		_, has := history.keys[key]
		return !has && !history.damaged
	}
	unsent := slices.ContainsFunc(o.heads, func(h *oldHead) bool { return lacks(h.key()) && !o.isMarked(h.item.ID) })
	if unsent || manifest != (mesh.ItemID{}) && lacks(oldKey(0, manifest[:])) {
		lost = errors.Join(lost, errors.New("the folder has edits of the names that were never sent; 'archive place' of the earlier release sends them"))
	}
	return lost
}

// ErrConversionLoses means that the names of an earlier release cannot all be converted now.
var ErrConversionLoses = errors.New("give 'auditmesh archive upgrade' --accept-lost-names to go on without those")

// CheckUpgrade fetches the names of an earlier release, and fails with ErrConversionLoses unless all can be converted.
func CheckUpgrade(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := cmp.Or(forgetConversion(a), mendCache(ctx, a)); err != nil {
		return err
	}
	unread := Fetch(ctx, a, fetcher)
	if unread != nil && !errors.Is(unread, ErrUnreadNames) && !errors.Is(unread, ErrMissingPack) {
		return unread
	}
	return withKnown(a, func(s *state) error {
		if s.old == nil {
			return nil
		}
		if lost := s.old.losses(); lost != nil {
			return fmt.Errorf("%w; %w", cmp.Or(unread, lost), ErrConversionLoses)
		}
		return nil
	})
}

// Upgrade converts the names of an earlier release, if there are any, and signs them. The catalog must be of today's format.
// Names that are too large for a change, and that no provider holds yet, stay a draft; see Unstored.
func Upgrade(ctx context.Context, a *archive.Archive, acceptLoss bool) error {
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := a.HoldNewest(); err != nil {
		return err
	}
	s, err := load(a)
	if err == nil && s.old != nil {
		err = s.old.convert(ctx, acceptLoss)
	}
	if err != nil {
		return err
	}
	_, err = Settle(ctx, a, false)
	return err
}

// convert saves the old names in the cache as a head, which the next change signs.
func (o *oldNames) convert(ctx context.Context, acceptLoss bool) error {
	a := o.archive
	if !a.Version.Charter().Tagged() {
		return errors.New("the names are those of an earlier release; run 'auditmesh archive upgrade' first")
	}
	if lost := o.losses(); lost != nil && !acceptLoss {
		return fmt.Errorf("%w; %w", lost, ErrConversionLoses)
	}
	unread, err := o.unread()
	if err != nil {
		return err
	}
	var h *head
	if o.signed != nil {
		h, err = o.convertHead(len(unread) > 0)
	} else {
		h, err = o.convertManifest(ctx, len(unread) > 0)
	}
	if h == nil || err != nil {
		return err
	}
	if h.public, err = o.convertPublic(h, len(unread) > 0); err != nil {
		return err
	}
	h.chain = chainOf(a)
	return h.save(a)
}

// convertHead keeps the log as it is, so a pack that is missing now can still come back. With doubted, newer names may be lost.
func (o *oldNames) convertHead(doubted bool) (*head, error) {
	history, err := o.signed.readHistory(o.archive)
	if err != nil {
		return nil, err
	}
	first := Snapshot{confirmedFrom: o.signed.revision + 1}
	if first.takenDown, err = o.signed.takenDown(o.archive, history); err != nil {
		return nil, err
	}
	newest := View{paths: treeIn(o.archive, o.signed.log, o.signed.paths, o.signed.top)}
	newest.paths.Damaged = func(*nametree.NodeError) {}
	if first.takenDown, err = droppedUnrecorded(o.archive, first.takenDown, func(visit func(File) error) error { return newest.Under("/", visit) }); err != nil {
		return nil, err
	}
	if doubted {
		first.gaps = []gap{gapOfAll(o.signed.number, o.signed.number)}
	}
	h := o.signed.convert(history, first)
	h.replaces = append(slices.Clip(h.replaces), o.signed.item.ID)
	return h, nil
}

// noteUnconverted is for a folder of an earlier release that finds the names converted by another.
// It notes as overtaken the edits that it has and those names lack, so that the user repeats them.
func noteUnconverted(a *archive.Archive, converted *head) error {
	heads, err := loadOldHeads(a)
	for _, h := range heads {
		if converted.includes(Snapshot{stamp: h.stamp}) {
			continue
		}
		history, errHistory := h.readHistory(a)
		if errHistory != nil {
			return errHistory
		}
		for _, s := range history.snapshots {
			if !converted.includes(s) {
				err = cmp.Or(err, a.NoteOvertaken(s.Command))
			}
		}
	}
	return err
}

// convertPublic returns the published names to go on with. With doubted, newer names may be lost, unless readers see these.
func (o *oldNames) convertPublic(h *head, doubted bool) (publication.State, error) {
	a := o.archive
	if isOtherChain(a, h.chain) {
		return inheritPublic(a, h.public)
	}
	seen, err := (&state{archive: a}).pointsAt(h.public)
	if err != nil || (seen || !doubted) && len(lacked(a, h.public.Items())) == 0 {
		return h.public, err
	}
	return publishNothing(a, h.public)
}

// convertManifest makes the first snapshot of the folder's manifest. It returns nil if there are no names, and none may be lost.
func (o *oldNames) convertManifest(ctx context.Context, doubted bool) (*head, error) {
	a, from := o.archive, &state{archive: o.archive, base: new(head), current: new(head)}
	notes, errNotes := loadStored(a)
	dropped, err := droppedSinceImport(ctx, a)
	if err := cmp.Or(errNotes, err); err != nil {
		return nil, err
	}
	from.paths.Cache = new(nametree.Cache)
	var h *head
	err = from.withEdit(func(e *Edit) error {
		err := e.Update(func(put func(string, []File) error) error {
			return byPath(allLines(a), func(versions []File) error {
				for i := range versions {
					endIfDropped(a, &versions[i], dropped)
					e.next.revision = max(e.next.revision, versions[i].Revision)
				}
				return cmp.Or(ctx.Err(), put(versions[0].Path, MergeVersions(versions)))
			})
		})
		takenDown, errDrops := droppedUnrecorded(a, nil, func(visit func(File) error) error { return e.View().Under("/", visit) })
		if err := cmp.Or(err, errDrops); err != nil || e.isEmpty() && !doubted && len(takenDown) == 0 {
			return err
		}
		first := Snapshot{stamp: e.snapshot.stamp, confirmedFrom: e.next.revision + 1, takenDown: takenDown}
		first.stamp[0]++
		if doubted {
			first.gaps = []gap{gapOfAll(1, 1)}
		}
		e.next.add(first)
		e.next.replaces = slices.AppendSeq(slices.Collect(maps.Keys(notes.Merged)), maps.Keys(notes.Parts()))
		h, e.next.draft = &e.next, nil
		return e.finish("convert the manifest")
	})
	return h, err
}

// droppedSinceImport returns, for each item of the manifest that the catalog has dropped, the number of that change.
func droppedSinceImport(ctx context.Context, a *archive.Archive) (map[mesh.ItemID]uint64, error) {
	var unlisted []mesh.ItemID
	err := allLines(a)(func(f File) error {
		_, listed, err := a.Version.Item(f.ID)
		if f.IsRegular() && f.IsCurrent() && !listed {
			unlisted = append(unlisted, f.ID)
		}
		return cmp.Or(err, ctx.Err())
	})
	if err != nil {
		return nil, err
	}
	return a.Store.Dropped(a.Version.Ref().Seq, unlisted)
}

// revisionsPerChange is the room that earlier releases left for revisions between two changes of the catalog.
const revisionsPerChange = 1_000_000

// endIfDropped ends a current line whose item was dropped after its import. The first two releases could leave such a name behind.
func endIfDropped(a *archive.Archive, f *File, dropped map[mesh.ItemID]uint64) {
	switch {
	case !f.IsRegular() || !f.IsCurrent() || f.Revision >= dropped[f.ID]*revisionsPerChange:
	case f.Revision == 0:
		*f = File{Path: f.Path, ID: f.ID, Revision: 1, Dropped: true}
	default:
		f.Earlier = true
		a.Warn(fmt.Sprintf("change %d dropped the bytes of %q, so that name is now an earlier version; import it again to keep it", dropped[f.ID], f.Path))
	}
}

// inherit renumbers a line from another chain to come before this chain's first change.
// It keeps the order of the edits, and gives the same for every copy of a line.
func (f *File) inherit() {
	f.Inventoried, f.Added = false, false // they speak of the other chain
	if f.Revision > 0 {
		f.Inherited = cmp.Or(f.Inherited, f.Revision)
		f.Revision = min(1+f.Revision/revisionsPerChange, revisionsPerChange-1)
	}
}

// appendOldEntries appends the false items by which earlier releases named their heads, and kept their bytes in the catalog.
func appendOldEntries(ids []mesh.ItemID, v *catalog.Version) ([]mesh.ItemID, error) {
	err := v.ItemsWithPrefix([]byte(sealed.MarkerPrefix), func(marker catalog.Item) error {
		ids = append(ids, marker.ID)
		return nil
	})
	inline, errInline := settings.NamesItems(v)
	for number, it := range inline {
		entries, errEntries := settings.ListedNamesEntries(v, number)
		ids, err = append(ids, entries...), cmp.Or(err, errEntries)
		if now, _, _ := v.Item(it.ID); len(now.Holders) == 0 {
			ids = append(ids, it.ID)
		}
	}
	return ids, cmp.Or(err, errInline)
}

func readOldInline(v *catalog.Version, id mesh.ItemID) ([]byte, error) {
	return settings.ReadInline(v, id)
}

// setManifestAside renames the manifest once the catalog has a head. Only the first is kept under that name.
func setManifestAside(a *archive.Archive) error {
	manifest := a.Path(archive.ManifestFile)
	hash, _, errManifest := identifyManifest(a)
	_, sealedHead, err := listedHead(a.Version)
	if err := cmp.Or(err, errManifest); err != nil || hash == (mesh.ItemID{}) || sealedHead == nil {
		return err
	}
	aside := a.Path(ConvertedFile)
	if _, absent := os.Lstat(aside); absent == nil {
		aside += "-" + hash.String()[:8]
	}
	a.Warn(fmt.Sprintf("the catalog has the names now, so the manifest is no longer read; it is kept as %s", aside))
	return errors.Join(os.Rename(manifest, aside), durable.SyncDir(a.Dir))
}

func keepsOldNames(a *archive.Archive) (bool, error) {
	if inline, err := settings.NamesItems(a.Version); len(inline) > 0 || err != nil {
		return err == nil, err
	}
	copies, err := CopiesOfOwnNames(a, nil)
	return copies > 0, err
}

// CopiesOfOwnNames returns the most holders that an earlier release gave a head of this archive, less so many extra copies of each item.
func CopiesOfOwnNames(a *archive.Archive, extra map[mesh.ItemID]int) (copies int, err error) {
	heads, err := archive.FindHeads(a.Version)
	if err != nil || len(heads) == 0 {
		return 0, err
	}
	notes, err := readStored(a)
	if err != nil {
		return 0, err
	}
	holders := map[mesh.ItemID]int{}
	for _, it := range heads {
		if !slices.Contains(notes.Foreign, it.ID) {
			holders[it.ID] = len(it.Holders) - extra[it.ID]
		}
	}
	err = KnownFilesOf(a, slices.Collect(maps.Keys(holders)), func(f File) error {
		delete(holders, f.ID)
		return nil
	})
	for _, n := range holders {
		copies = max(copies, n)
	}
	return copies, err
}
