package auditor

import (
	"fmt"
	"slices"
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
		both := []string{provider.URL, old.Providers()[1].URL}
		for e, want := range map[mesh.Epoch][]string{8: both, 9: both, 10: both[:1]} {
			if got := urls(n.listings(e, 1)); !slices.Equal(got, want) {
				t.Errorf("%s: in epoch %d it is tried at %+v", name, e, got)
			}
		}
		if got := n.listings(8, 0); got != nil {
			t.Errorf("%s: a provider that stays is tried at %+v", name, got)
		}
	}
}

func urls(listed []catalog.Provider) (all []string) {
	for _, p := range listed {
		all = append(all, p.URL)
	}
	return all
}

// mover is a node whose verdicts come when a test says, in a mesh of two providers.
type mover struct {
	*node
	*catalogtest.Mesh
	t    *testing.T
	wall time.Time
}

func newMover(t *testing.T) *mover {
	m := &mover{Mesh: catalogtest.New(t, 4, catalogtest.Providers(2), catalogtest.Items(10, 2, 1)), t: t}
	m.node = newNode(Config{Genesis: m.Genesis}, Seams{Now: func() time.Time { return m.wall }}, nil)
	m.catalog = m.Store
	m.latest.Store(origin(m.Genesis))
	return m
}

// edit signs a change to one provider.
func (m *mover) edit(p mesh.ProviderID, notBefore mesh.Epoch, edit func(*catalog.Provider)) {
	provider := must(m.Store.Latest()).Providers()[p]
	edit(&provider)
	m.Change(m.t, catalog.Draft{Providers: []catalog.Provider{provider}, NotBefore: notBefore})
}

// adopt has the next verdict adopt every change, early in the given epoch.
func (m *mover) adopt(during mesh.Epoch) {
	last, h := m.latest.Load().table, origin(m.Genesis)
	readable := slices.Compact(append(slices.Clone(last.Readable), last.Next.Catalog))
	h.table.Epoch, h.table.Readable = last.Epoch+1, readable[max(0, len(readable)-3):]
	h.table.Next.Catalog, h.table.After.Catalog = last.After.Catalog, m.Store.Head()
	m.wall = m.schedule.Start(during).Add(m.schedule.SlotLength())
	m.noteMoves(h)
	m.latest.Store(h)
}

func (m *mover) triesAt(e mesh.Epoch, want ...string) {
	m.t.Helper()
	if got := urls(m.listings(e, 1)); !slices.Equal(got, want) {
		m.t.Errorf("in epoch %d it is tried at %q, want %q", e, got, want)
	}
}

const oldURL, newURL = "http://provider-1.invalid", "http://new.invalid"

func TestOtherChangesDoNotKeepAnOldAddressOpen(t *testing.T) {
	m := newMover(t)
	m.edit(1, 0, func(p *catalog.Provider) { p.URL = newURL })
	m.adopt(2)
	m.triesAt(2, newURL, oldURL)
	for e := mesh.Epoch(3); e <= 5; e++ {
		m.edit(0, 0, func(p *catalog.Provider) { p.Payee = fmt.Sprint("account ", e) })
		m.adopt(e)
		m.triesAt(e, newURL)
	}
}

// Six late verdicts come at once, and each adopts a change.
func TestOtherChangesDoNotCloseAnOldAddressEarly(t *testing.T) {
	m := newMover(t)
	m.edit(1, 0, func(p *catalog.Provider) { p.URL = newURL })
	for i := range 6 {
		m.adopt(7)
		m.edit(0, 0, func(p *catalog.Provider) { p.Payee = fmt.Sprint("account ", i) })
	}
	m.triesAt(7, newURL, oldURL)
}

func TestAnAddressThatIsNotYetAdoptedIsTriedOnlyWhileVerdictsAreLate(t *testing.T) {
	m := newMover(t)
	m.adopt(2)
	m.triesAt(5)
	m.edit(1, 5, func(p *catalog.Provider) { p.URL = newURL })
	m.triesAt(3) // the last verdict has settled its version
	m.triesAt(4) // the change is not due
	m.triesAt(5, newURL, oldURL)
}
