// Package ostest makes the special files that tests need, or skips the test on a system that has none.
package ostest

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// NeedLinks skips a test if this user cannot make symbolic links on Windows.
func NeedLinks(t testing.TB) {
	t.Helper()
	if runtime.GOOS != "windows" {
		return
	}
	link := filepath.Join(t.TempDir(), "link")
	_ = os.Symlink("target", link) // Wine 8 reports success, and makes none
	if _, err := os.Readlink(link); err != nil {
		t.Skip("this user cannot make symbolic links")
	}
}

// NeedUnix skips a test on Windows, which lacks what it names.
func NeedUnix(t testing.TB, what string) {
	t.Helper()
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no " + what)
	}
}
