package client_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func mirrored(dir string, e client.Epoch) bool {
	_, err := os.Stat(filepath.Join(dir, layout.Table(e)))
	return err == nil
}

func TestAMirrorCopiesWhatANamedServerHasBeyondAGap(t *testing.T) {
	w := newWorld(t)
	w.pass(24)
	w.refuseBefore(23, 404, 404, 404, 404)
	honest, dir := w.Handler(), t.TempDir()
	source := newHost(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var e client.Epoch
		if _, err := fmt.Sscanf(r.URL.Path, "/v1/epochs/%d/", &e); err == nil && e > 2 && e < 23 {
			out.WriteHeader(http.StatusNotFound)
		} else {
			honest.ServeHTTP(out, r)
		}
	}))
	if got := must(w.open(client.Options{}, source).Mirror(t.Context(), dir, client.MirrorOptions{})); !mirrored(dir, 1) || len(got.Missing) != 20 {
		t.Errorf("got %+v", got)
	}
}

func TestAMirrorKeepsItsHistoryWhenTheAuditorsClocksRunAhead(t *testing.T) {
	w, dir, options := newWorld(t), t.TempDir(), client.MirrorOptions{Keep: 3 * time.Hour}
	w.pass(2)
	now := w.now()
	c := must(client.New(w.Genesis, client.Options{StateDir: t.TempDir(), Now: func() time.Time { return now }}))
	defer c.Close()
	must(c.Mirror(t.Context(), dir, options))
	for range 8 { // in no time, so nothing is audited
		w.Close(publishtest.Epoch{Silent: []mesh.AuditorID{0, 1, 2, 3}})
	}
	if got := must(c.Mirror(t.Context(), dir, options)); got.Latest != 10 || !mirrored(dir, 1) {
		t.Errorf("the first verdict is gone, after %+v", got)
	}
}

func TestALostOrCutIndexOfTheCatalogIsMadeAgain(t *testing.T) {
	w, dir, state := newWorld(t), t.TempDir(), t.TempDir()
	for range 2 {
		w.grow(5)
	}
	w.pass(3)
	use := func() {
		t.Helper()
		c := w.open(client.Options{StateDir: state})
		must(c.Mirror(t.Context(), dir, client.MirrorOptions{}))
		must(must(c.Latest(t.Context())).Verify(t.Context()))
	}
	use()
	newest := w.Version.Ref().Seq
	must(0, os.Remove(filepath.Join(dir, "catalog/index", fmt.Sprint(newest-1))))
	must(0, os.Truncate(must(filepath.Glob(filepath.Join(state, "catalog-*/index", fmt.Sprint(newest))))[0], 10))
	w.grow(5)
	w.pass(3)
	use()
}

// servingHistory is a server whose answers for an epoch's files can be replaced.
func (w *world) servingHistory(replace func(e client.Epoch, out http.ResponseWriter) bool) *host {
	honest := w.Handler()
	return newHost(w.t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var e client.Epoch
		if _, err := fmt.Sscanf(r.URL.Path, "/v1/epochs/%d/", &e); err != nil || !replace(e, out) {
			honest.ServeHTTP(out, r)
		}
	}))
}

func TestAMirrorReportsAFailureBeyondAGapAndSearchesOn(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	w.pass(24)
	source := w.servingHistory(func(e client.Epoch, out http.ResponseWriter) bool {
		if e == 3 {
			out.WriteHeader(http.StatusServiceUnavailable)
		} else if e > 3 && e < 23 {
			out.WriteHeader(http.StatusNotFound)
		}
		return e >= 3 && e < 23
	})
	if got, err := w.open(client.Options{OnlyServers: true}, source).Mirror(t.Context(), dir, client.MirrorOptions{}); err == nil || !mirrored(dir, 1) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestHistoryDoesNotEndWhereANamedServerFails(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	w.pass(2)
	w.refuseBefore(2, 404, 404, 404, 404)
	c := w.open(client.Options{}, w.servingHistory(func(e client.Epoch, out http.ResponseWriter) bool {
		if e == 1 {
			out.WriteHeader(http.StatusServiceUnavailable)
		}
		return e == 1
	}))
	if got, err := c.Mirror(t.Context(), dir, client.MirrorOptions{}); err == nil || !mirrored(dir, 2) {
		t.Errorf("the mirror: %+v, %v", got, err)
	}
	if got, err := must(c.Latest(t.Context())).Results(t.Context(), 0, 2); err == nil {
		t.Errorf("the results: %+v", got)
	}
}

func TestAFrontPageEndsHistoryButANoticeOfMaintenanceDoesNot(t *testing.T) {
	w := newWorld(t)
	w.pass(2)
	page := func(out http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(out, "<!doctype html><html>Our site</html>")
	}
	site := w.servingHistory(func(e client.Epoch, out http.ResponseWriter) bool {
		if e == 1 {
			page(out, nil)
		}
		return e == 1
	})
	c := w.open(client.Options{OnlyServers: true}, site)
	if got, err := c.Mirror(t.Context(), t.TempDir(), client.MirrorOptions{}); err != nil || len(got.Missing) != 1 {
		t.Errorf("with a front page: %+v, %v", got, err)
	}
	site.serve(http.HandlerFunc(page))
	if _, err := c.At(t.Context(), 1); err == nil || remote.Absent(err) {
		t.Errorf("under maintenance: %v", err)
	}
}

func TestANoticeThatPassesIsNoEndOfHistory(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	w.pass(2)
	var shown atomic.Bool
	site := w.servingHistory(func(e client.Epoch, out http.ResponseWriter) bool {
		busy := e == 1 && !shown.Swap(true)
		if busy {
			fmt.Fprint(out, "<!doctype html><html>Busy, try again</html>")
		}
		return busy
	})
	if got, err := w.open(client.Options{OnlyServers: true}, site).Mirror(t.Context(), dir, client.MirrorOptions{}); err != nil || !mirrored(dir, 1) {
		t.Errorf("got %+v, %v", got, err)
	}
}
