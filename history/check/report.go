package check

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// rules lists every check. docs/history-checker.md says which promise each serves.
var rules = []struct {
	name  string
	apply func(*History, *Result)
}{
	{"valid-files", validFiles},
	{"one-root", oneRoot},
	{"signs-once", signsOnce},
	{"acknowledged-included", acknowledgedIncluded},
	{"recomputes", recomputes},
	{"rows-follow-inputs", rowsFollowInputs},
	{"pay-and-weight", payAndWeight},
	{"scores-move-slowly", scoresMoveSlowly},
	{"few-harm-nobody", fewHarmNobody},
	{"pay-needs-evidence", payNeedsEvidence},
	{"pay-is-held", payIsHeld},
	{"pay-is-settled", payIsSettled},
	{"coverage-is-true", coverageIsTrue},
	{"passes-were-served", passesWereServed},
	{"bad-providers-fail", badProvidersFail},
	{"droppers-fail", droppersFail},
	{"datagrams-hide-nothing", datagramsHideNothing},
	{"splits-flatter-nobody", splitsFlatterNobody},
	{"lost-copies-fail", lostCopiesFail},
	{"losses-are-found", lossesAreFound},
	{"loss-costs-once", lossCostsOnce},
	{"in-order", inOrder},
	{"terms-follow", termsFollow},
	{"changes-take-force", changesTakeForce},
	{"never-early", neverEarly},
	{"none-without-quorum", noneWithoutQuorum},
	{"never-partial", neverPartial},
	{"final-with-quorum", finalWithQuorum},
	{"auditing-goes-on", auditingGoesOn},
	{"challenges-are-made", challengesAreMade},
	{"auditors-rejoin", auditorsRejoin},
	{"auditors-never-back", auditorsNeverBack},
	{"clients-never-back", clientsNeverBack},
	{"clients-keep-verdict", clientsKeepVerdict},
	{"clients-right", clientsRight},
	{"clients-get-past", clientsGetPast},
	{"slander-fails-nobody", slanderFailsNobody},
	{"good-providers-pass", goodProvidersPass},
	{"reachable-are-judged", reachableAreJudged},
	{"intact-items-pass", intactItemsPass},
	{"right-jobs-pass", rightJobsPass},
	{"jobs-reach-verdict", jobsReachVerdict},
	{"copies-stay", copiesStay},
	{"load-is-bounded", loadIsBounded},
	{"memory-bounded", memoryBounded},
	{"flood-fills-no-disk", floodFillsNoDisk},
	{"flood-starves-nobody", floodStarvesNobody},
	{"flood-delays-nothing", floodDelaysNothing},
	{"flood-stays-outside", floodStaysOutside},
}

// Result is the outcome of one rule. With no cases, the run did not put it to the test.
type Result struct {
	Rule       string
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
		result := Result{Rule: rule.name}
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

// PrintEpochs writes a line for each verdict, with the trouble that was seen while it was audited and closed.
func (h *History) PrintEpochs(w io.Writer) {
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
			if c := of(p.ID); h.conduct && !h.run.Generated && c.perfect() {
				unjust += p.Silences
			} else if c.late && c.refused == 0 && p.Failed() && !p.Unverified {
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
			fmt.Fprintf(w, "epoch %d: served %d (%d by datagram), dropped %d, lacked %d, late %v; held %d, row %+v\n",
				v.Epoch, c.served, c.datagrams, c.dropped(), len(c.missing), c.late, v.table.Held[provider], v.table.Providers[provider])
		}
	}
}
