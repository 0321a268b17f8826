package client_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// corrupting damages the middle of each answer.
func corrupting(honest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, r)
		answer.Body.Bytes()[answer.Body.Len()/2] ^= 1
		w.Header().Set("Content-Length", fmt.Sprint(answer.Body.Len()))
		_, _ = w.Write(answer.Body.Bytes())
	})
}

func tried(attempts []client.Attempt) (providers []client.ProviderID) {
	for _, a := range attempts {
		providers = append(providers, a.Provider)
	}
	return providers
}

func (w *world) get(c *client.Client, want ...client.ProviderID) *client.Transfer {
	w.t.Helper()
	var got bytes.Buffer
	transfer, err := c.GetInOrder(w.t.Context(), content.ID(w.data), &got)
	if err != nil || !bytes.Equal(got.Bytes(), w.data) || !slices.Equal(tried(transfer.Attempts), want) {
		w.t.Fatalf("got %d bytes by %+v, %v; want providers %v", got.Len(), transfer, err, want)
	}
	return transfer
}

func TestGetMovesOnMidItemAndRemembersWhoFailed(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	options := client.Options{StateDir: t.TempDir()}
	w.providers[0].serve(corrupting(w.daemons[0]))
	w.providers[1].stop()
	transfer := w.get(w.open(options), 0, 1, 2)
	if first, last := transfer.Attempts[0], transfer.Attempts[2]; first.Bytes == 0 || first.Error == "" || first.Bytes+last.Bytes != uint64(len(w.data)) {
		t.Errorf("the read did not go on from where it failed: %+v", transfer)
	}
	w.get(w.open(options), 2)

	w.providers[2].serve(http.NotFoundHandler())
	var prefix bytes.Buffer
	if _, err := w.open(options).Get(t.Context(), content.ID(w.data), &prefix); err == nil || !bytes.HasPrefix(w.data, prefix.Bytes()) {
		t.Errorf("with every holder failing, got %d bytes and %v", prefix.Len(), err)
	}
	w.providers[0].serve(w.daemons[0])
	must(w.open(options).Get(t.Context(), content.ID(w.data), io.Discard)) // last is not never
}

func TestGetGoesToPassingHoldersBestFirstAndToTheOthersLast(t *testing.T) {
	w := newWorld(t)
	w.Close(failing(0, 1))
	c := w.open(client.Options{})
	w.get(c, 2)
	w.Close(publishtest.Epoch{Outcome: func(auditor mesh.AuditorID, slot mesh.Slot, target batch.Target) mesh.Outcome {
		if auditor == 0 && slot == 9 && target.Provider < 2 {
			return mesh.NoAnswer // so all pass again, and two with lower scores
		}
		return mesh.Pass
	}})
	must(c.Latest(t.Context()))
	w.get(c, 2)
	if n := w.providers[0].requests.Load() + w.providers[1].requests.Load(); n != 0 {
		t.Errorf("worse holders got %d requests", n)
	}
	w.Close(failing(0, 1))
	w.pass(1) // those that are back are as good as the other at once
	must(c.Latest(t.Context()))
	w.get(c, 0)
	w.Close(failing(0, 1))
	must(c.Latest(t.Context()))
	w.providers[2].stop()
	if last := w.get(c, 2, 0).Attempts[1]; last.Status != client.CopyProviderFailed {
		t.Errorf("the transfer does not say that its holder fails: %+v", last)
	}
	w.Close(failing(0, 1, 2))
	must(c.Latest(t.Context()))
	w.get(c, 0)
	w.providers[0].stop()
	w.providers[1].stop()
	wantError(t, second(c.Get(t.Context(), content.ID(w.data), io.Discard)), client.ErrNoHolder)
	wantError(t, second(c.Get(t.Context(), client.ItemID{1}, io.Discard)), client.ErrNotFound)
	if transfer := must(c.Get(t.Context(), catalog.EmptyItem, io.Discard)); transfer.Size != 0 {
		t.Errorf("the empty item: %+v", transfer)
	}
}

// The tests above turn races off. A busy machine can add a holder to a race, but not early, and not out of order.
func TestRacesChangeNoOrderOfHolders(t *testing.T) {
	const patience = 250 * time.Millisecond
	for stopped, want := range [][]client.ProviderID{{1}, {1, 2}, {1, 2, 0}} {
		w := newWorld(t)
		w.Close(failing(0))
		for _, p := range want[:stopped] {
			w.providers[p].stop()
		}
		c := w.open(client.Options{})
		must(c.Latest(t.Context()))
		var data bytes.Buffer
		began := time.Now()
		got := tried(must(c.Get(t.Context(), content.ID(w.data), &data)).Attempts)
		if time.Since(began) >= patience {
			got = got[:min(len(got), len(want))]
		}
		if !slices.Equal(got, want) || !bytes.Equal(data.Bytes(), w.data) {
			t.Errorf("got %d bytes from providers %v, want %v", data.Len(), got, want)
		}
	}
}

