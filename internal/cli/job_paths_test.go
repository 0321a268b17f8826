package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// runOnPaths runs the batch on inputs with the paths a, b and so on.
func (m *batchMesh) runOnPaths(inputs ...string) (output string) {
	m.t.Helper()
	var list []byte
	for i, input := range inputs {
		list = fmt.Appendf(list, `{"input":"%s","path":"%c"}`+"\n", content.ID([]byte(input)), 'a'+i)
	}
	m.check(os.WriteFile(m.path("list"), list, 0o600))
	code, output := m.batch()
	if code != 0 {
		m.t.Fatalf("the batch exits with %d, and says:\n%s", code, output)
	}
	return output
}

// expectPrinted compares the exit code of 'job check --print', and the path and output of each line that it prints.
func (m *batchMesh) expectPrinted(when string, wantCode int, want ...string) {
	m.t.Helper()
	code, out := try(m.t, append([]string{"job", "check", m.path("out"), "--print"}, m.flags...)...)
	var got []string
	for text := range strings.Lines(out) {
		var line struct{ Path, Output string }
		if json.Unmarshal([]byte(text), &line) == nil {
			got = append(got, line.Path+": "+strings.TrimSpace(line.Output))
		}
	}
	if slices.Sort(got); code != wantCode || !slices.Equal(got, want) {
		m.t.Errorf("%s, the check exits with %d, and prints %q", when, code, got)
	}
}

func TestACheckSeesPathsThatWereSwappedBetweenLines(t *testing.T) {
	m := newBatchMesh(t, 0)
	m.runOnPaths("one two\n", "three\n")
	text, err := os.ReadFile(m.path("out"))
	m.check(err)
	swapped := strings.NewReplacer(`"path":"a"`, `"path":"b"`, `"path":"b"`, `"path":"a"`).Replace(string(text))
	m.check(os.WriteFile(m.path("out"), []byte(swapped), 0o600))
	m.expectPrinted("after the swap", 3)
	m.runOnPaths("one two\n", "three\n")
	m.expectPrinted("after the next run", 0, "a: 1 2 8", "b: 1 1 6")

	m.check(os.WriteFile(m.path("out"), bytes.Replace(text, []byte(`"path":"a"`), []byte(`"path":"z"`), 1), 0o600))
	if code, r := m.checked(); code != 3 || r.NotRun != 1 {
		t.Errorf("with a path that is not in the list it exits with %d, and reports %+v", code, r)
	}
}

func TestAPathThatNamesANewInputHasOnlyTheNewResult(t *testing.T) {
	m := newBatchMesh(t, 0)
	m.runOnPaths("one two\n", "one two\n")
	m.runOnPaths("one two\n", "three\n")
	m.expectPrinted("after a correction", 0, "a: 1 2 8", "b: 1 1 6")
	if out := m.runOnPaths("one two\n"); !strings.Contains(out, "1 results of jobs that this list lacks") {
		t.Errorf("with a shorter list the batch says:\n%s", out)
	}
	m.expectPrinted("after a shorter list", 0, "a: 1 2 8", "b: 1 1 6")
	m.runOnPaths("one two\n", "one two\n")
	m.expectPrinted("after the correction was undone", 0, "a: 1 2 8", "b: 1 2 8")
}

func TestResultsThatHaveLostTheirListPassNoCheckAndKeepTheirConfirm(t *testing.T) {
	m := newBatchMesh(t, 2)
	if code, out := m.batch("--confirm", "2"); code != 0 {
		t.Fatal(out)
	}
	text, err := os.ReadFile(m.path("out"))
	m.check(err)
	m.check(os.Remove(m.path("out.job.zip")))
	for _, kept := range [][]byte{nil, text[:bytes.IndexByte(text, '\n')+1]} {
		m.check(os.WriteFile(m.path("out"), kept, 0o600))
		if code, out := try(t, append([]string{"job", "check", m.path("out")}, m.flags...)...); code != 3 {
			t.Errorf("the check of %d bytes exits with %d:\n%s", len(kept), code, out)
		}
	}
	if code, out := m.batch(); code == 0 {
		t.Errorf("the batch goes on unconfirmed:\n%s", out)
	}
	if code, out := m.batch("--confirm", "2"); code != 0 {
		t.Fatal(out)
	}
	if code, r := m.checked(); code != 0 || r.Confirmed != 2 {
		t.Errorf("at the end the check exits with %d, and reports %+v", code, r)
	}
}

func TestACheckPassesOnceAJobWithNoResultIsOffTheList(t *testing.T) {
	m := newBatchMesh(t, 0)
	m.check(os.WriteFile(m.path("list"), []byte(content.ID([]byte("not stored")).String()), 0o600))
	if code, out := m.batch(); code != 3 {
		t.Fatal(out)
	}
	m.runOnPaths("three\n")
	m.expectPrinted("without that job", 0, "a: 1 1 6")
}
