package grade

import (
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxViolations bounds how many breaches of one promise a report spells out.
const maxViolations = 10

// refusalLine is the percentage of ordinary reads that no provider may refuse for two epochs.
const refusalLine = 15

// Violation is one breach of a promise, numbered as in docs/guarantees.md.
type Violation struct {
	Promise int    `json:"promise"`
	What    string `json:"what"`
}

type grader struct {
	*history
	report   *Report
	breaches map[int]int
}

func (g *grader) broke(promise int, format string, args ...any) {
	if g.breaches[promise]++; g.breaches[promise] <= maxViolations {
		g.report.Violations = append(g.report.Violations, Violation{promise, fmt.Sprintf(format, args...)})
	}
	g.report.PromisesBroken = len(g.breaches)
}

// oneRoot checks that all honest parties that saw an epoch's root saw the same.
func (g *grader) oneRoot(epoch mesh.Epoch) {
	seen := slices.Concat(g.steps(auditor.Final, epoch), g.steps(auditor.RootSigned, epoch),
		g.of(record.Followed, epoch), g.of(record.Witnessed, epoch))
	for _, e := range seen {
		if first := seen[0]; e.Hash != first.Hash {
			g.broke(1, "epoch %d: %s %d has root %s, but %s %d has %s", epoch, first.Kind, first.Who, first.Hash.Short(), e.Kind, e.Who, e.Hash.Short())
		}
	}
}

// acknowledgedMeansIncluded checks the receipts of all authors, liars too.
func (g *grader) acknowledgedMeansIncluded(epoch mesh.Epoch, review *record.Review) (receipts int) {
	included := set(review.Batches)
	for _, e := range g.of(string(auditor.ReceiptObtained), epoch) {
		if receipts++; !included[e.Hash] {
			g.broke(2, "epoch %d: auditor %d has a receipt for slot %d, which is not in the input set", epoch, e.Who, e.Slot)
		}
	}
	return receipts
}

// badProvidersFail checks the verdict against what honest auditors reported,
// and against what providers logged. The latter includes rechecks and clients'
// reads, so only refusals far above the line count there. Judgement waits for
// a provider with too few reports.
func (g *grader) badProvidersFail(epoch mesh.Epoch, review *record.Review) {
	if g.liars() > mesh.Faulty(g.Auditors) {
		return
	}
	failed, bad := set(review.Failed), map[mesh.ProviderID]string{}
	for _, a := range review.Accused {
		if 10*a.Failures >= a.Challenges {
			bad[a.Provider] = fmt.Sprintf("failed %d of %d honest challenges", a.Failures, a.Challenges)
		}
	}
	for p, r := range g.refusals(epoch) {
		if !g.Generated && g.faulty(review) <= mesh.Faulty(g.Auditors) && 2*r.Refused >= r.Asked && r.Refused >= mesh.Quorum(g.Auditors) {
			bad[p] = fmt.Sprintf("logged refusing %d of %d honest requests", r.Refused, r.Asked)
		}
	}
	for _, act := range g.ActsOf(scenario.RefuseOrdinary) {
		twoEpochs := epoch > 1 && act.Active(g.Schedule, g.Schedule.Start(epoch-1)) && act.Active(g.Schedule, g.Schedule.Start(epoch+1).Add(-1))
		for p := range g.refusals(epoch) {
			if twoEpochs && 100*act.Share() >= refusalLine && g.ProviderIn(p, act.Providers) && g.faulty(review) <= mesh.Faulty(g.Auditors) {
				bad[p] = fmt.Sprintf("has refused %v%% of ordinary reads for two epochs", 100*act.Share())
			}
		}
	}
	for _, p := range review.Unjudged {
		delete(bad, p)
	}
	for p, why := range bad {
		if !failed[p] {
			g.report.BadProvidersPassed++
			g.broke(4, "epoch %d: provider %d %s, yet passed", epoch, p, why)
		}
	}
}

// goodProvidersPass checks every failure in the verdict against what providers
// logged. A good provider may be disputed only if liars and missing auditors exceed f.
// An auditor without its link is missing, though its batches arrive.
func (g *grader) goodProvidersPass(epoch mesh.Epoch, review *record.Review) {
	now, before, after, down := g.refusals(epoch), g.refusals(epoch-1), g.refusals(epoch+1), g.downFarms(epoch)
	farmDown := func(p mesh.ProviderID) bool { return len(down) > 0 && down[g.FarmOf(p)] }
	disputed, f := set(review.Disputed), mesh.Faulty(g.Auditors)
	good := func(p mesh.ProviderID) bool {
		if g.Generated {
			return len(g.Conduct(p)) == 0
		}
		// Follow-ups of the last slots are reported in the next epoch, and the
		// last slot's challenges may arrive in the next epoch's first.
		return now[p].Slots == 0 && before[p].Slots>>max(g.Slots-2, 0) == 0 && after[p].Slots&1 == 0 && !farmDown(p)
	}
	var unjust []string
	unjudged, underaudited := set(review.Unjudged), set(review.Underaudited)
	for _, p := range review.Failed {
		if unjudged[p] && g.liars() <= f {
			g.broke(6, "epoch %d: provider %d was failed on reports that liars alone could have made", epoch, p)
		}
		if good(p) {
			g.report.GoodProvidersFailed++
			if !disputed[p] || g.liars() == 0 || g.faulty(review) <= f && !underaudited[p] {
				unjust = append(unjust, fmt.Sprintf("provider %d answered every request", p))
			}
		}
	}
	refused, cheated := map[mesh.ProviderID]bool{}, map[mesh.ProviderID]bool{}
	lost := map[record.Copy]bool{}
	for _, e := range g.entries[record.Refused] {
		refused[e.Provider] = refused[e.Provider] || e.Refusals.Refused > 0
	}
	for _, e := range g.entries[record.LostCopy] {
		lost[record.Copy{Provider: e.Provider, Item: e.Item}] = true
	}
	for _, e := range g.entries[record.WrongJob] {
		cheated[e.Provider] = true
	}
	for _, c := range review.FailedCopies {
		if !lost[c] && !refused[c.Provider] && (!g.Generated || good(c.Provider)) {
			unjust = append(unjust, fmt.Sprintf("provider %d always served item %v", c.Provider, c.Item))
		}
	}
	for _, p := range review.Cheats {
		if !cheated[p] {
			unjust = append(unjust, fmt.Sprintf("provider %d got every job right", p))
		}
	}
	for _, a := range review.Accused {
		if good(a.Provider) {
			g.report.FalseAccusations += a.Failures
		}
	}
	if g.liars() <= f {
		for _, what := range unjust {
			g.broke(6, "epoch %d: %s, yet was failed", epoch, what)
		}
	}
}

// neverBackwards checks what clients were given, and that everyone got to the end.
func (g *grader) neverBackwards() {
	highest := map[int]mesh.Epoch{}
	for _, e := range g.entries[record.Followed] {
		if e.Epoch < highest[e.Who] {
			g.broke(5, "client %d saw epoch %d after epoch %d", e.Who, e.Epoch, highest[e.Who])
		}
		highest[e.Who] = max(highest[e.Who], e.Epoch)
	}
	for _, e := range g.entries[record.Misled] {
		g.broke(3, "client %d: %s", e.Who, e.Note)
	}
	for client := range g.Clients.Count {
		if highest[client] < g.LastEpoch() {
			g.broke(5, "client %d got no further than epoch %d", client, highest[client])
		}
	}
	reached := map[int]mesh.Epoch{}
	for _, e := range g.entries[string(auditor.Final)] {
		reached[e.Who] = max(reached[e.Who], e.Epoch)
	}
	for a := range g.Auditors {
		if g.Survives(mesh.AuditorID(a)) && reached[a] < g.LastEpoch() {
			g.broke(5, "auditor %d got no further than epoch %d", a, reached[a])
		}
	}
}

// unreliable reports whether a's reports may be false, by design or by its link.
func (g *grader) unreliable(a mesh.AuditorID) bool {
	return !g.Honest(a) || slices.ContainsFunc(g.ActsBy(a), func(act *scenario.Act) bool { return act.Do == scenario.BadMemory })
}

func (g *grader) liars() (n int) {
	for a := range mesh.AuditorID(g.Auditors) {
		if g.unreliable(a) {
			n++
		}
	}
	return n
}

// faulty counts liars, and auditors with slots missing from the input set.
func (g *grader) faulty(review *record.Review) int {
	return g.Auditors - len(slices.DeleteFunc(slices.Clone(review.Complete), g.unreliable))
}

func set[T comparable](members []T) map[T]bool {
	s := make(map[T]bool, len(members))
	for _, m := range members {
		s[m] = true
	}
	return s
}
