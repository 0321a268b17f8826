package cli

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

func TestALocalJobOnAStoredItemIsTheOneThatTheMeshRuns(t *testing.T) {
	for _, rules := range []uint64{7, 8} {
		m := newBatchMeshUnder(t, rules, 0, 2)
		_, out := try(t, append([]string{"job", "run", m.path("module"), content.ID(otherInput).String(), "--time", "5m", "--json", "--local"}, m.flags...)...)
		// The manifest has the job's seed and its clock, and the record has the manifest's hash.
		onMesh := client.Job{Module: job.WordCount, TimeLimit: 5 * time.Minute, Dated: rules == 8}
		if !strings.Contains(out, onMesh.Program().String()) {
			t.Errorf("under rules %d, --local runs another job:\n%s", rules, out)
		}
	}
}

func TestAJobWithNoInputWarnsThatRules7GiveItOtherRandomBytes(t *testing.T) {
	for _, rules := range []uint64{7, 8} {
		m := newBatchMeshUnder(t, rules, 0, 2)
		m.check(os.WriteFile(m.path("list"), []byte(`{"no_input":true}`), 0o600))
		_, single := try(t, append([]string{"job", "run", m.path("module"), "--key", m.path("key")}, m.flags...)...)
		_, batch := m.batch()
		for _, out := range []string{single, batch} {
			if strings.Contains(out, "other random bytes") != (rules == 7) {
				t.Errorf("under rules %d it prints:\n%s", rules, out)
			}
		}
	}
}

// Known issue (harm): In a mesh with rules 7, a job with no input gets other random bytes than its run with `--local`, so an honest result can look wrong.
// So does a job with `--time`, `--disk` or `--out-dir` if `--local` reads its input from a local file. The run on the mesh warns of it.
// To avoid it: Move the mesh to rules 8, or check a batch with `job check --rerun`.
func TestKnownBugALocalJobWithNoInputIsNotTheOneThatRules7Run(t *testing.T) {
	m := newBatchMeshUnder(t, 7, 0, 2)
	code, out := try(t, append([]string{"job", "run", m.path("module"), "--json", "--local"}, m.flags...)...)
	onMesh := client.Job{Module: job.WordCount, NoInput: true}
	if code != 0 || strings.Contains(out, onMesh.Program().String()) {
		t.Fatalf("the bug no longer shows:\n%s", out)
	}
	t.Skip("--local runs the job under rules 8")
}
