//go:build unix

package inspector

import (
	"context"
	"errors"
	"flag"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

var (
	scaleProviders = flag.Int("providers", 4000, "providers in TestManyProvidersAreScreenedOnTime; the design has 40,000")
	scaleStripes   = flag.Int("stripes", 1000, "stripes of 32-of-80 in that test; the design has 224,000")
	scaleGaps      = flag.Int("gaps", 2, "for how many times 8 minutes it runs")
	scaleDark      = flag.Int("dark", 18, "the percentage of its providers that are off")
)

// The real loop runs in virtual time, with connections in proportion to the providers. Each test is a wait with a made-up result: a provider
// that is on passes, and one that is off takes the whole time limit. With -v it prints what the loop costs.
func TestManyProvidersAreScreenedOnTime(t *testing.T) {
	gaps := *scaleGaps
	bubble.Test(t, func(t *testing.T) {
		a := madeUpArchive(t)
		failed, answer := make([]uint32, *scaleProviders), a.Version.Charter().Params.AnswerTime()
		isDark := func(p mesh.ProviderID) bool { return int(p%100) < *scaleDark }
		for p := range failed {
			if isDark(mesh.ProviderID(p)) {
				failed[p] = 1
			}
		}
		h := archivetest.NewHealth(failed...)
		h.Epoch = 0
		var tested [rule.Tests]int
		var pauses, orders, mostOpen atomic.Int64
		in := New(Config{
			Archive: a, Log: slog.New(slog.DiscardHandler), Count: func(o rule.Observation) { tested[o.Test]++ },
			Fetcher: fetch.New(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no route") }}),
			Sign:    func(context.Context, []Penalty) ([]Penalty, error) { return nil, errors.New("nobody has cheated") },
		})
		in.ofPauses.most, in.ofOthers.most = int64(pauseConnections**scaleProviders/40_000), int64(otherConnections**scaleProviders/40_000)
		in.runTask = func(ctx context.Context, task *task) (results []inspect.Result) {
			mostOpen.Store(max(mostOpen.Load(), in.ofPauses.open.Load()+in.ofOthers.open.Load()))
			size, subjects := uint64(1<<20), len(task.providers)
			dark := subjects - len(slices.DeleteFunc(slices.Clone(task.providers), isDark))
			if others := task.connections - 4*subjects; task.test == rule.Pause { // as Tester.Pause does, with 16 rounds of 200 ms
				pauses.Add(1)
				orders.Add(int64(subjects + others))
				size = rule.Chunks
				wait.For(ctx, answer)
				task.closed(2 * dark)
				wait.For(ctx, answer)
				task.closed(others)
				wait.For(ctx, 3200*time.Millisecond)
				task.closed(4 * (subjects - dark))
			} else {
				wait.For(ctx, answer)
			}
			if dark > 0 {
				wait.For(ctx, 22*time.Second)
			}
			for _, p := range task.providers {
				result := inspect.Result{Outcome: inspection.Passed, Awake: true, Asked: size, Served: size, Took: answer / 2}
				if isDark(p) {
					result = inspect.Result{Outcome: inspection.Absent, Detail: "it did not answer: dial tcp 192.0.2.1:7601: i/o timeout"}
				}
				results = append(results, result)
			}
			return results
		}
		time.Sleep(time.Until(a.Genesis.Schedule.Start(1)) + time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(gaps)*in.Gap)
		defer cancel()
		began := processorTime()
		var showing sync.WaitGroup
		showing.Go(func() {
			for ok := true; ok; ok = wait.For(ctx, 10*time.Second) {
				in.Show(a.Version, h)
			}
		})
		in.Run(ctx)
		showing.Wait()
		ended, seconds := processorTime(), (time.Duration(gaps) * in.Gap).Seconds()
		in.save()
		saving := processorTime() - ended
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		t.Logf("%.1f%% of a core, and %d MB live; %.1f pauses and %.0f orders a second; up to %d connections; tests by kind %v",
			100*(ended-began).Seconds()/seconds, memory.HeapAlloc/1e6, float64(pauses.Load())/seconds, float64(orders.Load())/seconds, mostOpen.Load(), tested)
		t.Logf("saving takes %v, and %d kB", saving, must(os.Stat(a.Path(notesFile))).Size()/1000)
		for _, test := range []rule.Test{rule.Pause, rule.Witness} {
			if want := gaps * *scaleProviders * 9 / 10; tested[test] < want {
				t.Errorf("it made %d tests of the kind %v, and not %d", tested[test], test, want)
			}
		}
		runtime.KeepAlive(in)
	})
}

func TestAPauseClosesEachSubjectsConnectionsWithoutWaitingForOneThatIsOff(t *testing.T) {
	inTown(t, func(w *town) {
		w.stop()
		must(0, w.archive.LoadKey())
		w.behave(0, func(_ http.ResponseWriter, r *http.Request) bool {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
			return true
		})
		var open, closed atomic.Int64
		network := w.network(service)
		dial := network.Dial
		network.Dial = func(ctx context.Context, kind, address string) (net.Conn, error) {
			conn, err := dial(ctx, kind, address)
			if err != nil || address == w.daemons[0].address {
				return conn, err
			}
			open.Add(1)
			return countedConn{conn, sync.OnceFunc(func() { open.Add(-1) })}, nil
		}
		v, _ := w.look()
		pause := inspect.Pause{Need: 1, Closed: func(n int) { closed.Add(int64(n)) }}
		for id, holders := range w.holders {
			if holders[0].Provider == 0 && pause.Subjects == nil {
				for _, h := range holders {
					pause.Subjects = append(pause.Subjects, inspect.Subject{Copy: inspect.Copy{At: (&view{Version: v}).source(h.Provider), Item: id, Size: w.items[id].Size}})
				}
			}
		}
		tester := &inspect.Tester{Mesh: w.archive.Genesis.ID(), Secret: w.archive.Secret, Fetcher: fetch.New(network), Answer: v.Charter().Params.AnswerTime()}
		time.AfterFunc(3*tester.Answer, func() {
			if open.Load() != 0 || closed.Load() != 10 {
				t.Errorf("%d connections are still open to those that have served, and it has reported %d as closed", open.Load(), closed.Load())
			}
		})
		began := time.Now()
		results := tester.Pause(w.t.Context(), pause)
		if took := time.Since(began); results[0].Outcome != inspection.Absent || results[1].Outcome != inspection.Passed || took < 6*tester.Answer || int(closed.Load()) != pause.Connections() {
			t.Errorf("after %v it has closed %d, with the results %v", took, closed.Load(), results)
		}
	})
}

type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

func processorTime() time.Duration {
	var used syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// madeUpArchive has stripes with no items, at providers that do not exist.
func madeUpArchive(t *testing.T) *archive.Archive {
	rng, a := rand.New(rand.NewPCG(1, 1)), must(archive.Init(t.TempDir(), "", archivetest.AuditorRecords(4)...))
	d, holder := catalog.Draft{Providers: stripetest.Daemons(rng, *scaleProviders)}, stripetest.AtRandom(rng, 0, mesh.ProviderID(*scaleProviders), 0)
	var shards []catalog.Item
	for range *scaleStripes {
		_, listed := stripetest.MadeUp(rng, &d, stripe.Code{K: 32, N: 80}, 0, holder)
		shards = append(shards, listed...)
	}
	d.Items = catalog.Sorted(shards...)
	must(0, a.Commit(d))
	must(founding.Found(a, founding.Founding{Name: "m"}))
	must(0, errors.Join(a.Reload(), a.Close()))
	return a
}
