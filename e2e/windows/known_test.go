//go:build e2e && linux && amd64

package windows

import (
	"os"
	"testing"
)

// The client that follows verdicts makes its state folder by path, with any missing parents.
//
// Known issue (delay): On Windows, if another disk takes the store's drive letter while the daemon runs, the daemon writes its latest verdict there, in `v1\state` under the store's path.
// To avoid it: Give `--state` a folder on the system's disk, or give the store's disk a letter that no other disk gets.
func TestKnownBugTheDaemonWritesStateToAnotherDiskUnderItsDriveLetter(t *testing.T) {
	t.Parallel()
	v := found(t, "s:")
	v.takesUploads()
	check(t, os.Mkdir(v.path("foreign"), 0o755))
	v.plugIn("foreign")
	v.eventually("the known bug shows", func() bool {
		_, err := os.Stat(v.path("foreign/items/v1/state"))
		return err == nil
	})
	t.Skip("known bug: the daemon wrote to a disk that does not hold its store")
}
