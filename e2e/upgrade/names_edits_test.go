//go:build e2e

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

func (s *site) write(name string) {
	s.check(os.MkdirAll(filepath.Dir(s.path(name)), 0o755))
	s.check(os.WriteFile(s.path(name), []byte(name), 0o644))
}

func (s *site) idOf(name string) string {
	s.Helper()
	files := ask[[]file](s, "archive", "files", s.path(name))
	if len(files) != 1 {
		s.Fatalf("%s has the files %v", name, files)
	}
	return files[0].ID
}

// copiesOf counts the copies of an item in the catalog.
func (s *site) copiesOf(id string) int { return strings.Count(s.run("archive", "export"), id) }

func (s *site) wantRefusal(words string, args ...string) {
	s.Helper()
	if code, _, stderr := s.try(args...); code == 0 || !strings.Contains(stderr, words) {
		s.Fatalf("%v exited with %d:\n%s", args, code, stderr)
	}
}

// interruptImport stops an import at a file that is too large to be read soon.
func (s *site) interruptImport(folder string) {
	s.write(folder + "/large")
	s.check(os.Truncate(s.path(folder+"/large"), 1<<40))
	cmd := s.command("archive", "import", folder)
	s.check(cmd.Start())
	s.until("the import reads the large file", func() bool {
		return slices.ContainsFunc(must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", cmd.Process.Pid))), func(fd string) bool {
			path, _ := os.Readlink(fd) // it may have been closed
			return strings.HasSuffix(path, "/large")
		})
	})
	time.Sleep(time.Second)
	s.check(cmd.Process.Signal(os.Interrupt))
	_ = cmd.Wait() // it was interrupted
}

// The last release itself says what the snapshots are, so the converter is not compared with its own reading.
func TestTheLastReleasesEditsOfTheNamesComeThroughTheUpgrade(t *testing.T) {
	s := newSite(t, "testdata/"+lastRelease+".tar.gz")
	old := s.released()
	var stops []func()
	for i := range providers {
		stops = append(stops, s.startProvider(i))
	}
	for i := range auditors {
		s.startAuditor(i)
	}
	old.restartMesh()

	for _, name := range []string{"masters/first", "set/stays", "set/by ID", "set/by ID too", "set/by path", "unstored/file", "unsent/file", "interrupted/file"} {
		s.write(name)
	}
	old.run("archive", "import", "masters")
	old.run("archive", "import", "set")
	old.run("archive", "place")
	old.run("archive", "place", "--copies", "4", "--folder", s.path("masters"))
	dropped := []string{old.idOf("set/by ID"), old.idOf("set/by ID too"), old.idOf("set/by path")}
	old.run("archive", "drop", dropped[0], dropped[1])
	old.run("archive", "drop", s.path("set/by path"))
	s.check(os.CopyFS(s.path("second"), os.DirFS(s.path("archive"))))
	old.run("archive", "import", "unsent", "--no-submit", "--archive", "second", "--archive-secret", "archive/archive.key")

	for _, stop := range stops {
		stop()
	}
	old.try("archive", "import", "unstored") // its names reach no provider
	for i := range providers {
		s.startProvider(i)
	}
	before := old.history("archive")
	old.interruptImport("interrupted")
	s.until("the mesh is ready", func() bool {
		code, _, _ := s.try("archive", "upgrade", "--dry-run", "--accept-lost-names")
		return code == 0
	})
	s.wantRefusal("never sent", "archive", "upgrade")
	s.run("archive", "upgrade", "--accept-lost-names")
	s.until("a verdict is under the newest rules", func() bool { return s.rules() == rules.Newest })

	s.recovered("after")
	if now := s.history("after"); !slices.Equal(now, before) {
		t.Errorf("the snapshots were\n%v\nand are\n%v", before, now)
	}
	if _, stdout, stderr := s.try("archive", "recover", "--archive", "second", "--archive-secret", "archive/archive.key"); !strings.Contains(stderr, "import "+s.path("unsent")) || strings.Contains(stderr, "is kept beside") {
		t.Errorf("the second folder's import is void, and recover says:\n%s%s", stdout, stderr)
	}

	s.write("masters/second")
	s.run("archive", "import", "masters")
	s.run("archive", "import", "set")
	s.until("the folder still has its number of copies", func() bool {
		s.try("archive", "place")
		return s.copiesOf(s.idOf("masters/second")) == 4
	})
	if got := s.copiesOf(s.idOf("set/stays")); got == 0 || got == 4 {
		t.Errorf("another folder's file has %d copies", got)
	}
	for _, id := range dropped {
		if s.copiesOf(id) > 0 {
			t.Errorf("item %s has come back", id)
		}
	}
}
