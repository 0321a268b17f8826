package names_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

func TestAFileAndAFolderOfVersion1HideNeitherTheOther(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	const line = `{"path":%q,"id":"%s","size":3,"modified":5}` + "\n"
	text := fmt.Sprintf(`{"manifest_version":1}`+"\n"+line+line, f.DataPath("a"), mesh.ItemID{1}, f.DataPath("a/b"), mesh.ItemID{2})
	check(t, os.WriteFile(f.Path(archive.ManifestFile), []byte(text), 0o600))
	wantTree(f, "a", "/a /a/b")
	f.Write("other", []byte("other"))
	f.Reimport()
	wantTree(f, "a", "/a /a/b")
}

func TestADropByTheSecondReleaseSurvivesACopyOfTheFolder(t *testing.T) {
	t.Parallel()
	for how, modified := range map[string]func(time.Time) time.Time{
		"tar": func(was time.Time) time.Time { return was.Truncate(time.Second) },
		"cp":  func(was time.Time) time.Time { return was.Add(time.Hour) },
	} {
		f := archivetest.NewFixture(t, 2)
		ids := f.ImportFiles(2)
		line := func(i int) string {
			return fmt.Sprintf(`{"path":%q,"id":"%s","size":%d,"mode":33188,"imported":10}`, f.DataPath(fmt.Sprint(i)), ids[i], must(f.Listed(ids[i])).Size)
		}
		kept, header := line(0)+"\n", `{"manifest_version":2}`+"\n"
		f.UseManifest(nil)
		head := f.StoreManifest([]byte(header + kept + line(1) + "\n"))
		check(t, f.Commit(catalog.Draft{Drop: ids[1:]}))
		check(t, os.WriteFile(f.Path(archive.ManifestFile), []byte(header+kept), 0o600))
		info := must(os.Stat(f.Path(archive.ManifestFile)))
		check(t, os.WriteFile(f.Path(names.StoredFile), fmt.Appendf(nil, `{"merged":{"%s":[]},"local":%q}`, head, stamp.Of(f.Path(archive.ManifestFile), info)), 0o600))
		check(t, os.Chtimes(f.Path(archive.ManifestFile), time.Time{}, modified(info.ModTime())))
		if _, unread := names.FolderCopies(f.Archive); (unread == nil) != (how == "tar") {
			t.Errorf("after %s, the stored manifest is unread: %v", how, unread)
		}
		check(t, names.CheckUpgrade(t.Context(), f.Archive, f.How.Fetcher))
		must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
		f.WantNames("0")
		_, err := f.Listed(ids[1])
		wantError(t, err, "not in the catalog")
	}
}

func TestAnImportLeavesOutWhatTheSecondReleaseDropped(t *testing.T) {
	t.Parallel()
	for _, left := range []int{1, 0} {
		f := archivetest.NewFixture(t, 0)
		ids := f.ImportFiles(2)
		entries := slices.DeleteFunc(archivetest.Entries(f.Archive), func(e names.File) bool { return !slices.Contains(ids[:left], e.ID) })
		f.UseManifest(asVersion2(entries))
		check(t, errors.Join(f.Begin(), f.Commit(catalog.Draft{Drop: slices.SortedFunc(slices.Values(ids[left:]), catalog.CompareIDs)}), f.Close()))
		if got := f.Reimport(); got.Dropped.Count != 2-left || f.FileItems() != left {
			t.Errorf("the catalog has %d items, and the import says %+v", f.FileItems(), got)
		}
		if must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{BringBack: true})); f.FileItems() != 2 {
			t.Errorf("after bringing them back, the catalog has %d items", f.FileItems())
		}
	}
}

// asVersion2 returns the manifest that the second release would have written of some entries.
func asVersion2(entries []names.File) []byte {
	text := []byte(`{"manifest_version":2}`)
	for _, file := range entries {
		file.Revision, file.Searched, file.Mount = 0, false, ""
		text = append(append(text, '\n'), must(json.Marshal(file))...)
	}
	return text
}

