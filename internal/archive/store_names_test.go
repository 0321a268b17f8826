package archive

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (f *fixture) setDown(down bool, providers ...mesh.ProviderID) {
	for _, p := range providers {
		f.hosts[p].down.Store(down)
	}
}

// storeAsItIs puts a manifest's text in the mesh, unknown to the folder, and returns its head.
func (f *fixture) storeAsItIs(text []byte) mesh.ItemID {
	key := sealed.KeyOf(f.secret)
	part, item := key.SealPart(text)
	head := key.SealHead([]sealed.Part{part})
	st := &storing{
		archive: f.Archive, how: f.how, copies: 2, dir: f.t.TempDir(), key: key, head: content.ID(head), parts: []mesh.ItemID{part.ID},
		found: new(sealedItems), stored: must(f.loadStored()),
	}
	check(f.t, errors.Join(
		os.WriteFile(filepath.Join(st.dir, part.ID.String()), item, 0o600), os.WriteFile(filepath.Join(st.dir, st.head.String()), head, 0o600),
		st.upload(f.t.Context()), st.list(), os.Remove(f.Path(storedFile)),
	))
	return st.head
}

// placeInParts stores a manifest of many parts, and returns its head and those.
func (f *fixture) placeInParts() (head mesh.ItemID, parts []mesh.ItemID) {
	was := linesPerPart
	linesPerPart = 2
	f.t.Cleanup(func() { linesPerPart = was })
	for i := range 60 {
		f.write(fmt.Sprint("m", i), nil)
	}
	f.place()
	return f.storedNames()
}

func (f *fixture) storedNames() (head mesh.ItemID, parts []mesh.ItemID) {
	f.t.Helper()
	merged := must(f.loadStored()).Merged
	if len(merged) != 1 {
		f.t.Fatalf("%d manifests are stored", len(merged))
	}
	head = slices.Collect(maps.Keys(merged))[0]
	return head, merged[head]
}

// hide takes every copy of an item off its holders' disks, and returns what puts them back.
func (f *fixture) hide(id mesh.ItemID) (putBack func()) {
	var paths []string
	for _, p := range holderIDs(f.item(id)) {
		paths = append(paths, f.copyPath(p, id))
	}
	data := must(os.ReadFile(paths[0]))
	write := func(data []byte) {
		for _, path := range paths {
			check(f.t, errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, data, 0o600)))
		}
	}
	write(make([]byte, len(data)))
	return func() { write(data) }
}

// fetchNames loses the local manifest, and gets back what it can.
func (f *fixture) fetchNames() error {
	check(f.t, os.Remove(f.Path(ManifestFile)))
	return f.CatchUp(f.t.Context(), f.how.Fetcher)
}

func TestNoPartOfUnreadNamesIsDropped(t *testing.T) {
	f := newFixture(t, 2)
	f.placeInParts()
	backup := f.keep(ManifestFile, storedFile)
	f.write("thesis", nil)
	must(f.ImportFolder(t.Context(), f.path("thesis")))
	must(f.StoreNames(t.Context(), 2, f.how))
	head, _ := f.storedNames()
	putBack := f.hide(head)
	backup()
	for i := range 3 {
		f.write(fmt.Sprint("m", i), []byte("edited"))
		must(f.ImportFolder(t.Context(), f.path(fmt.Sprint("m", i))))
		if stored, err := f.StoreNames(t.Context(), 2, f.how); !stored || !errors.Is(err, ErrUnreadNames) {
			t.Errorf("stored: %v, %v", stored, err)
		}
	}
	putBack()
	check(t, f.fetchNames())
	must(f.Resolve(f.path("thesis")))
	must(f.StoreNames(t.Context(), 2, f.how))
	if _, parts := f.storedNames(); f.Version.Totals().Items != uint64(2+1+len(parts)) {
		t.Errorf("%d items are left beside %d parts", f.Version.Totals().Items, len(parts))
	}
}

