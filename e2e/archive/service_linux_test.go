//go:build e2e

package archive

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

// untilRunningProvidersHave waits for a verdict by which each item has at least so many passing copies at providers that run.
func (s *site) untilRunningProvidersHave(copies int) {
	s.Helper()
	s.until("every item has its copies at providers that run", func(v *client.Verdict, _ *client.Table) bool {
		return !slices.ContainsFunc(s.items, func(id client.ItemID) bool {
			return len(slices.DeleteFunc(s.passing(v, id), func(name string) bool { return s.running[name] == nil })) < copies
		})
	})
}

func (s *site) untilNothingNeedsRepair(folder string) {
	s.Helper()
	s.until("nothing needs repair, the stored names included", func(*client.Verdict, *client.Table) bool {
		code, _, _ := s.try("repair", "list", "--patience", "1", "--archive", folder)
		return code == 0
	})
}

func (s *site) wantEveryFileToRestore(folder string) {
	s.Helper()
	s.run("restore", "files", "back", "--archive", folder)
	for _, file := range must(os.ReadDir(s.path("originals"))) {
		if !bytes.Equal(must(os.ReadFile(s.path("originals", file.Name()))), must(os.ReadFile(s.path("back", file.Name())))) {
			s.Errorf("%s came back wrong", file.Name())
		}
	}
}

func (s *site) listedBytes() int64 {
	var view struct{ Totals struct{ Bytes int64 } }
	s.check(json.Unmarshal([]byte(s.run("archive", "show", "--json")), &view))
	return view.Totals.Bytes
}

func TestAThirdOfTheProvidersLeaveAndTheServiceOnAThinLineKeepsEveryFile(t *testing.T) {
	t.Parallel()
	// The line counts all bytes, and those of inspections would pass for repair.
	t.Run("repair alone", func(t *testing.T) {
		if repaired, exchanged := thirdLeaves(t, "--no-inspections"); exchanged*100 >= repaired {
			t.Error("1% or more of the repair passed through the archive")
		}
	})
	t.Run("with inspections", func(t *testing.T) { thirdLeaves(t) })
}

// thirdLeaves returns how many bytes were repaired, and how many the service exchanged with providers.
func thirdLeaves(t *testing.T, flags ...string) (repaired, exchanged int64) {
	t.Parallel()
	s := newSiteOf(t, shape{providers: 12, copies: 3, files: 16, size: 8 << 20})
	s.check(os.Rename(s.path("files"), s.path("originals")))
	line, before := s.launchBehindThinLine("service", append([]string{"repair", "--follow"}, flags...)...), s.listedBytes()

	// Those that leave include all the holders of one file, which only the service can save.
	var leaving []string
	s.until("every provider of a file passes", func(v *client.Verdict, _ *client.Table) bool {
		leaving = s.passing(v, s.items[0])
		all := len(leaving) == 3
		for _, id := range s.items {
			leaving = append(leaving, slices.DeleteFunc(s.passing(v, id), func(name string) bool { return slices.Contains(leaving, name) })...)
		}
		return all
	})
	for wave := range slices.Chunk(leaving[:4], 2) {
		s.kill(wave...)
		s.untilRunningProvidersHave(3)
	}
	s.wantEveryFileToRestore("archive")
	repaired = s.listedBytes() - before
	t.Logf("%d bytes were repaired; the archive exchanged %d with providers, and %d with auditors", repaired, line.providers.Load(), line.auditors.Load())
	for _, row := range s.until("there is another verdict", func(*client.Verdict, *client.Table) bool { return true }).Providers {
		if row.Standing.ByArchive() {
			t.Errorf("%s is %v", row.Name, row.Standing)
		}
	}
	return repaired, line.providers.Load()
}

func TestServicesInThreeFoldersLoseAndFreezeNothing(t *testing.T) {
	t.Parallel()
	s := newSiteOf(t, shape{providers: 7, copies: 2, files: 16, size: 50_000})
	s.check(os.CopyFS(s.path("backup"), os.DirFS(s.path("archive"))))
	s.check(os.Chmod(s.path("backup", "archive.key"), 0o600))
	s.check(os.WriteFile(s.path("files", "after the backup"), []byte("newer"), 0o644))
	s.run("archive", "import", "files")
	s.run("archive", "place", "--copies", "3")
	s.check(os.Rename(s.path("files"), s.path("originals")))
	s.untilRunningProvidersHave(3)

	s.check(os.Mkdir(s.path("spare"), 0o700))
	s.check(os.Link(s.path("archive", "archive.key"), s.path("spare", "archive.key")))
	s.refused("holds the archive's key", "repair", "--follow", "--metrics", ":7602")
	for _, folder := range []string{"archive", "backup", "spare"} {
		s.launch(folder, ":7602", "repair", "--follow", "--archive", folder, "--genesis", "archive/genesis.json", "--metrics", s.host(folder)+":7602")
	}
	s.kill("p0", "p1")
	s.untilRunningProvidersHave(3)

	// The one that began with only the key and the genesis is left alone.
	s.kill("archive", "backup", "p2")
	s.untilRunningProvidersHave(3)
	s.untilNothingNeedsRepair("spare")
	if status := s.run("repair", "status", "--archive", "spare"); !strings.Contains(status, "wants 3 copies") {
		t.Errorf("the status is %s", status)
	}
	s.wantEveryFileToRestore("spare")
}
