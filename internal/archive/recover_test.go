package archive

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// newFounded is a fixture whose auditors take changes.
func newFounded(t *testing.T) *fixture {
	f := newFixture(t, 2)
	_, records := newKeepers(t, 4)
	check(t, f.Update(records...))
	foundMesh(t, f.Archive)
	return f
}

// recoverWith makes a new folder from a key and the genesis alone.
func (f *fixture) recoverWith(secret *keys.Secret) (*Archive, error) {
	must(f.Submit(f.t.Context()))
	dir := f.t.TempDir()
	check(f.t, secret.Save(filepath.Join(dir, KeyFile)))
	a := must(Adopt(f.t.Context(), dir, "", f.Genesis))
	_, err := a.Recover(f.t.Context(), Recovery{Fetcher: f.how.Fetcher})
	return a, err
}

func entries(a *Archive) (all []File) {
	must(0, a.Entries(func(f File) error { all = append(all, f); return nil }))
	return all
}

func TestPlaceFailsWhileARetiredKeyReadsTheNames(t *testing.T) {
	f := newFounded(t)
	f.importFiles(1)
	must(f.PlaceWithNames(t.Context(), len(f.hosts), f.how))
	check(t, f.RotateKey(meshtest.Key("second")))
	for _, h := range f.hosts {
		h.authority.Update(f.Version.Charter())
	}
	for _, down := range []bool{true, false} {
		f.setDown(down, 0)
		if got := must(f.PlaceWithNames(t.Context(), 1, f.how)); strings.Contains(got.NamesFailed, "a retired key still reads") != down {
			t.Errorf("with a provider down: %v, %+v", down, got)
		}
	}
}

func TestTheKeyAndTheGenesisGiveBackEveryNameAcrossRotations(t *testing.T) {
	f := newFounded(t)
	f.write("a", []byte("first"))
	f.place()
	f.write("a", []byte("second"))
	f.write("b\xff", nil)
	f.place()
	first, second, third := f.secret, meshtest.Key("second"), meshtest.Key("third")
	for _, secret := range []*keys.Secret{first, second, third} {
		if err := f.RotateKey(secret); secret != first {
			check(t, err)
		}
		if a := must(f.recoverWith(secret)); a.Store.Head() != f.Store.Head() || !slices.Equal(entries(a), entries(f.Archive)) {
			t.Errorf("recovered %+v", entries(a))
		}
	}
	_, err := f.recoverWith(meshtest.Key("stranger"))
	wantError(t, err, "does not open the names")
	if got := must(f.Place(t.Context(), 2, f.how)); got.Failed.Count != 0 || len(must(RepairList(f.Version, health(0, 0), Policy{Copies: 2}))) != 0 {
		t.Errorf("the notes were taken for items: %+v", got)
	}

	// Once the names are stored under the new key, retired ones read nothing.
	for _, h := range f.hosts {
		h.authority.Update(f.Version.Charter())
	}
	f.place()
	if a := must(f.recoverWith(third)); !slices.Equal(entries(a), entries(f.Archive)) || f.Version.Totals().Items != 3+2 {
		t.Errorf("recovered %+v from %+v", entries(a), f.Version.Totals())
	}
	_, err = f.recoverWith(second)
	wantError(t, err, "does not open the names")
}

func TestAFolderThatLostItsManifestDoesNotReplaceTheMeshsNames(t *testing.T) {
	f := newFounded(t)
	f.write("old", []byte("old"))
	f.place()
	check(t, errors.Join(os.Remove(f.Path(ManifestFile)), os.Remove(f.path("old"))))
	f.write("new", []byte("new"))
	f.place()
	f.wantNames("new old")

	backup := must(os.ReadFile(f.Path(ManifestFile)))
	f.write("newer", []byte("newer"))
	f.place()
	check(t, errors.Join(os.WriteFile(f.Path(ManifestFile), backup, 0o600), os.Remove(f.path("newer"))))
	f.place()
	f.wantNames("new newer old")
}

