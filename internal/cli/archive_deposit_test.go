package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestADepositThatLacksADroppedFileIsNoSuccess(t *testing.T) {
	f, data := withTwoPublished(t), []byte("films/a")
	inArchive(f, 0, "", "drop", content.ID(data).String())
	f.Write("deposit/again", data)
	sums := filepath.Join(t.TempDir(), "SHA256SUMS")
	if err := os.WriteFile(sums, fmt.Appendf(nil, "%x  again\n", sha256.Sum256(data)), 0o600); err != nil {
		t.Fatal(err)
	}
	inArchive(f, exit.Failure, "is incomplete", "import", f.DataPath("deposit"), "--manifest", sums)
	inArchive(f, 0, "1 new items", "import", f.DataPath("deposit"), "--manifest", sums, "--bring-back")
}
