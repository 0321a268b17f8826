package providercmd

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/member"
)

func TestADaemonPrunesUnaskedOnlyAPrivateFolderThatJoinMade(t *testing.T) {
	noModes := runtime.GOOS == "windows"
	for _, c := range []struct {
		joined, existed bool
		flags           string
		prunes          bool
	}{
		{true, false, "", true},
		{true, false, "--prune=false", false},
		{true, true, "", noModes},
		{true, true, "--prune", true},
		{false, false, "", false},
		{false, true, "--keep 1h", false},
		{false, true, "--prune", true},
	} {
		dir, f := t.TempDir(), new(providerServeFlags)
		cmd := f.command()
		if top := filepath.Join(dir, "v1"); c.existed {
			if err := errors.Join(os.Mkdir(top, 0o755), os.Chmod(top, 0o755)); err != nil {
				t.Fatal(err)
			}
		}
		if c.joined {
			f.member = new(member.Folder)
		}
		errPrivate := folderstore.MakePrivate(dir)
		folder, errOpen := folderstore.Open(dir)
		if err := errors.Join(errPrivate, errOpen, cmd.ParseFlags(strings.Fields(c.flags))); err != nil {
			t.Fatal(err)
		}
		mayPrune := f.pruneCheck(cmd, folder)
		if prunes := mayPrune != nil && mayPrune() == nil; prunes != c.prunes {
			t.Errorf("%+v: it prunes: %v", c, prunes)
		}
	}
}
