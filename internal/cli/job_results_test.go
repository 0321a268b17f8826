package cli

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestJobResultsSayThatACheatsLastJobsAreYetToCome(t *testing.T) {
	providers, items := catalogtest.WithJobs(catalogtest.Providers(1)), catalogtest.Items(1, 1, 1)
	m, flags := meshInThirdEpoch(t, providers, items)
	record := func(argument string, ran, due mesh.Epoch) job.Record {
		program := job.Program{Client: job.Tag(m.Archive.Public().Sign)}
		r := job.Sign(catalogtest.ProviderKey(0), m.Genesis.ID(), program.On(ran, 0, items[0].ID, items[0].Size, argument), job.Digest{2})
		if err := r.Countersign(m.Archive, m.Genesis.ID(), due); err != nil {
			t.Fatal(err)
		}
		return r
	}
	count := func(r job.Record) {
		m.Close(publishtest.Epoch{Edit: func(h *batch.Header, body *batch.Body) {
			if h.Slot == 0 {
				body.Jobs = batch.NewJobList(r)
			}
		}})
	}
	command := append([]string{"job", "results", providers[0].Name}, flags...)
	first, last := record("first job", 1, 1), record("last job", 2, 3)
	count(first)
	m.Close(publishtest.Epoch{Confirmed: []batch.Claim{batch.ClaimOnJob(batch.WrongJob, &first)}})
	code, out := try(t, command...)
	count(last)
	if _, later := try(t, command...); !strings.Contains(out, "first job") || !strings.Contains(later, "last job") {
		t.Fatalf("it says:\n%s\nand a verdict later:\n%s", out, later)
	}
	m.Close(publishtest.Epoch{})
	if code, whole := try(t, command...); code != 0 {
		t.Errorf("two verdicts after the bar it exits with %d, and says:\n%s", code, whole)
	}
	if code == 0 || !strings.Contains(out, "up to epoch 4") {
		t.Errorf("it exits with %d, and says:\n%s", code, out)
	}
}
