package files_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/place"
)

func TestExtendedAttributesAreRestored(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("folder/file", []byte("file"))
	want := map[string][]byte{"user.fork:$DATA&=": {0, 1, 0xff}, "user.empty": {}, "user.\xff": []byte("not UTF-8")}
	paths := []string{"folder/file", "folder"}
	for _, path := range paths {
		for name, value := range want {
			if err := unix.Setxattr(f.DataPath(path), name, value, 0); err != nil {
				t.Skip("the file system has no extended attributes:", err)
			}
		}
	}
	check(t, os.Chmod(f.DataPath("folder/file"), 0o400))
	f.Reimport()
	must(place.Place(t.Context(), f.Archive, 1, f.How))
	target := t.TempDir()
	for range 2 { // the second time, the file is there and lacks one
		if got := must(files.Restore(t.Context(), f.Archive, f.Data, target, files.Restoring{Fetcher: f.How.Fetcher})); got.Failed.Count+got.Incomplete.Count > 0 {
			t.Fatalf("%+v", got)
		}
		for _, path := range paths {
			for name, value := range want {
				got := make([]byte, 100)
				if n, err := unix.Getxattr(filepath.Join(target, path), name, got); err != nil || !bytes.Equal(got[:n], value) {
					t.Errorf("%s lacks %q: %v", path, name, err)
				}
			}
		}
		file := filepath.Join(target, "folder/file")
		if mode := must(os.Stat(file)).Mode(); mode != 0o400 {
			t.Errorf("the file's mode is %v", mode)
		}
		check(t, errors.Join(os.Chmod(file, 0o600), unix.Removexattr(file, "user.empty"), os.Chmod(file, 0o400)))
	}
}

func TestRestoreNamesTheAttributesThatItCannotGiveAndStillWritesTheFile(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	id := f.Write("file", []byte("file"))
	f.Reimport()
	must(place.Place(t.Context(), f.Archive, 1, f.How))
	tooLong := "user." + strings.Repeat("x", 300)
	line := `{"path":"/file","id":"` + id.String() + `","size":4,"mode":33184,"modified":5,"attributes":"` + tooLong + `=AA","attributes_left":"security.capability"}`
	f.UseManifest(f.Version2(line))
	target := t.TempDir()
	got := must(files.Restore(t.Context(), f.Archive, f.Data, target, files.Restoring{Fetcher: f.How.Fetcher}))
	if got.Files != 1 || got.Failed.Count != 0 || got.Incomplete.Count != 1 || got.AttributesLeft.Count != 1 {
		t.Fatalf("%+v", got)
	}
	if info := must(os.Stat(filepath.Join(target, "file"))); info.Size() != 4 || info.Mode() != 0o640 {
		t.Errorf("the file has %d bytes and the mode %v", info.Size(), info.Mode())
	}
}
