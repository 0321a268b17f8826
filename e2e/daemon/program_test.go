//go:build e2e && linux

// Package daemon tests the built program as its users run it: the demo, and
// auditors over many epochs.
package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/e2e/stage"
)

var program string

func TestMain(m *testing.M) { stage.Main(m, &program) }

// running counts the processes of the program that this test built.
func running() (count int) {
	links, _ := filepath.Glob("/proc/[0-9]*/exe")
	for _, link := range links {
		if target, _ := os.Readlink(link); target == program {
			count++
		}
	}
	return count
}

func eventually(t *testing.T, limit time.Duration, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !ok(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened: " + what)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
