//go:build e2e && linux && amd64

package windows

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/e2e/stage"
)

// A site is a folder in which commands of both systems run.
type site struct {
	t   *testing.T
	dir string
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) linux(format string, args ...any) *exec.Cmd {
	return s.inside(exec.Command(home+"/auditmesh", strings.Fields(fmt.Sprintf(format, args...))...), "XDG_STATE_HOME="+s.path("state"))
}

func (s *site) windows(format string, args ...any) *exec.Cmd {
	return s.inside(tool("wine", append([]string{home + "/auditmesh.exe"}, strings.Fields(fmt.Sprintf(format, args...))...)...))
}

func (s *site) inside(cmd *exec.Cmd, env ...string) *exec.Cmd {
	cmd.Dir = s.dir
	cmd.Env = slices.Concat(cmd.Environ(), env, []string{"AUDITMESH_GENESIS=archive/genesis.json", "AUDITMESH_ALLOW=127.0.0.0/8"})
	return cmd
}

// expect runs a command, which must end with code and say want. It returns all that it said.
func (s *site) expect(code int, want string, cmd *exec.Cmd) string {
	s.t.Helper()
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), want) {
		s.t.Fatalf("%v: %v, want code %d and %q:\n%s", cmd.Args, err, code, want, out)
	}
	return string(out)
}

func (s *site) run(cmd *exec.Cmd) string {
	s.t.Helper()
	return s.expect(0, "", cmd)
}

// start runs a daemon until end is called or the test ends. end returns the exit code.
func (s *site) start(address string, cmd *exec.Cmd) (end func(os.Signal) int) {
	s.t.Helper()
	var log bytes.Buffer
	cmd.Stderr = &log
	check(s.t, cmd.Start())
	end = func(signal os.Signal) int {
		_ = cmd.Process.Signal(signal) // it may have ended already
		_ = cmd.Wait()
		return cmd.ProcessState.ExitCode()
	}
	s.t.Cleanup(func() {
		if end(os.Kill); s.t.Failed() && cmd.Args[0] == "setarch" {
			s.t.Logf("%v:\n%s", cmd.Args, &log)
		}
	})
	s.eventually("it listens", func() bool { return status(address, "healthz") != 0 })
	return end
}

func (s *site) address() string { return fmt.Sprint("127.0.0.1:", stage.Port(s.t)) }

func (s *site) eventually(what string, ok func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("never happened: " + what)
		}
	}
}

func (s *site) write(name string, data []byte) {
	s.t.Helper()
	check(s.t, errors.Join(os.MkdirAll(filepath.Dir(s.path(name)), 0o755), os.WriteFile(s.path(name), data, 0o644)))
}

func (s *site) expectSame(name, original string) {
	s.t.Helper()
	got, errGot := os.ReadFile(s.path(name))
	want, errWant := os.ReadFile(s.path(original))
	if check(s.t, errors.Join(errGot, errWant)); !bytes.Equal(got, want) {
		s.t.Fatalf("%s differs from %s", name, original)
	}
}

// status returns the status of a GET, or 0 if there is no answer.
func status(address, path string) int {
	answer, err := http.Get("http://" + address + "/" + path)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	return answer.StatusCode
}
