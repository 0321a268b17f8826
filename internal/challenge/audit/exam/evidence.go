package exam

import (
	"math"
	"sort"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// falseMarkOdds is the chance that a false claim may have of standing, when f
	// liars confirm it and its provider drops requests at the worst rate.
	falseMarkOdds = 1e-4
	// falseClaimOdds is the chance that a follow-up may have of claiming an intact
	// copy. Each such claim costs over f rechecks, and counts against its accuser.
	falseClaimOdds = 1e-2
	// manyAuditors is the least roster on which one refusal can always confirm a loss.
	manyAuditors = 100
)

// A standard is how much evidence shows that a copy is lost.
type standard struct {
	// odds is the most that luck may be.
	odds float64
	// refusals and silences are the fewest failures, whatever the provider's
	// conduct has been: it may have changed just now.
	refusals, silences int
	patient            bool // a last silence lasts for longPatience
	// unaided means that the test's own controls must meet it too, without the provider's earlier conduct.
	unaided bool
	// claim means that the result is only a claim, which others will test.
	claim bool
}

// metBy reports whether so many failures of one range in a row, of which the last
// had that outcome, meet the standard beside the provider's other reads.
func (s standard) metBy(failures int, last mesh.Outcome, others sample) bool {
	least := s.refusals
	if last == mesh.NoAnswer {
		least = s.silences
	}
	return failures >= least && luck(failures, others) <= s.odds
}

// A sample is how many reads of a provider were served, and how many failed by chance.
type sample struct{ served, failed float64 }

// luck returns the chance that so many reads of an intact copy fail in a row, at a
// provider that has served and failed so many others. It is the mean of
// rate^failures over the rates that fit those reads, from Jeffreys' prior.
func luck(failures int, others sample) float64 {
	chance := 1.0
	for i := range failures {
		chance *= (others.failed + float64(i) + 0.5) / (others.served + others.failed + float64(i) + 1)
	}
	return chance
}

// falseMark returns the chance that a false claim of loss can be made to stand, if
// each honest recheck confirms it with that chance and otherwise refutes it.
// All f liars confirm, and rechecks stop when it suits them. So it stands if the few
// honest confirmations that they lack come before f+1 refutations.
func falseMark(auditors int, unlucky float64) (chance float64) {
	f := mesh.Faulty(auditors)
	lacking := docket.DecisiveVotes(auditors) - f
	term := math.Pow(unlucky, float64(lacking))
	for refuted := 0; refuted <= f; refuted++ {
		chance += term
		term *= (1 - unlucky) * float64(lacking+refuted) / float64(refuted+1)
	}
	return chance
}

// recheckOdds returns the most luck that a recheck may rest on, on a roster of that
// many: 0.6% for 4, 0.7% for 31 and 7% for 300.
func recheckOdds(auditors int) float64 {
	const steps = 1e6
	return float64(sort.Search(steps, func(i int) bool { return falseMark(auditors, float64(i+1)/steps) > falseMarkOdds })) / steps
}

// toClaim is what an auditor must see before it makes a claim.
var toClaim = standard{odds: falseClaimOdds, refusals: 1, silences: 3, claim: true}

// toClaimInHaste fits in the slot of the first silence, at a provider with one run.
var toClaimInHaste = standard{odds: falseClaimOdds, refusals: 1, silences: 2, claim: true}

// thorough reports whether so few rechecks decide a claim that each should make
// more reads, and the cap on p's load has room for them. A slot has that for one claim in two runs.
func (x *Examiner) thorough(p mesh.ProviderID) bool {
	runs := x.now.Plan.RunsOf(p)
	crowded := x.Agenda.Losses(p) > 0 && x.Agenda.Pending(p) > runs/2
	return x.auditors() < manyAuditors && runs > 1 && !crowded
}

// toConfirm returns what a recheck must see. One silence is never enough, since
// a provider with a clean record may just have begun to drop requests.
func (x *Examiner) toConfirm(p mesh.ProviderID) standard {
	s := standard{odds: x.odds, refusals: 1, silences: 2, patient: true}
	if x.thorough(p) {
		s.refusals, s.silences = 2, 3
	}
	return s
}
