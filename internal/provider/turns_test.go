package provider

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func TestAModuleThatIsHardToCompileHarmsNeitherReadsNorLaterJobs(t *testing.T) {
	d, data := start(t, nil), bytes.Repeat([]byte("two words\n"), 10)
	item := d.add(data)
	submit := func(module []byte) error {
		j := job.NewProgram(client.Public().Sign, module, d.Genesis.Charter.Params).On(1, 0, item.ID, item.Size)
		_, _, err := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: d.Genesis.ID(), Secret: client}.Submit(t.Context(), d.source.URL, own.Public().Sign, j, module, io.Discard)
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

const jobLimit = 10 * time.Second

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
				if turn, err := turns.take(t.Context(), jobFrom(1, n), jobLimit, until); err == nil {
					time.Sleep(jobTime)
					turns.end(turn)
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
		turn, err := turns.take(t.Context(), jobFrom(2, 0), jobLimit, until)
		check(t, err)
		if turns.end(turn); time.Since(began) > 2*jobTime {
			t.Errorf("the other client waited %v", time.Since(began))
		}
	})
}

// work runs a job that takes so long, unless its turn is ended first.
func (t *turns) work(ctx context.Context, j job.Job, takes time.Duration) error {
	turn, err := t.take(ctx, j, jobLimit, time.Now().Add(time.Hour))
	if err != nil {
		return err
	}
	defer t.end(turn)
	if !wait.For(turn.ctx, takes) {
		return context.Cause(turn.ctx)
	}
	return nil
}

func TestAClientWhoseJobsRunLongShutsNobodyOut(t *testing.T) {
	for places, most := range map[int]time.Duration{1: jobLimit + jobWait + claimGap, 2: claimGap, 8: claimGap} {
		bubble.Test(t, func(t *testing.T) {
			turns := newTurns(places)
			ctx, stop := context.WithCancel(t.Context())
			var hog sync.WaitGroup
			defer hog.Wait()
			defer stop()
			for loop := range 12 {
				hog.Go(func() {
					for n := loop; ctx.Err() == nil; n += 12 {
						_ = turns.work(ctx, jobFrom(1, n), jobLimit+time.Minute)
					}
				})
			}
			for n := range 20 {
				time.Sleep(1700 * time.Millisecond)
				began := time.Now()
				if err := turns.work(ctx, jobFrom(2, n), 0); err != nil || time.Since(began) > most {
					t.Errorf("%d places: job %d ended after %v: %v", places, n, time.Since(began), err)
				}
			}
		})
	}
}

func TestQuickJobsCannotKeepALongOneFromFinishing(t *testing.T) {
	for places := 1; places <= 3; places++ {
		bubble.Test(t, func(t *testing.T) {
			turns := newTurns(places)
			ctx, stop := context.WithCancel(t.Context())
			var others sync.WaitGroup
			defer others.Wait()
			defer stop()
			for loop := range 12 {
				others.Go(func() {
					for n := loop; ctx.Err() == nil; n += 12 {
						_ = turns.work(ctx, jobFrom(byte(2+loop%4), n), 1500*time.Millisecond)
					}
				})
			}
			for n := range 5 {
				check(t, turns.work(ctx, jobFrom(1, n), jobLimit+jobWait-time.Second))
			}
		})
	}
}

func TestAnOustedJobStopsReadingItsModule(t *testing.T) {
	d := start(t, func(c *Config) { c.Jobs = 2 })
	item, params := d.add([]byte("two words")), d.Genesis.Charter.Params
	answers := make(chan int, 2)
	for n := range 2 {
		j := job.NewProgram(client.Public().Sign, job.WordCount, params).On(1, 0, item.ID, item.Size, fmt.Sprint(n))
		conn, err := net.Dial("tcp", strings.TrimPrefix(d.source.URL, "http://"))
		check(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: provider\r\n%s: %s\r\nContent-Length: %d\r\n\r\n", job.Path, job.Header,
			job.NewRequest(client, d.Genesis.ID(), own.Public().Sign, j).Encode(), len(job.WordCount))
		go func() {
			if resp, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				answers <- resp.StatusCode
				_ = resp.Body.Close()
			}
		}()
	}
	for held := 0; held < 2; time.Sleep(time.Millisecond) {
		d.turns.mu.Lock()
		held = len(d.turns.running)
		d.turns.mu.Unlock()
	}
	j := job.NewProgram(d.Archive.Public().Sign, job.WordCount, params).On(1, 0, item.ID, item.Size)
	_, _, err := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: d.Genesis.ID(), Secret: d.Archive}.Submit(t.Context(), d.source.URL, own.Public().Sign, j, job.WordCount, io.Discard)
	check(t, err)
	if status := <-answers; status != http.StatusServiceUnavailable {
		t.Errorf("the ousted job got status %d", status)
	}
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