// folderThatBecomesALink reports what a folder of version 2 restores as, once it is a link.
func folderThatBecomesALink(t *testing.T, importBetween bool, firstImport string) string {
	f := archivetest.NewFixture(t, 0)
	f.Write("cur/a", []byte("old"))
	check(t, os.Chtimes(f.DataPath("cur/a"), time.Time{}, time.Unix(1e9, 0)))
	must(files.ImportFolder(t.Context(), f.Archive, f.DataPath(firstImport)))
	f.UseManifest(asVersion2(archivetest.Entries(f.Archive)))
	if importBetween {
		f.Reimport()
	}
	check(t, errors.Join(os.RemoveAll(f.DataPath("cur")), os.Symlink("elsewhere", f.DataPath("cur"))))
	f.Reimport()
	return strings.Join(current(f, "cur"), " ")
}

func TestAnImportAfterTheUpgradeRecordsThatAFolderWasNoLink(t *testing.T) {
	t.Parallel()
	if got := folderThatBecomesALink(t, true, ""); got != "/cur" {
		t.Errorf("the tree is %q", got)
	}
}

func TestAFolderOfVersion2ThatBecomesALinkLosesItsOldFiles(t *testing.T) {
	t.Parallel()
	if got := folderThatBecomesALink(t, false, ""); got != "/cur" {
		t.Errorf("the tree is %q", got)
	}
}

func TestWhatVersion2MayHaveImportedThroughALinkStaysCurrent(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ firstImport, leadsTo string }{{"", "moved"}, {"cur", "unmounted"}} {
		f := archivetest.NewFixture(t, 0)
		f.Write("cur/a", []byte("a"))
		must(files.ImportFolder(t.Context(), f.Archive, f.DataPath(c.firstImport)))
		f.UseManifest(asVersion2(archivetest.Entries(f.Archive)))
		check(t, errors.Join(os.Rename(f.DataPath("cur"), f.DataPath("moved")), os.Symlink(c.leadsTo, f.DataPath("cur"))))
		f.Reimport()
		wantTree(f, "cur", "/cur/ /cur/a")
	}
}

func TestABackupBringsBackNoNameThatTheSecondReleaseDropped(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		converted bool
		lines     int // that the stored manifest has
		want      string
	}{{false, 3, "a b copy*"}, {true, 3, "a b"}, {false, 2, "a b copy"}} { // without b it was cut, since b's item is listed
		f, ctx := archivetest.NewFixture(t, 2), t.Context()
		for name, text := range map[string]string{"a": "a", "b": "b", "copy": "a"} {
			f.Write(name, []byte(text))
		}
		f.Reimport()
		entries := archivetest.Entries(f.Archive)
		f.UseManifest(asVersion2(nil))
		if f.StoreManifest(asVersion2(entries[:c.lines])); c.converted {
			must(place.StoreNames(ctx, f.Archive, 2, f.How))
		}
		check(t, os.WriteFile(f.Path(archive.ManifestFile), asVersion2(entries), 0o600))
		check(t, names.CatchUp(ctx, f.Archive, f.How.Fetcher))
		if got := f.Names(); got != c.want {
			t.Errorf("%+v: the names are %q", c, got)
		}
	}
}

func TestAManifestIsNotJoinedWithNamesThatTheCatalogHas(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.ImportFiles(1)
	manifest := f.Version2(archivetest.FileLine("/late", 1, `"mode":33188`))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), manifest, 0o600))
	var warning string
	f.Warn = func(text string) { warning = text }
	must(place.StoreNames(t.Context(), f.Archive, 2, f.How))
	f.WantNames("0")
	if kept := must(os.ReadFile(f.Path(names.ConvertedFile))); !bytes.Equal(kept, manifest) || !strings.Contains(warning, "no longer read") {
		t.Errorf("it is not kept, or the warning is %q", warning)
	}
}
