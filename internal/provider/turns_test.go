package provider

import (
	"bytes"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/job"
	"github.com/auditmesh/auditmesh/internal/challenge/job/jobtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestAModuleThatIsHardToCompileHarmsNeitherReadsNorLaterJobs(t *testing.T) {
	d, data := start(t, nil), bytes.Repeat([]byte("two words\n"), 10)
	item := d.add(data)
	submit := func(module []byte) error {
		j := job.NewProgram(client.Public().Sign, module, d.Genesis.Charter.Params).On(1, 0, item.ID, item.Size)
		_, _, err := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: d.Genesis.ID(), Secret: client}.Submit(t.Context(), d.source.URL, own.Public().Sign, j, module)
		return err
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	ended := make(chan error, 1)
	go func() { ended <- submit(jobtest.Tangle(8000)) }() // would take gigabytes
	reads := 0
	for ; len(ended) == 0; reads++ {
		if time.Sleep(10 * time.Millisecond); d.serves(data) != mesh.Pass {
			t.Fatal("a read failed")
		}
	}
	err := <-ended
	wantError(t, err, "status 422")
	if runtime.ReadMemStats(&after); after.HeapSys > before.HeapSys+64<<20 {
		t.Errorf("the daemon's heap grew from %d to %d bytes", before.HeapSys, after.HeapSys)
	}
	t.Logf("%d reads, and then: %v", reads, err)
	check(t, submit(job.WordCount))
}

func jobFrom(client byte, n int) job.Job {
	return job.Job{Program: job.Program{Client: job.ClientTag{client}}, InputSize: uint64(n)}
}

func TestAFloodOfJobsLeavesOtherClientsTheirTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns, until := newTurns(1), time.Now().Add(time.Hour)
		const jobTime = 3 * time.Second
		var flood sync.WaitGroup
		defer flood.Wait()
		for n := range 5 * maxWaiting {
			flood.Go(func() {
				if err := turns.take(t.Context(), jobFrom(1, n), until); err == nil {
					time.Sleep(jobTime)
					turns.end()
				} else if !strings.Contains(err.Error(), "busy") {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		if turns.waiting != maxWaiting/2 {
			t.Errorf("%d jobs are waiting", turns.waiting)
		}
		began := time.Now()
		check(t, turns.take(t.Context(), jobFrom(2, 0), until))
		if turns.end(); time.Since(began) > 2*jobTime {
			t.Errorf("the other client waited %v", time.Since(began))
		}
	})
}

func TestOneClientCannotUseUpTheMemoryOfPastJobs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns := newTurns(1)
		try := func(client byte, n int) error {
			l, err := turns.join(jobFrom(client, n), time.Now().Add(time.Hour))
			if err == nil {
				turns.leave(l)
			}
			return err
		}
		for n := range maxRemembered / 2 {
			check(t, try(1, n))
		}
		wantError(t, try(1, maxRemembered), "too many jobs")
		check(t, try(2, 0))
		time.Sleep(2 * time.Hour)
		if check(t, try(1, maxRemembered)); turns.remembered != 1 || len(turns.lines) != 1 {
			t.Errorf("%d jobs of %d clients are remembered", turns.remembered, len(turns.lines))
		}
	})
}