func TestNamesThatCannotBeStoredOrReadLeaveTheOldOnesInPlace(t *testing.T) {
	f := newFounded(t)
	f.write("a", []byte("a"))
	f.place()
	stored := entries(f.Archive)
	f.write("b", []byte("b"))
	f.reimport()
	f.hosts[0].down.Store(true)
	f.hosts[1].down.Store(true)
	if got := must(f.PlaceWithNames(t.Context(), 2, f.how)); got.NamesFailed == "" {
		t.Errorf("%+v", got)
	}
	_, err := f.recoverWith(f.secret)
	wantError(t, err, "cannot be read")

	// The new manifest gets one copy, so the old one keeps its two.
	f.hosts[0].down.Store(false)
	must(f.StoreNames(t.Context(), 2, f.how))
	f.hosts[0].down.Store(true)
	f.hosts[1].down.Store(false)
	if a, _ := f.recoverWith(f.secret); !slices.Equal(entries(a), stored) {
		t.Errorf("recovered %+v", entries(a))
	}
}

func TestASmallImportStoresLittle(t *testing.T) {
	defer func(was uint32) { linesPerPart = was }(linesPerPart)
	linesPerPart = 4
	f := newFounded(t)
	for i := range 100 {
		f.write(fmt.Sprint(i), nil)
	}
	f.place()
	if must(f.StoreNames(t.Context(), 2, f.how)) {
		t.Error("the same names were stored again")
	}
	before := must(f.loadStored()).parts()
	f.write("50", []byte("edited"))
	f.place()
	after := must(f.loadStored())
	fresh := slices.DeleteFunc(slices.Collect(maps.Keys(after.parts())), func(id mesh.ItemID) bool { return before[id] })
	if a := must(f.recoverWith(f.secret)); len(fresh) > 3 || len(after.Merged) != 1 || !slices.Equal(entries(a), entries(f.Archive)) {
		t.Errorf("%d of %d parts are new", len(fresh), len(after.parts()))
	}
}

func TestRecoverCatchesABackupUpAndSetsItsRivalsAside(t *testing.T) {
	f := newFounded(t)
	must(f.Submit(t.Context()))
	behind, rival := backUp(t, f.Archive), backUp(t, f.Archive)
	check(t, errors.Join(rival.touch(6), rival.touch(7), rival.touch(8)))
	f.write("a", []byte("a"))
	f.place()
	must(f.Submit(t.Context()))
	for _, a := range []*Archive{behind, rival} {
		if err := a.touch(9); !errors.Is(err, ErrStale) {
			t.Fatalf("a stale folder: %v", err)
		}
		got := must(a.Recover(t.Context(), Recovery{Fetcher: f.how.Fetcher}))
		if got.Catalog != f.Store.Head() || got.SetAside != (a == rival) || !got.Confirmed || got.Files != 1 {
			t.Errorf("%+v", got)
		}
	}
	check(t, rival.touch(9))
}

func TestABackupFollowsAMeshThatWasFoundedAnewUnderALaterKey(t *testing.T) {
	f, stranger := newFounded(t), newFounded(t)
	backup := backUp(t, f.Archive)
	check(t, backup.Close())
	for _, founder := range []*fixture{stranger, f} {
		check(t, founder.RotateKey(meshtest.Key("second")))
		g := must(founder.Found(Founding{Name: "m", Anew: true}))
		geneses.Store(t, g)
		_, err := Adopt(t.Context(), backup.dir, "", g)
		wantError(t, err, "no auditor serves change")
		must(founder.Submit(t.Context()))
		a, err := Adopt(t.Context(), backup.dir, "", g)
		if founder == stranger {
			if wantError(t, err, "another mesh"); strings.Contains(err.Error(), "no auditor") {
				t.Fatal(err)
			}
			continue
		}
		check(t, err)
		if got := must(a.Recover(t.Context(), Recovery{Fetcher: f.how.Fetcher})); got.Catalog != f.Store.Head() || got.SetAside {
			t.Errorf("%+v", got)
		}
	}
}
