package client_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/gateway"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func gatewayOver(c *client.Client) http.Handler {
	return gateway.New(gateway.Config{Source: gateway.NewMesh(c), Log: slog.New(slog.DiscardHandler)}).HTTP()
}

// A watchedAnswer calls before ahead of each write.
type watchedAnswer struct {
	http.ResponseWriter
	before func()
}

func (w watchedAnswer) Write(p []byte) (int, error) {
	w.before()
	return w.ResponseWriter.Write(p)
}

func TestDroppingAFileBreaksNoRunningDownload(t *testing.T) {
	w, data := newWorld(t), make([]byte, 9<<20) // longer than the gateway's first read
	id, store := content.ID(data), must(folderstore.Open(t.TempDir()))
	must(0, storage.Put(t.Context(), store, id, uint64(len(data)), bytes.NewReader(data)))
	w.providers[0].serve(provider.NewServer(provider.Config{
		Store: store, Secret: catalogtest.ProviderKey(0), Authority: provider.NewAuthority(w.Genesis), Log: slog.New(slog.DiscardHandler),
	}))
	w.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}}})})
	w.pass(3)
	c := w.open(client.Options{})
	downloadAcrossVerdicts := func() int64 {
		verdicts := sync.OnceFunc(func() {
			w.pass(3)
			must(c.Latest(t.Context()))
		})
		site := newHost(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			gatewayOver(c).ServeHTTP(watchedAnswer{out, verdicts}, r)
		}))
		answer, err := http.Get(site.URL + "/items/" + id.String())
		if err != nil {
			t.Fatal(err)
		}
		defer answer.Body.Close()
		got, _ := io.Copy(io.Discard, answer.Body)
		return got
	}
	if got := downloadAcrossVerdicts(); got != int64(len(data)) {
		t.Fatalf("with no drop, %d bytes came", got)
	}
	w.Change(t, catalog.Draft{Drop: []client.ItemID{id}})
	got := downloadAcrossVerdicts()
	if got < int64(len(data)) {
		t.Errorf("%d of %d bytes came, and the holder has them all", got, len(data))
	}
}

func TestACutOffGatewayThatHasJustCaughtUpTrustsNoLateVerdict(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c := w.open(client.Options{})
	source := gateway.NewMesh(c)
	must(source.Current(t.Context()))
	w.pass(3)
	must(source.Current(t.Context()))
	for _, auditor := range w.auditors {
		auditor.serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	}
	w.pass(3)
	if _, err := gateway.NewMesh(c).Current(t.Context()); err == nil {
		t.Fatal("a gateway that has not just caught up trusts the late verdict too")
	}
	v, err := source.Current(t.Context())
	if err == nil {
		t.Errorf("it has verdict %d of %d, and its error is %v", v.Epoch, w.Last.Epoch, err)
	}
}

// A strandedAuditor is the first that is asked. It gets no verdict after old.
type strandedAuditor struct {
	others http.RoundTripper
	old    *verdict.Head
	host   atomic.Pointer[string]
}

func (s *strandedAuditor) RoundTrip(r *http.Request) (*http.Response, error) {
	if s.host.CompareAndSwap(nil, &r.URL.Host); *s.host.Load() != r.URL.Host {
		return s.others.RoundTrip(r)
	}
	if r.URL.Query().Has("after") && !wait.For(r.Context(), 25*time.Second) {
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	_, _ = w.Write(s.old.Encode())
	return w.Result(), nil
}

func TestASlowClockKeepsNoFollowerAtAStrandedAuditor(t *testing.T) {
	m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(1), nil))
	old, newest := m.Close(publishtest.Epoch{}), m.Close(publishtest.Epoch{})
	follow := func(slow time.Duration) (err error) {
		bubble.Test(t, func(t *testing.T) {
			began, auditors := time.Now(), &http.Client{Transport: &staleFirst{honest: m.Handler(), old: old, liars: 4}}
			o := client.Options{StateDir: t.TempDir(), HTTPClient: auditors}
			o.Now = func() time.Time { return m.Genesis.Schedule.Cutoff(newest.Epoch).Add(time.Since(began) - slow) }
			must(must(client.New(m.Genesis, o)).Latest(t.Context()))

			o.HTTPClient = &http.Client{Transport: &strandedAuditor{others: &staleFirst{honest: m.Handler()}, old: old}}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			_, err = must(client.New(m.Genesis, o)).Next(ctx, old.Epoch)
		})
		return err
	}
	if err := follow(0); err != nil {
		t.Fatal("with a right clock:", err)
	}
	err := follow(15 * time.Minute)
	if err != nil {
		t.Errorf("ten minutes after the other auditors had the verdict: %v", err)
	}
}

// A lineToAuditors can be cut.
type lineToAuditors struct {
	http.RoundTripper
	cut atomic.Bool
}

func (l *lineToAuditors) RoundTrip(r *http.Request) (*http.Response, error) {
	if l.cut.Load() {
		return nil, syscall.ECONNREFUSED
	}
	return l.RoundTripper.RoundTrip(r)
}

// Each bubble begins at the same time, which sets the clock back.
func TestAGatewayWhoseClockWasAheadTrustsNoLateVerdict(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	askCutOff := func(ahead time.Duration) (err error) {
		line := &lineToAuditors{RoundTripper: &staleFirst{honest: w.Handler()}}
		source := gateway.NewMesh(w.open(client.Options{HTTPClient: &http.Client{Transport: line}}))
		w.skew.Store(int64(ahead))
		bubble.Test(t, func(t *testing.T) {
			time.Sleep(ahead)
			must(source.Current(t.Context()))
		})
		w.skew.Store(0)
		line.cut.Store(true)
		w.pass(3)
		bubble.Test(t, func(t *testing.T) {
			time.Sleep(3 * time.Hour)
			_, err = source.Current(t.Context())
		})
		return err
	}
	if askCutOff(0) == nil {
		t.Fatal("it trusts the late verdict although its clock was always right")
	}
	err := askCutOff(24 * time.Hour)
	if err == nil {
		t.Errorf("it is three verdicts behind, and its error is %v", err)
	}
}

func TestAServerOnAFullDiskRemembersAnAnnouncedRoster(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	founders := w.auditors
	sound, stranded := w.open(client.Options{}), w.open(client.Options{})
	must(stranded.Latest(t.Context()))
	w.reseatBeside()
	announcing := w.offering(must(w.Published.Head(w.Last.Terms.CharterSince - 1)))
	for _, founder := range founders {
		founder.serve(*announcing.handler.Load())
	}
	must(sound.Latest(t.Context()))
	client.FillDisks(t)
	must(stranded.Latest(t.Context()))
	for _, founder := range founders {
		founder.stop()
	}
	if v := must(sound.Latest(t.Context())); v.Epoch != w.Last.Epoch {
		t.Fatalf("with a sound disk it stays at verdict %d", v.Epoch)
	}
	v := must(stranded.Latest(t.Context()))
	if v.Epoch != w.Last.Epoch {
		t.Errorf("it has verdict %d of %d", v.Epoch, w.Last.Epoch)
	}
}
