//go:build e2e

package archive

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestPruneDeletesReleasedCopiesButNotFromASharedFolder(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.run("archive", "add", s.providerKeys("p4"), s.providerKeys("p5"))
	s.check(os.Symlink("p0", s.path("p4")))
	s.startProvider("p4")
	s.startProvider("p5")
	if code, _, _ := s.try("archive", "move", "p0", "--all", "--to", "p4"); code == 0 {
		t.Fatal("the archive moved copies into the store that they leave")
	}
	s.relistByForce("p0", "p4")
	s.run("archive", "move", "p1", "--all", "--to", "p5")
	prune := func(name string) []string {
		return []string{"provider", "prune", name, "--dir", name, "--key", name + ".key", "--genesis", "archive/genesis.json", "--keep", "0"}
	}
	s.until("p1 has pruned its copies", func(*client.Verdict, *client.Table) bool {
		_, said, _ := s.try(prune("p1")...)
		return strings.HasPrefix(said, "Deleted") && !strings.HasPrefix(said, "Deleted 0")
	})
	s.refused("another provider key or mesh", prune("p0")...)
	s.kill("p0", "p1", "p2", "p3")
	moved, v := 0, must(s.client.Latest(t.Context()))
	for _, id := range s.items {
		if slices.Contains(s.passing(v, id), "p4") {
			moved++
			must(s.client.Get(t.Context(), id, io.Discard))
		}
	}
	if moved == 0 {
		t.Error("p4 passes with no item")
	}
}

// relistByForce lists all of one provider's copies at another in its place, and checks nothing.
func (s *site) relistByForce(from, to string) {
	s.Helper()
	_, listed, _ := s.try("archive", "export")
	inventory := "hash,size,provider\n"
	for row := range strings.Lines(listed) {
		if cells := strings.Split(strings.TrimSpace(row), ","); strings.Trim(cells[2], `"`) == from {
			inventory += fmt.Sprintf("%s,%s,%s\n", cells[0], cells[1], to)
		}
	}
	s.check(os.WriteFile(s.path("relisted.csv"), []byte(inventory), 0o644))
	s.run("archive", "inventory", "relisted.csv")
	s.run("archive", "release", from, "--all", "--force")
}

func TestPruneRefusesAFolderThatAnotherArchiveUploadsTo(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	prune := []string{"provider", "prune", "p0", "--dir", "p0", "--key", "p0.key", "--genesis", "archive/genesis.json"}
	serveFor := func(name string, archive keys.SignKey) {
		s.start(name, ":7500", "provider", "serve", "--dir", "p0", "--key", "p0.key", "--archive-key", fmt.Sprintf("%x", archive[:]))
	}
	serveFor("before-founding", s.client.Genesis().Charter.Archive)
	s.until("prune takes the mesh's own archive", func(*client.Verdict, *client.Table) bool {
		code, _, _ := s.try(prune...)
		return code == 0
	})
	serveFor("second", keys.Generate().Public().Sign)
	s.until("prune refuses the second", func(*client.Verdict, *client.Table) bool {
		_, _, said := s.try(prune...)
		return strings.Contains(said, "another archive")
	})
}
