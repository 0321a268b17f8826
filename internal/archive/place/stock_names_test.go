package place

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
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

	// Once a daemon holds them, the catalog no longer does.
	lender := archivetest.NewFixture(t, 1)
	lender.Hosts[0].Authority.Update(f.Version.Charter())
	check(t, f.Add(archive.Record{Role: archive.RoleProvider, Name: "p0", URL: lender.Version.Providers()[0].URL, Keys: meshtest.Key("p0").Public()}))
	for _, name := range []string{"first", "second"} {
		importOne(f, name, name)
		must(StoreNames(t.Context(), f.Archive, 1, f.How))
		wantNamesSurviveTheFolder(f)
	}
	if f.StoredNames(); must(settings.Count(f.Version)) > 0 {
		t.Errorf("the catalog still has %d settings", must(settings.Count(f.Version)))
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

func TestNamesThatOutgrowTheCatalogAreReportedAndTheLastThatFitStay(t *testing.T) {
	defer func(limit uint64) { names.MaxInline = limit }(names.MaxInline)
	f, _ := onlyStock(t)
	names.MaxInline = 1
	for _, name := range []string{"first", "second"} {
		importOne(f, name, name)
		_, err := StoreNames(t.Context(), f.Archive, 1, f.How)
		wantError(t, err, "add a provider daemon")
	}
	if err := fetchNames(f); !errors.Is(err, names.ErrUnreadNames) {
		t.Errorf("fetching: %v", err)
	}
	f.WantNames("file")
}

// Known issue (harm): An edit whose names reach no provider is lost with the archive's folder. That also holds for every edit of an archive that has
// only stock servers and over 32 MiB of names. The command exits with 3, or warns if it has `--no-submit`.
// To avoid it: Run `place` until it succeeds, with at least one provider daemon. Until then, back the folder up.
func TestKnownBugAnEditWhoseNamesAreNotStoredIsLostWithTheFolder(t *testing.T) {
	defer func(limit uint64) { names.MaxInline = limit }(names.MaxInline)
	f, _ := onlyStock(t)
	names.MaxInline = 1
	importOne(f, "later", "later")
	if err := fetchNames(f); errors.Is(err, names.ErrUnreadNames) {
		t.Skipf("known bug: %v", err)
	}
	t.Fatal("the bug is gone")
}
