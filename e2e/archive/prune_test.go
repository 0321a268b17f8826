//go:build e2e

package archive

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

func TestPruneDeletesReleasedCopiesButNotFromASharedFolder(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.run("archive", "add", s.providerKeys("p4"), s.providerKeys("p5"))
	s.check(os.Symlink("p0", s.path("p4")))
	s.startProvider("p4")
	s.startProvider("p5")
	s.run("archive", "move", "p0", "--all", "--to", "p4")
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
