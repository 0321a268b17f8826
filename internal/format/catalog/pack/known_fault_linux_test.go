package pack

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A node is a slice of its mapped file, and only its check is guarded. A page past the end of a file
// faults just as one on a bad sector does. See journal/seams-review.md.
//
// Known issue (harm): A bad sector under the catalog can end the process with SIGBUS, if a page is evicted and goes bad
// between its check and its use.
// To avoid it: Restart the process.
func TestKnownBugAPageThatGoesBadAfterItsCheckEndsTheProcess(t *testing.T) {
	const pathVariable = "PACK_TEST_FILE"
	if path := os.Getenv(pathVariable); path != "" {
		m := NewMapped(func(int) string { return path })
		defer runtime.KeepAlive(m)
		node, err := m.Node(0)
		if err = errors.Join(err, os.Truncate(path, 0)); err != nil {
			t.Fatal(err)
		}
		t.Log(string(node))
		return
	}
	path := filepath.Join(t.TempDir(), "pack")
	if err := os.WriteFile(path, frame(nil, []byte("node")), 0o600); err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), pathVariable+"="+path)
	output, err := child.CombinedOutput()
	knownbug.Expect(t, bytes.Contains(output, []byte("SIGBUS")), "the process ends with %v: %.100q", err, output)
}
