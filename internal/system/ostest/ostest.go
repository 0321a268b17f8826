// Package ostest makes the special files that tests need, or skips the test on a system that has none.
package ostest

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// NeedLinks skips a test if this user cannot make symbolic links on Windows.
func NeedLinks(t testing.TB) {
	t.Helper()
	if runtime.GOOS != "windows" {
		return
	}
	if err := osfile.Symlink("target", filepath.Join(t.TempDir(), "link")); err != nil {
		t.Skip(err)
	}
}

// NeedUnix skips a test on Windows, which lacks what it names.
func NeedUnix(t testing.TB, what string) {
	t.Helper()
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no " + what)
	}
}
