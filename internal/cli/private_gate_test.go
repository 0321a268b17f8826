package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

func TestAPrivateImportMarksItsFolderHoweverEarlyItFails(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	f := archivetest.NewFixture(t, 0)
	for name, c := range map[string]struct {
		code int
		flag string
	}{"typo": {exit.Failure, "--member-key=absent.key"}, "usage": {exit.Usage, "--allow-unlisted"}, "flag": {exit.Usage, "--membr-key"}} {
		f.Write(name+"/patients", []byte(name))
		inArchive(f, c.code, "", "import", f.DataPath(name), "--private", "trial", c.flag)
	}
	f.Write("notes", []byte("for anyone"))
	inArchive(f, 0, "gave 1 new items", "import", f.Data)
}

func TestAJobSendsNoPrivateFileAndNoSecret(t *testing.T) {
	m, f := newBatchMesh(t, 0), archivetest.NewFixture(t, 0)
	for _, name := range []string{"study/ward/sub/patients", "study/ward/count.wasm", "open/notes"} {
		f.Write(name, job.WordCount)
	}
	inArchive(f, exit.Failure, "", "import", f.DataPath("study/ward"), "--private", "trial", "--member-key", "absent.key")
	m.check(os.Symlink(f.DataPath("study/ward/sub"), m.path("link")))
	key, err := os.ReadFile(m.path("key"))
	m.check(err)
	m.check(os.WriteFile(m.path("with-key"), slices.Concat(job.WordCount, key), 0o600))
	m.check(os.WriteFile(m.path("table"), []byte("name,age\n"), 0o600))
	m.check(os.WriteFile(m.path("packed"), []byte("Rar!\x1a\x07\x01\x00"), 0o600))
	for _, c := range []struct {
		module, want string
		more         []string
	}{
		{m.path("module"), "1 1 6", nil},
		{m.path("module"), "is private", []string{"--file", f.DataPath("study/ward")}},
		{m.path("module"), "is private", []string{"--file", "x=" + f.DataPath("study/ward/sub/patients")}},
		{m.path("module"), "is private", []string{"--file", f.DataPath("study")}},
		{m.path("module"), "is private", []string{"--file", filepath.Join(m.path("link"), "patients")}},
		{f.DataPath("study/ward/count.wasm"), "is private", nil},
		{m.path("module"), "1 1 6", []string{"--local", "--file", f.DataPath("study"), "--file", m.path("packed")}},
		{m.path("module"), "cannot be searched", []string{"--file", m.path("packed")}},
		{m.path("module"), "holds a secret key", []string{"--", string(key)}},
		{m.path("with-key"), "holds a secret key", nil},
		{m.path("table"), "nothing was sent", nil},
	} {
		args := []string{"job", "run", c.module, content.ID(otherInput).String(), "--key", m.path("key"), "--archive", f.Dir}
		if code, out := try(t, slices.Concat(args, m.flags, c.more)...); !strings.Contains(out, c.want) || (code == 0) != (c.want == "1 1 6") {
			t.Errorf("%s with %q exits with %d, and says:\n%s", filepath.Base(c.module), c.more, code, out)
		}
	}
}
