package score

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// releasedParams are the defaults of the first release, apart from the rules.
var releasedParams = mesh.Params{
	AnswerMillis: 5000, MinRuns: 300, PlacementsPerRun: 1800, ContestExtra: 20, BatchProviders: 40_000, CopyEpochs: 24,
	RerunPercent: 10, JobRewardPercent: 20, CheatEpochs: 24, JobMillis: 10_000,
	JobMemoryBytes: 64 << 20, JobInputBytes: 64 << 20, JobOutputBytes: 1 << 20, JobModuleBytes: 8 << 20,
}

// The roots are those that the releases computed. Each commits to all the
// verdicts before it, in which providers drop requests, copies are released,
// auditors go missing, and from two to seven of them say anything at all.
func TestPromise3VerdictsUnderReleasedRulesRecompute(t *testing.T) {
	for rules, want := range map[uint64]string{
		1: "e6d7a7fe5ae6f20cdee64951bd96357f737bca7a37641a5dd5d1a82b1d265904",
		2: "1bf906016482adffa5cebe6006da2f6f0171e78eaaf97fae0e83765f177cd2dd",
		3: "71e0ebfb579e7797de2b7ea78e1b1396585be35b595e2aecffe86542f5b13812",
		4: "088ff25af4fa4821f1e840850df10f8afd477d6a7c72c5d4306354d4a08fc325",
		5: "56e52ff23ae17331b01e7e6eec5987cfa754bf62e0d1631a404b9865c6d29282",
		6: "cd94a9b4d06606088afb298b0d8003494b3c9d529dbd9706d1c4af68115e4026",
	} {
		c := newChainWith(t, func(g *mesh.Genesis) { g.Charter.Params = releasedParams; g.Charter.Params.Rules = rules })
		r := rand.New(rand.NewPCG(rules, 6))
		flaky := func(target batch.Target) bool { return r.IntN(100) >= 4*int(target.Provider) }
		for epoch := range 24 {
			switch epoch {
			case 1:
				c.Change(t, catalog.Draft{Drop: c.heldBy(0)})
			case 3, 9:
				c.Change(t, catalog.Draft{Drop: c.heldBy(mesh.ProviderID(epoch % 4))[:6]})
			}
			liars, missing := []int{2, 0, 2, 4, 7}[epoch%5], []int{0, 0, 3, 5}[epoch%4]
			seq := c.last.Next.Catalog.Seq
			if epoch%3 == 0 {
				seq = c.last.Terms.Catalog.Seq
			}
			honest := c.audit(seq, flaky, everyone[min(liars+missing, len(everyone)):]...)
			c.finish(append(honest, c.lie(r, everyone[:liars]...)...))
		}
		if got := c.last.Root().String(); got != want {
			t.Errorf("under rules %d the last root is %s", rules, got)
		}
	}
}

func firstRules(g *mesh.Genesis) { g.Charter.Params.Rules = 1 }

func TestAReleasedPlacementIsNotHeldAgainstItsProvider(t *testing.T) {
	c := newChainWith(t, firstRules)
	// Providers 0 and 1 each delete half their items. Only provider 0 may.
	gone, released := map[mesh.ItemID]bool{}, []mesh.ItemID{}
	for _, it := range c.items[:20] {
		if p := it.Holders[0].Provider; p <= 1 {
			if gone[it.ID] = true; p == 0 {
				released = append(released, it.ID)
			}
		}
	}
	c.Change(t, catalog.Draft{Drop: released})
	rows := c.finish(c.audit(1, func(target batch.Target) bool { return !gone[target.Item] }, everyone...))
	if !rows[0].Standing.Passes() || rows[0].BadData != 0 || rows[0].Score != unit || !rows[1].Standing.Failed() {
		t.Errorf("the providers have the rows %+v and %+v", rows[0], rows[1])
	}
}

func TestReleasesAreStillExcusedAmidAFloodOfFailures(t *testing.T) {
	items := catalogtest.Items(1000, 100, 1)
	founders := meshtest.New(7)
	firstRules(founders.Genesis)
	m := catalogtest.Found(t, founders, catalogtest.Providers(100), items)
	c := &chain{Mesh: m, tb: t, last: verdict.Origin(m.Genesis)}
	released := map[mesh.ItemID]bool{}
	for _, it := range items[:500] {
		released[it.ID] = true
	}
	c.Change(t, catalog.Draft{Drop: slices.Collect(maps.Keys(released))})
	// Every provider deletes its released half, and the last also the rest.
	rows := c.finish(c.audit(1, func(target batch.Target) bool { return !released[target.Item] && target.Provider != 99 }, everyone...))
	if 99*rows[0].PlannedRuns*9/10 <= 20_000 {
		t.Fatal("there are too few failures to be a flood")
	}
	for p, row := range rows {
		if row.Standing.Passes() != (p != 99) {
			t.Errorf("provider %d has the row %+v", p, row)
		}
	}
}
