//go:build e2e

package archive

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

func (s *site) metrics(name string) string {
	resp, err := http.Get("http://" + s.host(name) + ":7602/metrics")
	s.check(err)
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

func (s *site) untilMetricsShow(name string, lines ...string) {
	s.Helper()
	s.until(name+" shows "+strings.Join(lines, ", "), func(*client.Verdict, *client.Table) bool {
		metrics := s.metrics(name)
		for _, line := range lines {
			if !regexp.MustCompile("(?m)^auditmesh_archive_" + line).MatchString(metrics) {
				return false
			}
		}
		return true
	})
}

func TestRepairFollowsTheVerdictsAndTheKeyAloneGetsEverythingBack(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.check(os.Rename(s.path("files"), s.path("originals")))

	// The key is rotated and the folder is lost, before any further upload.
	s.run("keys", "archive", "--name", "e2e", "--out", "next")
	s.run("archive", "rotate-key", "next.key")
	s.check(errors.Join(os.Rename(s.path("archive", "genesis.json"), s.path("kept.json")), os.RemoveAll(s.path("archive"))))
	s.refused("need the archive's key", "archive", "recover", "--genesis", "kept.json")
	s.check(os.Rename(s.path("next.key"), s.path("archive", "archive.key")))
	s.run("archive", "recover", "--genesis", "kept.json")
	for _, name := range []string{"p0", "p1", "p2"} {
		s.kill(name)
		s.startProvider(name)
	}

	s.launch("watch", ":7602", "repair", "--follow", "--dry-run", "--archive-secret", "absent", "--metrics", s.host("watch")+":7602")
	s.kill("p3")
	s.untilMetricsShow("watch", `provider_failed_epochs\{provider="p3"\} [3-9]`, `items\{good_copies="1"\} [1-9]`, `items\{good_copies="0"\} 0`)
	for _, name := range regexp.MustCompile(`auditmesh_archive_\w+`).FindAllString(string(must(os.ReadFile("../../deploy/archive-alerts.yaml"))), -1) {
		if !strings.Contains(s.metrics("watch"), "# TYPE "+name+" ") {
			t.Errorf("an alert names %s, which is not exported", name)
		}
	}
	s.launch("repair", ":7602", "repair", "--follow", "--metrics", s.host("repair")+":7602")
	s.run("archive", "edit-provider", "p0", "--payee", "meanwhile")
	s.untilEveryItemHasTwoPassingCopies()
	s.untilMetricsShow("repair", `items\{good_copies="1"\} 0`, "items_to_repair 0", "repair_incomplete 0", "repaired_copies_total [1-9]")

	if got := s.run("get", "files/7", "--offset", "49990", "--length", "1kB"); got != strings.Repeat("\x07", 10) {
		t.Errorf("the end of a file, by its path, is %q", got)
	}
	s.kill("a0", "a1", "a2", "a3")
	s.run("restore", "files", "back")
	for _, file := range must(os.ReadDir(s.path("originals"))) {
		if !bytes.Equal(must(os.ReadFile(s.path("originals", file.Name()))), must(os.ReadFile(s.path("back", file.Name())))) {
			t.Errorf("%s came back wrong", file.Name())
		}
	}
}
