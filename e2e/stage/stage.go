// Package stage gives the tests that run real processes their programs and ports.
package stage

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
)

// BuildInto compiles cmd/NAME into dir, and returns the program's path.
func BuildInto(dir, name string) (string, error) {
	program := filepath.Join(dir, name)
	out, err := exec.Command("go", "build", "-o", program, "github.com/auditmesh/auditmesh/cmd/"+name).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", name, err, out)
	}
	return program, nil
}

// Build is BuildInto for a program that lasts as long as the test.
func Build(t testing.TB, name string) string {
	t.Helper()
	program, err := BuildInto(t.TempDir(), name)
	if err != nil {
		t.Fatal(err)
	}
	return program
}

// Main compiles auditmesh, sets program to its path, and runs a package's tests. A compiler
// takes every core, so it must have ended before the first mesh starts.
func Main(m *testing.M, program *string) {
	dir, err := os.MkdirTemp("", "auditmesh-e2e-")
	if err != nil {
		panic(err)
	}
	code := 1
	if *program, err = BuildInto(dir, "auditmesh"); err != nil {
		fmt.Println(err)
	} else {
		code = m.Run()
	}
	_ = os.RemoveAll(dir)
	os.Exit(code)
}

// The ports lie below the ephemeral range, where any outgoing connection could
// take one before its server starts.
const firstPort, portCount = 10_000, 10_000

var (
	portOffset = rand.N(portCount)
	portsTried atomic.Int32
)

// Port returns a port of 127.0.0.1 that was free a moment ago, and never the
// same one twice.
func Port(t testing.TB) int {
	t.Helper()
	var err error
	for n := int(portsTried.Add(1)); n <= portCount; n = int(portsTried.Add(1)) {
		port := firstPort + (portOffset+n)%portCount
		if err = reserve(t, fmt.Sprint("127.0.0.1:", port)); err == nil {
			return port
		}
	}
	t.Fatal("no free port:", err)
	return 0
}

// reserve keeps other test processes away from a free TCP port, even while its
// server is not running, by holding a local socket that is named after it.
func reserve(t testing.TB, addr string) error {
	claim, err := net.Listen("unix", "@auditmesh-test-port-"+addr)
	if err != nil {
		return err
	}
	t.Cleanup(func() { claim.Close() })
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return l.Close()
}

// Ports is Port n times.
func Ports(t testing.TB, n int) (ports []int) {
	t.Helper()
	for range n {
		ports = append(ports, Port(t))
	}
	return ports
}
