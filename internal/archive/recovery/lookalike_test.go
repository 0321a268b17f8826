package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAnInventorysFileThatLooksLikeAHeadIsNotTakenForNames(t *testing.T) {
	t.Parallel()
	data := sealed.Key{}.SealHead(nil)
	file := catalog.Item{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{}}}
	for name, list := range map[string]func(*archivetest.Fixture){
		"it is not served": func(f *archivetest.Fixture) {
			must(f.ImportInventory(t.Context(), strings.NewReader(fmt.Sprintf("%s,%d,p0\n", file.ID, file.Size)), archive.Inventory{}))
		},
		"an earlier release listed it among others, and it is not served": func(f *archivetest.Fixture) {
			items := []catalog.Item{file}
			for i := range byte(30) {
				items = append(items, catalog.Item{ID: mesh.ItemID{1, i}, Size: 5, Holders: file.Holders})
			}
			check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(items...)}))
		},
		"an earlier release listed it alone, and it is served": func(f *archivetest.Fixture) {
			check(t, os.MkdirAll(filepath.Dir(f.CopyPath(0, file.ID)), 0o755))
			check(t, os.WriteFile(f.CopyPath(0, file.ID), data, 0o644))
			check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(file)}))
		},
	} {
		f := archivetest.NewFounded(t)
		list(f)
		if _, err := f.RecoverWith(f.Secret); err != nil {
			t.Errorf("if %s: %v", name, err)
		}
	}
}

// Limit (earlier): One file in 67 million looks like the stored names of an earlier release. If an earlier release listed one by an inventory
// of only a few rows, and no holder serves it, a folder that has never read it takes itself to be out of date.
// To avoid it: Run `recover` once a holder is back. Do not drop the item.
func TestLimitAnUnservedFileOfASmallOldInventoryIsTakenForNames(t *testing.T) {
	t.Parallel()
	f, data := archivetest.NewFounded(t), sealed.Key{}.SealHead(nil)
	file := catalog.Item{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{}}}
	check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(file)}))
	if _, err := f.RecoverWith(f.Secret); errors.Is(err, names.ErrUnreadNames) {
		t.Skipf("%v", err)
	}
	t.Fatal("the limit is gone")
}
