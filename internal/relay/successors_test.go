package relay

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestARestartedRelayFindsTheAuditorsThatReplacedTheFounders(t *testing.T) {
	var m *publishtest.Mesh
	var auditors []*httptest.Server
	startAuditor := func() (url string) {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { m.Handler().ServeHTTP(w, r) }))
		t.Cleanup(s.Close)
		auditors = append(auditors, s)
		return s.URL
	}
	founders, providers := meshtest.New(4), catalogtest.WithJobs(catalogtest.Providers(1))
	for i := range founders.Genesis.Charter.Roster {
		founders.Genesis.Charter.Roster[i].URL = startAuditor()
	}
	m = publishtest.New(t, catalogtest.Found(t, founders, providers, nil))
	charter := *m.Version.Charter()
	charter.Roster = nil
	for i := range mesh.AuditorID(4) {
		successor, _ := meshtest.Auditor(m.Version.NextAuditor() + i)
		successor.URL = startAuditor()
		charter.Roster = append(charter.Roster, successor)
	}
	m.Change(t, catalog.Draft{Charter: &charter})
	m.Close(publishtest.Epoch{}) // which only announces the successors

	state := t.TempDir()
	now := func() time.Time { return m.Genesis.Schedule.Cutoff(m.Published.Latest().Epoch).Add(time.Second) }
	runRelay := func(goal string) {
		r, c := must(New(Config{Address: "relay.example.org:7700", Log: silent})), must(client.New(m.Genesis, client.Options{StateDir: state, Now: now}))
		defer c.Close()
		record := func(context.Context) (*mesh.Charters, error) {
			return must(c.Latest(t.Context())).Charters(t.Context())
		}
		defer background(t, func(ctx context.Context) error {
			r.Follow(ctx, m.Genesis, remote.Options{HTTP: http.DefaultClient, RosterHTTP: http.DefaultClient, Now: now}, record)
			return nil
		})()
		eventually(t, goal, func() bool {
			_, listed := r.tenants.find(providers[0].Key)
			return listed
		})
	}
	runRelay("the relay knows the provider")
	for range 3 {
		m.Close(publishtest.Epoch{})
	}
	for _, founder := range auditors[:4] {
		founder.Close()
	}
	runRelay("the relay knows the provider after a restart")
}
