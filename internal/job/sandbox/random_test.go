package sandbox

import (
	"encoding/hex"
	"io"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestRandomBytesDependOnlyOnModuleInputAndArguments(t *testing.T) {
	module, interpreter := jobtest.Build(t, "./testdata/random"), New(Interpreter)
	defer interpreter.Close()
	output := func(s *Sandbox, module []byte, edit func(*job.Job)) string {
		j := jobOf(patient(), module, 0, "a", "b")
		edit(&j)
		result, err := s.Run(t.Context(), patient(), j, module, strings.NewReader(""))
		if err != nil {
			t.Fatal(err)
		}
		return string(result.Output)
	}
	same := func(*job.Job) {}
	first := output(shared, module, same)
	elsewhere := func(j *job.Job) { j.Provider, j.Epoch, j.Client, j.OutputBytes = 5, 9, job.ClientTag{1}, 999 }
	if got, other := output(interpreter, module, same), output(shared, module, elsewhere); got != first || other != first {
		t.Errorf("one analysis gives %q, %q when interpreted, and %q elsewhere", first, got, other)
	}
	for what, got := range map[string]string{
		"module":    output(shared, jobtest.Padded(module, 1), same),
		"input":     output(shared, module, func(j *job.Job) { j.Input[0]++ }),
		"arguments": output(shared, module, func(j *job.Job) { j.Args = []string{"ab"} }),
	} {
		if a, b := strings.Fields(first), strings.Fields(got); a[0] == b[0] || a[1] == b[1] {
			t.Errorf("another %s gives %q too", what, got)
		}
	}
	if old := output(shared, module, func(j *job.Job) { j.Tagged = false }); !strings.HasPrefix(old, strings.Repeat("A", 26)) {
		t.Errorf("a job of the first format gives %q", old)
	}
}

// An auditor that got other bytes, as from a new release of Go, would convict honest providers.
func TestAJobsRandomBytesNeverChange(t *testing.T) {
	source := randomBytes(task{Job: job.Job{Program: job.Program{Tagged: true, Module: mesh.Hash{1}}, Input: mesh.ItemID{2}, Args: []string{"a"}}})
	got := make([]byte, 2000)
	for at, n := 0, 1; at < len(got); at, n = at+n, n+1 { // in reads of every length
		if _, err := io.ReadFull(source, got[at:min(at+n, len(got))]); err != nil {
			t.Fatal(err)
		}
	}
	if text := hex.EncodeToString(append(got[:8], got[len(got)-8:]...)); text != "fb7be93a65e27fab7bf13450bde24d4c" {
		t.Errorf("they begin and end with %s", text)
	}
}
