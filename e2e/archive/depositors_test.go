//go:build e2e

package archive

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
)

// Each machine empties its staging folder once place has ended with 0, and imports only new paths after that.
func TestSeveralMachinesDepositAtOnceBesideTheService(t *testing.T) {
	t.Parallel()
	const rounds = 4
	s, machines := newSite(t), []string{"anna", "boris", "clara"}
	s.untilEveryItemHasTwoPassingCopies()
	for _, machine := range machines {
		s.check(os.CopyFS(s.path(machine), os.DirFS(s.path("archive"))))
	}
	s.launch("service", ":7602", "repair", "--follow", "--allow", "127.0.0.0/8", "--metrics", s.host("service")+":7602")
	var depositing sync.WaitGroup
	for _, machine := range machines {
		depositing.Go(func() {
			for round := range rounds {
				folder := fmt.Sprint("incoming/", machine, round)
				if err := errors.Join(os.MkdirAll(s.path(folder), 0o755), os.WriteFile(s.path(folder, "file"), []byte(folder), 0o644)); err != nil {
					t.Error(err)
				}
				for _, step := range [][]string{{"import", folder}, {"place"}, {"publish", folder}} {
					if code, stdout, stderr := s.try(append([]string{"archive", "--archive", machine}, step...)...); code != 0 {
						t.Errorf("on %s, %v exited with %d:\n%s%s", machine, step, code, stdout, stderr)
					}
				}
				if err := os.RemoveAll(s.path(folder)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	depositing.Wait()

	s.run("archive", "recover", "--archive", "new", "--genesis", "archive/genesis.json", "--archive-secret", "archive/archive.key")
	s.run("restore", "--archive", "new", "--stale", "incoming", "out")
	published, snapshots := s.run("archive", "published", "--archive", "new", "--stale"), s.run("archive", "snapshots", "--archive", "new", "--stale")
	for _, machine := range machines {
		for round := range rounds {
			name := fmt.Sprint(machine, round)
			if got, err := os.ReadFile(s.path("out", name, "file")); string(got) != "incoming/"+name {
				t.Errorf("%s has %q: %v", name, got, err)
			}
			if !strings.Contains(published, name) || strings.Count(snapshots, "import "+s.path("incoming", name)) != 1 {
				t.Errorf("%s is not published, or not imported once:\n%s%s", name, published, snapshots)
			}
		}
	}
}
