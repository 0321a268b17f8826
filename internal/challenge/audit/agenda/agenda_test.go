package agenda

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestRechecksGoOldestFirstWithinAProvidersBudget(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	for _, slot := range []int{2, 0, 1} {
		c.hear(a, c.accuse(slot+1, mesh.Slot(slot), c.claim(batch.Lost, slot*testProviders)))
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
	c := newCourt(t)
	a := c.agenda()
	for liar := 7; liar < 10; liar++ {
		i := liar * testProviders
		c.hear(a, c.accuse(liar, 0, c.claim(batch.Lost, i+3), c.claim(batch.Lost, i+4), c.claim(batch.Lost, i+5), c.claim(batch.Lost, i+6)))
	}
	for range 3 {
		for _, slander := range c.due(a) {
			a.Conclude(slander, Refute)
		}
	}
	for liar := 7; liar < 10; liar++ {
		c.hear(a, c.accuse(liar, 1, c.claim(batch.Lost, liar*testProviders+2)))
	}
	c.hear(a, c.accuse(1, 2, c.claim(batch.Lost, 2)))
	if due := c.due(a); len(due) != 1 || due[0].Accuser != 1 {
		t.Fatalf("due are %+v, want the true one", due)
	}
}

func TestVotesAreCastAgainWhileAClaimStaysOpen(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	c.hear(a, c.accuse(9, 8, c.claim(batch.Lost, 0), c.claim(batch.Lost, 1)))
	due := c.due(a)
	a.Conclude(due[0], Confirm)
	a.Conclude(due[1], Undecided)
	cast := func() []batch.Votes { return slices.Collect(a.Votes(c.plan(), [32]byte{}, 100).All()) }
	first := cast()
	if len(first) != 1 || first[0].Confirmed != 1 || first[0].Refuted != 0 || len(cast()) != 0 {
		t.Fatalf("cast %+v, want one confirmation, once", first)
	}
	c.settle()
	a.Learn(1, c.state, allOwed)
	if again, due := cast(), c.due(a); len(again) != 1 || again[0].Confirmed != 1 || len(due) != 1 || *due[0].Claim != c.claim(batch.Lost, 1) {
		t.Fatalf("after the verdict: cast %+v, due %+v", again, due)
	}
	restarted := c.agenda()
	if restarted.Learn(1, c.state, allOwed); len(c.due(restarted)) != 2 {
		t.Fatal("a restarted auditor does not recheck what the verdict left open")
	}
}

func TestAnothersClaimHoldsASuspicionBackOnlyUntilItComesToNothing(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	a.Suspect(c.claim(batch.Lost, 0), 1)
	c.hear(a, c.accuse(9, 0, c.claim(batch.Lost, 0)))
	a.Conclude(c.due(a)[0], Confirm)
	for range 3 {
		if claims := c.raise(a); len(claims) != 0 {
			t.Fatalf("raised %+v again", claims)
		}
	}
	c.batches = nil // the accuser signed two versions, so its reports count for nothing
	c.settle()
	a.Learn(1, c.state, allOwed)
	if claims := c.raise(a); len(claims) != 1 {
		t.Fatalf("raised %+v, want the suspicion that came to nothing", claims)
	}
}

func TestUncheckedClaimsCannotHoldASuspicionBackForEver(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	a.Suspect(c.claim(batch.Lost, 0), 1)
	c.hear(a, c.accuse(9, 0, c.claim(batch.Lost, 0)))
	if first, second := c.raise(a), c.raise(a); len(first) != 0 || len(second) != 1 {
		t.Fatalf("raised %+v and then %+v, want it after one slot", first, second)
	}
}

func TestRaisingKeepsToTheCapsAndServesSoundProvidersFirst(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	c.SetParams(t, func(p *mesh.Params) { p.MinRuns = 9 * testAuditors })
	for i := range c.items {
		a.Suspect(c.claim(batch.Lost, i), 1)
	}
	raised := make([]int, testProviders)
	for slot := range mesh.Slot(4) {
		claims := a.Raise(c.occasion(testAuditors, slot), 0, func(p mesh.ProviderID) int { return 6 - int(p) })
		if len(claims) > batch.MaxClaims || slot == 0 && (claims[0].Provider != 6 || claims[31].Provider != 3) {
			t.Fatalf("slot %d: raised %+v", slot, claims)
		}
		for _, claim := range claims {
			raised[claim.Provider]++
		}
		c.hear(a, c.accuse(0, slot, claims...))
	}
	if want := []int{10, 10, 10, 10, 10, 10, 10, 0}; !slices.Equal(raised, want) {
		t.Fatalf("raised %v by provider, want %v", raised, want)
	}
}

func TestTheLastTurnIsKeptForTheLastSlotThatCanBeVotedOn(t *testing.T) {
	for auditors, want := range map[int][]mesh.Slot{300: {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 1000: {0, 1, 8}, mesh.MaxAuditors: {8}} {
		c := newCourt(t)
		a := c.agenda()
		c.SetParams(t, func(p *mesh.Params) { p.MinRuns = 9 * testAuditors })
		var filed []mesh.Slot
		raised := 0
		for slot := range mesh.Slot(10) {
			a.Suspect(c.claim(batch.Lost, int(slot)), 1)
			claims := a.Raise(c.occasion(auditors, slot), 0, func(mesh.ProviderID) int { return 0 })
			if raised += len(claims); len(claims) > 0 {
				filed = append(filed, slot)
			}
			if slot == 8 && raised != 9 {
				t.Errorf("%d auditors: %d of 9 suspicions were raised in time for the verdict", auditors, raised)
			}
			a.Hear(c.plan(), rosterOf(auditors), c.accuse(0, slot, claims...))
		}
		if !slices.Equal(filed, want) {
			t.Errorf("%d auditors: filed in slots %v, want %v", auditors, filed, want)
		}
	}
}

func TestFewFileAtFirstAndAllInTimeForTheVerdict(t *testing.T) {
	const auditors = 1000
	c := newCourt(t)
	rec := job.Record{Due: 1}
	for _, tc := range []struct {
		claim batch.Claim
		found mesh.Slot
		want  []int // auditors that have filed, by slot from then
	}{
		{c.claim(batch.Lost, 0), 0, []int{16, 32, 64, 128, 256, 512, auditors}},
		{c.claim(batch.Lost, 0), 5, []int{16, auditors}},
		{batch.Claim{Kind: batch.WrongJob, Provider: 1, Job: &rec}, 0, []int{auditors}},
	} {
		filed := make([]int, len(tc.want))
		for draw := range auditors {
			a, claims := c.agenda(), 0
			a.Suspect(tc.claim, 1)
			for i := range filed {
				claims += len(a.Raise(c.occasion(auditors, tc.found+mesh.Slot(i)), draw, func(mesh.ProviderID) int { return 0 }))
				filed[i] += claims
			}
		}
		if !slices.Equal(filed, tc.want) {
			t.Errorf("kind %d, found in slot %d: %v have filed, want %v", tc.claim.Kind, tc.found, filed, tc.want)
		}
	}
}

func TestVotesThatDoNotFitWaitForTheNextBatch(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	for author := range testProviders {
		c.hear(a, c.accuse(author, 0, c.claim(batch.Lost, author)))
	}
	for _, claim := range c.due(a) {
		a.Conclude(claim, Confirm)
	}
	const room = 2 + 3*11 // a slot's name, and three confirmations
	for _, want := range []int{3, 3, 2, 0} {
		if votes := a.Votes(c.plan(), [32]byte{}, room); votes.Size() > room || len(slices.Collect(votes.All())) != want {
			t.Fatalf("cast %+v in %d bytes, want %d votes", slices.Collect(votes.All()), votes.Size(), want)
		}
	}
}

func TestEveryAccuserHasAnEqualShareOfTheBudget(t *testing.T) {
	c := newCourt(t)
	c.SetParams(t, func(p *mesh.Params) { p.MinRuns = 9 * testAuditors })
	a := c.agenda()
	for accuser := range 4 {
		var claims []batch.Claim
		for i := range []int{32, 32, 32, 3}[accuser] {
			claims = append(claims, c.claim(batch.Lost, 32*accuser+i))
		}
		c.hear(a, c.accuse(accuser, mesh.Slot(accuser), claims...))
	}
	a.BeginSlot(1)
	const reads = 3 * RecheckReads * testAuditors
	counts := make([]int, 4)
	for _, due := range a.Due(c.occasion(testAuditors, 9), Budget{reads, reads, func(mesh.ProviderID) int { return 100 }}) {
		counts[due.Accuser]++
	}
	if want := []int{21, 3, 3, 3}; !slices.Equal(counts, want) { // the oldest gets what six silent accusers leave
		t.Fatalf("rechecks by accuser: %v, want %v", counts, want)
	}
}

func TestAFirstLossGoesBeforeOlderClaimsAboutAProviderKnownToHaveLostSome(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	c.hear(a, c.admit(0, c.items[0]))
	c.hear(a, c.accuse(1, 0, c.claim(batch.Lost, testProviders)))
	c.hear(a, c.accuse(2, 1, c.claim(batch.Lost, 1)))
	a.BeginSlot(1)
	due := a.Due(c.occasion(testAuditors, 9), Budget{100, RecheckReads, func(mesh.ProviderID) int { return 100 }})
	if len(due) != 1 || due[0].Accuser != 2 {
		t.Fatalf("due are %+v", due)
	}
}

func TestRechecksGoInWavesAndAllAreInTimeForTheVerdict(t *testing.T) {
	const auditors = 300
	c := newCourt(t)
	claim := c.accuse(1, 0, c.claim(batch.Lost, 0))
	for heardIn, want := range map[mesh.Slot][]int{1: {135, 135, 209, 209, 250, 250, 300}, 7: {300}} {
		got := make([]int, len(want))
		for seat := range auditors {
			a, handed := c.agenda(), 0
			c.hear(a, claim)
			for i := range got {
				at := c.occasion(auditors, heardIn+mesh.Slot(i))
				at.Seat = seat
				a.BeginSlot(1)
				handed += len(a.Due(at, Budget{1000, 1000, func(mesh.ProviderID) int { return 2 }}))
				got[i] += handed
			}
		}
		// A later wave is drawn afresh, so how many of it are new is a matter of chance.
		if !slices.EqualFunc(got, want, func(got, want int) bool {
			return got == want || want != 135 && want != auditors && max(got-want, want-got) <= 20
		}) {
			t.Errorf("heard in slot %d: %v have rechecked, want %v", heardIn, got, want)
		}
	}
}

func TestALaterWaveIsAsLargeAsTheMissingVotesNeed(t *testing.T) {
	const auditors = 300
	c := newCourt(t)
	claim := c.accuse(1, 0, c.claim(batch.Lost, 0))
	// Of 120 votes 100 are in, and 99 of the other 200 auditors may never vote.
	due := 0
	for seat := range auditors {
		a := c.agenda()
		c.hear(a, claim)
		a.entries[0].tally = tally{epoch: 1, counts: &counts{confirmers: [batch.MaxClaims]uint16{100}}}
		at := c.occasion(auditors, 3)
		at.Seat = seat
		due += len(a.Due(at, Budget{1000, 1000, func(mesh.ProviderID) int { return 2 }}))
	}
	if honest := due * 101 / auditors; honest < 20 || honest > 25 {
		t.Errorf("%d of all seats are due, and so about %d honest ones that have not voted", due, honest)
	}
}

func TestMistakesThatMoreThanFHaveMadeCastNoDoubt(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	c.hear(a, c.accuse(0, 0, c.claim(batch.Lost, 0)))
	made := []int{0, 8, 8, 8, 8, 11, 12, 40}
	for accuser, mistakes := range made {
		for range mistakes {
			a.noteMistake(&entry{Filing: docket.Filing{Origin: batch.Origin{Epoch: 1, Author: mesh.AuditorID(accuser)}}}, &batch.Claim{Kind: batch.Lost})
		}
	}
	a.BeginSlot(1)
	for accuser, mistakes := range made {
		if got := a.doubts(mesh.AuditorID(accuser), 1); got != (mistakes > 8+mistakesForgiven) {
			t.Errorf("doubted after %d mistakes: %v", mistakes, got)
		}
	}
}

func TestRechecksEndOnlyOnceLiarsCannotHaveDecided(t *testing.T) {
	for _, tc := range []struct {
		confirm, refute int
		due, lost       bool
	}{{4, 0, true, false}, {5, 0, false, true}, {4, 3, true, false}, {5, 3, true, true}, {7, 3, false, true}, {3, 4, false, false}, {3, 5, false, false}} {
		c := newCourt(t)
		a, claim := c.agenda(), c.accuse(9, 0, c.claim(batch.Lost, 0))
		c.hear(a, claim)
		for voter := range tc.confirm + tc.refute {
			for slot := range mesh.Slot(2) { // saying it twice counts once
				c.hear(a, c.vote(voter, 1+slot, claim, voter >= tc.refute && tc.confirm > tc.refute || voter < tc.confirm && tc.confirm < tc.refute))
			}
		}
		if due, lost := len(c.due(a)) > 0, a.Lost(c.target(0)); due != tc.due || lost != tc.lost {
			t.Errorf("%+v: due %v, lost %v", tc, due, lost)
		}
	}
}

func rosterOf(auditors int) (roster mesh.Roster) {
	for id := range mesh.AuditorID(auditors) {
		roster = append(roster, mesh.Auditor{ID: id})
	}
	return roster
}

func TestOnlyTheOldestClaimOfACopyIsRecheckedUnlessItStalls(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	for _, accuser := range []int{5, 2, 7} {
		c.hear(a, c.accuse(accuser, 0, c.claim(batch.Lost, 0)))
	}
	var accusers []mesh.AuditorID
	for range stalledSlots + 2 {
		for _, due := range c.due(a) {
			a.Conclude(due, Confirm)
			accusers = append(accusers, due.Accuser)
		}
	}
	if !slices.Equal(accusers, []mesh.AuditorID{2, 5}) {
		t.Fatalf("rechecked the claims of %v", accusers)
	}
}

func TestALostCopyIsNotDrawnWhileItsReleaseTakesForce(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	c.admit(9, c.items[0])
	c.settle()
	a.Learn(1, c.state, allOwed)
	for epoch := mesh.Epoch(2); epoch <= 2+ReleaseEpochs; epoch++ {
		a.Learn(epoch, new(docket.State), func(batch.Target) bool { return false })
		if want := epoch < 2+ReleaseEpochs; a.Lost(c.target(0)) != want || (a.Losses(0) == 1) != want {
			t.Errorf("after verdict %d, %d copies count as lost", epoch, a.Losses(0))
		}
	}
}

func TestAnAuditorClaimsNoMoreThanItsShareCanDecideButForFirstLosses(t *testing.T) {
	c := newCourt(t)
	c.SetParams(t, func(p *mesh.Params) { p.MinRuns = 20 * testAuditors })
	a := c.agenda()
	c.hear(a, c.admit(9, c.items[0]))
	for i := 1; i <= 20; i++ {
		a.Suspect(c.claim(batch.Lost, i*testProviders), 1)
	}
	for slot, want := range []int{9, 0, 1} { // six an epoch, for an epoch and a half
		if slot == 2 {
			a.Suspect(c.claim(batch.Lost, 1), 1)
		}
		at := c.occasion(testAuditors, mesh.Slot(slot))
		at.SilentSlots, at.Reads = 3, 6*RecheckReads*testAuditors/at.Slots
		claims := a.Raise(at, 0, func(mesh.ProviderID) int { return 0 })
		if c.hear(a, c.accuse(0, mesh.Slot(slot), claims...)); len(claims) != want {
			t.Errorf("slot %d: raised %d claims, want %d", slot, len(claims), want)
		}
	}
}
