package client_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// forge returns a server of the founding roster's own history, in which provider 0 fails. Call it first.
func (w *world) forge(epochs int) *host {
	forged := publishtest.New(w.t, w.Mesh.Mesh)
	for range epochs {
		forged.Close(failing(0))
	}
	return newHost(w.t, forged.Handler())
}

func wantTrue(t *testing.T, w *world, v *client.Verdict, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if head, err := w.Published.Head(v.Epoch); err != nil || head.Root() != v.Root {
		t.Errorf("it takes the retired auditors' verdict %d", v.Epoch)
	}
}

func TestRetiredAuditorsDoNotMisleadAClientThatFollowedTheHandover(t *testing.T) {
	w := newWorld(t)
	forger := w.forge(6)
	w.pass(1)
	w.reseat()
	w.pass(2)
	o := client.Options{StateDir: t.TempDir()}
	known := must(w.open(o, w.auditors[0]).Latest(t.Context()))
	for epoch := client.Epoch(1); epoch < known.Epoch; epoch++ {
		o.OnlyServers = false
		v, err := w.open(o, forger).At(t.Context(), epoch)
		wantTrue(t, w, v, err)
		o.OnlyServers = true
		if _, err := w.open(o, forger).At(t.Context(), epoch); err == nil {
			t.Errorf("it takes their verdict %d if it has no other", epoch)
		}
	}
}

func TestRetiredAuditorsDoNotMisleadANewClientThatReachesTheMesh(t *testing.T) {
	w := newWorld(t)
	forger, founders := w.forge(7), w.auditors
	w.pass(1)
	w.reseatBeside()
	for _, s := range founders {
		s.serve(*forger.handler.Load())
	}
	w.skew.Store(int64(w.Genesis.Schedule.Cutoff(7).Sub(w.Genesis.Schedule.Cutoff(w.Last.Epoch)))) // the mesh is late
	for name, ask := range map[string]func(*client.Client) (*client.Verdict, error){
		"Latest": func(c *client.Client) (*client.Verdict, error) { return c.Latest(t.Context()) },
		"Next":   func(c *client.Client) (*client.Verdict, error) { return c.Next(t.Context(), 0) },
		"At":     func(c *client.Client) (*client.Verdict, error) { return c.At(t.Context(), 2) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, servers := range [][]*host{{w.auditors[0], forger}, {forger, w.auditors[0]}} {
				v, err := ask(w.open(client.Options{}, servers...))
				wantTrue(t, w, v, err)
			}
		})
	}
	t.Run("one founder is honest", func(t *testing.T) {
		founders[0].serve(w.Handler())
		for range 10 {
			v, err := w.open(client.Options{}).Latest(t.Context())
			wantTrue(t, w, v, err)
		}
	})
}

func TestAClientThatIsShownTwoHandoversBelievesNeither(t *testing.T) {
	w := newWorld(t)
	forged := publishtest.New(t, w.Mesh.Mesh)
	forged.Close(failing(0))
	w.pass(2)
	w.reseat()
	for range 6 {
		forged.Close(failing(0)) // it adopts the change an epoch sooner
	}
	o := client.Options{StateDir: t.TempDir(), OnlyServers: true}
	_, err := w.open(o, newHost(t, forged.Handler()), w.auditors[0]).Latest(t.Context())
	wantError(t, err, client.ErrTwoHistories)
	v, err := w.open(o, w.auditors[0]).Latest(t.Context())
	wantTrue(t, w, v, err)
}

func TestOnlyAReplacedRosterNeedsTheVerdictsInBetween(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		w := newWorld(t)
		w.pass(2)
		if replaced {
			w.reseat()
		} else {
			charter := *w.Version.Charter()
			charter.Params.MinRuns++
			w.Change(t, catalog.Draft{Charter: &charter})
			w.pass(3)
		}
		gap := newHost(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, layout.Head(2)) {
				http.NotFound(out, r)
			} else {
				w.Handler().ServeHTTP(out, r)
			}
		}))
		if _, err := w.open(client.Options{OnlyServers: true}, gap).At(t.Context(), 1); replaced != (err != nil) {
			t.Errorf("replaced %v: %v", replaced, err)
		}
	}
}

