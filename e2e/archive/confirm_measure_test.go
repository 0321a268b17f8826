//go:build e2e

package archive

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// The measurements of docs/reference/performance.md, at the client's real time limits.
var measureJobs = flag.Int("measure-jobs", 0, "measure batches of so many jobs among providers that cheat; it takes many minutes")

// countingSite returns a mesh with some files of words, and writes a list of so many jobs on them.
func countingSite(t *testing.T, providers, files, jobs int, conducts func(*site) []runnerConduct) (s *site, right map[client.ItemID]string) {
	if *measureJobs == 0 {
		t.Skip("give -measure-jobs")
	}
	s, right = emptySite(t), map[client.ItemID]string{}
	var data [][]byte
	for i := range files {
		data = append(data, []byte(strings.Repeat("word ", 1+i)))
		right[content.ID(data[i])] = fmt.Sprintln(0, 1+i, len(data[i]))
	}
	newJobSite(s, providers, data, conducts(s), "--epoch", "30s", "--param", "min_runs=300")
	var list []byte
	for i := range jobs {
		list = fmt.Appendf(list, `{"input":"%s","args":["%d"]}`+"\n", s.items[i%files], i)
	}
	s.check(os.WriteFile(s.path("list"), list, 0o644))
	s.check(os.WriteFile(s.path("count.wasm"), job.WordCount, 0o644))
	return s, right
}

// timed runs a command of the client with the given state folder, and returns how long it took.
func (s *site) timed(state string, args ...string) time.Duration {
	began := time.Now()
	s.run(append(args, "--key", "lab.key", "--state", state, jobGenesis)...)
	return time.Since(began).Round(10 * time.Millisecond)
}

// cartel returns a test of whether three of its members have got a job, which they wait a moment for.
func cartel() func(job.Job) bool {
	var arrivals sync.Map
	return func(j job.Job) bool {
		stored, _ := arrivals.LoadOrStore(j.Args[0], new(atomic.Int32))
		count := stored.(*atomic.Int32)
		if count.Add(1) == 1 {
			time.AfterFunc(2*time.Second, func() { arrivals.Delete(j.Args[0]) })
		}
		for tries := 0; count.Load() < 3 && tries < 50; tries++ {
			time.Sleep(10 * time.Millisecond)
		}
		return count.Load() >= 3
	}
}

func TestMeasureCollusion(t *testing.T) {
	always := func(job.Job) bool { return true }
	for _, tc := range []struct {
		name                          string
		providers, colluders, confirm int
		lies                          func(job.Job) bool
	}{
		{"1% lie, unconfirmed", 300, 3, 1, always}, {"1% lie", 300, 3, 3, always},
		{"1% wait to meet", 300, 3, 3, cartel()}, {"10% wait to meet", 100, 10, 3, cartel()},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s, right := countingSite(t, tc.providers, 1000, *measureJobs, func(s *site) []runnerConduct {
				return slices.Repeat([]runnerConduct{s.lying(tc.lies)}, tc.colluders)
			})
			took := s.timed("lab-state", "job", "batch", "count.wasm", "list", "--out", "out", "--confirm", fmt.Sprint(tc.confirm))
			runs, here, everWrong, wrong := 0, 0, 0, 0
			isWrong := func(line resultLine) bool { return line.Error == "" && line.Output != right[line.Input] }
			for _, line := range resultLines(must(os.ReadFile(s.path("out")))) {
				runs += len(line.Records) + len(line.WrongRecords)
				if line.RanHere {
					here++
				}
				if isWrong(line) {
					everWrong++
				}
			}
			var barred []string
			for _, p := range must(must(s.client.Latest(t.Context())).Table(t.Context())).Providers {
				if p.BarredUntil != 0 {
					barred = append(barred, p.Name)
				}
				if p.BarredUntil != 0 && int(p.ID) >= tc.colluders {
					t.Errorf("%s is honest, and barred", p.Name)
				}
			}
			_, standing, _ := s.try("job", "check", "out", "--print", "--key", "lab.key", jobGenesis)
			lines := resultLines([]byte(standing))
			wrong = len(slices.DeleteFunc(slices.Clone(lines), func(line resultLine) bool { return !isWrong(line) }))
			if slices.ContainsFunc(lines, func(line resultLine) bool { return !line.RanHere && slices.Contains(barred, line.Provider) }) {
				t.Error("a barred provider's result stands")
			}
			t.Logf("in %v: %d runs at providers and %d here; %d wrong results were written; of %d that stand %d are wrong; barred: %v",
				took, runs, here, everWrong, len(lines), wrong, barred)
		})
	}
}

// stalls returns a conduct that passes auditors' reads on. While it is on, it is silent to jobs and to requests for its
// health, or else it answers those requests and sends a job's output at the least rate that a client accepts.
func stalls(on *atomic.Bool, silent bool) runnerConduct {
	return func(_ string, daemon http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked, notJob := job.DecodeRequest(r.Header.Get(job.Header))
			switch {
			case !on.Load() || notJob != nil && (!silent || r.URL.Path != content.HealthPath):
				daemon.ServeHTTP(w, r)
			case silent:
				_, _ = io.Copy(io.Discard, r.Body)
				wait.For(r.Context(), time.Hour)
			default:
				_, _ = w.Write(job.ReplyHead(job.Record{Job: asked.Job}, job.Result{}, asked.OutputBytes))
				for sent := 0; sent < 3600 && wait.For(r.Context(), time.Second); sent++ {
					_, _ = w.Write(make([]byte, 40<<10))
					_ = http.NewResponseController(w).Flush()
				}
			}
		})
	}
}

func TestMeasureStalling(t *testing.T) {
	for name, silent := range map[string]bool{"silent": true, "fakes progress": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var on atomic.Bool
			s, _ := countingSite(t, 8, 24, 500, func(*site) []runnerConduct { return []runnerConduct{stalls(&on, silent)} })
			batch := func(name, confirm string) time.Duration {
				return s.timed(name+"-state", "job", "batch", "count.wasm", "list", "--out", name, "--confirm", confirm)
			}
			t.Logf("with no fault, a batch takes %v, or %v confirmed", batch("a", "1"), batch("b", "3"))
			on.Store(true)
			for i := range 3 {
				t.Logf("a batch takes %v, or %v confirmed", batch(fmt.Sprint("c", i), "1"), batch(fmt.Sprint("d", i), "3"))
			}
			var times []time.Duration
			for _, id := range slices.Repeat(s.items, 3) {
				times = append(times, s.timed("single-state", "job", "run", "count.wasm", id.String()))
			}
			slices.Sort(times)
			t.Logf("of %d single jobs with one state folder, the slowest take %v", len(times), times[len(times)-3:])
		})
	}
}
