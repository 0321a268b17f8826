//go:build e2e

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
)

// runBatch runs a list that repeats an item and names an absent one, is
// interrupted in the middle of a line, and goes on.
func (u *user) runBatch() {
	id, absent := u.mesh.Item, strings.Repeat("0", 64)
	data := u.run(0, "", "get %s", id)
	writeTestFile(u.T, filepath.Join(u.dir, "list.csv"), fmt.Appendf(nil, "\ufeffhash,size\r\n%s,1\r\n\r\n%[1]s,1\r\n%s,1\r\n", id, absent))
	const batch, summary = "job batch wordcount.wasm list.csv --out results.jsonl", "1 of 2 jobs succeeded, 0 failed, 1 gave no result"
	u.run(3, summary, batch+" --wait")
	for text := range bytes.Lines(u.read("results.jsonl")) {
		var line struct{ Due client.Epoch }
		if u.check(json.Unmarshal(text, &line)); u.epoch("verdict") < line.Due {
			u.Errorf("the batch ended before verdict %d could count its record", line.Due)
		}
	}
	writeTestFile(u.T, filepath.Join(u.dir, "results.jsonl"), append(u.read("results.jsonl"), `{"input":"12`...))
	u.run(3, summary, batch)
	outputs, errors := []string{}, 0
	for text := range bytes.Lines(u.read("results.jsonl")) {
		var line struct{ Input, Output, Error string }
		if u.check(json.Unmarshal(text, &line)); line.Input == id.String() {
			outputs = append(outputs, line.Output)
		} else if line.Input == absent && line.Error != "" {
			errors++
		}
	}
	want := fmt.Sprintln(bytes.Count(data, []byte("\n")), len(bytes.Fields(data)), len(data))
	if len(outputs) != 1 || outputs[0] != want || errors != 2 {
		u.Errorf("want one result %q, and the absent item tried twice:\n%s", want, u.read("results.jsonl"))
	}
	u.run(1, "other arguments", batch+" -- -l")
	u.run(1, "not a job's result", "job batch wordcount.wasm list.csv --out list.csv")
	u.run(1, "genesis.json, line 1", "job batch wordcount.wasm genesis.json --out other.jsonl")
	u.run(2, `after "--"`, "job run wordcount.wasm %s %[1]s", id)
}

func (u *user) runFaultyJobs() {
	build := exec.Command("go", "build", "-buildvcs=false", "-o", filepath.Join(u.dir, "faulty.wasm"), "./testdata/faulty")
	build.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm")
	u.check(build.Run())
	u.run(3, `(?s)module: no such  \[31mcolumn.*exited with 4`, "job run faulty.wasm %s", u.mesh.Item)
	if runtime.GOARCH == "amd64" { // an interpreter's being slow says nothing of other holders
		u.awaitVerdicts(3)
		u.run(1, `\A[^\n]*gave no result[^\n]*ran out of time"\n\z`, "job run faulty.wasm %s -- loop", u.mesh.Item)
	}
}

// changeArchive makes the changes that later steps need, early, so that those wait little.
func (u *user) changeArchive() {
	u.run(0, "", "archive publish %s/samples --archive %[1]s/archive", u.mesh.Dir)
	u.run(0, "", "archive params job_ms=10000 --archive %s/archive", u.mesh.Dir)
	u.changed = u.epoch("verdict")
}

// awaitVerdicts waits until so many have come since changeArchive.
func (u *user) awaitVerdicts(count client.Epoch) {
	for u.epoch("verdict") < u.changed+count && !u.Failed() {
		time.Sleep(200 * time.Millisecond)
	}
}

// runScript runs the commands of a page, and returns all that they print.
func (u *user) runScript(commands []byte) string {
	script := exec.Command("bash", "-e", "-o", "pipefail", "-c", string(commands))
	script.Dir = u.dir
	script.Env = append(os.Environ(), "AUDITMESH_STATE="+u.state, "PATH="+filepath.Dir(u.program)+":"+os.Getenv("PATH"), "LC_ALL=C")
	out, err := script.CombinedOutput()
	if err != nil {
		u.Fatalf("%v:\n%s", err, out)
	}
	return string(out)
}

// followWorkedExample runs the example of docs/guides/client.md as it is written, and checks each row of its table.
func (u *user) followWorkedExample() {
	page, err := os.ReadFile("../docs/guides/client.md")
	u.check(err)
	blocks := regexp.MustCompile("(?s)## From a data set.*?```go\n(.*?)```.*?```sh\n(.*?)```").FindSubmatch(page)
	writeTestFile(u.T, filepath.Join(u.dir, "count.go"), blocks[1])
	samples := filepath.Join(u.mesh.Dir, "samples")
	u.awaitVerdicts(2)
	u.runScript(blocks[2])
	files, err := os.ReadDir(samples)
	u.check(err)
	var want strings.Builder
	for _, file := range files {
		text := string(u.read(filepath.Join(samples, file.Name())))
		fmt.Fprintf(&want, "samples/%s\t%d\t%d\n", file.Name(), len(strings.Fields(text)), strings.Count(text, "verdict"))
	}
	if got := string(u.read("table.tsv")); got != want.String() {
		u.Errorf("got\n%.300s\nwant\n%.300s", got, &want)
	}
}

// runLargerJobs uses the input as a file, raised limits, a large output, and arguments for each line.
func (u *user) runLargerJobs() {
	const copies = 1000
	id := u.mesh.Item
	item := u.run(0, "", "get %s", id)
	tail := item[len(item)-2000:]
	writeTestFile(u.T, filepath.Join(u.dir, "tail.wasm"), jobtest.Build(u, "./testdata/tail"))
	if got := u.run(0, "", "job run tail.wasm %s --input-file -- %d", id, copies); !bytes.Equal(got, bytes.Repeat(tail, copies)) {
		u.Errorf("the output of %d bytes is wrong", len(got))
	}
	u.run(3, "--max-output raises it", "job run tail.wasm %s --input-file --max-output 1999 -- 1", id)
	u.run(3, "out of memory", "job run tail.wasm %s --input-file -- 1 100", id)
	u.run(0, "", "job run tail.wasm %s --input-file --memory 200MiB -- 1 100", id)
	u.run(1, "over the limit", "job run tail.wasm %s --memory 1TiB", id)

	writeTestFile(u.T, filepath.Join(u.dir, "tails.txt"), fmt.Appendf(nil, `{"input":"%s","args":["1"]}`+"\n"+`{"input":"%[1]s","args":["%d"]}`, id, copies))
	for range 2 {
		u.run(0, "2 of 2 jobs succeeded", "job batch tail.wasm tails.txt --out tails.jsonl --input-file")
	}
	got := map[string]string{}
	for text := range bytes.Lines(u.read("tails.jsonl")) {
		var line struct {
			Args   []string `json:"line_args"`
			File   string   `json:"output_file"`
			Output string
		}
		u.check(json.Unmarshal(text, &line))
		if line.File != "" {
			line.Output = "in a file: " + string(u.read(line.File))
		}
		got[line.Args[0]] += line.Output
	}
	if !maps.Equal(got, map[string]string{"1": string(tail), fmt.Sprint(copies): "in a file: " + strings.Repeat(string(tail), copies)}) {
		u.Errorf("the results are wrong:\n%.5000s", u.read("tails.jsonl"))
	}
}
