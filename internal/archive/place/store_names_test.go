package place

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// placeInPacks stores names in many packs at providers, and returns those.
func placeInPacks(f *archivetest.Fixture) []mesh.ItemID {
	archivetest.LargeNames(f.T)
	nametree.NodeSize, nametree.PackSize = 700, 600
	for i := range 60 {
		f.Write(fmt.Sprint("m", i), nil)
	}
	placeTwoCopies(f)
	return f.StoredPacks()
}

func importOne(f *archivetest.Fixture, name, text string) mesh.ItemID {
	id := f.Write(name, []byte(text))
	must(files.ImportFolder(f.T.Context(), f.Archive, f.DataPath(name)))
	return id
}

// hide takes every copy of an item off its holders' disks, and returns what puts them back.
func hide(f *archivetest.Fixture, id mesh.ItemID) (putBack func()) {
	var paths []string
	for _, p := range archive.HolderIDs(f.Item(id)) {
		paths = append(paths, f.CopyPath(p, id))
	}
	data := must(os.ReadFile(paths[0]))
	write := func(data []byte) {
		for _, path := range paths {
			check(f.T, errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, data, 0o600)))
		}
	}
	write(make([]byte, len(data)))
	return func() { write(data) }
}

// fetchNames loses the cache, and gets back what it can.
func fetchNames(f *archivetest.Fixture) error {
	check(f.T, os.RemoveAll(f.Path(names.CacheDir)))
	return names.CatchUp(f.T.Context(), f.Archive, f.How.Fetcher)
}

func TestAnItemOfTheNamesThatHasNoCopyLeftIsMadeAnew(t *testing.T) {
	for _, providers := range []int{2, 4} { // with two, the copies can only be overwritten
		for _, lose := range []string{"last", "second"} {
			for _, by := range []string{"place", "repair"} {
				t.Run(fmt.Sprint(providers, " ", lose, " ", by), func(t *testing.T) {
					f := archivetest.NewFixture(t, providers)
					parts := placeInPacks(f)
					lost := parts[len(parts)-1]
					if lose == "second" {
						lost = parts[1]
					}
					want := archivetest.Entries(f.Archive)
					hide(f, lost)
					if by == "place" {
						placeTwoCopies(f)
					} else {
						h := calm()
						for _, p := range archive.HolderIDs(f.Item(lost)) {
							h.Lost[health.Placed{Item: lost, Provider: p}] = true
						}
						if got := must(Repair(t.Context(), f.Archive, h, health.Policy{}, f.How)); got.Failed.Count > 0 {
							t.Errorf("%+v", got)
						}
					}
					f.WantCopies(2, parts...)
					if err := fetchNames(f); err != nil || !slices.Equal(archivetest.Entries(f.Archive), want) {
						t.Errorf("%d of %d entries are back: %v", len(archivetest.Entries(f.Archive)), len(want), err)
					}
				})
			}
		}
	}
}

func TestTheNamesNeverGetFewerCopiesThanTheyHad(t *testing.T) {
	archivetest.LargeNames(t)
	f := archivetest.NewFixture(t, 4)
	f.ImportFiles(1)
	must(PlaceWithNames(t.Context(), f.Archive, 3, f.How))
	f.ImportFiles(2)
	must(PlaceWithNames(t.Context(), f.Archive, 1, f.How))
	f.WantCopies(3, f.StoredPacks()[0], f.StoredPacks()[1])
}

func TestAnEditGivesNoNamesToAProviderThatWasEmptied(t *testing.T) {
	archivetest.LargeNames(t)
	f := archivetest.NewFixture(t, 3)
	f.ImportFiles(3)
	placeTwoCopies(f)
	must(Move(t.Context(), f.Archive, "p0", nil, 0, f.How))
	f.ImportFiles(4)
	if !must(UpdateNames(t.Context(), f.Archive, f.How)) || held(f, 0) != 0 {
		t.Errorf("it holds %d items", held(f, 0))
	}
	f.WantCopies(2, f.StoredPacks()...)
}

func TestAFileThatLooksLikeAHeadIsNotTakenForMissingNames(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("lookalike", sealed.Key{}.SealHead(nil))
	placeTwoCopies(f)
	f.SetDown(true, 0, 1)
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	must(names.Drop(t.Context(), f.Archive, f.DataPath("lookalike")))
}

