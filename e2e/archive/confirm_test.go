//go:build e2e

package archive

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
)

// One provider of five spoils a byte under /out. Auditors sample next to nothing, so it is the dispute that convicts it.
func TestAConfirmedBatchOutlastsACheatAndAKill(t *testing.T) {
	t.Parallel()
	s := emptySite(t)
	var files [][]byte
	for i := range 24 {
		files = append(files, bytes.Repeat([]byte("word "), 1+i%23)) // two paths have one content
	}
	always := s.lying(func(job.Job) bool { return true })
	newJobSite(s, 5, files, []runnerConduct{always}, "--epoch", "3s", "--param", "min_runs=40", "--param", "rerun_percent=1")
	s.check(os.WriteFile(s.path("gather.wasm"), jobtest.Build(t, "../testdata/gather"), 0o644))
	s.check(os.WriteFile(s.path("reference"), []byte("the reference"), 0o644))
	batch := []string{"job", "batch", "gather.wasm", "files/", "--file", "reference", "--out", "out.jsonl", "--out-dir", "dir", "--key", "lab.key", jobGenesis}

	first := s.command(append(batch, "--confirm", "3", "--parallel", "2")...)
	s.check(first.Start())
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if text, _ := os.ReadFile(s.path("out.jsonl")); bytes.Count(text, []byte("\n")) >= 3 {
			break
		}
	}
	s.check(first.Process.Kill())
	_ = first.Wait()
	if code, out, _ := s.try("job", "check", "out.jsonl", jobGenesis); code != 3 || !strings.Contains(out, "jobs have not run yet") {
		t.Errorf("the check of a batch that was killed exits with %d, and says:\n%s", code, out)
	}
	unfinished := s.path("dir", ".auditmesh-unfinished", "job") // as if the kill had come while a folder was written
	s.check(os.MkdirAll(unfinished, 0o755))
	s.run(batch...) // It keeps --confirm.
	if entries := must(os.ReadDir(s.path("dir"))); len(entries) != 1 || len(must(os.ReadDir(s.path("dir", "files")))) != len(files) {
		t.Errorf("the folder of results has %v, and more or fewer folders than jobs", entries)
	}

	lines := resultLines([]byte(s.run("job", "check", "out.jsonl", "--print", "--rerun", "10", "--key", "lab.key", jobGenesis)))
	paths, caught := map[string]bool{}, 0
	for _, line := range lines {
		paths[line.Path], caught = true, caught+len(line.WrongRecords)
		saved, err := os.ReadFile(s.path("dir", line.Path, "reference"))
		size := fmt.Sprint(len(must(os.ReadFile(s.path(line.Path)))), " ")
		if err != nil || string(saved) != "the reference" || !strings.HasPrefix(line.Output, size) || !line.RanHere && len(line.Records) < 3 {
			t.Errorf("the line %+v has the file %q: %v", line, saved, err)
		}
	}
	if len(lines) != len(files) || len(paths) != len(files) || caught == 0 {
		t.Errorf("%d lines stand, with %d paths and %d wrong records", len(lines), len(paths), caught)
	}
	table := s.until("the cheat is barred", func(_ *client.Verdict, table *client.Table) bool { return len(table.WrongJobs) > 0 })
	for _, p := range table.Providers {
		if p.BarredUntil != 0 != (p.Name == "p0") {
			t.Errorf("%s is barred until epoch %d", p.Name, p.BarredUntil)
		}
	}
	s.run("job", "check", "out.jsonl", jobGenesis)

	s.check(os.WriteFile(s.path("dir", "files", "3", "reference"), []byte("edited"), 0o644))
	if code, out, _ := s.try("job", "check", "out.jsonl", jobGenesis); code != 3 || !strings.Contains(out, "files/3: its output or files are not those that were signed") {
		t.Errorf("the check of an edited file exits with %d, and says:\n%s", code, out)
	}
	s.run(batch...)
	s.run("job", "check", "out.jsonl", jobGenesis)
	if saved := must(os.ReadFile(s.path("dir", "files", "3", "reference"))); string(saved) != "the reference" {
		t.Errorf("after the batch has run again, the edited file has %q", saved)
	}
	s.check(os.WriteFile(s.path("dir", "files", "stray"), nil, 0o644))
	s.refused("belong to no result", "job", "check", "out.jsonl", jobGenesis)
	s.refused("belong to no result", batch...)
}
