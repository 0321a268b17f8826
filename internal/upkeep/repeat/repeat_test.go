package repeat

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const auditors = 7

// world has one real daemon, and auditors that accept a client's records and never carry them.
type world struct {
	*publishtest.Mesh
	t      *testing.T
	client *client.Client
	daemon *provider.Server
	item   mesh.ItemID
	log    strings.Builder

	mu       sync.Mutex
	repeated map[mesh.AuditorID][]job.Record // since the last verdict
}

func newWorld(t *testing.T) *world {
	data := []byte("one two\n")
	w := &world{t: t, item: content.ID(data), repeated: map[mesh.AuditorID][]job.Record{}}
	serve := func(handler http.Handler) string {
		s := httptest.NewServer(handler)
		t.Cleanup(s.Close)
		return s.URL
	}
	founders, providers := meshtest.New(auditors), catalogtest.WithJobs(catalogtest.Providers(1))
	founders.Genesis.Charter.Params.MinRuns = auditors
	founders.Genesis.Schedule.StartMillis = time.Now().Add(-70 * time.Minute).UnixMilli()
	for id := range mesh.AuditorID(auditors) {
		routes := http.NewServeMux()
		routes.HandleFunc("/", func(out http.ResponseWriter, r *http.Request) { w.Handler().ServeHTTP(out, r) })
		routes.HandleFunc("POST "+job.Path, func(out http.ResponseWriter, _ *http.Request) { out.WriteHeader(http.StatusNoContent) })
		routes.HandleFunc("POST "+job.RepeatPath, func(_ http.ResponseWriter, r *http.Request) {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.repeated[id] = append(w.repeated[id], must(job.DecodeRecord(must(io.ReadAll(r.Body)))))
		})
		founders.Genesis.Charter.Roster[id].URL = serve(routes)
	}
	providers[0].URL = serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) { w.daemon.ServeHTTP(out, r) }))
	w.Mesh = publishtest.New(t, catalogtest.Found(t, founders, providers, []catalog.Item{{ID: w.item, Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}}}}))
	store := must(folderstore.Open(t.TempDir()))
	must(0, storage.Put(t.Context(), store, w.item, uint64(len(data)), bytes.NewReader(data)))
	w.daemon = provider.NewServer(provider.Config{
		Store: store, Secret: catalogtest.ProviderKey(0), Authority: provider.NewAuthority(w.Genesis), Jobs: 1, Notes: t.TempDir(), Log: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(w.daemon.Close)
	w.client = must(client.New(w.Genesis, client.Options{StateDir: t.TempDir()}))
	t.Cleanup(w.client.Close)
	w.Close(publishtest.Epoch{})
	return w
}

func (w *world) runJob() job.Record {
	run := must(w.client.Run(w.t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: w.item}))
	if !run.ProviderHasRecord {
		w.t.Fatal("the provider did not take the record")
	}
	return run.Record
}

// start returns the repeater of a daemon that has just started.
func (w *world) start() *Repeater {
	return &Repeater{Client: w.client, Kept: w.daemon.KeptJobs(), Log: slog.New(slog.NewTextHandler(&w.log, nil)), Latest: func() (*client.Verdict, *client.Provider) {
		v := must(w.client.Latest(w.t.Context()))
		return v, must(v.Provider(w.t.Context(), 0))
	}}
}

// step takes two steps in the running epoch, and returns the seats that have got a record since the last verdict.
func (w *world) step(r *Repeater) (seats []int) {
	for range 2 {
		must(0, r.Step(w.t.Context(), w.Last.Epoch+1))
	}
	for id, records := range w.repeated {
		seats = append(seats, slices.Repeat([]int{int(id)}, len(records))...)
	}
	slices.Sort(seats)
	return seats
}

// close ends an epoch, and returns how many jobs it counts. The auditors carry what was repeated to them if they are honest.
func (w *world) close(e publishtest.Epoch, honest bool) uint32 {
	e.Edit = func(h *batch.Header, body *batch.Body) {
		if honest && h.Slot == 3 {
			body.Jobs = batch.NewJobList(w.repeated[h.Author]...)
		}
	}
	w.Close(e)
	clear(w.repeated)
	return must(w.Last.ProviderRows())[0].Jobs
}

// ask returns the daemon's answer to a request.
func (w *world) ask(method, path string, body []byte) (status int, answer []byte) {
	recorder := httptest.NewRecorder()
	w.daemon.ServeHTTP(recorder, httptest.NewRequest(method, path, bytes.NewReader(body)))
	return recorder.Code, recorder.Body.Bytes()
}