func TestGetTriesACopyThatIsStillBeingMadeLastOfAll(t *testing.T) {
	w := newWorld(t)
	w.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{
		ID: content.ID(w.data), Size: uint64(len(w.data)), Holders: []catalog.Holder{{Provider: 0}, {Provider: 3, Due: 20}},
	})})
	w.Close(failing(0))
	w.get(w.open(client.Options{}), 0)
	w.providers[0].stop()
	w.get(w.open(client.Options{}), 0, 3)
	w.providers[3].stop()
	_, err := w.open(client.Options{}).Get(t.Context(), content.ID(w.data), io.Discard)
	if wantError(t, err, client.ErrNoHolder); !strings.Contains(err.Error(), "provider-3: copying") {
		t.Errorf("got %v", err)
	}
}

func TestEqualHoldersShareTheReads(t *testing.T) {
	client.RankByChance(t)
	w := newWorld(t)
	w.pass(1)
	c, reads := w.open(client.Options{}), map[client.ProviderID]int{}
	for range 150 {
		reads[must(c.GetRange(t.Context(), content.ID(w.data), 0, 1, io.Discard)).Attempts[0].Provider]++
	}
	if min(reads[0], reads[1], reads[2]) < 15 { // by chance, once in 10^10 runs
		t.Errorf("reads by provider: %v", reads)
	}
}

func TestAHolderThatTricklesIsLeftAndThenRanksBehind(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.providers[0].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		w.daemons[0].ServeHTTP(answer, r)
		for answer.Body.Len() > 0 && wait.For(r.Context(), 200*time.Millisecond) {
			_, _ = out.Write(answer.Body.Next(6000))
		}
	}))
	options := client.Options{StateDir: t.TempDir()}
	if first := must(w.open(options).Get(t.Context(), content.ID(w.data), io.Discard)).Attempts[0]; !first.Slow || first.Error != "" || first.Provider != 0 {
		t.Errorf("the first holder: %+v", first)
	}
	if first := must(w.open(options).Get(t.Context(), content.ID(w.data), io.Discard)).Attempts[0]; first.Provider == 0 {
		t.Error("the next read began at the slow holder again")
	}
}

func TestARangeEndsWithItsItem(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c, size := w.open(client.Options{}), uint64(len(w.data))
	for _, r := range [][2]uint64{{0, 0}, {1, 1}, {16_383, 100_000}, {size - 5, 6}, {7, client.ToEnd}, {size, 1}} {
		var got bytes.Buffer
		must(c.GetRange(t.Context(), content.ID(w.data), r[0], r[1], &got))
		if want := w.data[r[0]:][:min(r[1], size-r[0])]; !bytes.Equal(got.Bytes(), want) {
			t.Errorf("%d bytes at %d: got %d", r[1], r[0], got.Len())
		}
	}
	wantError(t, second(c.GetRange(t.Context(), content.ID(w.data), size+1, 1, io.Discard)), client.ErrRange)
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, os.ErrClosed }

func TestTheCallersOwnTroubleIsNotHeldAgainstAProvider(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c := w.open(client.Options{})
	transfer, err := c.Get(t.Context(), content.ID(w.data), fullDisk{})
	if wantError(t, err, os.ErrClosed); len(transfer.Attempts) != 1 {
		t.Errorf("got %+v", transfer)
	}
	w.get(c, 0)
}

// intake stands in for the auditors' side of handing over a job.
type intake struct {
	mu      sync.Mutex
	ranks   []string
	records []job.Record
	modules int
}

func (in *intake) before(published http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", published)
	mux.HandleFunc("POST /v1/jobs", func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusAccepted)
		in.mu.Lock()
		defer in.mu.Unlock()
		in.ranks, in.records = append(in.ranks, r.URL.Query().Get("rank")), append(in.records, must(job.DecodeRecord(must(io.ReadAll(r.Body)))))
	})
	mux.HandleFunc("PUT /v1/modules/{hash}", func(_ http.ResponseWriter, r *http.Request) {
		in.mu.Lock()
		defer in.mu.Unlock()
		if job.ModuleHash(must(io.ReadAll(r.Body))).String() == r.PathValue("hash") {
			in.modules++
		}
	})
	return mux
}

