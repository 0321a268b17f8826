package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// batchMesh has daemons that hold one item, and auditors that take any record. Its first verdict is out.
type batchMesh struct {
	*publishtest.Mesh
	t     *testing.T
	flags []string
	dir   string
	down  atomic.Bool // the auditors
	// By provider: whether it refuses all requests, whether it signs wrong results, and how many disputes auditors got.
	refuses, lies []atomic.Bool
	disputes      []atomic.Int32
}

func (m *batchMesh) check(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

// otherInput is stored too, and is in no job of the list.
var otherInput = []byte("three\n")

func newBatchMesh(t *testing.T, jobs int) *batchMesh { return newBatchMeshOf(t, jobs, 2) }

func newBatchMeshOf(t *testing.T, jobs, n int) *batchMesh {
	return newBatchMeshUnder(t, mesh.DefaultParams().Rules, jobs, n)
}

func newBatchMeshUnder(t *testing.T, rules uint64, jobs, n int) *batchMesh {
	m, data := &batchMesh{t: t, dir: t.TempDir()}, []byte("one two\n")
	m.refuses, m.lies, m.disputes = make([]atomic.Bool, n), make([]atomic.Bool, n), make([]atomic.Int32, n)
	serve := func(handler func() http.Handler, refuses *atomic.Bool) string {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if refuses.Load() {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			handler().ServeHTTP(w, r)
		}))
		t.Cleanup(s.Close)
		return s.URL
	}
	founders, providers := meshtest.New(4), catalogtest.WithJobs(catalogtest.Providers(n))
	founders.Genesis.Charter.Params.Rules, founders.Genesis.Charter.Params.MinRuns = rules, 8
	founders.Genesis.Schedule.StartMillis = time.Now().Add(-117 * time.Minute).UnixMilli() // so daemons take jobs of epochs 2 and 3
	auditor, daemons := http.NewServeMux(), make([]http.Handler, n)
	for i := range founders.Genesis.Charter.Roster {
		founders.Genesis.Charter.Roster[i].URL = serve(func() http.Handler { return auditor }, &m.down)
	}
	for i := range providers {
		providers[i].URL = serve(func() http.Handler { return m.perhapsLying(mesh.ProviderID(i), daemons[i]) }, &m.refuses[i])
	}
	item := catalog.Item{ID: content.ID(data), Size: uint64(len(data))}
	for p := range mesh.ProviderID(n) {
		item.Holders = append(item.Holders, catalog.Holder{Provider: p})
	}
	other := catalog.Item{ID: content.ID(otherInput), Size: uint64(len(otherInput)), Holders: item.Holders}
	m.Mesh = publishtest.New(t, catalogtest.Found(t, founders, providers, []catalog.Item{item, other}))
	auditor.Handle("/", m.Handler())
	auditor.HandleFunc("POST "+job.Path, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	auditor.HandleFunc("POST "+job.DisputePath, func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if rec, err := job.DecodeRecord(body); err == nil && rec.Due+docket.Lifetime > m.Published.Latest().Epoch+1 { // or no claim could follow
			m.disputes[rec.Provider].Add(1)
		}
	})
	for i := range daemons {
		store, err := folderstore.Open(t.TempDir())
		m.check(err)
		m.check(storage.Put(t.Context(), store, item.ID, item.Size, bytes.NewReader(data)))
		m.check(storage.Put(t.Context(), store, other.ID, other.Size, bytes.NewReader(otherInput)))
		daemons[i] = provider.NewServer(provider.Config{
			Store: store, Secret: catalogtest.ProviderKey(mesh.ProviderID(i)), Authority: provider.NewAuthority(m.Genesis), Jobs: 2, Log: slog.New(slog.DiscardHandler),
		})
	}
	m.Close(publishtest.Epoch{})
	var list []byte
	for i := range jobs {
		list = fmt.Appendf(list, `{"input":"%s","args":["%d"]}`+"\n", item.ID, i)
	}
	m.check(os.WriteFile(m.path("list"), list, 0o600))
	m.check(os.WriteFile(m.path("module"), job.WordCount, 0o600))
	m.check(m.Archive.Save(m.path("key")))
	m.flags = []string{"--genesis", m.Published.Path(layout.Genesis), "--state", t.TempDir()}
	return m
}

func (m *batchMesh) perhapsLying(p mesh.ProviderID, daemon http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked, err := job.DecodeRequest(r.Header.Get(job.Header)); err == nil && m.lies[p].Load() {
			_, _ = w.Write(job.Reply(catalogtest.ProviderKey(p), m.Genesis.ID(), asked.Job, job.Result{Output: []byte("wrong")}))
			return
		}
		daemon.ServeHTTP(w, r)
	})
}

func (m *batchMesh) path(name string) string { return filepath.Join(m.dir, name) }

