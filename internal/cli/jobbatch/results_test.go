package jobbatch

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

func resultsWith(t *testing.T, content []byte) (path string, _ *jobResults, _ error) {
	path = filepath.Join(t.TempDir(), "results")
	if err := os.WriteFile(path, content, 0o644); err != nil {
		t.Fatal(err)
	}
	r, err := openJobResults(path, client.Job{}, 1)
	return path, r, err
}

func TestABatchResumesWhateverAPowerCutLeftUnwritten(t *testing.T) {
	const count = 4
	var whole []byte
	for i := range byte(count) {
		line, _ := json.Marshal(jobLine{Input: client.ItemID{i}, Module: job.ModuleHash(nil), Status: "exited", ExitCode: new(uint32)})
		whole = append(append(whole, line...), '\n')
	}
	each := len(whole) / count
	edges := []int{0, 3, each / 2, each - 1, each, each + 3, 2*each - 1, 2 * each, 2*each + 40, 3 * each, len(whole)}
	for i, from := range edges {
		for _, to := range edges[i+1:] {
			if from == 0 && to > 3*each && to < len(whole) {
				continue // nothing shows whose file that is
			}
			content := bytes.Clone(whole)
			clear(content[from:to])
			path, r, err := resultsWith(t, content)
			if err != nil {
				t.Fatalf("zeros from %d to %d: %v", from, to, err)
			}
			if err := errors.Join(r.add(Entry{Input: client.ItemID{9}}, nil, errors.New("busy")), r.close()); err != nil {
				t.Fatal(err)
			}
			if r, err = openJobResults(path, client.Job{}, 1); err != nil || r.close() != nil || r.misses[client.ItemID{9}.String()] != 1 {
				t.Fatalf("zeros from %d to %d, opened again: %v", from, to, err)
			}
			for n := range count {
				if _, kept := r.standing[client.ItemID{byte(n)}.String()]; kept != (to <= n*each || from >= (n+1)*each) {
					t.Errorf("zeros from %d to %d: result %d is kept: %v", from, to, n, kept)
				}
			}
			content, _ = os.ReadFile(path)
			for line := range bytes.Lines(content) {
				if !json.Valid(line) {
					t.Errorf("zeros from %d to %d leave the line %q", from, to, line)
				}
			}
		}
	}
}

func TestABatchLeavesAnotherFileAlone(t *testing.T) {
	for _, content := range []string{"notes", "\x00\x00\x00\x18ftypmp42\x00\n\x00more", "\x00\x00x", "            indented", "{\"input\":\"x\"}\n"} {
		path, _, err := resultsWith(t, []byte(content))
		if now, _ := os.ReadFile(path); err == nil || string(now) != content {
			t.Errorf("%q became %q: %v", content, now, err)
		}
	}
}

func TestABatchRefusesAPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := openJobResults(path, client.Job{}, 1); !errors.Is(err, durable.ErrNotRegular) {
		t.Error(err)
	}
}

func TestOnlyFailuresThatAreNotTheItemsOwnStopABatch(t *testing.T) {
	for cause, stops := range map[error]bool{
		fmt.Errorf("%w: %w", client.ErrJobRefused, client.ErrInputTooLarge): false,
		client.ErrNotFound:   false,
		client.ErrJobRefused: true,
		client.ErrUnrunnable: true,
	} {
		_, r, err := resultsWith(t, nil)
		b := jobBatch{results: r, Options: Options{Progress: func(string) {}}}
		for i := 0; err == nil && i < 2*hopelessJobs; i++ {
			err = b.record(Entry{Input: client.ItemID{byte(i)}}, nil, cause)
		}
		if (err != nil) != stops || r.close() != nil {
			t.Errorf("%v: %v", cause, err)
		}
	}
}

func TestNoResultIsWrittenBehindOneThatFailed(t *testing.T) {
	path, r, err := resultsWith(t, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer r.close()
	writable := r.file
	if r.file, err = os.Open(path); err != nil { // so the write fails, as on a full disk
		t.Fatal(err)
	}
	first := errors.Join(r.add(Entry{Input: client.ItemID{1}}, nil, errors.New("busy")), r.file.Close())
	r.file = writable
	second := r.add(Entry{Input: client.ItemID{2}}, nil, errors.New("busy"))
	if written, _ := os.ReadFile(path); first == nil || second == nil || len(written) > 0 {
		t.Errorf("the writes gave %v and %v, and the file has %q", first, second, written)
	}
}

func TestAFailedJobRunsAgainOnceItsSettingsChange(t *testing.T) {
	failed, succeeded := Entry{Input: client.ItemID{1}}, Entry{Input: client.ItemID{2}}
	exit := func(code uint32) *batchRun {
		return &batchRun{JobRun: &client.JobRun{Result: client.JobResult{ExitCode: code}, Attempts: make([]client.Attempt, 1)}}
	}
	settings := []client.Job{{}, {InputFile: true}, {MemoryBytes: 1 << 28}, {OutputBytes: 1 << 29}}
	for i, first := range settings {
		path := filepath.Join(t.TempDir(), "results")
		r, err := openJobResults(path, first, 1)
		if err != nil || errors.Join(r.add(failed, exit(1), nil), r.add(succeeded, exit(0), nil), r.close()) != nil {
			t.Fatal("cannot write the results:", err)
		}
		for k, then := range settings {
			if r, err = openJobResults(path, then, 1); err != nil || r.close() != nil {
				t.Fatal(err)
			}
			_, skipsFailed := r.standing[failed.name()]
			if _, skipsOther := r.standing[succeeded.name()]; !skipsOther || skipsFailed != (i == k) {
				t.Errorf("with settings %d after %d, it skips %v", k, i, r.standing)
			}
		}
	}
}
