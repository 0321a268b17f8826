package names_test

import (
	"bytes"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestReadersSeeExactlyWhatWasPublishedAndNotDropped(t *testing.T) {
	t.Parallel()
	f, ctx := archivetest.NewFounded(t), t.Context()
	want := func(paths string) {
		t.Helper()
		must(place.StoreNames(ctx, f.Archive, 2, f.How))
		if got, items := f.ReadPublic(); strings.Join(got, " ") != paths || bytes.Contains(items, []byte("secret")) {
			t.Fatalf("readers see %q, want %q", got, paths)
		}
	}
	for name, text := range map[string]string{"open/a": "1", "open/d/\xff": "2", "open/deleted": "3", "open-secret": "1", "more/b": "4"} {
		f.Write(name, []byte(text))
	}
	check(t, os.Symlink("../open-secret", f.DataPath("open/link")))
	f.Reimport()
	_, err := names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("open")})
	wantError(t, err, "no provider holds")
	placeTwoCopies(f)
	check(t, os.Remove(f.DataPath("open/deleted")))
	placeTwoCopies(f)
	must(names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("open")}))
	if got, _ := f.ReadPublic(); got != nil {
		t.Errorf("the catalog points at names that no provider holds")
	}
	want("open/a=1 open/d/\xff=2")

	f.Write("open/a", []byte("5"))
	f.Write("open/new", []byte("6"))
	placeTwoCopies(f)
	want("open/a=1 open/d/\xff=2")
	_, err = names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("more"), Name: "open"})
	wantError(t, err, "already")
	_, err = names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("open")})
	wantError(t, err, `"open/a"`)
	want("open/a=1 open/d/\xff=2")
	f.Write("open/a", []byte("1"))
	placeTwoCopies(f)
	if got := must(names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("open")})); got.Files != 3 || got.LinksLeft.Count != 1 {
		t.Errorf("%+v", got)
	}
	check(t, names.SetFolderCopies(ctx, f.Archive, f.DataPath("more"), 2))
	want("open/a=1 open/d/\xff=2 open/new=6")

	f.Archive = must(f.RecoverWith(f.Secret))
	if got := must(names.FolderCopies(f.Archive)); !maps.Equal(got, map[string]int{f.DataPath("more"): 2}) {
		t.Errorf("the recovered folder wants %v", got)
	}
	must(names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("more"), Name: "other"}))
	must(names.DropFolders(ctx, f.Archive, f.DataPath("open/d"), f.DataPath("open/new")))
	want("open/a=1 other/b=4")
	must(names.Unpublish(ctx, f.Archive, "open"))
	want("other/b=4")
	must(names.Unpublish(ctx, f.Archive, "other"))
	if want(""); f.FileItems() != 4 {
		t.Errorf("%d items are left", f.FileItems())
	}
}

func TestADropTakesAFileWithItsLinksAndLeavesOtherEditions(t *testing.T) {
	t.Parallel()
	f, ctx := archivetest.NewFounded(t), t.Context()
	f.Write("open/a", []byte("1"))
	f.Write("open/b", []byte("2"))
	f.Write("private", []byte("2"))
	check(t, os.Symlink("b", f.DataPath("open/link")))
	for _, edition := range []string{"first", "second"} {
		placeTwoCopies(f)
		must(names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("open"), Name: edition}))
		f.Write("open/a", []byte("3"))
	}
	must(names.Drop(ctx, f.Archive, content.ID([]byte("3")).String(), f.DataPath("open/b")))
	must(place.StoreNames(ctx, f.Archive, 2, f.How))
	if got, _ := f.ReadPublic(); strings.Join(got, " ") != "first/a=1" {
		t.Errorf("readers see %q", got)
	}
}

func TestBindingsOutlastFoundingAnewAndTheLossOfTheFolder(t *testing.T) {
	t.Parallel()
	f, ctx := archivetest.NewFounded(t), t.Context()
	request := publication.Request{Folder: f.DataPath("open")}
	f.Write("open/a", []byte("1"))
	placeTwoCopies(f)
	must(names.Publish(ctx, f.Archive, request))
	must(names.Unpublish(ctx, f.Archive, "open"))
	must(place.StoreNames(ctx, f.Archive, 2, f.How))
	f.Archive = must(f.RecoverWith(f.Secret))
	must(founding.Found(f.Archive, founding.Founding{Name: "m", Anew: true}))

	f.Write("open/a", []byte("2"))
	placeTwoCopies(f)
	_, err := names.Publish(ctx, f.Archive, request)
	wantError(t, err, "keeps its bytes for good")
	f.Write("open/a", []byte("1"))
	placeTwoCopies(f)
	must(names.Publish(ctx, f.Archive, request))
}

// The published names do not record which file a link led to, so a drop goes by the bytes.
//
// Known issue (harm): `drop PATH` also withdraws, without a word, a published link to another file that has the same bytes. No data is lost.
// To avoid it: Publish the folder again, which brings the link back.
func TestKnownBugDroppingATwinWithdrawsALinkToTheOther(t *testing.T) {
	t.Parallel()
	f, ctx := archivetest.NewFounded(t), t.Context()
	f.Write("open/a", []byte("1"))
	f.Write("open/twin", []byte("1"))
	check(t, os.Symlink("a", f.DataPath("open/link")))
	placeTwoCopies(f)
	must(names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("open")}))
	must(names.Drop(ctx, f.Archive, f.DataPath("open/twin")))
	must(place.StoreNames(ctx, f.Archive, 2, f.How))
	got, _ := f.ReadPublic()
	seen := strings.Join(got, " ")
	if seen != "open/a=1" && seen != "open/a=1 open/link=1" {
		t.Fatalf("readers see %q", got)
	}
	knownbug.Expect(t, seen == "open/a=1", "readers see %q", got)
}