func TestAFolderLearnsThatItIsOutOfDate(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	must(deliver.Submit(t.Context(), f.Archive))
	behind, rival := archivetest.BackUp(t, f.Archive), archivetest.BackUp(t, f.Archive)
	check(t, errors.Join(archivetest.Touch(rival, 6), archivetest.Touch(f.Archive, 7)))
	must(deliver.Submit(t.Context(), f.Archive))
	for _, a := range []*archive.Archive{behind, rival, f.Archive} {
		if answered, err := deliver.CheckCurrent(t.Context(), a, true); errors.Is(err, deliver.ErrStale) == (a == f.Archive) || answered != (err == nil) {
			t.Errorf("answered: %v, %v", answered, err)
		}
	}
}

// onlyStock returns an archive whose only provider is a stock server, and the one file that it has imported.
func onlyStock(t *testing.T) (*archivetest.Fixture, mesh.ItemID) {
	f := archivetest.NewFixture(t, 0)
	check(t, f.Add(archive.Record{Role: archive.RoleProvider, Name: "stock", URL: "https://stock.invalid", Kind: catalog.Stock}))
	file := f.Write("file", []byte("file"))
	f.Reimport()
	return f, file
}

func policyOfOneCopy(f *archivetest.Fixture) health.Policy {
	return must(PolicyToJudge(f.Archive, health.Policy{Copies: 1}))
}

func TestNoFolderWithOnlyStockServersWantsToRepairTheNames(t *testing.T) {
	t.Parallel()
	f, file := onlyStock(t)
	for range 2 {
		if list := must(health.RepairList(f.Version, calm(), policyOfOneCopy(f))); len(list) != 1 || list[0].Item.ID != file {
			t.Errorf("the repair list is %v", list)
		}
		check(t, os.RemoveAll(f.Path(names.CacheDir)))
	}
}

// interruptImport leaves the draft of an import that has read one file.
func interruptImport(f *archivetest.Fixture) names.File {
	private := names.File{Path: f.DataPath("private"), ID: f.Write("private", []byte("p")), Size: 1}
	check(f.T, names.Change(f.T.Context(), f.Archive, func(e *names.Edit) error {
		private.Revision = e.Revision()
		check(f.T, e.Update(func(put func(string, []names.File) error) error { return put(private.Path, []names.File{private}) }))
		return cmp.Or(e.KeepOnlyRead(f.Data, 1), e.SaveUnsigned(f.Data))
	}))
	return private
}

func TestTheServiceListsNoFileOfAnInterruptedImport(t *testing.T) {
	t.Parallel()
	f, ctx := archivetest.NewFixture(t, 2), t.Context()
	f.Write("a", []byte("a"))
	placeTwoCopies(f)
	private := interruptImport(f)
	if keepUpNames(ctx, f.Archive, f.How); f.FileItems() != 1 {
		t.Error("the service has listed the file")
	}
	for _, mistake := range []string{f.DataPath("misspelt"), mesh.ItemID{1}.String()} {
		if _, err := names.Drop(ctx, f.Archive, mistake); err == nil || f.FileItems() != 1 {
			t.Errorf("dropping %s gave the error %v, and left %d files listed; want a refusal and 1", mistake, err, f.FileItems())
		}
	}
	if _, err := names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("misspelt")}); err == nil || f.FileItems() != 1 {
		t.Errorf("a mistyped publish gave the error %v, and left %d files listed", err, f.FileItems())
	}
	if _, err := names.Unpublish(ctx, f.Archive, "misspelt"); err == nil || f.FileItems() != 1 {
		t.Errorf("a mistyped unpublish gave the error %v, and left %d files listed", err, f.FileItems())
	}
	if err := SetFolderCopies(ctx, f.Archive, f.DataPath("misspelt"), 3); err == nil || f.FileItems() != 1 {
		t.Errorf("a number for a mistyped folder gave the error %v, and left %d files listed", err, f.FileItems())
	}
	wrongRow := strings.NewReader(fmt.Sprintf("hash,size,provider\n%s,1,misspelt\n", private.ID))
	if _, err := f.ImportInventory(ctx, wrongRow, archive.Inventory{}); err == nil || f.FileItems() != 1 {
		t.Errorf("a wrong inventory gave the error %v, and left %d files listed", err, f.FileItems())
	}
	if _, err := files.Import(ctx, f.Archive, f.DataPath("misspelt"), files.Importing{}); err == nil || f.FileItems() != 1 {
		t.Errorf("a mistyped import gave the error %v, and left %d files listed", err, f.FileItems())
	}
	must(PlaceWithNames(ctx, f.Archive, 2, f.How))
	f.WantCopies(2, private.ID)
	if must(names.HasInterruptedImport(f.Archive)) {
		t.Error("the import still counts as interrupted")
	}
}
