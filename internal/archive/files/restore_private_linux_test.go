package files_test

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/files"
)

func TestAPrivateFileKeepsItsHoles(t *testing.T) {
	t.Parallel()
	w, target := newWard(t), t.TempDir()
	image := append(append(make([]byte, 1<<20), "middle"...), make([]byte, 1<<20)...)
	w.Write("ward/image", image)
	w.deposit()
	must(files.Restore(t.Context(), w.Archive, w.dir, target, files.Restoring{Private: w.opener(), Fetcher: w.How.Fetcher}))
	path := filepath.Join(target, "image")
	var stat syscall.Stat_t
	if must(0, syscall.Stat(path, &stat)); stat.Blocks > 256 || !bytes.Equal(must(os.ReadFile(path)), image) {
		t.Errorf("it takes %d blocks, or has other bytes", stat.Blocks)
	}
}
