package docket

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// due begins a slot. With 10 auditors and 10 slots, a provider's budget is one recheck.
func (c *court) due(a *Agenda) []Case {
	a.BeginSlot(c.epoch)
	return a.Due(c.plan(), testAuditors, 10, 1000, func(mesh.ProviderID) bool { return false })
}

func (c *court) occasion(auditors int, slot mesh.Slot, draw int) Occasion {
	return Occasion{batch.Origin{Epoch: c.epoch, Slot: slot}, auditors, 10, draw}
}

func (c *court) raise(a *Agenda) []batch.Claim {
	return a.Raise(c.plan(), c.occasion(testAuditors, 0, 0), func(mesh.ProviderID) int { return 0 })
}

func TestRechecksGoOldestFirstWithinAProvidersBudget(t *testing.T) {
	c, a := newCourt(t), NewAgenda()
	for _, slot := range []int{2, 0, 1} {
		a.Hear(c.plan(), testAuditors, c.accuse(slot+1, mesh.Slot(slot), c.claim(batch.Lost, slot*testProviders)))
	}
	for slot := range 3 {
		due := c.due(a)
		if len(due) != 1 || *due[0].Claim != c.claim(batch.Lost, slot*testProviders) {
			t.Fatalf("slot %d: due are %+v", slot, due)
		}
		a.Conclude(due[0], Confirm)
	}
	if due := c.due(a); len(due) != 0 {
		t.Fatalf("decided claims are due again: %+v", due)
	}
}

func TestAFloodFromRefutedAccusersDelaysNoTrueClaim(t *testing.T) {
	c, a := newCourt(t), NewAgenda()
	for liar := 7; liar < 10; liar++ {
		a.Hear(c.plan(), testAuditors, c.accuse(liar, 0, c.claim(batch.Lost, liar)))
	}
	for _, slander := range c.due(a) {
		a.Conclude(slander, Refute)
	}
	for liar := 7; liar < 10; liar++ {
		a.Hear(c.plan(), testAuditors, c.accuse(liar, 1, c.claim(batch.Lost, liar*testProviders+2)))
	}
	a.Hear(c.plan(), testAuditors, c.accuse(1, 2, c.claim(batch.Lost, 2)))
	if due := c.due(a); len(due) != 2 || due[1].Accuser != 1 {
		t.Fatalf("due are %+v, want one liar's and the true one", due)
	}
}

func TestVotesAreCastAgainWhileAClaimStaysOpen(t *testing.T) {
	c, a := newCourt(t), NewAgenda()
	a.Hear(c.plan(), testAuditors, c.accuse(9, 8, c.claim(batch.Lost, 0), c.claim(batch.Lost, 1)))
	due := c.due(a)
	a.Conclude(due[0], Confirm)
	a.Conclude(due[1], Undecided)
	cast := func() []batch.Votes { return slices.Collect(a.Votes(c.epoch, [32]byte{}, 100).All()) }
	first := cast()
	if len(first) != 1 || first[0].Confirmed != 1 || first[0].Refuted != 0 || len(cast()) != 0 {
		t.Fatalf("cast %+v, want one confirmation, once", first)
	}
	c.settle()
	a.Learn(1, c.state)
	if again, due := cast(), c.due(a); !slices.Equal(again, first) || len(due) != 1 || *due[0].Claim != c.claim(batch.Lost, 1) {
		t.Fatalf("after the verdict: cast %+v, due %+v", again, due)
	}
	restarted := NewAgenda()
	if restarted.Learn(1, c.state); len(c.due(restarted)) != 2 {
		t.Fatal("a restarted auditor does not recheck what the verdict left open")
	}
}

func TestAnothersClaimHoldsASuspicionBackOnlyUntilItComesToNothing(t *testing.T) {
	c, a := newCourt(t), NewAgenda()
	a.Suspect(c.claim(batch.Lost, 0), 1)
	a.Hear(c.plan(), testAuditors, c.accuse(9, 0, c.claim(batch.Lost, 0)))
	a.Conclude(c.due(a)[0], Confirm)
	for range 3 {
		if claims := c.raise(a); len(claims) != 0 {
			t.Fatalf("raised %+v again", claims)
		}
	}
	c.batches = nil // the accuser signed two versions, so its reports count for nothing
	c.settle()
	a.Learn(1, c.state)
	if claims := c.raise(a); len(claims) != 1 {
		t.Fatalf("raised %+v, want the suspicion that came to nothing", claims)
	}
}

