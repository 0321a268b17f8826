package jobbatch

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

func TestAResumedBatchRunsAJobAgainIfItsOutputIsGone(t *testing.T) {
	dir, listed := t.TempDir(), Entry{Input: client.ItemID{1}}
	path := filepath.Join(dir, "out.jsonl")
	output, err := saveOutput(path+outputsSuffix, listed.name(), io.NewSectionReader(strings.NewReader("large"), 0, 5))
	if err != nil {
		t.Fatal(err)
	}
	// resume reports whether the job is done, and then takes a step.
	resume := func(step func(*jobResults) error) bool {
		r, err := openJobResults(path, client.Job{}, 1)
		if err == nil {
			err = errors.Join(step(r), r.close())
		}
		if err != nil {
			t.Fatal(err)
		}
		_, done := r.standing[listed.name()]
		return done
	}
	resume(func(r *jobResults) error {
		return r.add(listed, &batchRun{JobRun: new(client.JobRun), outputFile: output}, nil)
	})
	if !resume(func(*jobResults) error { return os.Remove(filepath.Join(dir, output)) }) {
		t.Error("the job runs again although its output is there")
	}
	if resume(func(*jobResults) error { return nil }) {
		t.Error("the job counts as done although its output is gone")
	}
}

func TestAListIsRefusedIfAnArgumentWouldChangeInReading(t *testing.T) {
	for arg, valid := range map[string]bool{"f\xf6r": false, `f\udcf6r`: false, "för": true, `\uFFFD`: true, "\ufffd": true, `\ud83d\ude00`: true} {
		line := `{"input":"` + client.ItemID{1}.String() + `","args":["` + arg + `"]}`
		if j, err := parseEntry(line, []string{"{"}, true); err == nil != valid {
			t.Errorf("%q is read as %q, with the error %v", arg, j.Args, err)
		}
	}
}
