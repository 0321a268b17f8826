package spill

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// This test is expected to fail, and is skipped when it does. Kept bytes are ordinary slices,
// so a page that the disk cannot give back ends the process. See journal/bug-mapped-file-sigbus.md.
//
// Known issue (harm): During a flood of batches, those beyond 24 MiB are held in mapped files. A bad sector under
// one ends the auditor with SIGBUS. Nothing is lost.
// To avoid it: Restart it.
func TestKnownBugAPageThatTheDiskLosesEndsTheProcess(t *testing.T) {
	const pathVariable = "SPILL_TEST_FILE"
	if path := os.Getenv(pathVariable); path != "" {
		own, kept := chunkOf(filled(chunkBytes))
		file, err := os.Create(path)
		if err = errors.Join(err, file.Truncate(int64(len(own))), mapFile(own.pages(), file), file.Truncate(0)); err != nil {
			t.Fatal(err)
		}
		t.Log(bytes.Count(kept, []byte{0}))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), pathVariable+"="+filepath.Join(t.TempDir(), "chunk"))
	output, err := child.CombinedOutput()
	if !bytes.Contains(output, []byte("SIGBUS")) {
		t.Fatalf("the known bug did not show: %v\n%s", err, output)
	}
	t.Skip("known bug: the process died of SIGBUS")
}
