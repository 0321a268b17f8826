package archive_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// withOnlyCopy returns a founded archive in which an inventory has listed one file, of seven bytes, with eight.
func withOnlyCopy(t *testing.T) (*archivetest.Fixture, mesh.ItemID) {
	f := archivetest.NewFixture(t, 1)
	must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
	id := f.Write("a", []byte("seven b"))
	must(f.ImportInventory(t.Context(), strings.NewReader(id.String()+",8,p0\n"), archive.Inventory{}))
	return f, id
}

// Auditors get changes one by one, so the folder that signed them can be lost after any of them.
func TestAnotherFolderFinishesWorkFromAnyOfItsChanges(t *testing.T) {
	t.Parallel()
	for _, work := range []string{"clearing", "resizing"} {
		for _, scheduled := range []bool{false, true} {
			t.Run(fmt.Sprint(work, " ", scheduled), func(t *testing.T) {
				t.Parallel()
				f, id := withOnlyCopy(t)
				if scheduled {
					check(t, f.SetParams(map[string]uint64{"rerun_percent": 37}, 900))
				}
				backup := archivetest.BackUp(t, f.Archive)
				if check(t, f.Begin()); work == "clearing" {
					check(t, f.ClearLosses([]archive.Restored{{Item: id, Holders: []mesh.ProviderID{0}}}))
				} else {
					must(files.ImportFolder(t.Context(), f.Archive, f.Data))
				}
				for seq := backup.Store.Head().Seq + 1; seq <= f.Store.Head().Seq; seq++ {
					other := archivetest.BackUp(t, backup)
					check(t, other.Store.Fetch(t.Context(), catalog.Goal{Ref: must(f.Store.Header(seq)).Ref()}, catalog.Changes(f.Path(archive.CatalogDir))))
					check(t, other.Reload())
					if other.Version.NotBefore() < catalog.Eventually && !must(other.Version.Holds(0, id, 1)) {
						t.Errorf("a verdict can adopt change %d, which lacks the only copy", seq)
					}
					check(t, other.FinishNoted())
					if !must(other.Version.Holds(0, id, 1)) || other.Version.NotBefore() == catalog.Eventually {
						t.Errorf("from change %d, the copy is not listed again", seq)
					}
					o := must(other.SignedOutlook())
					if s := o.Scheduled; (s != nil) != scheduled || s != nil && (s.From != 900 || s.Params.RerunPercent != 37) || o.Charter.Params.RerunPercent == 37 {
						t.Errorf("from change %d, the schedule is %+v", seq, s)
					}
				}
			})
		}
	}
}

func TestTheNotesOfAnEarlierReleaseAreFinished(t *testing.T) {
	t.Parallel()
	f, id := withOnlyCopy(t)
	want := f.Item(id)
	finish := func(name string, first catalog.Draft, note any) {
		check(t, f.Begin())
		check(t, f.Sign(first))
		check(t, f.WriteNote(name, note))
		check(t, f.FinishNoted())
		if _, err := os.Stat(f.Path(name)); err == nil {
			t.Errorf("%s is left", name)
		}
		if got := f.Item(id); got.Size != want.Size || !slices.Equal(got.Holders, want.Holders) {
			t.Errorf("after %s the item is %+v", name, got)
		}
	}
	finish("clearing.json", catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: 8})}, []any{map[string]any{"item": id, "holders": []int{0}}})
	want.Size = 7
	finish("resized.json", catalog.Draft{Drop: []mesh.ItemID{id}}, map[string]any{"dropped_by_change": f.Store.Head().Seq + 1, "items": []catalog.Item{want}})
	params := f.Version.Charter().Params
	params.RerunPercent = 37
	finish("owed.json", catalog.Draft{Charter: f.Version.Charter()}, map[string]any{"after_change": f.Store.Head().Seq + 1, "from_epoch": 900, "params": params})
	if s := must(f.SignedOutlook()).Scheduled; s == nil || *s != (archive.Scheduled{From: 900, Params: params}) {
		t.Errorf("the schedule is %+v", s)
	}
}

func TestAVersionThatAnotherCommandHasPrunedOwesNothing(t *testing.T) {
	t.Parallel()
	f, _ := withOnlyCopy(t)
	behind := must(archive.Open(f.Dir, ""))
	var many []catalog.Item
	for i := range 200 { // so many that the next version is written whole
		many = append(many, catalog.Item{ID: mesh.ItemID{1, byte(i)}, Size: 5})
	}
	check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(many...)}))
	check(t, f.Close())
	if behind.Version.KeepItems() == nil {
		t.Fatal("the version is not pruned")
	}
	must(behind.Outlook())
	check(t, behind.FinishNoted())
}
