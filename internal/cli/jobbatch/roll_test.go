package jobbatch

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

func TestASecondJobReadsNoFilesOfAnInputThatWasCorrected(t *testing.T) {
	dir := t.TempDir()
	for input, text := range []string{"old", "new"} {
		e := Entry{Input: client.ItemID{byte(input)}, Path: "reads/a"}
		b := &jobBatch{Options: Options{Out: filepath.Join(dir, "out"), OutDir: filepath.Join(dir, "dir"), Notice: func(string) {}}}
		if err := b.open([]Entry{e}); err != nil {
			t.Fatal(err)
		}
		folder, err := b.folders.save(e, []client.JobFile{{Name: "count", Data: []byte(text)}})
		if err := errors.Join(err, b.results.add(e, &batchRun{JobRun: new(client.JobRun), folder: folder}, nil), b.close()); err != nil {
			t.Fatal(err)
		}
	}
	for folder, want := range map[string]string{"dir": "new", "dir" + replacedSuffix: "old"} {
		if files, err := readFolder(filepath.Join(dir, folder)); err != nil || len(files) != 1 || string(files[0].Data) != want {
			t.Errorf("%s has %v: %v", folder, files, err)
		}
	}
}
