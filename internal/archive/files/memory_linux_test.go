package files_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAWriteThroughAMappingIsFoundOnTmpfs(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Now = func() time.Time { return time.Now().Add(2 * names.SettleTime) }
	file := os.NewFile(uintptr(must(unix.MemfdCreate("mapped", 0))), "mapped") // it lies on tmpfs
	defer file.Close()
	check(t, file.Truncate(5))
	mapped := must(unix.Mmap(int(file.Fd()), 0, 5, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	defer func() { check(t, unix.Munmap(mapped)) }()
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
	for _, text := range []string{"first", "later"} {
		copy(mapped, text)
		must(files.ImportFolder(t.Context(), f.Archive, path))
		if must(names.Resolve(f.Archive, path))[0] != content.ID([]byte(text)) {
			t.Errorf("the import missed %q", text)
		}
	}
}

func TestAFileThatIsTooLargeForAnItemIsNotRead(t *testing.T) {
	t.Parallel()
	file := os.NewFile(uintptr(must(unix.MemfdCreate("sparse", 0))), "sparse")
	defer file.Close()
	check(t, file.Truncate(catalog.MaxItemSize+1))
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that reading it would fail at once, for another reason
	err := files.HashFile(ctx, &names.File{Path: fmt.Sprint("/proc/self/fd/", file.Fd()), Size: catalog.MaxItemSize + 1})
	wantError(t, err, "over the limit")
}

// Linux states a size of 0 for the files in /proc.
func TestAFileWhoseSizeIsStatedWrongIsImportedAndPlacedWhole(t *testing.T) {
	t.Parallel()
	const path = "/proc/version"
	f, id := archivetest.NewFixture(t, 1), content.ID(must(os.ReadFile(path)))
	if got := must(files.ImportFolder(t.Context(), f.Archive, path)); got.Files != 1 || got.Bytes == 0 {
		t.Fatalf("%+v", got)
	}
	must(place.Place(t.Context(), f.Archive, 1, f.How))
	f.WantCopies(1, id)
}
