package docs

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// blocks returns the blocks of code in one language on a page.
func blocks(t *testing.T, page, language string) (found []string) {
	for _, m := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(read(t, page), -1) {
		found = append(found, m[1])
	}
	return found
}

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}

// feed runs a command with some input, and fails the test unless it succeeds.
func feed(t *testing.T, input string, args ...string) {
	t.Helper()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %v\n%s\nwith the input:\n%s", args, err, out, input)
	}
}

func needsOtherPrograms(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a compiler or an interpreter")
	}
}

func TestEveryExampleInJSONOrPythonParses(t *testing.T) {
	needsOtherPrograms(t)
	for _, page := range withExamples(t) {
		for _, block := range blocks(t, page, "json") {
			if err := json.Unmarshal([]byte(block), new(any)); err != nil {
				t.Errorf("%s: %v", page, err)
			}
		}
		for _, block := range blocks(t, page, "python") {
			feed(t, block, "python3", "-c", "import ast, sys; ast.parse(sys.stdin.read())")
		}
	}
}

// aroundFragment declares what the manual's fragments of Go take for granted, and uses what they leave unused.
const aroundFragment = `package main

import (
	"context"
	"fmt"
	"os"

	"github.com/auditmesh/auditmesh/client"
)

var (
	ctx            context.Context
	id             client.ItemID
	offset, length uint64
	file           *os.File
)

func main() {
%s
	fmt.Println(f, err)
}
`

func TestEveryExampleInGoCompiles(t *testing.T) {
	needsOtherPrograms(t)
	for _, page := range withExamples(t) {
		for _, block := range blocks(t, page, "go") {
			if !strings.HasPrefix(block, "package ") {
				block = fmt.Sprintf(aroundFragment, block)
			}
			source := filepath.Join(t.TempDir(), "main.go")
			write(t, source, block)
			feed(t, "", "go", "build", "-trimpath", "-o", source+".program", source)
		}
	}
}

// This uses the machine's own Python. The tests in e2e run the example on a mesh, if they are given the runtime for jobs.
func TestThePythonExampleAddsUpItsTopics(t *testing.T) {
	needsOtherPrograms(t)
	scripts, dir := blocks(t, "guides/jobs.md", "python"), t.TempDir()
	run := func(script, input, out string) {
		if err := os.MkdirAll(filepath.Join(dir, out), 0o755); err != nil {
			t.Fatal(err)
		}
		folders := strings.NewReplacer(`"/in/`, `"`+dir+"/", `"/out/`, `"`+dir+"/"+out+"/")
		feed(t, input, "python3", "-c", folders.Replace(script))
	}
	write(t, filepath.Join(dir, "terms.csv"), "auditor,people\nprovider,people\nepoch,time\n")
	run(scripts[0], "an auditor asks a provider", "tallies/one")
	run(scripts[0], "each epoch has an auditor", "tallies/two")
	run(scripts[1], "", "result")
	if got, want := read(t, filepath.Join(dir, "result", "topics.csv")), "people,3\ntime,1\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
