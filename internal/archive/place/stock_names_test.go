package place

import (
	"fmt"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func wantNamesSurviveTheFolder(f *archivetest.Fixture) {
	f.T.Helper()
	want := archivetest.Entries(f.Archive)
	if err := fetchNames(f); err != nil || !slices.Equal(archivetest.Entries(f.Archive), want) {
		f.T.Fatalf("%d of %d entries are back: %v", len(archivetest.Entries(f.Archive)), len(want), err)
	}
}

func TestWithOnlyStockServersTheNamesSurviveTheFolder(t *testing.T) {
	t.Parallel()
	f, _ := onlyStock(t)
	for i := range 3 {
		importOne(f, fmt.Sprint(i), fmt.Sprint(i))
		wantNamesSurviveTheFolder(f)
		must(StoreNames(t.Context(), f.Archive, 1, f.How))
	}
	must(names.Drop(t.Context(), f.Archive, f.DataPath("1")))
	wantNamesSurviveTheFolder(f)

	lender := archivetest.NewFixture(t, 1)
	lender.Hosts[0].Authority.Update(f.Version.Charter())
	check(t, f.Add(archive.Record{Role: archive.RoleProvider, Name: "p0", URL: lender.Version.Providers()[0].URL, Keys: meshtest.Key("p0").Public()}))
	for _, name := range []string{"first", "second"} {
		importOne(f, name, name)
		must(StoreNames(t.Context(), f.Archive, 1, f.How))
		wantNamesSurviveTheFolder(f)
	}
	if got := f.Version.Totals().Items; got != 5 {
		t.Errorf("the catalog has %d items for 5 files", got)
	}
}

func TestNamesFromBeforeTheFirstStockServerAreStoredByPlace(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	importOne(f, "file", "file")
	check(t, f.Add(archive.Record{Role: archive.RoleProvider, Name: "stock", URL: "https://stock.invalid", Kind: catalog.Stock}))
	must(StoreNames(t.Context(), f.Archive, 1, f.How))
	wantNamesSurviveTheFolder(f)
	before := f.Store.Head()
	if must(StoreNames(t.Context(), f.Archive, 1, f.How)); f.Store.Head() != before {
		t.Error("storing them again signs a change")
	}
}

func TestAnEditThatIsTooLargeForStockServersStaysADraftAndCostsNoOtherName(t *testing.T) {
	f, _ := onlyStock(t)
	archivetest.LargeNames(t)
	defer func(limit uint64) { names.MaxCarriedAlone = limit }(names.MaxCarriedAlone)
	names.MaxCarriedAlone = 1
	for _, name := range []string{"first", "second"} {
		must(f.Listed(importOne(f, name, name)))
		_, err := StoreNames(t.Context(), f.Archive, 1, f.How)
		wantError(t, err, "add a provider daemon")
	}
	f.WantNames("file first second")
	check(t, fetchNames(f))
	f.WantNames("file")
}

func TestAnEditNeedsNoProviderToSurviveTheFolder(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.SetDown(true, 0, 1)
	importOne(f, "deed", "deed")
	check(t, SetFolderCopies(t.Context(), f.Archive, f.Data, 3))
	importOne(f, "later", "later")
	check(t, SetFolderCopies(t.Context(), f.Archive, f.DataPath("later"), 4))
	f.Archive = must(f.RecoverWith(f.Secret))
	f.WantNames("deed later")
	if got := must(names.FolderCopies(f.Archive)); got[f.Data] != 3 || got[f.DataPath("later")] != 4 {
		t.Errorf("the numbers are %v", got)
	}
	must(names.SnapshotNumbered(f.Archive, 4))
}
