package upgrade

import (
	"errors"
	"testing"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

func TestAMeshOnRules7WaitsOnlyForItsAuditorsAndItsServiceAndKeepsItsKeys(t *testing.T) {
	m := &oldMesh{Fixture: archivetest.NewFixture(t, 5)}
	keepers, records := archivetest.NewKeepers(t, 4)
	m.keepers = keepers
	must(0, m.Update(records...))
	d := catalog.Draft{Charter: new(*m.Version.Charter())}
	d.Charter.Params.Rules = 7
	must(0, m.Sign(d))
	archivetest.FoundMesh(t, m.Archive)
	for i, k := range keepers {
		must(0, k.Bind(m.Genesis))
		m.knows(i, rules.Newest)
	}
	for _, h := range m.Hosts {
		h.Down.Store(true)
	}
	m.knows(2, 7)
	m.refuses(Options{}, records[2].Name+earlierRelease)

	m.knows(2, rules.Newest)
	earlier := flock.New(m.Path("service.lock"))
	must(0, earlier.RLock())
	m.refuses(Options{}, "the service of an earlier release")

	must(0, earlier.Close())
	want := *m.Version.Charter()
	want.Params.Rules = rules.Newest
	_, err := Run(t.Context(), m.Archive, Options{Fetcher: m.How.Fetcher, ShowPhrase: func(keys.Phrase) error { return errors.New("a new phrase was made") }})
	if m.wantUpgraded(err); m.Version.CharterHash() != want.Hash() {
		t.Errorf("the charter is %+v, want %+v", m.Version.Charter(), want)
	}
}
