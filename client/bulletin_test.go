package client_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// post moves the clock past what clients have cached, and has the auditors serve a new bulletin.
func (w *world) post(reason client.Reason, providers ...client.ProviderID) *bulletin.Bulletin {
	w.skew.Add(int64(5 * time.Second))
	var entries []bulletin.Entry
	for _, p := range providers {
		entries = append(entries, bulletin.Entry{Provider: p, Reason: reason})
	}
	b := w.Bulletin(w.now(), entries...)
	w.Published.Bulletins.Post(b)
	return b
}

// replaying serves b, whatever the newest bulletin is.
func (w *world) replaying(b *bulletin.Bulletin) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", w.Handler())
	mux.Handle("/"+layout.Suspensions, http.NotFoundHandler())
	mux.HandleFunc("/"+layout.Bulletin, func(out http.ResponseWriter, r *http.Request) {
		http.ServeContent(out, r, "", time.Time{}, bytes.NewReader(b.Encode()))
	})
	return mux
}

// manyAnd returns 12,000 providers that hold nothing, and the given ones.
func manyAnd(providers ...client.ProviderID) []client.ProviderID {
	for p := range client.ProviderID(12_000) {
		providers = append(providers, 10+3*p)
	}
	return providers
}

func TestASuspendedHolderIsTriedLastUntilItIsBack(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c := w.open(client.Options{})
	w.post(client.Down, 0)
	if transfer := w.get(c, 1); transfer.Bulletin.Reason(0) != client.Down {
		t.Errorf("the transfer does not give the suspension: %+v", transfer)
	}
	if run, _ := c.Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)}); !slices.Equal(tried(run.Attempts), []client.ProviderID{3}) {
		t.Errorf("the job went to %+v", run.Attempts)
	}
	w.post(client.Down)
	w.get(c, 0)
	w.post(client.Down, 0)
	w.providers[1].stop()
	w.providers[2].stop()
	w.get(c, 1, 2, 0)
}

func TestAFailedProviderThatAnswersAgainGoesOnlyBeforeOtherFailedOnes(t *testing.T) {
	w := newWorld(t)
	w.Close(failing(0, 1))
	w.post(client.Answering, 1)
	w.providers[2].stop()
	if last := w.get(w.open(client.Options{}), 2, 1).Attempts[1]; last.Status != client.CopyProviderFailed {
		t.Errorf("the bulletin changed a standing: %+v", last)
	}
}

func TestWithNoFreshBulletinAReadGoesByTheVerdictAndSaysSo(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c := w.open(client.Options{})
	if transfer := w.get(c, 0); transfer.Bulletin != nil || !strings.Contains(transfer.NoBulletin, "no bulletin") {
		t.Errorf("with none: %+v", transfer)
	}
	w.post(client.Down, 0)
	w.get(c, 1)
	w.skew.Add(int64(bulletin.MaxAge + time.Second))
	if transfer := w.get(c, 0); transfer.Bulletin != nil || !strings.Contains(transfer.NoBulletin, "stale") || !must(c.Bulletin(t.Context())).Stale {
		t.Errorf("with a stale one: %+v", transfer)
	}
}

func TestOneHonestServerOutweighsOldAndForgedBulletins(t *testing.T) {
	for name, listed := range map[string][]client.ProviderID{"short": {0}, "long": manyAnd(0)} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.pass(1)
			old := w.post(client.Down)
			w.post(client.Down, listed...)
			forged := w.Bulletin(w.now().Add(time.Second), bulletin.Entry{Provider: 1, Reason: client.Down})
			swapped := &bulletin.Bulletin{Head: forged.Head, List: old.List}
			forged.Head = publishtest.CertifyBulletin(w.Last.Mesh, forged.Head.Header, w.Genesis.Charter.Roster, 2)
			for i, b := range []*bulletin.Bulletin{old, forged, swapped} {
				w.auditors[i].serve(w.replaying(b))
			}
			c := w.open(client.Options{}, w.auditors[0])
			w.get(c, 1)
			w.get(c, 1)
		})
	}
}

func TestARetiredRostersBulletinIsRefused(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.reseatBeside()
	w.post(client.Down, 0)
	retired := w.Bulletin(w.now().Add(time.Second))
	retired.Head.Charter = w.Genesis.Charter.Hash()
	retired.Head = publishtest.CertifyBulletin(w.Last.Mesh, retired.Head.Header, w.Genesis.Charter.Roster, 4)
	w.get(w.open(client.Options{}, newHost(t, w.replaying(retired))), 1)
}

