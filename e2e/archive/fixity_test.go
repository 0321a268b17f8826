//go:build e2e

package archive

import (
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

// fixity returns the exit code of the report, and its cells by file and column.
func (s *site) fixity(flags ...string) (int, map[string]map[string]string) {
	s.Helper()
	code, stdout, stderr := s.try(append([]string{"archive", "fixity", "/deposits"}, flags...)...)
	table, err := csv.NewReader(strings.NewReader(stdout)).ReadAll()
	if err != nil || len(table) == 0 {
		s.Fatalf("the report exited with %d, %v:\n%s%s", code, err, stdout, stderr)
	}
	rows := map[string]map[string]string{}
	for _, row := range table[1:] {
		rows[row[0]] = map[string]string{}
		for i, column := range table[0] {
			rows[row[0]][column] = row[i]
		}
	}
	return code, rows
}

func TestAFixityReportFollowsADepositThroughDamageAndRepair(t *testing.T) {
	t.Parallel()
	s := newSiteOf(t, shape{providers: 5, copies: 2, files: 5, size: 20_000}, "--epoch", "2s")
	const whole, coded = "/deposits/smith/film, part 1.mkv", "/deposits/jones/film, part 1.mkv"
	data := map[string][]byte{whole: stripetest.Bytes(1, 6_000_000), coded: stripetest.Bytes(2, 400_000)}
	s.check(os.Mkdir(s.path("staging"), 0o755))
	for path, placeFlags := range map[string][]string{whole: nil, coded: {"--code", "2-of-4", "--folder", filepath.Dir(coded)}} {
		deposit := []string{"archive", "import", "staging", "--manifest", "SHA256SUMS", "--as", filepath.Dir(path)}
		s.check(os.WriteFile(s.path("SHA256SUMS"), fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(data[path]), filepath.Base(path)), 0o644))
		s.check(os.WriteFile(s.path("staging", filepath.Base(path)), data[path][1:], 0o644))
		if code, said, _ := s.try(deposit...); code != 1 || !strings.Contains(said, `film, part 1.mkv": its sha256 is`) {
			t.Fatalf("a damaged deposit exits with %d:\n%s", code, said)
		}
		s.check(os.WriteFile(s.path("staging", filepath.Base(path)), data[path], 0o644))
		s.run(deposit...)
		if code, rows := s.fixity(); code != 3 || rows[path]["margin"] != "-1" {
			t.Errorf("before place, the report exits with %d, and has %v", code, rows[path])
		}
		s.run(append([]string{"archive", "place"}, placeFlags...)...)
	}
	s.check(os.RemoveAll(s.path("staging")))
	want := func(when string, wantCode int, path string, cells map[string]string, flags ...string) {
		t.Helper()
		code, rows := s.fixity(flags...)
		for column, start := range cells {
			if got := rows[path][column]; code != wantCode || !strings.HasPrefix(got, start) || start == "" && got != "" {
				t.Errorf("%s, the report exits with %d, and %s is %q; want %d and %q", when, code, column, got, wantCode, start)
			}
		}
	}
	want("at first", 0, whole, map[string]string{
		"sha256": fmt.Sprintf("%x", sha256.Sum256(data[whole])), "blake3": content.ID(data[whole]).String(), "holders": "2", "margin": "1", "last_whole_check": "", "repairs": "0",
	})
	want("after a check", 0, coded, map[string]string{"code": "2-of-4", "holders": "4", "margin": "2", "whole_check_result": "passed", "repairs": "0"}, "--check")
	for says, flags := range map[string][]string{"Checked 2 items.": nil, "Checked 0 items.": {"--skip-checked", "1d"}} {
		code, _, said := s.try(append([]string{"archive", "fixity", "/deposits", "--check", "-o", "fixity.csv"}, flags...)...)
		if code != 0 || !strings.Contains(said, says+"\nfixity.csv lists 2 files, of which 0 ") {
			t.Errorf("a check into a file exits with %d, and says:\n%s", code, said)
		}
	}

	var holder string
	s.until("the copies are audited", func(v *client.Verdict, _ *client.Table) bool {
		passing := []string{}
		if _, err := v.Item(t.Context(), content.ID(data[whole])); err == nil {
			passing = s.passing(v, content.ID(data[whole]))
		}
		holder = strings.Join(passing[:min(len(passing), 1)], "")
		return len(passing) == 2
	})
	copyPath := folderstore.CopyPath(s.path(holder), content.ID(data[whole]))
	s.check(os.Chmod(copyPath, 0o644))
	file := must(os.OpenFile(copyPath, os.O_WRONLY, 0))
	must(file.WriteAt([]byte("rot"), 5_000_000))
	s.check(file.Close())
	want("with a recent check", 0, whole, map[string]string{"whole_check_result": "passed"}, "--check", "--skip-checked", "1d")
	want("with damage", 3, whole, map[string]string{"whole_check_result": `failed: the copy at "` + holder, "served": "1", "margin": "0"}, "--check")
	want("before repair", 3, whole, map[string]string{"whole_check_result": "failed"}, "--check")
	s.until("repair has replaced the copy", func(*client.Verdict, *client.Table) bool {
		s.try("repair")
		code, rows := s.fixity("--check", "--skip-checked", "1d")
		return code == 0 && rows[whole]["served"] == "2"
	})
	want("after repair", 0, whole, map[string]string{"whole_check_result": "passed", "margin": "1", "repairs": "1"})

	const warning = "a service is running"
	if _, _, said := s.try("archive", "import", "files"); strings.Contains(said, warning) {
		t.Errorf("with no service, import says:\n%s", said)
	}
	s.launch("service", ":7602", "repair", "--follow", "--metrics", s.host("service")+":7602")
	s.until("import warns of the service", func(*client.Verdict, *client.Table) bool {
		_, _, said := s.try("archive", "import", "files")
		return strings.Contains(said, warning)
	})
}
