package files_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
)

// Linux lists at most 64 KiB of names, and a file in memory can have more.
func TestAnAccessControlListIsImportedThoughTheAttributesCannotBeListed(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	fd := must(unix.MemfdCreate("salaries", unix.MFD_CLOEXEC))
	defer unix.Close(fd)
	// The owner and user 1234 may read and write, and the group nothing.
	const acl = "02000000" + "01000600ffffffff" + "02000600d2040000" + "04000000ffffffff" + "10000600ffffffff" + "20000000ffffffff"
	err := unix.Fsetxattr(fd, files.AccessACL, must(hex.DecodeString(acl)), 0)
	for i := 0; i < 300 && err == nil; i++ {
		err = unix.Fsetxattr(fd, fmt.Sprintf("user.%0240d", i), []byte{1}, 0)
	}
	if err != nil {
		t.Skip("this kernel keeps no such attributes in memory:", err)
	}
	check(t, os.Symlink(fmt.Sprint("/proc/self/fd/", fd), f.DataPath("salaries")))
	if got := importPaths(f, "salaries"); got.AttributesLeft.Count != 1 {
		t.Errorf("%+v", got)
	}
	if got := archivetest.Entries(f.Archive)[0]; got.ACL != acl {
		t.Errorf("the list is %q, with the mode %o", got.ACL, got.Mode)
	}
}
