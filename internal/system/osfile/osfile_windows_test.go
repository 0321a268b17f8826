package osfile

import (
	"errors"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/windows"
)

func TestNamesThatWindowsWouldChangeAreRefused(t *testing.T) {
	for _, name := range []string{"CON", "con.txt", "Nul", "aux.tar.gz", "COM1", "lpt9 .x", "CONOUT$", "a.", "a ", "a:b", `a\b`, "a?", "a\n", "\xff", ".."} {
		if CheckName(name) == nil {
			t.Errorf("%q is allowed", name)
		}
	}
	for _, name := range []string{"console", "COM10", ".profile", " a", "a.con", "größe 1.tar.gz"} {
		check(t, CheckName(name))
	}
}

func TestAPrivateFileIsNotOpenToOtherUsers(t *testing.T) {
	path := t.TempDir() + "/key"
	f, err := OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	check(t, err)
	defer f.Close()
	security, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	check(t, err)
	for _, group := range []string{"WD", "BU", "AU"} { // everyone, users, and those who have signed in
		if strings.Contains(security.String(), ";"+group+")") {
			t.Errorf("its permissions are %v", security)
		}
	}
}

func TestResolvingGivesOneSpelling(t *testing.T) {
	dir, err := Resolve(t.TempDir())
	check(t, errors.Join(err, os.Mkdir(dir+`\Films`, 0o755)))
	t.Chdir(dir)
	for _, path := range []string{"films", `.\FILMS\`, dir[2:] + "/films", strings.ToLower(dir) + "/Films"} {
		if got, err := Resolve(path); Fold(got) != Fold(dir+`\Films`) {
			t.Errorf("%s is %s: %v", path, got, err)
		}
	}
}