func TestAMirrorCopiesNoVerdictOfRetiredAuditors(t *testing.T) {
	w := newWorld(t)
	forger := w.forge(3)
	w.pass(1)
	w.reseat()
	biased := newHost(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, layout.Epoch(1)+"/") {
			(*forger.handler.Load()).ServeHTTP(out, r)
		} else {
			w.Handler().ServeHTTP(out, r)
		}
	}))
	dir := t.TempDir()
	must(w.open(client.Options{}, biased).Mirror(t.Context(), dir, client.MirrorOptions{}))
	v, err := w.open(client.Options{OnlyServers: true}, newHost(t, http.FileServer(http.Dir(dir)))).At(t.Context(), mesh.Epoch(1))
	wantTrue(t, w, v, err)
}

func TestAMirrorCopiesNoVerdictOfRetiredAuditorsBeyondAGap(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	forger := w.forge(7)
	w.pass(1)
	w.reseat()
	w.pass(5)
	handover := w.Last.Terms.CharterSince - 1
	forgetful := w.servingHistory(func(e client.Epoch, out http.ResponseWriter) bool {
		gone := e != handover && e != w.Last.Epoch
		if gone {
			out.WriteHeader(http.StatusNotFound)
		}
		return gone
	})
	c := w.open(client.Options{OnlyServers: true}, forgetful, forger)
	if _, err := c.Mirror(t.Context(), dir, client.MirrorOptions{}); !mirrored(dir, w.Last.Epoch) {
		t.Fatal(err)
	}
	copied, want := published(dir), published(w.Root)
	for e := range w.Last.Epoch {
		if mirrored(dir, e) && !bytes.Equal(copied[layout.Table(e)], want[layout.Table(e)]) {
			t.Errorf("it publishes their verdict %d", e)
		}
	}
}

// keeping serves only some epochs whole, and of the others only the handovers' heads.
func (w *world) keeping(kept func(client.Epoch) bool) *host {
	honest := w.Handler()
	return newHost(w.t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var e client.Epoch
		if _, err := fmt.Sscanf(r.URL.Path, "/v1/epochs/%d/", &e); err == nil && !kept(e) {
			if head := must(w.Published.Head(e)); head.Next.Charter == head.Terms.Charter || !strings.HasSuffix(r.URL.Path, layout.Head(e)) {
				http.NotFound(out, r)
				return
			}
		}
		honest.ServeHTTP(out, r)
	}))
}

func TestAChangeOfCharterInAGapHidesNoEarlierVerdict(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.reseat()
	w.pass(1)
	before, charter := w.Last.Epoch, *w.Version.Charter()
	charter.Params.MinRuns++
	w.Change(t, catalog.Draft{Charter: &charter})
	w.pass(5)
	site := w.keeping(func(e client.Epoch) bool { return e <= before || e == w.Last.Epoch })
	v, err := w.open(client.Options{OnlyServers: true}, site).At(t.Context(), 1)
	wantTrue(t, w, v, err)
}

func TestResultsAreListedPastTheKeptHandoverOfAReplacedRoster(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.reseat()
	w.pass(3)
	site := w.keeping(func(e client.Epoch) bool { return e == w.Last.Epoch })
	got, err := must(w.open(client.Options{OnlyServers: true}, site).Latest(t.Context())).Results(t.Context(), 0, 100)
	if err != nil || len(got.Missing) != int(w.Last.Epoch)-1 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestRetiredAuditorsDoNotMisleadAPollerWhoseClockStoodStill(t *testing.T) {
	w := newWorld(t)
	forged, founders := publishtest.New(t, w.Mesh.Mesh), w.auditors
	w.pass(1)
	forged.Close(publishtest.Epoch{})
	forged.Close(failing(0))
	c := w.open(client.Options{})
	must(c.Poll(t.Context()))

	w.reseatBeside()
	w.skew.Store(int64(w.Genesis.Schedule.Cutoff(2).Sub(w.Genesis.Schedule.Cutoff(w.Last.Epoch)) + time.Minute))
	for _, s := range founders[1:] {
		s.serve(forged.Handler())
	}
	honest := w.Handler()
	founders[0].serve(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		time.Sleep(20 * time.Millisecond) // the others answer first
		honest.ServeHTTP(rw, r)
	}))
	v, err := c.Poll(t.Context())
	wantTrue(t, w, v, err)
}
