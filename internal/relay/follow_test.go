package relay

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	planning "github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func newServedMesh(t *testing.T, providers []catalog.Provider, items ...catalog.Item) *publishtest.Mesh {
	founders := meshtest.New(4)
	founders.Genesis.Charter.Params.MinRuns = 8
	var m *publishtest.Mesh
	for i := range founders.Genesis.Charter.Roster {
		auditor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { m.Handler().ServeHTTP(w, r) }))
		t.Cleanup(auditor.Close)
		founders.Genesis.Charter.Roster[i].URL = auditor.URL
	}
	m = publishtest.New(t, catalogtest.Found(t, founders, providers, items))
	return m
}

// A provider gets a copy, gives it up and is retired, with or without a verdict before each step.
func TestARelayKeepsARetiredProviderWhileItIsChallenged(t *testing.T) {
	for pauses := range 8 {
		providers := catalogtest.WithJobs(catalogtest.Providers(2))
		without := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}}}
		with := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
		m := newServedMesh(t, providers, without)
		leaver := providers[1]
		leaver.Retired = true

		options := remote.Options{HTTP: http.DefaultClient, RosterHTTP: http.DefaultClient, Now: func() time.Time {
			return m.Genesis.Schedule.Cutoff(m.Published.Latest().Epoch).Add(time.Second)
		}}
		forwards := func(f *follower) bool {
			must(0, f.readVerdict(t.Context()))
			must(0, f.pending.Read(t.Context(), f.auditors, func(mesh.ItemID) {}))
			return f.keys[leaver.Key]
		}
		m.Close(publishtest.Epoch{})
		running := newFollower(m.Genesis, options)
		epochs := func(n int) {
			for range n {
				kept, keptAfterRestart := forwards(running), forwards(newFollower(m.Genesis, options))
				m.Close(publishtest.Epoch{})
				if must(m.Last.ProviderRows())[1].Runs > 0 && (!kept || !keptAfterRestart) {
					t.Fatalf("pauses %03b: epoch %d challenged the provider; a relay forwards: %v, and after a restart: %v", pauses, m.Last.Epoch, kept, keptAfterRestart)
				}
			}
		}
		for i, step := range []catalog.Draft{{Items: catalog.Sorted(with)}, {Items: catalog.Sorted(without)}, {Providers: []catalog.Provider{leaver}}} {
			epochs(pauses >> i & 1)
			m.Change(t, step)
		}
		if epochs(3); forwards(running) {
			t.Errorf("pauses %03b: the relay still forwards after an epoch in which the retirement was in force", pauses)
		}
	}
}

func TestARelayKnowsProvidersThatAKeyListedWhichWasRetiredBeforeTheFounding(t *testing.T) {
	providers := catalogtest.WithJobs(catalogtest.Providers(2))
	m := newServedMesh(t, providers[:1], catalog.Item{ID: mesh.ItemID{1}, Size: 1})
	next, charter, anew := meshtest.Key("next"), *m.Genesis.Charter, *m.Genesis
	charter.Archive = next.Public().Sign
	m.Change(t, catalog.Draft{Charter: &charter})
	m.Archive, anew.Charter, anew.Catalog = next, &charter, m.Version.Ref()
	m.Change(t, catalog.Draft{Providers: providers[1:]})

	f := newFollower(&anew, remote.Options{HTTP: http.DefaultClient, RosterHTTP: http.DefaultClient, Now: time.Now})
	if err := f.pending.Read(t.Context(), f.auditors, func(mesh.ItemID) {}); err != nil || !f.keys[providers[0].Key] || !f.keys[providers[1].Key] {
		t.Errorf("before the first verdict it knows %d of 2 providers: %v", len(f.keys), err)
	}
}

// Auditors keep to one version of the catalog for a whole epoch. If the verdict that adopts a retirement is three
// epochs late, they still challenge the leaver after verdicts have come by whose terms it is retired.
func TestARelayKeepsARetiredProviderThatAuditorsChallengeBecauseVerdictsWereLate(t *testing.T) {
	for name, silent := range map[string][]mesh.AuditorID{"auditors went on": nil, "auditors were down": {1, 2, 3}} {
		providers := catalogtest.WithJobs(catalogtest.Providers(2))
		m := newServedMesh(t, providers, catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}})
		options := remote.Options{HTTP: http.DefaultClient, RosterHTTP: http.DefaultClient, Now: func() time.Time {
			return m.Genesis.Schedule.Cutoff(m.Published.Latest().Epoch).Add(time.Second)
		}}
		leaver, old := providers[1], m.Version
		forwards := func(f *follower) bool {
			must(0, f.readVerdict(t.Context()))
			must(0, f.pending.Read(t.Context(), f.auditors, func(mesh.ItemID) {}))
			return f.keys[leaver.Key]
		}
		m.Close(publishtest.Epoch{})
		running := newFollower(m.Genesis, options)
		leaver.Retired = true
		m.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}}})})
		m.Change(t, catalog.Draft{Providers: []catalog.Provider{leaver}})

		passed := slices.Repeat([]batch.Result{batch.Passed}, must(planning.NewPlan(old, 2)).Runs())
		for range 3 {
			m.Close(publishtest.Epoch{
				Silent:  silent,
				Results: func(mesh.AuditorID, mesh.Slot, int) []batch.Result { return passed },
				Edit:    func(h *batch.Header, _ *batch.Body) { h.Catalog = old.Ref().Seq },
			})
		}
		if row := must(m.Last.ProviderRows())[1]; m.Last.Terms.Catalog != m.Version.Ref() || row.Standing != verdict.Retired || (row.Share > 0) != (silent == nil) {
			t.Fatalf("%s: under %v the leaver's row is %+v", name, m.Last.Terms.Catalog, row)
		}
		if kept, keptAfterRestart := forwards(running), forwards(newFollower(m.Genesis, options)); !kept || !keptAfterRestart {
			t.Errorf("%s: a relay forwards: %v, and after a restart: %v", name, kept, keptAfterRestart)
		}
		if m.Close(publishtest.Epoch{}); forwards(running) {
			t.Errorf("%s: the relay still forwards after an epoch that was audited without the leaver", name)
		}
	}
}
