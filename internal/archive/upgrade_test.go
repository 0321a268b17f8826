package archive

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

func TestAFileAndAFolderOfVersion1HideNeitherTheOther(t *testing.T) {
	f := newFixture(t, 0)
	const line = `{"path":%q,"id":"%s","size":3,"modified":5}` + "\n"
	text := fmt.Sprintf(`{"manifest_version":1}`+"\n"+line+line, f.path("a"), mesh.ItemID{1}, f.path("a/b"), mesh.ItemID{2})
	check(t, os.WriteFile(f.Path(ManifestFile), []byte(text), 0o600))
	f.wantTree("a", "/a /a/b")
	f.write("other", []byte("other"))
	f.reimport()
	f.wantTree("a", "/a /a/b")
}

func TestADropByTheSecondReleaseSurvivesACopyOfTheFolder(t *testing.T) {
	for how, modified := range map[string]func(time.Time) time.Time{
		"tar": func(was time.Time) time.Time { return was.Truncate(time.Second) },
		"cp":  func(was time.Time) time.Time { return was.Add(time.Hour) },
	} {
		f := newFixture(t, 2)
		ids := f.importFiles(2)
		line := func(i int) string {
			return fmt.Sprintf(`{"path":%q,"id":"%s","size":%d,"mode":33188,"imported":10}`, f.path(fmt.Sprint(i)), ids[i], must(f.listed(ids[i])).Size)
		}
		kept, header := line(0)+"\n", `{"manifest_version":2}`+"\n"
		head := f.storeAsItIs([]byte(header + kept + line(1) + "\n"))
		check(t, f.commit(catalog.Draft{Drop: ids[1:]}))
		check(t, os.WriteFile(f.Path(ManifestFile), []byte(header+kept), 0o600))
		info := must(os.Stat(f.Path(ManifestFile)))
		check(t, os.WriteFile(f.Path(storedFile), fmt.Appendf(nil, `{"merged":{"%s":[]},"local":%q}`, head, stamp.Of(info)), 0o600))
		check(t, os.Chtimes(f.Path(ManifestFile), time.Time{}, modified(info.ModTime())))
		if unmerged := must(f.unmergedHeads()); (len(unmerged) == 0) != (how == "tar") {
			t.Errorf("after %s, %d stored manifests are to be merged", how, len(unmerged))
		}
		check(t, f.CatchUpToEdit(t.Context(), f.how.Fetcher))
		check(t, f.knowsAllNames([]File{{Path: f.path("0")}}))
		must(f.PlaceWithNames(t.Context(), 2, f.how))
		f.wantNames("0")
		_, err := f.listed(ids[1])
		wantError(t, err, "not in the catalog")
	}
}

// This test is expected to fail, and is skipped when it does. See journal/bug-start-again-phantom-copies.md.
//
// Known issue (harm): Starting again lists assigned copies as finished, so before the new mesh's first verdict
// `release` can give up an item's only real copy. Its bytes stay on the disk.
// To avoid it: Release nothing until verdicts have judged those copies.
func TestKnownBugStartingAgainFinishesCopiesThatWereOnlyAssigned(t *testing.T) {
	old, again := newFixture(t, 2), newFixture(t, 2)
	must(old.Found(Founding{Name: "m"}))
	id := mesh.ItemID{1}
	must(old.ImportInventory(t.Context(), strings.NewReader(id.String()+",5,p0\n"), Inventory{}))
	must(old.ImportInventory(t.Context(), strings.NewReader(id.String()+",5,p1\n"), Inventory{Copying: true}))
	var out strings.Builder
	check(t, old.ExportInventory(&out, false))
	must(again.ImportInventory(t.Context(), strings.NewReader(out.String()), Inventory{}))
	if holder, listed := again.item(id).Holder(1); !listed || holder.Due != 0 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the assigned copy counts as made")
}

// folderThatBecomesALink reports what a folder of version 2 restores as, once it is a link.
func folderThatBecomesALink(t *testing.T, importBetween bool) string {
	f := newFixture(t, 0)
	f.write("cur/a", []byte("old"))
	check(t, os.Chtimes(f.path("cur/a"), time.Time{}, time.Unix(1e9, 0)))
	f.reimport()
	text := regexp.MustCompile(`,"revision":\d+`).ReplaceAll(must(os.ReadFile(f.Path(ManifestFile))), nil)
	_, lines, _ := strings.Cut(string(text), "\n")
	check(t, os.WriteFile(f.Path(ManifestFile), []byte(`{"manifest_version":2}`+"\n"+lines), 0o600))
	if importBetween {
		f.reimport()
	}
	check(t, errors.Join(os.RemoveAll(f.path("cur")), os.Symlink("elsewhere", f.path("cur"))))
	f.reimport()
	return strings.Join(f.current("cur"), " ")
}

func TestAnImportAfterTheUpgradeRecordsThatAFolderWasNoLink(t *testing.T) {
	if got := folderThatBecomesALink(t, true); got != "/cur" {
		t.Errorf("the tree is %q", got)
	}
}

// This test is expected to fail, and is skipped when it does. See journal/bug-upgraded-folder-becomes-link.md.
//
// Known issue (delay): If a folder that an earlier release imported becomes a link before it is imported again,
// `restore` of that very path gives its old files.
// To avoid it: Run `import` once after upgrading.
func TestKnownBugAFolderOfVersion2ThatBecomesALinkKeepsItsOldFiles(t *testing.T) {
	if folderThatBecomesALink(t, false) == "/cur" {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the old files are still current")
}
