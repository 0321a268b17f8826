package upgrade

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

func TestTheUpgradeWaitsUntilNoProviderHasAPrivateName(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	listed := m.Version.Providers()[0]
	list := func(url string) { // as an earlier release would
		p := listed
		p.URL, m.Upgrading = url, true
		must(0, m.Commit(catalog.Draft{Providers: []catalog.Provider{p}}))
		m.Upgrading = false
	}
	list("http://nas.invalid:7500")
	m.refuses(Options{}, `"p0"`, "private name", "edit-provider")
	list(listed.URL)
	m.wantUpgraded(m.upgrade(Options{}))
}
