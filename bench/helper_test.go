//go:build e2e && linux

package bench

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

const helperVariable = "AUDITMESH_BENCH_HELPER"

// startHelper runs the same test in a second process, to play the side that is not measured.
// It decodes the JSON that the helper prints first, and returns the helper's input.
func startHelper(t *testing.T, greeting any) io.Writer {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-program="+*program)
	cmd.Env, cmd.Stderr = append(os.Environ(), helperVariable+"=1"), os.Stderr
	in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test kills it
	must(out.ReadString('\n'))           // its seed
	must(0, json.NewDecoder(out).Decode(greeting))
	return in
}

func isHelper() bool { return os.Getenv(helperVariable) != "" }

// awaitParent returns once the process that started this helper has ended.
func awaitParent() { _, _ = io.Copy(io.Discard, os.Stdin) }

// usage is a process's processor time, and how often its threads slept and woke.
type usage struct {
	cpu   time.Duration
	wakes int
}

func ownUsage() usage {
	var used syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return usage{time.Duration(used.Utime.Nano() + used.Stime.Nano()), int(used.Nvcsw)}
}

func (u usage) since(before usage) usage { return usage{u.cpu - before.cpu, u.wakes - before.wakes} }
