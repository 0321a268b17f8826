package files_test

import (
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
)

func md5Line(name, text string) string { return fmt.Sprintf("%x  %s\n", md5.Sum([]byte(text)), name) }

func writeBag(f *archivetest.Fixture) {
	manifest, info := md5Line("data/a", "one")+md5Line("data/sub/b", "three"), "Payload-Oxum: 8.2\n"
	for name, text := range map[string]string{
		"bagit.txt": "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n", "data/a": "one", "data/sub/b": "three",
		"manifest-md5.txt": manifest, "bag-info.txt": info, "tagmanifest-md5.txt": md5Line("manifest-md5.txt", manifest),
	} {
		f.Write(name, []byte(text))
	}
}

func TestAManifestIsCheckedAndItsSHA256Stays(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	writeBag(f)
	f.Reimport() // a file that an earlier import vouches for is read all the same
	if got := must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{Manifest: f.DataPath("manifest-md5.txt")})); got.Checked != 3 {
		t.Errorf("%d files were checked", got.Checked)
	}
	want := func(when, text string, kept bool) {
		got := must(names.FileAt(f.Archive, nil, f.DataPath("data/a")))
		if (got.SHA256 == sha256.Sum256([]byte(text))) != kept || (got.Deposited == fmt.Sprintf("md5:%x", md5.Sum([]byte(text)))) != kept || !kept && got.Deposited != "" {
			t.Errorf("%s, the file has %s and %q", when, got.SHA256, got.Deposited)
		}
	}
	want("after the check", "one", true)
	f.Write("data/a", []byte("one"))
	f.Reimport()
	want("after an import without a manifest", "one", true)
	f.Write("data/a", []byte("two"))
	f.Reimport()
	want("with other bytes", "two", false)
}

func TestADepositThatDiffersFromItsManifestImportsNothing(t *testing.T) {
	t.Parallel()
	for named, spoil := range map[string]func(f *archivetest.Fixture){
		"data/a: its md5 is":               func(f *archivetest.Fixture) { f.Write("data/a", []byte("One")) },
		"data/sub/b: the manifest lists":   func(f *archivetest.Fixture) { must(0, os.Remove(f.DataPath("data/sub/b"))) },
		"data/extra: the manifest has no":  func(f *archivetest.Fixture) { f.Write("data/extra", nil) },
		"data/link: it is a symbolic link": func(f *archivetest.Fixture) { must(0, os.Symlink("a", f.DataPath("data/link"))) },
		"bag-info.txt says":                func(f *archivetest.Fixture) { f.Write("bag-info.txt", []byte("Payload-Oxum: 9.2\n")) },
		"manifest-md5.txt: its md5 is": func(f *archivetest.Fixture) {
			f.Write("data/a", []byte("One"))
			f.Write("manifest-md5.txt", []byte(md5Line("data/a", "One")+md5Line("data/sub/b", "three")))
		},
	} {
		f := archivetest.NewFixture(t, 0)
		writeBag(f)
		spoil(f)
		before := f.Version.Ref()
		got, err := files.Import(t.Context(), f.Archive, f.Data, files.Importing{Manifest: f.Data})
		if !errors.Is(err, files.ErrFixity) || got.Mismatched.Count != 1 || !strings.Contains(got.Mismatched.First[0].What+": "+got.Mismatched.First[0].Why, named) {
			t.Errorf("want %q, got %v and %v", named, err, got.Mismatched)
		}
		if f.Version.Ref() != before || len(archivetest.Entries(f.Archive)) > 0 {
			t.Errorf("with %q, something was imported", named)
		}
	}
}

func TestAnImportUnderALastingNameOnlyAdds(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	staging, name := f.DataPath("staging"), f.DataPath("kept/smith")
	deposit := func(contents map[string]string) *files.Imported {
		must(0, os.RemoveAll(staging))
		for path, text := range contents {
			f.Write("staging/"+path, []byte(text))
		}
		got := must(files.Import(t.Context(), f.Archive, staging, files.Importing{As: name}))
		if placed := must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How)); placed.Failed.Count > 0 {
			t.Fatalf("not placed: %v", placed.Failed)
		}
		return got
	}
	deposit(map[string]string{"a": "1", "b": "2", "c": "3", "d/e": "4"})
	got := deposit(map[string]string{"a": "1", "b": "other", "c/inside": "5", "d": "6", "new": "7"})
	if got.Taken.Count != 3 || got.Deleted.Count+got.Replaced.Count+got.Displaced.Count > 0 || got.NewItems != 1 {
		t.Errorf("the second deposit says %+v", got)
	}
	// The name's own place on disk has other files, and an import of that deletes no deposit.
	f.Write("kept/real", []byte("8"))
	if got := must(files.Import(t.Context(), f.Archive, f.DataPath("kept"), files.Importing{})); got.Deleted.Count+got.Unreadable.Count > 0 {
		t.Errorf("the import of the folder above says %+v", got)
	}
	if text := restoredText(f, name, files.Restoring{}); text != "a=1, b=2, c=3, d/e=4, new=7" {
		t.Errorf("the restore gives %q", text)
	}
	for _, as := range []string{"relative", "/", name + "/a/under-a-file"} {
		if _, err := files.Import(t.Context(), f.Archive, staging, files.Importing{As: as}); err == nil {
			t.Errorf("%q was taken as a name", as)
		}
	}
}

func TestSnapshotsSayWhichKeySignedThemAndWhy(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Reason = "accession 114"
	f.ImportFiles(1)
	first := f.Version.Ref().Seq
	must(0, archivetest.Touch(f.Archive, 1))
	f.Reason = ""
	must(0, f.ActAsRoot())
	f.ImportFiles(2)
	var got []string
	must(0, names.Authors(f.Archive, func(s names.Snapshot, by names.Author) error {
		got = append(got, fmt.Sprintf("%s %d %s", by.Name, by.Change-first, s.Reason))
		return nil
	}))
	if text := strings.Join(got, ", "); text != "archive 0 accession 114, (root) 2 " {
		t.Errorf("the snapshots say %q", text)
	}
}
