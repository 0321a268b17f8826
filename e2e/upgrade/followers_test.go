//go:build e2e

package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/score"
)

const lastRelease = "1cde446b"

// released returns the same site with the program of the last release, built from the project's history.
func (s *site) released() *site {
	if exec.Command("git", "cat-file", "-e", lastRelease).Run() != nil {
		s.Skip("this checkout lacks the history of the last release")
	}
	source := s.TempDir()
	s.tool("../..", "git", "archive", "-o", s.path("released.tar"), lastRelease)
	s.tool(source, "tar", "-xf", s.path("released.tar"))
	s.tool(source, "go", "build", "-overlay", s.path("overlay.json"), "-o", s.path("released"), "./cmd/auditmesh")
	s.rewind()
	old := *s
	old.program = s.path("released")
	return &old
}

type providerRow struct {
	URL, Standing string
	Share, Lost   int
}

func (s *site) provider(name string) providerRow {
	return ask[struct{ Provider providerRow }](s, "show", "provider", name).Provider
}

// Only the archive and the auditors are upgraded. Provider p1 moves behind a relay, and p2 is retired.
func TestTheLastReleasesDaemonsRelayAndClientFollowTheNewestRules(t *testing.T) {
	const relay = subnet + "30:28700"
	s := newSite(t, "testdata/"+lastRelease+".tar.gz")
	old := s.released()
	s.startAuditors()
	old.startProviders("--relay", relay)
	old.start("relay", "--address", relay, "--listen", relay, "--state", "relay")
	s.restartMesh()

	var record struct{ Keys struct{ Sign string } }
	s.check(json.Unmarshal(must(os.ReadFile(s.path("p1.json"))), &record))
	relayed := "http://" + relay + "/relay/" + record.Keys.Sign
	s.run("archive", "edit-provider", "p1", "--url", relayed)
	s.until("a verdict is under the newest rules", func() bool { return s.rules() == score.NewestRules })
	first := s.latest()
	s.until("every old daemon is paid, and one through the relay", func() bool {
		for i := range providers {
			if old.provider(fmt.Sprint("p", i)).Share == 0 {
				return false
			}
		}
		return old.latest() > first+1 && old.provider("p1").URL == relayed
	})

	old.run("job", "run", must(filepath.Abs("../../internal/format/job/wordcount.wasm")), s.files()[0].ID)
	s.run("repair")
	s.run("archive", "move", "p2", "--all")
	s.run("archive", "retire", "p2")
	s.until("the old client sees the retirement", func() bool { return old.provider("p2").Standing == "retired" })
	s.check(os.Remove(must(filepath.Glob(s.path("p1/v1/items/*/" + strings.TrimSpace(s.said("lost")))))[0]))
	s.until("an old daemon's loss is marked", func() bool { return old.provider("p1").Lost == 1 })

	for _, f := range s.files() {
		old.run("get", f.ID, "-o", "got-"+f.ID)
	}
	old.run("explain", "p1")
	old.run("job", "results", "p1")
	old.run("mirror", "mirror")
	rewards := []string{"rewards", "--budget", "700.00", "--csv", "--from", strconv.Itoa(first), "--to", strconv.Itoa(first + 3)}
	if was, is := old.run(rewards...), s.run(rewards...); was != is {
		s.Errorf("the old client pays\n%s\nand the new one\n%s", was, is)
	}
}
