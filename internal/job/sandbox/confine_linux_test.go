//go:build amd64 || arm64

package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

// escapee in its environment makes the test program act as a module that has left the engine. It names a key's file.
const escapee = "AUDITMESH_TEST_ESCAPEE"

func init() {
	key := os.Getenv(escapee)
	if key == "" {
		return
	}
	started, confined, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() { // on a thread that is older than the confinement
		runtime.LockOSThread()
		close(started)
		<-confined
		tryToEscape(key)
		close(done)
	}()
	<-started
	if err := confine(); err != nil {
		exitChild(err)
	}
	close(confined)
	<-done
	tryToEscape(key)
	fmt.Print("done")
	syscall.Exit(0)
}

func tryToEscape(key string) {
	_, read := os.ReadFile(key)
	_, socket := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	// Without arguments, a clone3 that the filter lets through gives EINVAL.
	if _, _, errno := syscall.RawSyscall(unix.SYS_CLONE3, 0, 0, 0); errno != syscall.ENOSYS {
		fmt.Printf("clone3 gave %v\n", errno)
	}
	for what, err := range map[string]error{
		"reading a key": read, "opening a socket": socket, "running a program": syscall.Exec(key, nil, nil),
		"starting a process":    fork(),
		"signalling the parent": syscall.Kill(os.Getppid(), 0), "signalling its thread": syscall.Tgkill(os.Getppid(), os.Getppid(), 0),
	} {
		if !errors.Is(err, syscall.EPERM) {
			fmt.Printf("%s gave %v\n", what, err)
		}
	}
}

// fork makes a process that exits at once.
func fork() error {
	pid, _, errno := syscall.RawSyscall(syscall.SYS_CLONE, uintptr(syscall.SIGCHLD), 0, 0)
	if errno != 0 {
		return errno
	}
	if pid == 0 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_EXIT_GROUP, 0, 0, 0)
	}
	return nil
}

func TestAConfinedProcessCanReadNoKeyOpenNoSocketAndStartNoProcess(t *testing.T) {
	key := filepath.Join(t.TempDir(), "key")
	self, err := os.Executable()
	if err := errors.Join(err, os.WriteFile(key, []byte("secret"), 0o600)); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(self)
	cmd.Env = []string{escapee + "=" + key}
	if out, err := cmd.CombinedOutput(); err != nil || string(out) != "done" {
		t.Errorf("%v: %s", err, out)
	}
}

func TestEveryThreadOfAJobIsConfined(t *testing.T) {
	var pool Pool
	defer pool.Close()
	if _, err := pool.runWhole(t.Context(), patient(), jobOf(patient(), job.WordCount, 1), job.WordCount, strings.NewReader("a")); err != nil {
		t.Fatal(err)
	}
	field := func(status, name string) (n int) {
		text, _ := os.ReadFile(status) // a process may have ended
		if found := regexp.MustCompile(`\n` + name + `:\s*(\d+)`).FindSubmatch(text); found != nil {
			_, _ = fmt.Sscan(string(found[1]), &n)
		}
		return n
	}
	threads, _ := filepath.Glob("/proc/[0-9]*/task/*/status")
	inherited, seen := field("/proc/self/status", "Seccomp_filters"), 0
	for _, status := range threads {
		if field(status, "PPid") == os.Getpid() {
			if seen++; field(status, "Seccomp_filters") != inherited+1 {
				t.Errorf("%s shows no filter of its own", status)
			}
		}
	}
	if seen == 0 {
		t.Error("the job's process was not found")
	}
}
