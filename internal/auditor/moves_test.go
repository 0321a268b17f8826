package auditor

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Verdict 3 adopts a provider's new address, and comes near the end of epoch 8.
func TestAProviderThatMovesIsTriedAtBothAddressesUntilItsNoticeEnds(t *testing.T) {
	m := catalogtest.New(t, 4, catalogtest.Providers(2), catalogtest.Items(10, 2, 1))
	old, provider := m.Version, m.Version.Providers()[1]
	provider.URL = "http://new.invalid"
	adopted := m.Change(t, catalog.Draft{Providers: []catalog.Provider{provider}})
	now := m.Genesis.Schedule.Start(9).Add(-m.Genesis.Schedule.SlotLength())
	for name, restarted := range map[string]bool{"running": false, "restarted": true} {
		n := newNode(Config{Genesis: m.Genesis}, Seams{Now: func() time.Time { return now }}, nil)
		n.catalog = m.Store
		h := origin(m.Genesis)
		h.table.Epoch, h.table.Readable, h.table.After.Catalog = 3, []mesh.CatalogRef{old.Ref()}, adopted.Ref()
		if !restarted {
			n.latest.Store(origin(m.Genesis))
		}
		n.noteMoves(h)
		n.latest.Store(h)
		for e, want := range map[mesh.Epoch]int{8: 2, 9: 2, 10: 0} {
			if got := n.listings(e, 1); len(got) != want || want > 0 && (got[0].URL != provider.URL || got[1].URL != old.Providers()[1].URL) {
				t.Errorf("%s: in epoch %d it is tried at %+v", name, e, got)
			}
		}
		if got := n.listings(8, 0); got != nil {
			t.Errorf("%s: a provider that stays is tried at %+v", name, got)
		}
	}
}
