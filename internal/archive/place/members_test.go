package place

import (
	"net/netip"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func putRecords(f *archivetest.Fixture, edit func(settings.Edits)) {
	var d catalog.Draft
	edits := settings.Edits{}
	check(f.T, f.Begin())
	edit(edits)
	check(f.T, edits.AddTo(&d, f.Version))
	check(f.T, f.Commit(d))
}

func TestOnlyAPersonalInvitationKeepsItsProvidersFromSharingAnItem(t *testing.T) {
	t.Parallel()
	for open, want := range map[bool]int{false: 2, true: 3} {
		f := archivetest.NewFixture(t, 4)
		putRecords(f, func(e settings.Edits) {
			e.PutInvitation(1, settings.Invitation{Open: open, Expires: time.Now()})
			for id := range mesh.ProviderID(3) {
				e.PutMember(id, settings.Member{Invitation: 1})
			}
		})
		ids := f.ImportFiles(4)
		must(Place(t.Context(), f.Archive, 3, f.How))
		f.WantCopies(want, ids...)
	}
}

func TestAProviderThatLeavesIsEmptiedAndGetsNothingEvenAsALastResort(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	putRecords(f, func(e settings.Edits) { e.PutMember(0, settings.Member{Leaving: true}) })
	wantAfter(f, repair(f, calm()), 1, 1, 0, id, 1)
	must(Place(t.Context(), f.Archive, 4, f.How))
	f.WantCopies(3, id)
}

func TestOnlyACapacityThatTheProviderSetMovesItsExcess(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	ids := f.ImportFiles(6)
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.Capacity = 100_000 }))
	if repair(f, calm()); held(f, 0) != 6 {
		t.Fatalf("unasked, it was left %d copies", held(f, 0))
	}
	putRecords(f, func(e settings.Edits) { e.PutMember(0, settings.Member{SetCapacity: true}) })
	if got := repair(f, calm()); held(f, 0) != 2 || got.Copies.Count != 4 {
		t.Errorf("it holds %d copies of 40 kB, after %+v", held(f, 0), got)
	}
	f.WantCopies(1, ids...)
}

func TestARelayedProviderIsInTheNetworkOfItsRequests(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.URL = "http://203.0.113.9:7500" }))
	for _, name := range []string{"p1", "p2"} {
		check(t, f.EditProvider(name, func(p *catalog.Provider) {
			p.URL = relayed.Address{Key: p.Key, Relays: []string{"198.51.100.1:7700"}}.String()
		}))
	}
	putRecords(f, func(e settings.Edits) {
		e.PutMember(1, settings.Member{})
		e.PutNetwork(1, netip.MustParsePrefix("203.0.113.0/24"), must(f.NetworksKey()))
	})
	c := newCopier(f.Archive, f.How)
	check(t, c.refresh(t.Context()))
	if offers := c.pool.offers; offers[1].Network != offers[0].Network || offers[2].Network == "198.51.100.0/24" || len(offers[2].Relays) != 1 {
		t.Errorf("the offers are %+v", offers)
	}
}

func TestAnAnnouncedAbsenceOnlyLengthensThePatienceOfItemsWithTwoGoodCopies(t *testing.T) {
	t.Parallel()
	const week = 7 * 24
	item := catalog.Item{Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}, {Provider: 2}}}
	for name, c := range map[string]struct {
		failed      []uint32
		ended, lost bool
		missing     int
	}{
		"within the absence":    {failed: []uint32{week, 0, 0}},
		"after it":              {failed: []uint32{9, 0, 0}, ended: true, missing: 1},
		"beyond the limit":      {failed: []uint32{week + 1, 0, 0}, missing: 1},
		"with one good copy":    {failed: []uint32{9, 9, 0}, missing: 2},
		"when the copy is lost": {failed: []uint32{9, 0, 0}, lost: true, missing: 1},
	} {
		h := archivetest.NewHealth(c.failed...)
		h.Away = health.Away{Until: map[mesh.ProviderID]mesh.Epoch{0: h.Epoch}, Longest: week * time.Hour}
		h.Lost[health.Placed{}] = c.lost
		if c.ended {
			h.Epoch++
		}
		if got := h.Assess(item, health.Policy{Copies: 3}).Missing; got != c.missing {
			t.Errorf("%s, the item lacks %d copies, want %d", name, got, c.missing)
		}
	}
}

func TestACopyThatMayStayAfterAllGoesToNoOtherMachineOfItsOwner(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	putRecords(f, func(e settings.Edits) {
		for p := range mesh.ProviderID(3) {
			e.PutMember(p, settings.Member{Invitation: 1, Leaving: p == 0})
		}
	})
	wantAfter(f, repair(f, calm()), 1, 1, 0, id, 3)
}

func TestAProviderThatAMoveEmptiedTakesALeaversCopiesIfNoOtherCan(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	wantAfter(f, move(f, "p0", f.How), 1, 1, 0, id, 1)
	putRecords(f, func(e settings.Edits) { e.PutMember(1, settings.Member{Leaving: true}) })
	got := repair(f, archivetest.NewHealth(0, 0))
	left := held(f, 1)
	if left > 0 {
		wantAfter(f, move(f, "p1", f.How), 1, 1, 0, id, 0)
	}
	if left > 0 {
		t.Errorf("the leaver keeps %d copies, and repair reports %d failures", left, got.Failed.Count)
	}
}
