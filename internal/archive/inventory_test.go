package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// keepOneCopy is the ID of the setting that the archive wants one copy of each item.
var keepOneCopy = mesh.ItemID{4: 'a', 5: 'm', 6: 1, 10: 1}

func TestAnInventoryTouchesNoEntryThatIsNotAFile(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("a", []byte("a"))
	f.Reimport()
	note := sealed.RandomKey().Note(sealed.RandomKey(), 1) // as an earlier release left when it rotated the key
	check(t, errors.Join(f.Begin(), f.Commit(catalog.Draft{Items: catalog.Sorted(note)})))
	oldHead, secondHead := mesh.ItemID{1}, mesh.ItemID{0: 1, 31: 1}
	check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: oldHead, Size: 677}, sealed.Marker(1, oldHead))}))
	for name, it := range map[string]catalog.Item{
		"a setting":                {ID: keepOneCopy, Size: 1},
		"a rotation's note":        note,
		"an ID that a marker fits": {ID: secondHead, Size: 677},
	} {
		before := f.Store.Head()
		_, err := f.ImportInventory(t.Context(), strings.NewReader(fmt.Sprintf("%s,%d\n", it.ID, it.Size)), archive.Inventory{Provider: "p0"})
		if wantError(t, err, "not the hash of a file"); f.Store.Head() != before {
			t.Errorf("%s is listed with a holder", name)
		}
	}
}

func TestASettingThatAnEarlierInventoryForgedIsIgnored(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: keepOneCopy, Size: 1, Holders: []catalog.Holder{{}}})}))
	if got := must(settings.Read(f.Version)).Copies; got != 0 {
		t.Errorf("the archive wants %d copies", got)
	}
}

func TestAnExportKeepsAssignedCopiesApartFromFinishedOnes(t *testing.T) {
	t.Parallel()
	for _, asJSON := range []bool{false, true} {
		old, again, id := archivetest.NewFixture(t, 2), archivetest.NewFixture(t, 2), mesh.ItemID{1}
		must(old.ImportInventory(t.Context(), strings.NewReader(id.String()+",5,p0\n"), archive.Inventory{}))
		must(old.Assign("p1", []mesh.ItemID{id}))
		var rows bytes.Buffer
		check(t, old.ExportInventory(&rows, asJSON))
		must(again.ImportInventory(t.Context(), &rows, archive.Inventory{}))
		must(founding.Found(again.Archive, founding.Founding{Name: "m", First: 9000}))
		if got := again.Item(id).Holders; len(got) != 2 || got[0].Due != 0 || got[1].Due <= again.Earliest() {
			t.Errorf("as JSON: %v; the holders are %+v", asJSON, got)
		}
	}
}

func TestALineOfJSONWithTwoSizesIsRefused(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	list := func(rest string) error {
		line := fmt.Sprintf(`{"hash":"%s","size":5,%s}`, mesh.ItemID{1}, rest)
		_, err := f.ImportInventory(t.Context(), strings.NewReader(line), archive.Inventory{Provider: "p0", DryRun: true})
		return err
	}
	wantError(t, list(`"size":6`), `two keys are named "size"`)
	check(t, list(`"thumbnail":{"size":6},"sorted by":"size"`))
}
