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
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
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

// sites answers requests in memory, by the host's name.
type sites map[string]http.Handler

func (s sites) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	s[r.URL.Host].ServeHTTP(answer, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

// asking returns a node with a folder, which knows only some servers, just after m's last cutoff.
func asking(m *publishtest.Mesh, folder *publish.Dir, servers sites) *node {
	var urls []string
	for host := range servers {
		urls = append(urls, "http://"+host)
	}
	now := func() time.Time { return m.Genesis.Schedule.Cutoff(m.Last.Epoch).Add(time.Millisecond) }
	pool := remote.New(m.Genesis, remote.Options{Servers: urls, Only: true, HTTP: &http.Client{Transport: servers}, Now: now})
	n := newNode(Config{Genesis: m.Genesis, Secret: m.Auditors[0], Bootstrap: urls, Log: slog.New(slog.DiscardHandler)}, Seams{}, newMetrics())
	n.shelf, n.catalog, n.pool = &shelf{Dir: folder}, m.Store, pool
	n.openHistory(pool)
	return n
}

func answeringAfter(d time.Duration, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wait.For(r.Context(), d) {
			h.ServeHTTP(w, r)
		}
	})
}

func TestAnEmptyAuditorFollowsTheHandoverThoughRetiredOnesAnswerFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, forged := replacedFounders(t)
		n := asking(m, must(publish.Open(t.TempDir(), m.Genesis, 0)), sites{"true": answeringAfter(time.Second, m.Handler()), "retired": forged.Handler()})
		if got := must(n.catchUp(t.Context(), origin(m.Genesis), nil)); got.table.Root() != m.Last.Root() {
			t.Errorf("it takes the retired auditors' verdict %d", got.table.Epoch)
		}
	})
}

// With short epochs, the wait for a hung server leaves an auditor as far behind as it was.
func TestAHungServerDelaysCatchingUpOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, _ := replacedFounders(t)
		n := asking(m, must(publish.Open(t.TempDir(), m.Genesis, 0)), sites{"true": m.Handler(), "hung": answeringAfter(time.Hour, nil)})
		first := must(n.catchUp(t.Context(), origin(m.Genesis), nil))
		for range 3 {
			m.Close(publishtest.Epoch{})
		}
		began := time.Now()
		if must(n.catchUp(t.Context(), first, nil)); time.Since(began) >= time.Second {
			t.Errorf("it waited again, for %v", time.Since(began))
		}
	})
}

func TestAnAuditorFillsNoGapWithVerdictsOfRetiredOnes(t *testing.T) {
	m, forged := replacedFounders(t)
	handover := m.Last.Terms.CharterSince - 1
	lost := []mesh.Epoch{handover - 1, handover, handover + 1}
	for _, e := range lost {
		must(0, os.RemoveAll(m.Published.Path(layout.Epoch(e))))
	}
	n := asking(m, m.Published, sites{"retired": forged.Handler()})
	n.latest.Store(n.newestReadable())
	(&mender{history: n.history}).pass(t.Context())
	if i := slices.IndexFunc(lost, func(e mesh.Epoch) bool { return n.shelf.Has(layout.Head(e)) }); i >= 0 {
		t.Errorf("it stores their verdict %d", lost[i])
	}
}