func TestAJobRunsOnAPassingHolderAndACheatsResultsCanBeListed(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c, order := w.open(client.Options{}), client.Job{Module: job.WordCount, Input: content.ID(w.small)}
	if _, err := c.Run(t.Context(), meshtest.Key("stranger"), order); !strings.Contains(fmt.Sprint(err), "not authorized") {
		t.Fatalf("a stranger got %v", err)
	}
	run, err := c.Run(t.Context(), w.Archive, order) // these auditors take no records
	if wantError(t, err, client.ErrUnaudited); string(run.Result.Output) != "2 3 14\n" {
		t.Fatalf("got %+v", run)
	}

	in := new(intake)
	for _, s := range w.auditors[1:] {
		s.serve(in.before(w.Handler()))
	}
	w.providers[0].stop()
	run = must(c.Run(t.Context(), w.Archive, order))
	slices.Sort(in.ranks)
	record := in.records[0]
	if !slices.Equal(tried(run.Attempts), []client.ProviderID{0, 3}) || run.Witnesses != 3 || !slices.Equal(in.ranks, []string{"0", "1", "2"}) || in.modules != 3 ||
		record.Due != 2 || record.Result != run.Result.Digest() || !record.VerifyClient(w.Last.Mesh, job.ClientsOf(w.Genesis.Charter)) {
		t.Fatalf("got %+v, and the auditors %+v", run, in)
	}

	invented := record
	invented.Args = []string{"never asked for"}
	w.Close(publishtest.Epoch{Edit: func(h *batch.Header, body *batch.Body) {
		if h.Slot == 3 {
			body.Jobs = batch.NewJobList(map[bool]job.Record{true: invented, false: record}[h.Author == 0])
		}
	}})
	w.Close(publishtest.Epoch{Confirmed: []batch.Claim{{Kind: batch.WrongJob, Provider: 3, Job: &record}}, Outcome: failing(0).Outcome})
	results := must(must(c.Latest(t.Context())).Results(t.Context(), 3, 24))
	if results.From != 1 || results.To != 3 || len(results.Wrong) != 1 || len(results.Records) != 1 || results.Records[0].ID() != record.ID() {
		t.Errorf("got %+v", results)
	}
	order.Avoid = []client.ProviderID{1, 2} // which could fetch the input
	wantError(t, second(c.Run(t.Context(), w.Archive, order)), client.ErrNoHolder)
}

func TestAJobDoesNotWaitForAFrozenAuditor(t *testing.T) {
	if testing.Short() {
		t.Skip("real time needs an idle machine")
	}
	w := newWorld(t)
	w.pass(1)
	c, order := w.open(client.Options{}), client.Job{Module: job.WordCount, Input: content.ID(w.small)}
	// The first auditor to get a record freezes.
	var frozenAt atomic.Pointer[time.Time]
	in := new(intake)
	for _, s := range w.auditors {
		s.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && frozenAt.CompareAndSwap(nil, new(time.Now())) {
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
				return
			}
			in.before(w.Handler()).ServeHTTP(out, r)
		}))
	}
	run := must(c.Run(t.Context(), w.Archive, order))
	if waited := time.Since(*frozenAt.Load()); run.Witnesses != 3 || waited > 9*time.Second {
		t.Fatalf("%d auditors took the record in %v, so the frozen one was waited out", run.Witnesses, waited)
	}
}

func TestReadsJustAfterACutoffDoNotEachSearchForTheVerdict(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	var searches atomic.Int32
	held := make(chan struct{}, 1)
	for _, s := range w.auditors {
		s.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("after") {
				wait.Signal(held)
			} else if r.URL.Path == "/"+layout.Latest {
				searches.Add(1)
			}
			w.Handler().ServeHTTP(out, r)
		}))
	}
	options := client.Options{StateDir: t.TempDir()}
	must(w.open(options).Latest(t.Context()))
	w.skew.Store(int64(w.Genesis.Schedule.EpochLength()))
	readAtOnce := func(c *client.Client) int32 {
		searches.Store(0)
		var reads sync.WaitGroup
		for range 40 {
			reads.Go(func() { must(c.Get(t.Context(), catalog.EmptyItem, io.Discard)) })
		}
		reads.Wait()
		return searches.Load()
	}
	if n := readAtOnce(w.open(options)); n == 0 || n >= 40 {
		t.Errorf("40 reads made %d requests for the latest verdict", n)
	}

	following, next := w.open(options), make(chan *client.Verdict)
	go func() { next <- must(following.Next(t.Context(), 1)) }()
	<-held
	if n := readAtOnce(following); n != 0 {
		t.Errorf("with Next waiting, they made %d", n)
	}
	w.skew.Store(0)
	w.pass(1)
	if v, transfer := <-next, w.get(following, 0); v.Epoch != 2 || transfer.Epoch != 2 {
		t.Errorf("Next gave epoch %d, and a read then used %d", v.Epoch, transfer.Epoch)
	}
}
