package client_test

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAClientThatSawARosterAnnouncedFindsIt(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	old, founding := w.auditors, w.Genesis.Charter.Hash()
	w.reseat()
	tried := 0
	for e := client.Epoch(1); e <= w.Last.Epoch; e++ {
		if head := must(w.Published.Head(e)); head.Terms.Charter == founding && head.After.Charter != founding {
			options, source := client.Options{StateDir: t.TempDir()}, w.offering(head)
			must(w.open(options, source).At(t.Context(), e))
			source.stop()
			if v := must(w.open(options).Latest(t.Context())); v.Epoch != w.Last.Epoch {
				t.Errorf("from epoch %d, with all %d auditors gone, it stays at %d: %v", e, len(old), v.Epoch, v.Unconfirmed)
			}
			tried++
		}
	}
	if tried == 0 {
		t.Fatal("no verdict announced the roster")
	}
}

func TestANewClientAsksTheAuditorsThatAStaleVerdictNames(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.reseat()
	stale := w.offering(must(w.Published.Head(w.Last.Epoch)))
	w.pass(2)
	if v := must(w.open(client.Options{}, stale).Latest(t.Context())); v.Epoch != w.Last.Epoch {
		t.Errorf("it stays at verdict %d of %d", v.Epoch, w.Last.Epoch)
	}
}

func TestAnAnnouncedAuditorThatIsDownDoesNotFailASearchOfHistory(t *testing.T) {
	w := newWorld(t)
	w.pass(2)
	charter, unstarted := *w.Version.Charter(), newHost(t, w.Handler())
	newcomer, _ := meshtest.Auditor(w.Version.NextAuditor())
	newcomer.URL = unstarted.URL
	charter.Roster = append(slices.Clone(charter.Roster[:3]), newcomer)
	w.Change(t, catalog.Draft{Charter: &charter})
	for w.Last.After.Charter != charter.Hash() {
		w.pass(1)
	}
	w.refuseBefore(2, 404, 404, 404)
	w.auditors[3].stop()
	unstarted.stop()
	if got, err := w.latest().Results(t.Context(), 0, 10); err != nil || !slices.Equal(got.Missing, []client.Epoch{1}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnAnnouncedRosterThatCouldNotBeFetchedIsAskedForAgain(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.reseat()
	source := w.offering(must(w.Published.Head(w.Last.Terms.CharterSince - 1)))
	whole := *source.handler.Load()
	source.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, layout.Charter(w.Last.Terms.Charter)) {
			out.WriteHeader(http.StatusServiceUnavailable)
		} else {
			whole.ServeHTTP(out, r)
		}
	}))
	c := w.open(client.Options{}, source)
	if v := must(c.Latest(t.Context())); v.Epoch == w.Last.Epoch {
		t.Fatal("it found the roster without its charter")
	}
	source.serve(whole)
	must(c.Latest(t.Context()))
	source.stop()
	if v := must(c.Latest(t.Context())); v.Epoch != w.Last.Epoch {
		t.Errorf("it stays at verdict %d: %v", v.Epoch, v.Unconfirmed)
	}
}

func TestADamagedCharterOnRecordIsFetchedAgain(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	stale := w.offering(must(w.Published.Head(1)))
	w.reseat()
	options := client.Options{StateDir: t.TempDir()}
	must(w.open(options, w.auditors[0]).Latest(t.Context()))
	flipLastBit(filepath.Join(options.StateDir, "charter-"+w.Last.Terms.Charter.String()))
	options.OnlyServers = true
	if v, err := w.open(options, stale).Latest(t.Context()); err != nil || v.Epoch != w.Last.Epoch {
		t.Errorf("got %+v, %v", v, err)
	}
}

func TestAuditorsThatHaveHandedOverCannotConfirmTheirLastVerdict(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	old := w.auditors
	w.reseatBeside()
	last := w.offering(must(w.Published.Head(w.Last.Terms.CharterSince - 1)))
	w.skew.Store(int64(2 * time.Hour))
	for _, auditor := range slices.Concat(old, w.auditors) {
		auditor.serve(*last.handler.Load())
	}
	c := w.open(client.Options{})
	if _, err := c.Confirmed(t.Context()); err != nil {
		t.Errorf("the new roster's word was not enough: %v", err)
	}
	for _, auditor := range w.auditors {
		auditor.stop()
	}
	if v, err := c.Confirmed(t.Context()); err == nil {
		t.Errorf("the old roster confirmed verdict %d of %d", v.Epoch, w.Last.Epoch)
	}
}
