package score_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func claimsOfLoss(items []catalog.Item) (claims []batch.Claim) {
	for _, item := range items {
		claims = append(claims, batch.Claim{Kind: batch.Lost, Item: item.ID, Chunks: 1})
	}
	return claims
}

func TestAllCopiesAreSuspectWhileVotesDoNotKeepUpWithTheLosses(t *testing.T) {
	type epoch struct {
		confirmed, open int
		dead            bool
		since           mesh.Epoch // that the verdict must give
	}
	for name, tc := range map[string]struct {
		copies int
		epochs []epoch
	}{
		"claims alone":           {200, []epoch{{open: 32}, {open: 32}, {open: 32}}},
		"a few losses":           {200, []epoch{{confirmed: 7, open: 20}, {open: 20}, {open: 20}, {confirmed: 7, open: 20}}},
		"all are marked":         {200, []epoch{{confirmed: 30}, {}}},
		"a few of many copies":   {5000, []epoch{{confirmed: 19, open: 1}, {confirmed: 1, open: 1, since: 2}}},
		"a claim expires":        {200, []epoch{{confirmed: 4, open: 1}, {confirmed: 4, since: 2}, {confirmed: 1, since: 2}, {}}},
		"the provider goes down": {200, []epoch{{confirmed: 8, open: 1, since: 1}, {dead: true, since: 1}, {dead: true, since: 1}, {dead: true, since: 1}, {}}},
		"liars go on claiming":   {200, []epoch{{confirmed: 8, open: 1, since: 1}, {open: 9, since: 1}, {open: 9, since: 1}, {open: 9}}},
	} {
		items := catalogtest.Items(tc.copies, 1, 1)
		m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(1), items))
		for _, e := range tc.epochs {
			played := publishtest.Epoch{Confirmed: claimsOfLoss(items[:e.confirmed]), Open: claimsOfLoss(items[e.confirmed:][:e.open])}
			items = items[e.confirmed+e.open:]
			if e.dead {
				played.Outcome = func(mesh.AuditorID, mesh.Slot, batch.Target) mesh.Outcome { return mesh.NoAnswer }
			}
			m.Close(played)
			large, err := verdict.FindLargeLosses(m.Last, verdict.AllLargeLosses)
			if err != nil || large[0] != e.since {
				t.Errorf("%s: verdict %d has the large losses %v, %v; want one since %d", name, m.Last.Epoch, large, err, e.since)
			}
			if row, err := verdict.FindProvider(m.Last, 0); err != nil || (int(row.Suspect+row.Lost) == tc.copies) != (e.since != 0) {
				t.Errorf("%s: verdict %d has the row %+v, %v", name, m.Last.Epoch, row, err)
			}
			if rows, claimed := m.Last.Section(verdict.Placements).Len(), tc.copies-len(items); rows > claimed {
				t.Errorf("%s: verdict %d has rows for %d copies, and %d were claimed", name, m.Last.Epoch, rows, claimed)
			}
		}
	}
}
