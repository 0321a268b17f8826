package jobfiles

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestStoredJobRecordsOutliveARestartAndATornWrite(t *testing.T) {
	dir := t.TempDir()
	start := func() *Records { return &Records{Dir: dir} }
	add := func(f *Records, due mesh.Epoch, name string) {
		if err := f.Add(namedRecord(due, name), 0); err != nil {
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
	err := start().Read(1+job.CountedWithin, func(r job.Record) { got = append(got, r.Args[0]) })
	if slices.Sort(got); err != nil || !slices.Equal(got, []string{"a", "b", "c"}) {
		t.Errorf("read %q, %v", got, err)
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "1-*")); len(left) > 0 {
		t.Errorf("%v outlived its verdict", left)
	}
}

func namedRecord(due mesh.Epoch, name string) job.Record {
	return job.Record{Job: job.Job{Epoch: 1, Args: []string{name}}, Due: due}
}

func storedRecords(dir string) (names []string) {
	must(0, (&Records{Dir: dir}).Read(0, func(r job.Record) { names = append(names, r.Args[0]) }))
	slices.Sort(names)
	return names
}

func TestAJobRecordThatIsSentAgainIsStoredOnce(t *testing.T) {
	f := &Records{Dir: t.TempDir()}
	for i := range 20 {
		must(0, f.Add(namedRecord(2, fmt.Sprint(i%2)), 0))
	}
	if got := storedRecords(f.Dir); !slices.Equal(got, []string{"0", "1"}) {
		t.Errorf("stored %q", got)
	}
}

func TestAFailedSyncFailsEveryRecordThatSharedItAndCostsNoOther(t *testing.T) {
	f := &Records{Dir: t.TempDir()}
	must(0, f.Add(namedRecord(2, "before"), 0))
	synced := must(f.open[2].Stat()).Size()
	shared := must(f.write(namedRecord(2, "shared"), 0))
	// As Linux does, this loses the bytes, reports that once, and lets later syncs succeed.
	f.sync = func(file *os.File) error {
		f.sync = nil
		must(file.WriteAt(make([]byte, must(file.Stat()).Size()-synced), synced))
		return syscall.EIO
	}
	if err := f.Add(namedRecord(2, "unlucky"), 0); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	if err := f.await(shared); !errors.Is(err, syscall.EIO) {
		t.Errorf("the record that shared the sync got %v", err)
	}
	for _, name := range []string{"after", "before", "shared"} {
		must(0, f.Add(namedRecord(2, name), 0))
	}
	if got := storedRecords(f.Dir); !slices.Equal(got, []string{"after", "before", "shared"}) {
		t.Errorf("stored %q", got)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
