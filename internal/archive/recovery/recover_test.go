package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestTheKeyAndTheGenesisGiveBackEveryNameAcrossRotations(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.Write("a", []byte("first"))
	placeTwoCopies(f)
	f.Write("a", []byte("second"))
	f.Write("b\xff", nil)
	placeTwoCopies(f)
	first, second, third := f.Secret, meshtest.Key("second"), meshtest.Key("third")
	for _, secret := range []*keys.Secret{first, second, third} {
		if err := f.RotateKey(secret); secret != first {
			check(t, err)
		}
		if a := must(f.RecoverWith(secret)); a.Store.Head() != f.Store.Head() || !slices.Equal(archivetest.Entries(a), archivetest.Entries(f.Archive)) {
			t.Errorf("recovered %+v", archivetest.Entries(a))
		}
	}
	_, err := f.RecoverWith(meshtest.Key("stranger"))
	wantError(t, err, "does not open the names")
	if got := must(place.Place(t.Context(), f.Archive, 2, f.How)); got.Failed.Count != 0 || len(must(health.RepairList(f.Version, archivetest.NewHealth(0, 0), health.Policy{Copies: 2}))) != 0 {
		t.Errorf("the notes were taken for items: %+v", got)
	}

	// Retired keys read no later snapshot.
	f.Write("b\xff", []byte("later"))
	for _, h := range f.Hosts {
		h.Authority.Update(f.Version.Charter())
	}
	placeTwoCopies(f)
	if a := must(f.RecoverWith(third)); !slices.Equal(archivetest.Entries(a), archivetest.Entries(f.Archive)) || f.FileItems() != 4 {
		t.Errorf("recovered %+v from %+v", archivetest.Entries(a), f.Version.Totals())
	}
	_, err = f.RecoverWith(second)
	wantError(t, err, "does not open the names")
}

func TestAFolderThatLostItsCacheDoesNotReplaceTheMeshsNames(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.Write("old", []byte("old"))
	placeTwoCopies(f)
	check(t, errors.Join(os.RemoveAll(f.Path(names.CacheDir)), os.Remove(f.DataPath("old"))))
	f.Write("new", []byte("new"))
	placeTwoCopies(f)
	f.WantNames("new old")

	backup := f.KeepNames()
	f.Write("newer", []byte("newer"))
	placeTwoCopies(f)
	backup()
	check(t, os.Remove(f.DataPath("newer")))
	placeTwoCopies(f)
	f.WantNames("new newer old")
}

func TestALargeEditEntersTheHistoryOnlyOnceProvidersHoldIt(t *testing.T) {
	archivetest.LargeNames(t)
	f := archivetest.NewFounded(t)
	f.Write("a", []byte("a"))
	placeTwoCopies(f)
	stored := archivetest.Entries(f.Archive)
	f.Write("b", []byte("b"))
	f.Reimport()
	f.Hosts[0].Down.Store(true)
	f.Hosts[1].Down.Store(true)
	if got := must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How)); got.NamesFailed == "" {
		t.Errorf("%+v", got)
	}
	f.SetDown(false, 0, 1)
	if a := must(f.RecoverWith(f.Secret)); !slices.Equal(archivetest.Entries(a), stored) {
		t.Errorf("recovered %+v", archivetest.Entries(a))
	}
	must(place.StoreNames(t.Context(), f.Archive, 2, f.How))
	if a := must(f.RecoverWith(f.Secret)); len(archivetest.Entries(a)) != len(stored)+1 {
		t.Errorf("recovered %+v", archivetest.Entries(a))
	}
}

func TestASmallImportStoresLittle(t *testing.T) {
	archivetest.LargeNames(t)
	nametree.NodeSize, nametree.PackSize = 300, 1500
	f := archivetest.NewFounded(t)
	for i := range 100 {
		f.Write(fmt.Sprint(i), nil)
	}
	placeTwoCopies(f)
	if must(place.StoreNames(t.Context(), f.Archive, 2, f.How)) {
		t.Error("the same names were stored again")
	}
	before := f.StoredPacks()
	f.Write("50", []byte("edited"))
	placeTwoCopies(f)
	after := f.StoredPacks()
	fresh := slices.DeleteFunc(slices.Clone(after), func(id mesh.ItemID) bool { return slices.Contains(before, id) })
	if a := must(f.RecoverWith(f.Secret)); len(fresh) > 3 || len(after) < 8 || !slices.Equal(archivetest.Entries(a), archivetest.Entries(f.Archive)) {
		t.Errorf("%d of %d parts are new", len(fresh), len(after))
	}
}

func TestRecoverCatchesABackupUpAndSetsItsRivalsAside(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	must(deliver.Submit(t.Context(), f.Archive))
	behind, rival := archivetest.BackUp(t, f.Archive), archivetest.BackUp(t, f.Archive)
	check(t, errors.Join(archivetest.Touch(rival, 6), archivetest.Touch(rival, 7), archivetest.Touch(rival, 8)))
	f.Write("a", []byte("a"))
	placeTwoCopies(f)
	must(deliver.Submit(t.Context(), f.Archive))
	for _, a := range []*archive.Archive{behind, rival} {
		if err := archivetest.Touch(a, 9); !errors.Is(err, deliver.ErrStale) {
			t.Fatalf("a stale folder: %v", err)
		}
		got := must(recovery.Recover(t.Context(), a, recovery.Recovery{Fetcher: f.How.Fetcher}))
		if got.Catalog != f.Store.Head() || got.SetAside != (a == rival) || !got.Confirmed || got.Files != 1 {
			t.Errorf("%+v", got)
		}
	}
	check(t, archivetest.Touch(rival, 9))
}

func TestABackupFollowsAMeshThatWasFoundedAnewUnderALaterKey(t *testing.T) {
	t.Parallel()
	f, stranger := archivetest.NewFounded(t), archivetest.NewFounded(t)
	backup := archivetest.BackUp(t, f.Archive)
	check(t, backup.Close())
	for _, founder := range []*archivetest.Fixture{stranger, f} {
		check(t, errors.Join(founder.ReplaceRoot(keys.NewPhrase()), founder.RotateKey(meshtest.Key("second"))))
		g := must(founding.Found(founder.Archive, founding.Founding{Name: "m", Anew: true}))
		archivetest.Geneses.Store(t, g)
		_, err := recovery.Adopt(t.Context(), backup.Dir, "", g)
		wantError(t, err, "no auditor serves change")
		must(deliver.Submit(t.Context(), founder.Archive))
		a, err := recovery.Adopt(t.Context(), backup.Dir, "", g)
		if founder == stranger {
			if wantError(t, err, "another mesh"); strings.Contains(err.Error(), "no auditor") {
				t.Fatal(err)
			}
			continue
		}
		check(t, err)
		if got := must(recovery.Recover(t.Context(), a, recovery.Recovery{Fetcher: f.How.Fetcher})); got.Catalog != f.Store.Head() || got.SetAside {
			t.Errorf("%+v", got)
		}
	}
}