func TestAnItemOfTheNamesThatHasNoCopyLeftIsMadeAnew(t *testing.T) {
	for _, providers := range []int{2, 4} { // with two, the copies can only be overwritten
		for _, lose := range []string{"head", "part"} {
			for _, by := range []string{"place", "repair"} {
				t.Run(fmt.Sprint(providers, " ", lose, " ", by), func(t *testing.T) {
					f := newFixture(t, providers)
					lost, parts := f.placeInParts()
					if lose == "part" {
						lost = parts[1]
					}
					want := entries(f.Archive)
					f.hide(lost)
					if by == "place" {
						f.place()
					} else {
						h := &Health{Lost: map[Placed]bool{}}
						for _, p := range holderIDs(f.item(lost)) {
							h.Lost[Placed{lost, p}] = true
						}
						if got := must(f.Repair(t.Context(), h, Policy{}, f.how)); got.Failed.Count > 0 {
							t.Errorf("%+v", got)
						}
					}
					head, parts := f.storedNames()
					f.wantCopies(2, append(parts, head)...)
					if err := f.fetchNames(); err != nil || !slices.Equal(entries(f.Archive), want) {
						t.Errorf("%d of %d entries are back: %v", len(entries(f.Archive)), len(want), err)
					}
				})
			}
		}
	}
}

func TestALostPartCostsOnlyItsOwnNames(t *testing.T) {
	f := newFixture(t, 2)
	_, parts := f.placeInParts()
	all := len(entries(f.Archive))
	f.hide(parts[0])
	f.hide(parts[1])
	if err := f.fetchNames(); !errors.Is(err, ErrUnreadNames) {
		t.Errorf("fetching: %v", err)
	}
	if got := len(entries(f.Archive)); got >= all || got < len(parts)-3 {
		t.Errorf("%d of %d entries are back from %d parts", got, all, len(parts))
	}
}

func TestTheNamesNeverGetFewerCopiesThanTheyHad(t *testing.T) {
	f := newFixture(t, 4)
	f.importFiles(1)
	must(f.PlaceWithNames(t.Context(), 3, f.how))
	f.importFiles(2)
	must(f.PlaceWithNames(t.Context(), 1, f.how))
	head, parts := f.storedNames()
	f.wantCopies(3, append(parts, head)...)
}

func TestAnEditGivesNoNamesToAProviderThatWasEmptied(t *testing.T) {
	f := newFixture(t, 3)
	f.importFiles(3)
	f.place()
	must(f.Move(t.Context(), "p0", nil, f.how))
	f.importFiles(4)
	if !must(f.UpdateNames(t.Context(), f.how)) || f.held(0) != 0 {
		t.Errorf("it holds %d items", f.held(0))
	}
	head, parts := f.storedNames()
	f.wantCopies(2, append(parts, head)...)
}

func TestAFileThatLooksLikeAHeadIsNotTakenForMissingNames(t *testing.T) {
	f := newFixture(t, 2)
	f.write("lookalike", sealed.Key{}.SealHead(nil))
	f.place()
	f.setDown(true, 0, 1)
	check(t, f.CatchUp(t.Context(), f.how.Fetcher))
	must(f.Drop(f.path("lookalike")))
}

func TestAFolderLearnsThatItIsOutOfDate(t *testing.T) {
	f := newFounded(t)
	must(f.Submit(t.Context()))
	behind, rival := backUp(t, f.Archive), backUp(t, f.Archive)
	check(t, errors.Join(rival.touch(6), f.touch(7)))
	must(f.Submit(t.Context()))
	for _, a := range []*Archive{behind, rival, f.Archive} {
		if answered, err := a.CheckCurrent(t.Context(), true); errors.Is(err, ErrStale) == (a == f.Archive) || answered != (err == nil) {
			t.Errorf("answered: %v, %v", answered, err)
		}
	}
}
