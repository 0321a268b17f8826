package client_test

import (
	"net/http"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish"
)

// growRoster adds nine auditors to the four, and closes epochs until they are seated.
func (w *world) growRoster() {
	charter := *w.Version.Charter()
	for i := range mesh.AuditorID(9) {
		a, _ := meshtest.Auditor(w.Version.NextAuditor() + i)
		a.URL = newHost(w.t, w.Handler()).URL
		charter.Roster = append(charter.Roster, a)
	}
	w.Change(w.t, catalog.Draft{Charter: &charter})
	w.pass(3)
}

func TestAFoundersVerdictIsTiedThroughVerdictsThatHaveExpired(t *testing.T) {
	for name, change := range map[string]func(*world){"grown": (*world).growRoster, "replaced": (*world).reseatBeside} {
		t.Run(name, func(t *testing.T) {
			w, copied := newWorld(t), t.TempDir()
			forger := w.forge(3)
			w.pass(1)
			first := w.Last.Root()
			must(0, os.CopyFS(copied, os.DirFS(w.Root)))
			w.pass(2)
			change(w)
			w.pass(3)
			if pruned := must(publish.Open(w.Root, w.Genesis, 1)); pruned.Has(layout.Epoch(2)) {
				t.Fatal("there is no gap")
			}
			o := client.Options{StateDir: t.TempDir()}
			must(w.open(o).Latest(t.Context()))
			v, err := w.open(o, forger, newHost(t, http.FileServer(http.Dir(copied)))).At(t.Context(), 1)
			if err != nil || v.Root != first {
				t.Errorf("got %v, %v", v, err)
			}
		})
	}
}
