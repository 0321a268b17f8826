//go:build !linux

package sandbox

import (
	"os"
	"testing"
)

// This test is expected to fail, and is skipped when it does.
//
// Known issue (harm): On macOS a job's process is not confined, so an escape from the WebAssembly engine could read
// the key of the auditor or daemon that runs it.
// To avoid it: Run those on Linux.
func TestKnownBugOutsideLinuxAJobsProcessIsNotConfined(t *testing.T) {
	if err := confine(); err != nil {
		t.Fatal(err)
	}
	if _, err := os.ReadFile("confine_other.go"); err != nil {
		t.Fatal("the known bug did not show:", err)
	}
	t.Skip("known bug: the process still reads files")
}