// batch runs the batch, and returns its exit code and its output.
func (m *batchMesh) batch(flags ...string) (code int, output string) {
	return try(m.t, slices.Concat([]string{"job", "batch", m.path("module"), m.path("list"), "--out", m.path("out"), "--key", m.path("key"), "--retries", "0"}, m.flags, flags)...)
}

// sources returns who gave each job's result, by its last line. That is "" for a job with none.
func (m *batchMesh) sources() map[string]int {
	text, err := os.ReadFile(m.path("out"))
	m.check(err)
	last := map[string]string{}
	for text := range bytes.Lines(text) {
		var line struct {
			Args             []string `json:"line_args"`
			Provider, Output string
		}
		m.check(json.Unmarshal(text, &line))
		if line.Output == "" {
			line.Provider = ""
		}
		last[line.Args[0]] = line.Provider
	}
	counts := map[string]int{}
	for _, provider := range last {
		counts[provider]++
	}
	return counts
}

// convict closes an epoch that confirms a wrong result of provider 0, for a job of some other batch.
func (m *batchMesh) convict() {
	epoch := m.Last.Epoch + 1
	rec := job.Sign(catalogtest.ProviderKey(0), m.Genesis.ID(), job.Program{Client: job.Tag(m.Archive.Public().Sign)}.On(epoch, 0, mesh.ItemID{}, 0), job.Digest{2})
	m.check(rec.Countersign(m.Archive, m.Genesis.ID(), epoch))
	m.Close(publishtest.Epoch{Confirmed: []batch.Claim{batch.ClaimOnJob(batch.WrongJob, &rec)}})
}

func (m *batchMesh) name(p mesh.ProviderID) string { return m.Version.Providers()[p].Name }

// ranAtProvider0 returns a mesh in which provider 0 has given all results of a batch.
func ranAtProvider0(t *testing.T, jobs int) *batchMesh {
	m := newBatchMesh(t, jobs)
	m.refuses[1].Store(true)
	if code, out := m.batch(); code != 0 || m.sources()[m.name(0)] != jobs || !strings.Contains(out, "again after verdict 9") {
		t.Fatalf("the first run exits with %d, and says:\n%s", code, out)
	}
	return m
}

func TestABatchRunsAConvictedProvidersJobsElsewhereAndFailsUntilThen(t *testing.T) {
	const jobs = 25 // more than make a batch hopeless
	for _, earlierRelease := range []bool{false, true} {
		m := ranAtProvider0(t, jobs)
		if earlierRelease {
			text, err := os.ReadFile(m.path("out"))
			m.check(err)
			m.check(os.WriteFile(m.path("out"), regexp.MustCompile(`,"provider_id":0,"verdict":1,"records":\[.*\]`).ReplaceAll(text, nil), 0o600))
		}
		m.convict()
		m.refuses[1].Store(false)
		other := m.Version.Providers()[1]
		other.RunsJobs = false
		m.Change(t, catalog.Draft{Providers: []catalog.Provider{other}})
		m.Close(publishtest.Epoch{})
		for range 2 {
			if code, out := m.batch(); code != 3 || m.sources()[""] != jobs {
				t.Fatalf("with no other holder it exits with %d, has results from %v, and says:\n%s", code, m.sources(), out)
			}
		}
	}
	m := ranAtProvider0(t, jobs)
	m.convict()
	m.refuses[1].Store(false)
	for range 2 {
		if code, out := m.batch(); code != 0 || m.sources()[m.name(1)] != jobs || !strings.Contains(out, "25 of 25 jobs succeeded") {
			t.Fatalf("with another holder it exits with %d, has results from %v, and says:\n%s", code, m.sources(), out)
		}
	}
}

func TestAConvictionIsFoundAfterVerdictsHaveDroppedIt(t *testing.T) {
	m := ranAtProvider0(t, 1)
	m.convict()
	for range 60 {
		m.Close(publishtest.Epoch{})
	}
	for epochs, want := range map[string]bool{"100": true, "61": true, "5": false} {
		code, out := try(t, slices.Concat([]string{"job", "results", m.name(0), "--epochs", epochs}, m.flags)...)
		if code != 0 || strings.Count(out, "confirmed wrong in epoch 2") == 1 != want {
			t.Errorf("for %s epochs it exits with %d, and says:\n%s", epochs, code, out)
		}
	}
	// The bar is over, and the batch still gives that provider no job.
	code, out := m.batch()
	lines, err := os.ReadFile(m.path("out"))
	if err != nil || code != 3 || m.sources()[""] != 1 || bytes.Contains(lines, []byte(m.name(0)+": ")) {
		t.Errorf("the batch exits with %d, and says:\n%s\n%s", code, out, lines)
	}
}

func TestABatchDoesNotSucceedIfItCannotCheckForConvictions(t *testing.T) {
	m := ranAtProvider0(t, 1)
	m.down.Store(true)
	if code, out := m.batch(); code != 1 || !strings.Contains(out, "cannot tell whether") {
		t.Errorf("it exits with %d, and says:\n%s", code, out)
	}
}
