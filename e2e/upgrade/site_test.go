//go:build e2e

// Package upgrade starts today's program on the folders of a mesh that a released one ran.
package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	// patience is how long any one condition may take.
	patience = 3 * time.Minute
	// subnet is where testdata/record.sh ran the mesh.
	subnet = "127.55.149."
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// site is the unpacked mesh, and the program that goes on with it.
type site struct {
	*testing.T
	dir, program string
	recordedIn   string // the folder that the released program ran in
	stamped      bool   // the release left stamps in the auditors' folders
	isReleased   bool   // its program cannot read a tagged charter, and may log that as an error
	unconfirmed  bool   // its names are converted, and restore must say that they may be wrong
	behind       int64  // seconds by which the program's clock is set back
}

func newSite(t *testing.T, archive string) *site {
	s := &site{T: t, dir: t.TempDir(), recordedIn: "/tmp/auditmesh-release"}
	s.tool(".", "tar", "--no-same-owner", "-xzf", archive, "-C", s.dir)
	if folder, err := os.ReadFile(s.path("said/folder")); err == nil { // The first recording has no such file.
		s.recordedIn = strings.TrimSpace(string(folder))
	}
	for _, link := range must(filepath.Glob(s.path("p?/v1/items/*/*"))) {
		if target, err := os.Readlink(link); err == nil {
			s.check(os.Remove(link))
			s.check(os.Symlink(strings.Replace(target, s.recordedIn, s.dir, 1), link))
		}
	}
	s.stamped = strings.Contains(archive, lastRelease)
	s.program = built()
	s.rewind()
	return s
}

// rewind sets the programs' clock to just after the recording.
func (s *site) rewind() {
	s.behind = time.Now().Unix() - must(strconv.ParseInt(strings.TrimSpace(s.said("stopped")), 10, 64)) - 1
}

// shared is a folder for what all tests use.
var shared string

func TestMain(m *testing.M) {
	shared = must(os.MkdirTemp("", "auditmesh-upgrade"))
	defer os.RemoveAll(shared)
	m.Run()
}

// built returns today's program, with the clock of overlay.
var built = sync.OnceValue(func() string {
	program := filepath.Join(shared, "auditmesh")
	if output, err := exec.Command("go", "build", "-trimpath", "-overlay", overlay(), "-o", program, "../../cmd/auditmesh").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, output))
	}
	return program
})

// overlay returns the compiler's overlay for a clock that SECONDS_BEHIND sets back. With the
// true time a program would first have to finalize every epoch since the recording.
var overlay = sync.OnceValue(func() string {
	const reading = "sec, nsec, mono := runtimeNow()\n"
	const setting = `
var secondsBehind = func() (n int64) {
	digits, _ := syscall.Getenv("SECONDS_BEHIND")
	for _, digit := range digits {
		n = 10*n + int64(digit-'0')
	}
	return n
}()`
	path := filepath.Join(strings.TrimSpace(string(must(exec.Command("go", "env", "GOROOT").Output()))), "src/time/time.go")
	source := string(must(os.ReadFile(path)))
	if !strings.Contains(source, reading) {
		panic(fmt.Sprintf("%s no longer has %q", path, reading))
	}
	source = strings.NewReplacer(reading, reading+"sec -= secondsBehind\n", "import (", "import (\n\"syscall\"").Replace(source) + setting
	edited, list := filepath.Join(shared, "time.go"), filepath.Join(shared, "overlay.json")
	must(0, os.WriteFile(edited, []byte(source), 0o644))
	must(0, os.WriteFile(list, must(json.Marshal(map[string]any{"Replace": map[string]string{path: edited}})), 0o644))
	return list
})

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

// said returns what the released program printed.
func (s *site) said(name string) string { return string(must(os.ReadFile(s.path("said/" + name)))) }

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// tool runs another program in some folder, and returns what it printed.
func (s *site) tool(dir, name string, args ...string) string {
	s.Helper()
	cmd := exec.Command(name, args...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		s.Fatalf("%s %v: %v\n%s", name, args, err, output)
	}
	return string(output)
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.Context(), s.program, args...)
	cmd.Dir = s.dir
	cmd.Env = append(os.Environ(), fmt.Sprint("SECONDS_BEHIND=", s.behind), "AUDITMESH_ALLOW=127.0.0.0/8", "AUDITMESH_STATE=state")
	return cmd
}

// try runs a command, and returns its exit code and all that it printed.
func (s *site) try(args ...string) (code int, stdout, stderr string) {
	var out, errs strings.Builder
	cmd := s.command(args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	_ = cmd.Run() // the code tells
	return cmd.ProcessState.ExitCode(), out.String(), errs.String()
}

func (s *site) run(args ...string) string {
	s.Helper()
	code, stdout, stderr := s.try(args...)
	if code != 0 {
		s.Fatalf("%v exited with %d:\n%s%s", args, code, stdout, stderr)
	}
	return stdout
}

// ask decodes what a command prints with --json, whatever its exit code.
func ask[T any](s *site, args ...string) (answer T) {
	s.Helper()
	_, stdout, stderr := s.try(append(args, "--json")...)
	if err := json.Unmarshal([]byte(stdout), &answer); err != nil {
		s.Fatalf("%v: %v\n%s%s", args, err, stdout, stderr)
	}
	return answer
}

// start runs a daemon until the test ends, or it is killed by stop. It must log no error, and nothing of lost or damaged state.
func (s *site) start(args ...string) (stop func()) {
	var log bytes.Buffer
	cmd := s.command(append(args, "--genesis", "genesis.json")...)
	cmd.Stderr = &log
	s.check(cmd.Start())
	stop = sync.OnceFunc(func() {
		_ = cmd.Process.Kill() // the test's context may have
		_ = cmd.Wait()         // it was killed
	})
	s.Cleanup(func() {
		stop()
		for line := range strings.Lines(log.String()) {
			if s.stamped && strings.Contains(line, "this folder is a copy") {
				continue
			}
			expected := s.isReleased && strings.Contains(line, "format version is 2")
			if strings.Contains(line, `"ERROR"`) && !expected || strings.Contains(line, "lost state") || args[0] == "auditor" && strings.Contains(line, "damaged") {
				s.Errorf("%v logged %s", args, line)
			}
		}
		if s.Failed() {
			s.Logf("%v said:\n%s", args, log.Bytes()[max(0, log.Len()-1500):])
		}
	})
	return stop
}

func (s *site) until(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("it never came about that %s", what)
		}
	}
	s.Log(what)
}