func TestUncheckedClaimsCannotHoldASuspicionBackForEver(t *testing.T) {
	c, a := newCourt(t), NewAgenda()
	a.Suspect(c.claim(batch.Lost, 0), 1)
	a.Hear(c.plan(), testAuditors, c.accuse(9, 0, c.claim(batch.Lost, 0)))
	if first, second := c.raise(a), c.raise(a); len(first) != 0 || len(second) != 1 {
		t.Fatalf("raised %+v and then %+v, want it after one slot", first, second)
	}
}

func TestRaisingKeepsToTheCapsAndServesSoundProvidersFirst(t *testing.T) {
	c, a := newCourt(t), NewAgenda()
	c.SetParams(t, func(p *mesh.Params) { p.MinRuns = 9 * testAuditors })
	for i := range c.items {
		a.Suspect(c.claim(batch.Lost, i), 1)
	}
	raised := make([]int, testProviders)
	for slot := range mesh.Slot(4) {
		claims := a.Raise(c.plan(), c.occasion(testAuditors, slot, 0), func(p mesh.ProviderID) int { return 6 - int(p) })
		if len(claims) > batch.MaxClaims || slot == 0 && (claims[0].Provider != 6 || claims[31].Provider != 3) {
			t.Fatalf("slot %d: raised %+v", slot, claims)
		}
		for _, claim := range claims {
			raised[claim.Provider]++
		}
		a.Hear(c.plan(), testAuditors, c.accuse(0, slot, claims...))
	}
	if want := []int{10, 10, 10, 10, 10, 10, 10, 0}; !slices.Equal(raised, want) {
		t.Fatalf("raised %v by provider, want %v", raised, want)
	}
}

func TestTheLastTurnIsKeptForTheLastSlotThatCanBeVotedOn(t *testing.T) {
	for auditors, want := range map[int][]mesh.Slot{300: {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 1000: {0, 1, 8}, mesh.MaxAuditors: {8}} {
		c, a := newCourt(t), NewAgenda()
		c.SetParams(t, func(p *mesh.Params) { p.MinRuns = 9 * testAuditors })
		var filed []mesh.Slot
		raised := 0
		for slot := range mesh.Slot(10) {
			a.Suspect(c.claim(batch.Lost, int(slot)), 1)
			claims := a.Raise(c.plan(), c.occasion(auditors, slot, 0), func(mesh.ProviderID) int { return 0 })
			if raised += len(claims); len(claims) > 0 {
				filed = append(filed, slot)
			}
			if slot == 8 && raised != 9 {
				t.Errorf("%d auditors: %d of 9 suspicions were raised in time for the verdict", auditors, raised)
			}
			a.Hear(c.plan(), auditors, c.accuse(0, slot, claims...))
		}
		if !slices.Equal(filed, want) {
			t.Errorf("%d auditors: filed in slots %v, want %v", auditors, filed, want)
		}
	}
}

func TestFewFileAtFirstAndAllInTimeForTheVerdict(t *testing.T) {
	const auditors = 1000
	c := newCourt(t)
	rec := c.record(1, "a")
	for _, tc := range []struct {
		claim batch.Claim
		found mesh.Slot
		want  []int // auditors that have filed, by slot from then
	}{
		{c.claim(batch.Lost, 0), 0, []int{16, 32, 64, 128, 256, 512, auditors}},
		{c.claim(batch.Lost, 0), 5, []int{16, 32, auditors}},
		{batch.Claim{Kind: batch.WrongJob, Provider: 1, Job: &rec}, 0, []int{auditors}},
	} {
		plan, filed := c.plan(), make([]int, len(tc.want))
		for draw := range auditors {
			a, claims := NewAgenda(), 0
			a.Suspect(tc.claim, 1)
			for i := range filed {
				claims += len(a.Raise(plan, c.occasion(auditors, tc.found+mesh.Slot(i), draw), func(mesh.ProviderID) int { return 0 }))
				filed[i] += claims
			}
		}
		if !slices.Equal(filed, tc.want) {
			t.Errorf("kind %d, found in slot %d: %v have filed, want %v", tc.claim.Kind, tc.found, filed, tc.want)
		}
	}
}

func TestVotesThatDoNotFitWaitForTheNextBatch(t *testing.T) {
	c, a := newCourt(t), NewAgenda()
	for author := range testProviders {
		a.Hear(c.plan(), testAuditors, c.accuse(author, 0, c.claim(batch.Lost, author)))
	}
	for _, claim := range c.due(a) {
		a.Conclude(claim, Confirm)
	}
	const room = 2 + 3*13 // a slot's name, and three confirmations
	for _, want := range []int{3, 3, 2, 0} {
		if votes := a.Votes(1, [32]byte{}, room); votes.Size() > room || len(slices.Collect(votes.All())) != want {
			t.Fatalf("cast %+v in %d bytes, want %d votes", slices.Collect(votes.All()), votes.Size(), want)
		}
	}
}