func TestANewProcessAsksTheRecordedRosterForBulletins(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	founders, options := w.auditors, client.Options{StateDir: t.TempDir()}
	w.reseatBeside()
	w.post(client.Down, 0)
	must(w.open(options).Latest(t.Context()))
	for _, s := range founders {
		s.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/"+layout.Bulletin {
				t.Error("a retired auditor was asked")
			}
			http.NotFound(out, r)
		}))
	}
	w.get(w.open(options), 1)
}

func TestAClientNeverGoesBackToAnOlderBulletin(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	options := client.Options{StateDir: t.TempDir()}
	running, old := w.open(options), w.post(client.Down, 0)
	w.get(running, 1)
	w.Published.Bulletins.Post(w.Bulletin(w.now().Add(time.Millisecond)))
	w.get(w.open(options), 0)
	if w.get(running, 0).Bulletin == nil {
		t.Error("a running client did not fetch the bulletin that another had recorded")
	}
	for _, s := range w.auditors {
		s.serve(w.replaying(old))
	}
	if b := must(w.open(options).Bulletin(t.Context())); b.Listed != 0 {
		t.Error("a new client did not use the recorded bulletin")
	}
	must(0, os.Remove(filepath.Join(options.StateDir, "bulletin")))
	wantError(t, second(w.open(options).Bulletin(t.Context())), client.ErrNoBulletin)
	w.get(w.open(options), 0)

	path := filepath.Join(options.StateDir, "bulletin.json")
	must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte(`"epoch":1`), []byte(`"epoch":9`), 1), 0o600))
	must(w.open(options).Bulletin(t.Context())) // damage does not shut every bulletin out
}

type countingWriter struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.bytes.Add(int64(len(p)))
	return w.ResponseWriter.Write(p)
}

func TestANewClientFetchesAProofAndNotTheWholeList(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.post(client.Down, manyAnd(0)...)
	var sent atomic.Int64
	for _, s := range w.auditors {
		s.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/"+layout.Bulletin || r.URL.Path == "/"+layout.Suspensions {
				out = countingWriter{out, &sent}
			}
			w.Handler().ServeHTTP(out, r)
		}))
	}
	if w.get(w.open(client.Options{}), 1); sent.Load() > 8000 {
		t.Errorf("the news on one item took %d bytes", sent.Load())
	}
}

func TestAStaticMirrorServesTheBulletin(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.post(client.Flaky, manyAnd(0)...)
	dir := t.TempDir()
	must(w.open(client.Options{}).Mirror(t.Context(), dir, client.MirrorOptions{}))
	w.get(w.open(client.Options{OnlyServers: true}, newHost(t, http.FileServer(http.Dir(dir)))), 1)
}

func TestOneFailureHoldsAProviderBackBrieflyAndRepeatedOnesForLonger(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c := w.open(client.Options{})
	after := func(d time.Duration, want ...client.ProviderID) {
		t.Helper()
		w.skew.Add(int64(d))
		w.get(c, want...)
	}
	for range 2 { // a success wipes out the failure
		w.providers[0].serve(http.NotFoundHandler())
		after(0, 0, 1)
		w.providers[0].serve(w.daemons[0])
		after(20*time.Second, 1)
		after(20*time.Second, 0)
	}
	w.providers[0].serve(http.NotFoundHandler())
	after(0, 0, 1)
	after(time.Minute, 0, 1)
	after(time.Minute, 1)
	after(2*time.Minute, 0, 1)
	after(7*time.Minute, 1)
}

func TestAProviderThatPassesAgainHasAThirdOfItsShareAtOnce(t *testing.T) {
	client.RankByChance(t)
	w := newWorld(t)
	for range 8 {
		w.Close(failing(0))
	}
	w.pass(1)
	const reads = 900
	c, first := w.open(client.Options{}), 0
	for range reads {
		if must(c.GetRange(t.Context(), content.ID(w.data), 0, 1, io.Discard)).Attempts[0].Provider == 0 {
			first++
		}
	}
	if first < reads/3/3 {
		t.Errorf("it got %d of %d reads", first, reads)
	}
}
