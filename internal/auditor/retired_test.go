package auditor

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// replacedFounders returns a mesh whose whole roster was replaced, and as many epochs of a history that its founders signed on their own.
func replacedFounders(t *testing.T) (m, forged *publishtest.Mesh) {
	const epochs = 8
	m = publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(3), catalogtest.Items(6, 3, 2)))
	forged = publishtest.New(t, m.Mesh)
	for range epochs {
		forged.Close(publishtest.Epoch{Outcome: func(mesh.AuditorID, mesh.Slot, batch.Target) mesh.Outcome { return mesh.NoAnswer }})
	}
	m.Close(publishtest.Epoch{})
	charter := *m.Version.Charter()
	charter.Roster = nil
	for i := range mesh.AuditorID(4) {
		a, _ := meshtest.Auditor(m.Version.NextAuditor() + i)
		charter.Roster = append(charter.Roster, a)
	}
	m.Change(t, catalog.Draft{Charter: &charter})
	for m.Last.Epoch < epochs {
		m.Close(publishtest.Epoch{})
	}
	return m, forged
}

// asking returns a node with a folder, which knows only some servers, just after m's last cutoff.
func asking(t *testing.T, m *publishtest.Mesh, folder *publish.Dir, servers ...http.Handler) *node {
	var urls []string
	for _, h := range servers {
		s := httptest.NewServer(h)
		t.Cleanup(s.Close)
		urls = append(urls, s.URL)
	}
	now := m.Genesis.Schedule.Cutoff(m.Last.Epoch).Add(time.Millisecond)
	pool := remote.New(m.Genesis, remote.Options{Servers: urls, Only: true, HTTP: http.DefaultClient, Now: func() time.Time { return now }})
	n := newNode(Config{Genesis: m.Genesis, Secret: m.Auditors[0], Bootstrap: urls, Log: slog.New(slog.DiscardHandler)}, Seams{}, newMetrics())
	n.shelf, n.catalog, n.pool, n.pastPool = &shelf{Dir: folder}, m.Store, pool, pool
	return n
}

func TestAnEmptyAuditorFollowsTheHandoverThoughRetiredOnesAnswerFirst(t *testing.T) {
	m, forged := replacedFounders(t)
	honest := m.Handler()
	distant := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(100 * time.Millisecond)
		honest.ServeHTTP(w, r)
	})
	n := asking(t, m, must(publish.Open(t.TempDir(), m.Genesis, 0)), distant, forged.Handler())
	if got := must(n.catchUp(t.Context(), origin(m.Genesis), nil)); got.table.Root() != m.Last.Root() {
		t.Errorf("it takes the retired auditors' verdict %d", got.table.Epoch)
	}
}

func TestAnAuditorFillsNoGapWithVerdictsOfRetiredOnes(t *testing.T) {
	m, forged := replacedFounders(t)
	handover := m.Last.Terms.CharterSince - 1
	lost := []mesh.Epoch{handover - 1, handover, handover + 1}
	for _, e := range lost {
		must(0, os.RemoveAll(m.Published.Path(layout.Epoch(e))))
	}
	n := asking(t, m, m.Published, forged.Handler())
	n.latest.Store(n.newestReadable())
	(&mender{node: n}).pass(t.Context())
	if i := slices.IndexFunc(lost, func(e mesh.Epoch) bool { return n.shelf.Has(layout.Head(e)) }); i >= 0 {
		t.Errorf("it stores their verdict %d", lost[i])
	}
}
