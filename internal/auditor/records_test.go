package auditor

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestStoredJobRecordsOutliveARestartAndATornWrite(t *testing.T) {
	dir := t.TempDir()
	start := func() *recordFiles { return &recordFiles{dir: dir, open: map[mesh.Epoch]*os.File{}} }
	add := func(f *recordFiles, due mesh.Epoch, name string) {
		if err := f.add(due, 0, job.Record{Job: job.Job{Epoch: 1, Args: []string{name}}, Due: due}.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	before := start()
	add(before, 1, "judged")
	add(before, 2, "a")
	add(before, 3, "b")
	if _, err := before.open[2].Write([]byte{200, 1, 1}); err != nil {
		t.Fatal(err)
	}
	add(start(), 2, "c")

	var got []string
	err := start().read(1+job.LateEpochs, func(r job.Record) { got = append(got, r.Args[0]) })
	if slices.Sort(got); err != nil || !slices.Equal(got, []string{"a", "b", "c"}) {
		t.Errorf("read %q, %v", got, err)
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "1-*")); len(left) > 0 {
		t.Errorf("%v outlived its verdict", left)
	}
}
