//go:build e2e && linux

package daemon

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/cli/demo"
)

// show is one run of the demo, with a temporary folder of its own.
type show struct {
	*exec.Cmd
	t          *testing.T
	tmp, story string
	stdout     bytes.Buffer
}

// startDemo uses --json, which sends the story to standard error.
func startDemo(t *testing.T, args ...string) *show {
	s := &show{Cmd: exec.Command(program, append([]string{"demo", "--json"}, args...)...), t: t, tmp: t.TempDir()}
	story, err := os.Create(filepath.Join(t.TempDir(), "story"))
	check(t, err)
	defer story.Close()
	s.story, s.Stdout, s.Stderr = story.Name(), &s.stdout, story
	s.Env = append(os.Environ(), "TMPDIR="+s.tmp, "AUDITMESH_GENESIS=/of/another/mesh")
	check(t, s.Start())
	t.Cleanup(func() {
		_ = s.Process.Kill()
		if t.Failed() {
			t.Log(s.told())
		}
	})
	return s
}

func (s *show) told() string {
	text, _ := os.ReadFile(s.story)
	return string(text)
}

func (s *show) await(text string) {
	s.t.Helper()
	eventually(s.t, 3*time.Minute, "the demo says "+text, func() bool {
		story := s.told()
		if strings.Contains(story, "\nauditmesh: ") {
			s.t.Fatal("the demo failed")
		}
		return strings.Contains(story, text)
	})
}

func (s *show) finish(code int) (summary demo.Summary) {
	s.t.Helper()
	_ = s.Wait()
	if got := s.ProcessState.ExitCode(); got != code {
		s.t.Fatalf("exit code %d, want %d", got, code)
	}
	if left, _ := os.ReadDir(s.tmp); running() > 0 || len(left) > 0 {
		s.t.Errorf("left %d processes and the files %v", running(), left)
	}
	if code == 0 {
		check(s.t, json.Unmarshal(s.stdout.Bytes(), &summary))
	}
	return summary
}

func (s *show) mustTell(patterns ...string) {
	s.t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(s.told()) {
			s.t.Errorf("the story lacks %q", pattern)
		}
	}
}

func TestTheDemoShowsTheDamageAndLeavesNothing(t *testing.T) {
	s := startDemo(t)
	s.await("Wait for the first verdict")
	if n := running(); n < 1+7+8 {
		t.Errorf("only %d processes run", n)
	}
	got := s.finish(0)
	s.mustTell(`Packed 160 items .* into 1 stripes`, `Made 0 copies`, `came back from the other 4, and has the right ID`)
	s.mustTell(`pause +borrowed`, got.Borrower+` +failed-inspection`)
	s.mustTell(got.Corrupted+` +unavailable`, got.Emptied+` +failed`, got.Killed+` .* absent`,
		`Wrote \d+ verified bytes`, `It lists the files at http://`, `(?m)^\d+ \d+ \d+$`, `recomputed +`+got.Root.String())
}

func TestTheDemoTakesAUsersFilesAndKeepsRunning(t *testing.T) {
	from := t.TempDir()
	files := map[string]string{
		"empty": "", "twin one": "the same\n", "deep/er/twin two": "the same\n", "--help": "a flag\n", "new\nline": "x",
		"bad \xff bytes": "latin\n", "\x1b[31m<b>'$(red)": "markup\n", "日本語.txt": strings.Repeat(rand.Text()+"\n", 3000),
	}
	for name, text := range files {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(from, name)), 0o700))
		check(t, os.WriteFile(filepath.Join(from, name), []byte(text), 0o400))
	}
	check(t, os.Symlink("nowhere", filepath.Join(from, "dangling")))
	check(t, syscall.Mkfifo(filepath.Join(from, "pipe"), 0o600))
	check(t, os.WriteFile(filepath.Join(from, "huge"), []byte("sparse"), 0o600))
	check(t, os.Truncate(filepath.Join(from, "huge"), 300<<20))

	s := startDemo(t, "--from", from, "--keep-running")
	s.await("Press Ctrl-C")
	_, rest, _ := strings.Cut(s.told(), "In another terminal:\n")
	suggested, _, _ := strings.Cut(rest, "\n\n")
	if out, err := exec.Command("sh", "-ec", suggested).CombinedOutput(); err != nil || !bytes.Contains(out, []byte("The roots match")) {
		t.Errorf("the suggested commands: %v\n%s", err, out)
	}
	check(t, s.Process.Signal(syscall.SIGINT))
	if got := s.finish(0); !got.LossFound {
		t.Error("the corrupted copy was not found")
	}
	if strings.Contains(s.told(), "\x1b") {
		t.Error("a file's name reached the terminal unescaped")
	}
	for name, text := range files {
		if data, err := os.ReadFile(filepath.Join(from, name)); err != nil || string(data) != text {
			t.Errorf("the user's file %q was changed", name)
		}
	}
}

func TestTheDemoCleansUpWhenItsOutputIsClosed(t *testing.T) {
	s := &show{Cmd: exec.Command(program, "demo", "--keep-running"), t: t, tmp: t.TempDir()}
	s.Env = append(os.Environ(), "TMPDIR="+s.tmp)
	story, err := s.StdoutPipe()
	check(t, err)
	check(t, s.Start())
	t.Cleanup(func() { _ = s.Process.Kill() })
	lines := bufio.NewScanner(story)
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "== 3.") {
	}
	check(t, story.Close())
	s.finish(1)
}

// Most providers then hold nothing.
func TestTheDemoWorksOnOneFile(t *testing.T) {
	from := t.TempDir()
	check(t, os.WriteFile(filepath.Join(from, "only"), []byte("one line\n"), 0o600))
	s := startDemo(t, "--from", from)
	s.await("== 2.")
	check(t, s.Process.Signal(syscall.SIGPIPE)) // as when a reader hangs up on one of the demo's own sockets
	got := s.finish(0)
	if got.Suspended != got.Corrupted || !got.LossFound {
		t.Errorf("it switched off %s, and %s holds the file; the loss was found: %v", got.Suspended, got.Corrupted, got.LossFound)
	}
	s.mustTell(got.Emptied+` +failed`, `Wrote 9 verified bytes`, `(?m)^1 2 9$`)
}

func TestTheDemoSaysWhyAFolderWillNotDo(t *testing.T) {
	s := startDemo(t, "--from", t.TempDir())
	s.finish(1)
	s.mustTell("nothing to audit")
	s = startDemo(t, "--from", program)
	s.finish(2)
	s.mustTell("is not a folder")
}

func TestAnInterruptedDemoLeavesNothing(t *testing.T) {
	s := startDemo(t)
	s.await("Wait for the first verdict")
	check(t, s.Process.Signal(syscall.SIGHUP))
	s.finish(1)
}

func TestAKilledDemoLeavesNoProcess(t *testing.T) {
	s := startDemo(t)
	s.await("Wait for the first verdict")
	check(t, s.Process.Kill())
	_ = s.Wait()
	eventually(t, time.Minute, "all processes end", func() bool { return running() == 0 })
}
