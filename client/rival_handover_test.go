package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// handingOver serves a history in which the founders hand over to a charter after verdict 1.
func (w *world) handingOver(to *mesh.Charter, version mesh.CatalogRef) *host {
	handover := must(w.Published.Head(1)).Header
	handover.Next.Charter, handover.Next.CharterSince, handover.Next.Catalog = to.Hash(), 2, version
	handover.After = handover.Next
	latest := handover
	latest.Epoch, latest.Terms = w.Last.Epoch+1, handover.Next
	files := map[string][]byte{
		layout.Head(1):            publishtest.Certify(handover, w.Genesis.Charter.Roster, 4).Encode(),
		layout.Latest:             publishtest.Certify(latest, to.Roster, 4).Encode(),
		layout.Charter(to.Hash()): to.Encode(),
	}
	return newHost(w.t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) { _, _ = out.Write(files[r.URL.Path[1:]]) }))
}

func TestAHandoverThatRetiredKeysMadeUpStopsNoNewClient(t *testing.T) {
	w := newWorld(t)
	w.pass(2)
	earlier, madeUp, nextKey := *w.Version.Charter(), *w.Version.Charter(), meshtest.Key("next")
	earlier.Archive = nextKey.Public().Sign
	madeUp.Params.MinRuns++
	w.Change(t, catalog.Draft{Charter: &earlier})
	version := w.Version.Ref()
	w.Archive = nextKey
	w.Change(t, catalog.Draft{Drop: []client.ItemID{catalog.EmptyItem}})
	w.pass(3)
	w.reseat()
	for name, to := range map[string]*mesh.Charter{"of their own": &madeUp, "that was in force before": &earlier} {
		t.Run(name, func(t *testing.T) {
			forger := w.handingOver(to, version)
			if v := must(w.open(client.Options{OnlyServers: true}, forger).Latest(t.Context())); v.Epoch <= w.Last.Epoch {
				t.Fatal("the forgery is not taken even by itself")
			}
			v, err := w.open(client.Options{OnlyServers: true}, forger, w.auditors[0]).Latest(t.Context())
			wantTrue(t, w, v, err)
		})
	}
}

func TestRetiredAuditorsDoNotMisleadOneCommandWithASlowClock(t *testing.T) {
	w := newWorld(t)
	forged, founders, o := publishtest.New(t, w.Mesh.Mesh), w.auditors, client.Options{StateDir: t.TempDir()}
	w.pass(1)
	forged.Close(publishtest.Epoch{})
	forged.Close(failing(0))
	must(w.open(o).Latest(t.Context()))

	w.reseatBeside()
	w.skew.Store(int64(w.Genesis.Schedule.Cutoff(2).Sub(w.Genesis.Schedule.Cutoff(w.Last.Epoch)) + time.Minute))
	for _, s := range founders[1:] {
		s.serve(forged.Handler())
	}
	honest := w.Handler()
	founders[0].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		time.Sleep(500 * time.Millisecond) // the others answer first
		honest.ServeHTTP(out, r)
	}))
	v, err := w.open(o).Latest(t.Context())
	wantTrue(t, w, v, err)
}
