//go:build e2e && linux

package bench

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

var (
	far      = flag.Bool("far", false, "run TestSmallReads; reads.sh sets it, in a network namespace of its own")
	farReads = flag.Int("reads", 100, "commands for each row of TestSmallReads")
	farRows  = flag.String("rows", "", "a regular expression that selects rows of TestSmallReads")
)

// TestSmallReads times whole 'get' and 'job run' commands for files of up to 10 kB, and counts what each asks of the auditors.
func TestSmallReads(t *testing.T) {
	if !*far {
		t.Skip("reads.sh runs it")
	}
	silent := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	for _, day := range []struct {
		name    string
		guarded bool
		bad     int
		handler func(*farMesh) http.Handler
	}{
		{"5% silent", false, farAuditors / 20, func(*farMesh) http.Handler { return silent }},
		{"99 trickle, TLS, relays", true, 99, func(m *farMesh) http.Handler { return trickling(m.honest) }},
		{"99 outdated, TLS, relays", true, 99, func(m *farMesh) http.Handler { return m.outdated }},
	} {
		t.Run(day.name, func(t *testing.T) {
			var m *farMesh
			for _, what := range []string{"copies", "coded", "path", "job"} {
				for _, who := range []string{"returning", "after a verdict", "new"} {
					name := fmt.Sprintf("%s; %s; %s", day.name, what, who)
					if !regexp.MustCompile(*farRows).MatchString(name) {
						continue
					}
					if m == nil {
						m = newFarMesh(t, day.guarded)
					}
					if what != "coded" || m.coded != nil {
						m.timeReads(name, what, m.stateOf(who, what), func() { m.spoil(day.bad, day.handler) })
					}
				}
			}
		})
	}
}

// trickling sends an honest answer at ten bytes a second.
func trickling(honest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, r)
		w.WriteHeader(answer.Code)
		for b := range slices.Chunk(answer.Body.Bytes(), 1) {
			if _, _ = w.Write(b); http.NewResponseController(w).Flush() != nil || !wait.For(r.Context(), 100*time.Millisecond) {
				return
			}
		}
	})
}

// spoil gives so many random auditors a bad handler, and the others the honest one.
func (m *farMesh) spoil(count int, bad func(*farMesh) http.Handler) {
	for nth, i := range m.rand.Perm(farAuditors) {
		handler := m.honest
		if nth < count {
			handler = bad(m)
		}
		m.auditors[i].Store(&handler)
	}
}

// stateOf returns a state folder that commands have left. Those read a file that no timed command does.
func (m *farMesh) stateOf(who, what string) string {
	dir := m.TempDir()
	m.spoil(0, nil)
	if what == "job" { // no job runs by an old verdict, and a path leaves the same record
		what = "path"
	}
	switch who {
	case "returning":
		m.run(io.Discard, "get", m.nameOf(what, 0), "--state", dir)
	case "after a verdict":
		m.run(io.Discard, "get", m.nameOf(what, 0), "--state", dir, "--server", m.outdatedURL, "--only")
	}
	return dir
}

func (m *farMesh) fileOf(what string, i int) []byte {
	if what == "coded" {
		return m.coded[i]
	}
	return m.copied[i]
}

func (m *farMesh) nameOf(what string, i int) any {
	if what == "path" {
		return farPath(i)
	}
	return content.ID(m.fileOf(what, i))
}

// use runs one command on file i, and checks its output.
func (m *farMesh) use(what string, i int) cost {
	if what == "job" {
		return m.countWords(m.fileOf(what, i))
	}
	got := &checker{left: m.fileOf(what, i)}
	took := m.run(got, "get", m.nameOf(what, i))
	m.expect(got.right(), "get gave wrong bytes")
	return took
}

// timeReads gives each command its own copy of a state folder.
func (m *farMesh) timeReads(name, what, state string, spoil func()) {
	var walls, cpus []time.Duration
	var requests, bytes []int64
	for range *farReads {
		spoil()
		must(0, os.RemoveAll(m.path("state")))
		must(0, os.CopyFS(m.path("state"), os.DirFS(state)))
		m.requests.Store(0)
		m.bytes.Store(0)
		took := m.use(what, 1+m.rand.IntN(farFiles-1))
		time.Sleep(60 * time.Millisecond) // its last requests are on their way
		walls, cpus = append(walls, took.wall), append(cpus, took.cpu)
		requests, bytes = append(requests, m.requests.Load()), append(bytes, m.bytes.Load())
	}
	row(name, "median %v, 99%% %v, worst of %d %v; CPU %v; median and 99%%: %d and %d requests, %d and %d kB",
		rounded(percentile(walls, 50)), rounded(percentile(walls, 99)), len(walls), rounded(slices.Max(walls)), rounded(percentile(cpus, 50)),
		percentile(requests, 50), percentile(requests, 99), percentile(bytes, 50)/1000, percentile(bytes, 99)/1000)
}

// percentile returns the least value that so many in a hundred do not exceed.
func percentile[T cmp.Ordered](values []T, hundredths int) T {
	return slices.Sorted(slices.Values(values))[(len(values)*hundredths+99)/100-1]
}
