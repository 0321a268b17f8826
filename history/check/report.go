package check

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// rules lists every check. Those on pay, recovery and floods serve no numbered promise.
var rules = []struct {
	name    string
	promise int
	apply   func(*History, *Result)
}{
	{"valid-files", 1, validFiles},
	{"one-root", 1, oneRoot},
	{"signs-once", 1, signsOnce},
	{"acknowledged-included", 2, acknowledgedIncluded},
	{"recomputes", 3, recomputes},
	{"rows-follow-inputs", 3, rowsFollowInputs},
	{"pay-and-weight", 0, payAndWeight},
	{"penalties-follow-catalog", 3, penaltiesFollowCatalog},
	{"scores-move-slowly", 0, scoresMoveSlowly},
	{"few-harm-nobody", 6, fewHarmNobody},
	{"pay-needs-evidence", 0, payNeedsEvidence},
	{"pay-is-held", 0, payIsHeld},
	{"pay-is-settled", 0, payIsSettled},
	{"coverage-is-true", 3, coverageIsTrue},
	{"passes-were-served", 4, passesWereServed},
	{"bad-providers-fail", 4, badProvidersFail},
	{"dead-are-not-spared", 4, deadAreNotSpared},
	{"dead-are-not-paid", 4, deadAreNotPaid},
	{"droppers-are-not-spared", 4, droppersAreNotSpared},
	{"droppers-fail", 4, droppersFail},
	{"shirkers-fail", 4, shirkersFail},
	{"splits-flatter-nobody", 4, splitsFlatterNobody},
	{"lost-copies-fail", 4, lostCopiesFail},
	{"losses-are-found", 4, lossesAreFound},
	{"postponed-with-cause", 4, postponementsHaveCause},
	{"loss-costs-once", 6, lossCostsOnce},
	{"in-order", 5, inOrder},
	{"terms-follow", 1, termsFollow},
	{"changes-take-force", 7, changesTakeForce},
	{"never-early", 5, neverEarly},
	{"none-without-quorum", 5, noneWithoutQuorum},
	{"never-partial", 5, neverPartial},
	{"final-with-quorum", 0, finalWithQuorum},
	{"auditing-goes-on", 0, auditingGoesOn},
	{"challenges-are-made", 0, challengesAreMade},
	{"auditors-rejoin", 0, auditorsRejoin},
	{"auditors-never-back", 5, auditorsNeverBack},
	{"clients-never-back", 5, clientsNeverBack},
	{"clients-keep-verdict", 5, clientsKeepVerdict},
	{"clients-right", 3, clientsRight},
	{"clients-get-past", 0, clientsGetPast},
	{"slander-fails-nobody", 6, slanderFailsNobody},
	{"good-providers-pass", 6, goodProvidersPass},
	{"reachable-are-judged", 0, reachableAreJudged},
	{"intact-items-pass", 6, intactItemsPass},
	{"right-jobs-pass", 6, rightJobsPass},
	{"bars-grow", 0, barsGrow},
	{"jobs-reach-verdict", 7, jobsReachVerdict},
	{"copies-stay", 7, copiesStay},
	{"load-is-bounded", 7, loadIsBounded},
	{"bulletins-follow-terms", 8, bulletinsFollowTerms},
	{"sound-never-suspended", 8, soundNeverSuspended},
	{"bulletins-only-reorder", 8, bulletinsOnlyReorder},
	{"clients-read-bulletins", 8, clientsReadBulletins},
	{"bulletins-never-back", 8, bulletinsNeverBack},
	{"stale-is-not-used", 8, staleIsNotUsed},
	{"memory-bounded", 0, memoryBounded},
	{"flood-fills-no-disk", 0, floodFillsNoDisk},
	{"flood-starves-nobody", 0, floodStarvesNobody},
	{"flood-delays-nothing", 0, floodDelaysNothing},
	{"flood-stays-outside", 0, floodStaysOutside},
}

// Result is the outcome of one rule. With no cases, the run did not put it to the test.
type Result struct {
	Rule       string
	Promise    int // as numbered in docs/concepts/guarantees.md, or 0
	Cases      int
	Violations []string
}

