package sandbox

import (
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

// runWhole is Run with the output in the result.
func (p *Pool) runWhole(ctx context.Context, params mesh.Params, j job.Job, module []byte, input io.ReaderAt) (job.Result, error) {
	var buffer spool.Buffer
	defer buffer.Close()
	out, err := p.Run(ctx, params, j, module, input, &buffer)
	if err != nil {
		return job.Result{}, err
	}
	out.Result.Output, err = io.ReadAll(out.Output)
	if out.Result.Digest() != out.Digest {
		return job.Result{}, errors.New("the digest is not that of the output")
	}
	return out.Result, err
}

type readerAt func([]byte, int64) (int, error)

func (r readerAt) ReadAt(p []byte, offset int64) (int, error) { return r(p, offset) }

// failsAfter is an input of which only the start can be read.
func failsAfter(start string, err error) readerAt {
	return func(p []byte, offset int64) (int, error) { return copy(p, start[min(int(offset), len(start)):]), err }
}

func TestAnIsolatedJobGivesTheSameResult(t *testing.T) {
	for _, c := range []struct {
		module []byte
		input  string
	}{{job.WordCount, strings.Repeat("two words\n", 50_000)}, {tricks, "m"}, {jobtest.Tangle(10), strings.Repeat("unread", 50_000)}} {
		want, err := run(t, patient(), c.module, c.input)
		got, failed := (&Pool{closed: true}).runWhole(t.Context(), patient(), jobOf(patient(), c.module, len(c.input)), c.module, strings.NewReader(c.input))
		if err != nil || failed != nil || got.Digest() != want.Digest() {
			t.Errorf("got %+v, %v; want %+v, %v", got, failed, want, err)
		}
	}
	broken := errors.New("disk on fire")
	if _, err := (&Pool{closed: true}).runWhole(t.Context(), patient(), jobOf(patient(), job.WordCount, 9), job.WordCount, failsAfter("", broken)); !errors.Is(err, broken) {
		t.Errorf("an input that broke off gave %v", err)
	}
}

func TestAnIsolatedJobTakesNoMemoryFromItsHost(t *testing.T) {
	for want, module := range map[string][]byte{"call stack": tricks, "MiB of memory": jobtest.Tangle(4000)} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := (&Pool{closed: true}).runWhole(t.Context(), patient(), jobOf(patient(), module, 1), module, bytes.NewReader([]byte("d")))
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), want) || took > 8<<20 {
			t.Errorf("want an error about %s, and got %v after allocating %d bytes", want, err, took)
		}
	}
}

func TestAProcessServesOneProgramAndCarriesNothingOver(t *testing.T) {
	var pool Pool
	defer pool.Close()
	count := func(client byte, input string) {
		t.Helper()
		j := jobOf(patient(), job.WordCount, len(input))
		j.Client[0] = client
		want, _ := run(t, patient(), job.WordCount, input)
		if got, err := pool.runWhole(t.Context(), patient(), j, job.WordCount, strings.NewReader(input)); err != nil || got.Digest() != want.Digest() {
			t.Fatalf("got %q, %v; want %q", got.Output, err, want.Output)
		}
	}
	count(0, strings.Repeat("a b\n", inputPiece))
	first := pool.idle[0]
	count(0, "")
	if count(0, "one more"); len(pool.idle) != 1 || pool.idle[0] != first {
		t.Error("the process was not used again")
	}
	for client := range byte(maxIdle) {
		count(1+client, "x")
	}
	if len(pool.idle) != maxIdle || first.alive() {
		t.Errorf("%d processes are kept, or the oldest is", len(pool.idle))
	}
	pool.idle[0].end() // as Linux would, short of memory
	count(1, "after a death")
	kept := pool.idle[0]
	if pool.Close(); kept.alive() {
		t.Error("a process outlived its pool")
	}
}

func TestInputThatAJobLeavesUnreadHarmsNoJob(t *testing.T) {
	var pool Pool
	defer pool.Close()
	for _, input := range []string{"mo", "om", "mo"} { // the module reads only the first letter
		want, _ := run(t, patient(), tricks, input)
		broken := failsAfter(input, errors.New("damaged"))
		if got, err := pool.runWhole(t.Context(), patient(), jobOf(patient(), tricks, 99), tricks, broken); err != nil || got.Digest() != want.Digest() {
			t.Errorf("%s gave %v, %v; want %v", input, got.Status, err, want.Status)
		}
	}
}

func TestAnIsolatedJobSaysWhyItHasNoResult(t *testing.T) {
	if _, err := (&Pool{closed: true}).runWhole(t.Context(), patient(), jobOf(patient(), []byte("junk"), 0), []byte("junk"), nil); !errors.Is(err, ErrModule) {
		t.Errorf("junk gave %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	stalled := readerAt(func([]byte, int64) (int, error) {
		cancel()
		<-t.Context().Done()
		return 0, io.EOF
	})
	if _, err := (&Pool{closed: true}).runWhole(ctx, patient(), jobOf(patient(), job.WordCount, 9), job.WordCount, stalled); !errors.Is(err, context.Canceled) {
		t.Errorf("giving up on a stalled input gave %v", err)
	}
}

// BenchmarkIsolated reports the processor time of parent and child together.
func BenchmarkIsolated(b *testing.B) {
	cpu := func() (total time.Duration) {
		for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
			var usage syscall.Rusage
			_ = syscall.Getrusage(who, &usage)
			total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		}
		return total
	}
	for _, c := range []struct {
		name string
		pool *Pool
		size int
	}{{"new/4KiB", &Pool{closed: true}, 4 << 10}, {"kept/4KiB", new(Pool), 4 << 10}, {"kept/16MiB", new(Pool), 16 << 20}} {
		input := strings.Repeat("one two\n", c.size/8)
		b.Run(c.name, func(b *testing.B) {
			before := cpu()
			for b.Loop() {
				if _, err := c.pool.runWhole(b.Context(), patient(), jobOf(patient(), job.WordCount, c.size), job.WordCount, strings.NewReader(input)); err != nil {
					b.Fatal(err)
				}
			}
			c.pool.Close()
			b.ReportMetric(float64(cpu()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}
