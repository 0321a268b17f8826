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

func TestALinkIsWithdrawnOnlyWithTheFileThatItLeadsTo(t *testing.T) {
	t.Parallel()
	for dropped, want := range map[string]string{
		"twin": "open/a=1 open/far=1 open/link=1",
		"a":    "open/other=1 open/twin=1",
		"link": "open/a=1 open/far=1 open/other=1 open/twin=1",
	} {
		f, ctx := archivetest.NewFounded(t), t.Context()
		f.Write("open/a", []byte("1"))
		f.Write("open/twin", []byte("1"))
		for link, target := range map[string]string{"link": "a", "far": "link", "other": "twin"} {
			check(t, os.Symlink(target, f.DataPath("open/"+link)))
		}
		placeTwoCopies(f)
		must(names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("open")}))
		check(t, os.Remove(f.DataPath("open/far")))
		check(t, os.Symlink("elsewhere", f.DataPath("open/far")))
		f.Reimport()
		must(names.Drop(ctx, f.Archive, f.DataPath("open/"+dropped)))
		must(place.StoreNames(ctx, f.Archive, 2, f.How))
		if got, _ := f.ReadPublic(); strings.Join(got, " ") != want {
			t.Errorf("after the drop of %s readers see %q", dropped, got)
		}
	}
}