// expect counts a case, and a violation unless it holds.
func (r *Result) expect(holds bool, otherwise string, args ...any) {
	if r.Cases++; !holds {
		r.Violations = append(r.Violations, fmt.Sprintf(otherwise, args...))
	}
}

// Report has a result for each rule.
type Report []Result

// Judge applies every rule.
func (h *History) Judge() (report Report) {
	for _, rule := range rules {
		result := Result{Rule: rule.name, Promise: rule.promise}
		rule.apply(h, &result)
		report = append(report, result)
	}
	return report
}

// Broken reports whether any rule was violated.
func (r Report) Broken() bool {
	return slices.ContainsFunc(r, func(r Result) bool { return len(r.Violations) > 0 })
}

// Print writes a line for each rule, and its first violations.
func (r Report) Print(w io.Writer) {
	for _, result := range r {
		state := "held"
		if result.Cases == 0 {
			state = "untested"
		} else if len(result.Violations) > 0 {
			state = "BROKEN"
		}
		fmt.Fprintf(w, "%-22s %-8s %6d cases %5d violations\n", result.Rule, state, result.Cases, len(result.Violations))
		for _, violation := range result.Violations[:min(20, len(result.Violations))] {
			fmt.Fprintln(w, "    "+violation)
		}
	}
}

// Print writes the epochs and the load.
func (h *History) Print(w io.Writer) {
	h.printEpochs(w)
	h.printLoad(w)
}

// printEpochs writes a line for each verdict, with the trouble that was seen while it was audited and closed.
func (h *History) printEpochs(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	allLate := 0
	fmt.Fprintln(table, "epoch\troot\twait\tseats\tplan\tload\tbatches\tblank\tforks\tlost\tunjust\tunverified\tdisputed\tlate\tfailed\twhich\ttrouble")
	for _, v := range h.whole() {
		var failed []int
		of, unjust, unverified, disputed, late := h.conductsIn(v.Epoch), 0, 0, 0, 0
		for _, p := range v.table.Providers {
			if p.Failed() {
				failed = append(failed, p.ID)
			}
			if p.Unverified {
				unverified++
			}
			if p.Disputed {
				disputed++
			}
			if c := of(p.ID); h.conduct && c.perfect() {
				unjust += p.Silences
			} else if c.late && c.refused == 0 && len(h.pulses) > 0 && p.Failed() && !p.Unverified {
				late++ // a failure that goodProvidersPass excuses
			}
		}
		lost := 0
		for _, confirmed := range v.table.Lost {
			if confirmed {
				lost++
			}
		}
		fmt.Fprintf(table, "%d\t%.8s\t%v\t%d\t%d\t%.1f\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%.40s\t%s\n", v.Epoch, v.Root, v.seen.Sub(h.g.Cutoff(v.Epoch)).Round(time.Millisecond),
			v.N(), v.Plan, h.peakLoad(v), len(v.inputs.Batches), h.blank(v), len(v.inputs.Forks), lost, unjust, unverified, disputed, late, len(failed), fmt.Sprint(failed),
			h.trouble(h.g.Start(v.Epoch), h.g.Cutoff(v.Epoch).Add(slack)))
		allLate += late
	}
	if table.Flush(); allLate > 0 {
		fmt.Fprintf(w, "WARNING: providers were failed %d times for being slow. If their machine was overloaded, this run shows little: try --slow.\n", allLate)
	}
}

// blank counts the batches that report no challenge, as those of discarded slots do.
func (h *History) blank(v *verdict) (count int) {
	for seat := range v.N() {
		_, series := v.inputs.Series(seat)
		for _, results := range series {
			if len(results) > 0 && slices.Max(results) == 0 {
				count++
			}
		}
	}
	return count
}

// PrintProvider writes, for each epoch, what a provider did and what the verdict made of it.
func (h *History) PrintProvider(w io.Writer, provider int) {
	for _, v := range h.whole() {
		if provider < len(v.table.Providers) {
			c := h.conductsIn(v.Epoch)(provider)
			fmt.Fprintf(w, "epoch %d: served %d, dropped %d, lacked %d, late %v; held %d, row %+v\n",
				v.Epoch, c.served, c.dropped(), len(c.missing), c.late, v.table.Held[provider], v.table.Providers[provider])
		}
	}
}
