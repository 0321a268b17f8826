//go:build e2e

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

// runBatch runs a list that repeats an item and names an absent one, is
// interrupted in the middle of a line, and goes on.
func (u *user) runBatch() {
	id, absent := u.mesh.Item, strings.Repeat("0", 64)
	data := u.run(0, "", "get %s", id)
	writeTestFile(u.T, filepath.Join(u.dir, "list.csv"), fmt.Appendf(nil, "\ufeffhash,size\r\n%s,1\r\n\r\n%[1]s,1\r\n%s,1\r\n", id, absent))
	const batch, summary = "job batch wordcount.wasm list.csv --out results.jsonl", "1 of 2 jobs succeeded, 0 failed, 1 gave no result"
	u.run(3, summary, batch)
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
		u.run(1, `\A[^\n]*gave no result[^\n]*ran out of time"\n\z`, "job run faulty.wasm %s -- loop", u.mesh.Item)
	}
}
