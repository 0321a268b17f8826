package files_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAPrivateImportThatLosesARaceIsSignedAgainOnlyIfMembersCanReadIt(t *testing.T) {
	t.Parallel()
	ada := meshtest.Key("ada")
	for name, c := range map[string]struct {
		before       func(*archive.Archive) error
		rival, fault string
	}{
		"after another change": {func(a *archive.Archive) error { return archivetest.Touch(a, 1) }, "/theirs/other", ""},
		"with its key":         {func(a *archive.Archive) error { return a.RemoveMembers("trial", "bo") }, "/theirs/other", "the key of this import"},
		"to a namesake":        {func(*archive.Archive) error { return nil }, "/theirs/scans", "another name"},
	} {
		t.Run(name, func(t *testing.T) {
			f := archivetest.NewFounded(t)
			must(0, f.CreateGroup(must(group.New("trial")), group.NewMember("ada", ada), group.NewMember("bo", meshtest.Key("bo"))))
			deposit := func(a *archive.Archive, as string) {
				staging := t.TempDir()
				must(0, os.WriteFile(filepath.Join(staging, "x"), []byte(as), 0o644))
				a.Fetcher = f.How.Fetcher
				must(files.Import(t.Context(), a, staging, files.Importing{As: as, Private: "trial", Member: ada}))
			}
			send(f, f.Archive)
			other := copyOfFolder(t, f.Dir)
			must(0, c.before(f.Archive))
			deposit(f.Archive, "/ours/scans")
			deposit(other, c.rival)
			send(f, other)
			var warnings string
			f.Warn = func(text string) { warnings += text }
			recoverFolder(f, f.Archive)
			send(f, f.Archive)

			var entries int
			must(0, names.Under(f.Archive, "/ours/scans", func(names.File) error { entries++; return nil }))
			if (entries > 0) != (c.fault == "") || !strings.Contains(warnings, c.fault) {
				t.Errorf("the folder has %d entries, and the warnings are %q", entries, warnings)
			}
		})
	}
}