func (w *world) kept() int { return len(must(w.daemon.KeptJobs().Records.All())) }

func TestAProviderRepeatsARecordToThreeFixedAuditorsUntilAVerdictCountsIt(t *testing.T) {
	w := newWorld(t)
	rec, r := w.runJob(), w.start()
	if seats := w.step(r); len(seats) > 0 {
		t.Fatalf("before it is overdue, it goes to %v", seats)
	}
	w.close(publishtest.Epoch{}, false)
	different := map[string]bool{}
	for range 4 {
		seats := w.step(r)
		if want := slices.Sorted(slices.Values(job.RepeatSeats(rec.ID(), w.Last.Epoch+1, auditors))); !slices.Equal(seats, want) {
			t.Fatalf("in epoch %d it goes to %v, want %v", w.Last.Epoch+1, seats, want)
		}
		different[fmt.Sprint(seats)] = true
		w.close(publishtest.Epoch{}, false) // All three say yes, and carry nothing.
	}
	w.step(r)
	if paid := w.close(publishtest.Epoch{}, true); paid != 1 || len(different) == 1 {
		t.Fatalf("%d jobs count, and it went to %v", paid, different)
	}
	w.close(publishtest.Epoch{}, true) // The daemon is off for this verdict.
	if seats := w.step(w.start()); len(seats) > 0 || w.kept() > 0 || w.log.Len() > 0 {
		t.Errorf("once counted it goes to %v, %d records are kept, and the log has %q", seats, w.kept(), &w.log)
	}
}

func TestAProviderGoesOnIfTheAuditorThatCarriedItsRecordForks(t *testing.T) {
	w := newWorld(t)
	w.runJob()
	r := w.start()
	w.close(publishtest.Epoch{}, false)
	carrier := mesh.AuditorID(w.step(r)[0])
	w.repeated = map[mesh.AuditorID][]job.Record{carrier: w.repeated[carrier]}
	voided := w.close(publishtest.Epoch{Forkers: []mesh.AuditorID{carrier}}, true)
	w.step(r)
	if paid := w.close(publishtest.Epoch{}, true); voided != 0 || paid != 1 {
		t.Errorf("%d jobs count with the fork, and %d after it", voided, paid)
	}
}

func TestAProviderReportsARecordThatNoVerdictCountsIn34EpochsAndLaterDeletesItsModule(t *testing.T) {
	w := newWorld(t)
	rec, r := w.runJob(), w.start()
	for w.Last.Epoch < rec.Epoch+job.CountedWithin {
		if seats := w.step(r); w.Last.Epoch >= rec.Due && len(seats) != job.Witnesses {
			t.Fatalf("in epoch %d it goes to %v", w.Last.Epoch+1, seats)
		}
		w.close(publishtest.Epoch{}, false)
	}
	if seats := w.step(r); len(seats) > 0 || w.kept() > 0 || strings.Count(w.log.String(), rec.ID().Short()) != 1 {
		t.Errorf("at the end it goes to %v, %d records are kept, and the log has %q", seats, w.kept(), &w.log)
	}
	for _, want := range []int{http.StatusOK, http.StatusNotFound} {
		if status, body := w.ask(http.MethodGet, job.ModulePath+rec.Module.String(), nil); status != want || bytes.Equal(body, job.WordCount) != (want == http.StatusOK) {
			t.Errorf("after verdict %d, the module has status %d", w.Last.Epoch, status)
		}
		for range 10 {
			w.close(publishtest.Epoch{}, false)
		}
		w.step(r)
	}
}

func TestAProviderKeepsOnlyItsOwnRecordsThatAClientCountersigned(t *testing.T) {
	w := newWorld(t)
	rec := w.runJob()
	uncountersigned, anothers := job.Sign(catalogtest.ProviderKey(0), w.Genesis.ID(), rec.Job, job.Digest{1}), job.Sign(catalogtest.ProviderKey(1), w.Genesis.ID(), rec.Job, job.Digest{1})
	must(0, anothers.Countersign(w.Archive, w.Genesis.ID(), rec.Due))
	for _, body := range [][]byte{nil, []byte("junk"), make([]byte, 1<<16), uncountersigned.Encode(), anothers.Encode()} {
		if status, _ := w.ask(http.MethodPost, job.RecordPath, body); status/100 != 4 {
			t.Errorf("%.20q has status %d", body, status)
		}
	}
	if records := must(w.daemon.KeptJobs().Records.All()); len(records) != 1 || records[0].Result != rec.Result {
		t.Errorf("it keeps %+v", records)
	}
}
