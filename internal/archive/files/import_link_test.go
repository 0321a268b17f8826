package files_test

import (
	"errors"
	"maps"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
)

func importPaths(f *archivetest.Fixture, paths ...string) (last *files.Imported) {
	for _, path := range paths {
		last = must(files.ImportFolder(f.T.Context(), f.Archive, f.DataPath(path)))
	}
	return last
}

func wantContents(f *archivetest.Fixture, folder string, want map[string]string) {
	f.T.Helper()
	if got := restored(f, folder, false); !maps.Equal(got, want) {
		f.T.Errorf("restoring %q gives %q, want %q", folder, got, want)
	}
}

func withLink(t *testing.T, to string) *archivetest.Fixture {
	f := archivetest.NewFixture(t, 1)
	f.Write("private/link", []byte("private"))
	f.Write("top/public", []byte("public"))
	check(t, os.Symlink(to, f.DataPath("top/link")))
	return f
}

func TestALinkAndWhatWasImportedThroughItDoNotDisplaceEachOther(t *testing.T) {
	t.Parallel()
	for _, order := range [][]string{{"top", "top/link"}, {"top/link", "top"}} {
		f := withLink(t, "nowhere")
		for _, to := range []string{"../private/link", "../private", "../private/link"} {
			check(t, errors.Join(os.Remove(f.DataPath("top/link")), os.Symlink(to, f.DataPath("top/link"))))
			importPaths(f, order...)
			wantContents(f, "top", map[string]string{"public": "public", "link": "link to " + to})
			wantContents(f, "top/link", map[string]string{"link": "private"})
			before := f.Store.Head()
			if importPaths(f, order...); f.Store.Head() != before {
				t.Errorf("importing %q again made a snapshot", order)
			}
		}
		check(t, os.Remove(f.DataPath("top/link")))
		importPaths(f, "top")
		wantContents(f, "top", map[string]string{"public": "public"})
		f.Write("top/link", []byte("a file"))
		importPaths(f, "top")
		wantContents(f, "top", map[string]string{"public": "public", "link": "a file"})
		wantContents(f, "top/link", map[string]string{"link": "a file"})
	}
}

func TestNothingBehindALinkIsPublishedWithItsFolder(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"../private/link", "../private"} {
		for _, order := range [][]string{{"top", "top/link"}, {"top/link", "top"}, {"top/public", "top/link"}} {
			f := withLink(t, to)
			importPaths(f, order...)
			must(place.Place(t.Context(), f.Archive, 1, f.How))
			if got := must(names.Publish(t.Context(), f.Archive, publication.Request{Folder: f.DataPath("top")})); got.Files != 1 {
				t.Errorf("with a link to %s and imports of %q, %d files are published", to, order, got.Files)
			}
		}
	}
}

func TestDroppingALinksPathGivesUpWhatItLedTo(t *testing.T) {
	t.Parallel()
	f := withLink(t, "../private/link")
	importPaths(f, "top/link", "top")
	if got := must(names.Drop(t.Context(), f.Archive, f.DataPath("top/link"))); got.Items != 1 {
		t.Errorf("%+v", got)
	}
	f.WantNames("top/public")
}
