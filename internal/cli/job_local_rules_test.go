package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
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

func TestALocalJobThatReadsNothingFromTheMeshIsTheOneThatTheMeshRuns(t *testing.T) {
	for _, rules := range []uint64{7, 8} {
		m := newBatchMeshUnder(t, rules, 0, 2)
		m.check(os.WriteFile(m.path("input"), otherInput, 0o600))
		for _, c := range []struct {
			args   []string
			onMesh client.Job
		}{{nil, client.Job{NoInput: true}}, {[]string{m.path("input"), "--time", "5m"}, client.Job{TimeLimit: 5 * time.Minute}}} {
			code, out := try(t, slices.Concat([]string{"job", "run", m.path("module"), "--json", "--local"}, c.args, m.flags)...)
			c.onMesh.Module, c.onMesh.Dated = job.WordCount, rules == 8
			if code != 0 || !strings.Contains(out, c.onMesh.Program().String()) || strings.Contains(out, "warning") {
				t.Errorf("under rules %d, --local with %q runs another job:\n%s", rules, c.args, out)
			}
		}
	}
}

func TestALocalJobRunsUnderTheRulesOfItsGenesisIfTheMeshDoesNotAnswer(t *testing.T) {
	m := newBatchMeshUnder(t, 7, 0, 2)
	absent := httptest.NewServer(http.NotFoundHandler())
	defer absent.Close()
	genesis := m.flags[slices.Index(m.flags, "--genesis")+1]
	code, out := try(t, "job", "run", m.path("module"), "--json", "--local", "--genesis", genesis, "--state", t.TempDir(), "--only", "--server", absent.URL)
	onMesh := client.Job{Module: job.WordCount, NoInput: true}
	if code != 0 || !strings.Contains(out, onMesh.Program().String()) || !strings.Contains(out, "does not answer") {
		t.Errorf("it exits with %d, and prints:\n%s", code, out)
	}
}
