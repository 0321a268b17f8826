package place

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAProviderThatAsksToLeaveDuringAPlaceGetsNoMoreCopies(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(6)
	must(Place(t.Context(), f.Archive, 1, beside(f, func(other *archive.Archive) {
		var d catalog.Draft
		edits := settings.Edits{}
		edits.PutMember(0, settings.Member{Leaving: true})
		check(t, errors.Join(other.Begin(), edits.AddTo(&d, other.Version)))
		check(t, other.Commit(d))
	})))
	sent := 0
	for _, id := range ids {
		if _, err := os.Stat(f.CopyPath(0, id)); err == nil {
			sent++
		}
	}
	if f.WantCopies(1, ids...); sent != 1 || held(f, 0) > 0 {
		t.Errorf("the leaver was sent %d copies, and is listed for %d", sent, held(f, 0))
	}
}

func TestAProviderThatGaveUpOneItemTakesALeaversCopies(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(2)
	must(Place(t.Context(), f.Archive, 1, only(f.How, 1)))
	must(Move(t.Context(), f.Archive, "p1", ids[:1], 0, f.How))
	putRecords(f, func(e settings.Edits) { e.PutMember(0, settings.Member{Leaving: true}) })
	wantAfter(f, repair(f, calm()), 1, 1, 0, ids[0], 1)
}

func TestWithNoNumberOfCopiesAnItemIsJudgedByThoseThatItLists(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	one, three := []catalog.Holder{{Provider: 2}}, []catalog.Holder{{Provider: 0}, {Provider: 1}, {Provider: 2}}
	items := []catalog.Item{{ID: mesh.ItemID{1}, Size: 9, Holders: one}, {ID: mesh.ItemID{2}, Size: 9, Holders: one}, {ID: mesh.ItemID{3}, Size: 9, Holders: three}}
	check(t, errors.Join(f.Begin(), f.Commit(catalog.Draft{Items: catalog.Sorted(items...)})))
	policy := must(PolicyToJudge(f.Archive, health.Policy{}))
	if needs := must(health.RepairList(f.Version, archivetest.NewHealth(9, 9, 0), policy)); len(needs) != 1 || needs[0].Missing != 2 {
		t.Errorf("the repair list is %+v", needs)
	}
}

func TestAnOutageOfTheResolverIsNotCached(t *testing.T) {
	t.Parallel()
	f, down := archivetest.NewFixture(t, 0), false
	f.How.Lookup = func(context.Context, string) ([]netip.Addr, error) {
		if down {
			return nil, &net.DNSError{Err: "connection refused"}
		}
		return []netip.Addr{netip.MustParseAddr("127.0.1.1")}, nil
	}
	var providers []catalog.Provider
	for i := range lookupsAtOnce + 1 {
		providers = append(providers, catalog.Provider{URL: fmt.Sprintf("http://home%d.invalid", i)})
	}
	for i, want := range []string{"home1.invalid", "127.0.1.0/24", "127.0.1.0/24"} {
		c := newCopier(f.Archive, f.How)
		down, c.networks.looksUpAll = i != 1, i == 2
		if c.networks.find(t.Context(), providers); c.networks.byHost["home1.invalid"] != want {
			t.Errorf("command %d finds the network %q", i, c.networks.byHost["home1.invalid"])
		}
	}
}
