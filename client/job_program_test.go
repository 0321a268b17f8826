package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAJobsLimitsChangeNeitherItsRandomBytesNorItsClock(t *testing.T) {
	params := mesh.DefaultParams()
	plain := client.Job{Module: job.WordCount, Input: client.ItemID{1}, Args: []string{"a"}, Dated: true}
	timed, withOut, seeded := plain, plain, plain
	timed.TimeLimit, withOut.DiskBytes, seeded.Seed = time.Second, 1<<20, "1"
	for i, j := range []client.Job{timed, withOut, seeded} {
		order := must(j.Order(params, 1))
		m := must(order.ManifestIn(j.Sent(), params))
		same := m.SeedOf(order) == must(plain.Order(params, 1)).Seed()
		if start, dated := job.StartField.Get(m.Fields); !dated || start != 0 || same != (j.Seed == "") {
			t.Errorf("job %d starts at %d, or has the wrong seed", i, start)
		}
	}
}

func TestAJobGetsNoMoreMemoryThanCompiledCodeCanAddress(t *testing.T) {
	params := job.AnySize(mesh.DefaultParams())
	j := client.Job{Module: job.WordCount, MemoryBytes: 4 << 30}
	if pages := must(j.Order(params, 1)).MemoryBytes >> 16; pages != 65535 {
		t.Errorf("it gets %d pages", pages)
	}
	j.MemoryBytes++
	if _, err := j.Order(params, 1); err == nil {
		t.Error("more than the mesh's limit is not refused")
	}
}

func TestNoDaemonSignsADatedJobWhileAuditorsMayBeUnableToReadIt(t *testing.T) {
	w := newWorldUnder(t, 7, time.Hour)
	w.pass(1)
	c, j := w.open(client.Options{}), client.Job{Module: job.WordCount, NoInput: true, Dated: true}
	if _, err := c.Run(t.Context(), w.Archive, j); !errors.Is(err, client.ErrJobRefused) || must(c.DatesJobs(t.Context())) {
		t.Errorf("the client gives %v", err)
	}
	order := must(j.Order(mesh.DefaultParams(), 0))
	order.Client = job.Tag(w.Archive.Public().Sign)
	epoch, _, _ := w.Genesis.Schedule.At(time.Now())
	caller := job.Caller{HTTP: http.DefaultClient, Mesh: w.Genesis.ID(), Secret: w.Archive}
	_, _, err := caller.Submit(t.Context(), w.providers[0].URL, catalogtest.ProviderKey(0).Public().Sign, order.On(epoch, 0, j.Input, 0), j.Sent(), io.Discard)
	if !strings.Contains(fmt.Sprint(err), "need rules 8") {
		t.Errorf("the daemon gives %v", err)
	}
}
