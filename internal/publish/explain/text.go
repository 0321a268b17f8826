package explain

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// shownAccusers bounds the list in the text. The Explanation has them all.
const shownAccusers = 20

// WriteText puts the explanation in plain words. Columns are separated by
// tabs, for a text/tabwriter.
func (x *Explanation) WriteText(w io.Writer) {
	p := &x.Provider
	fmt.Fprintf(w, "%s (provider %d) %s in epoch %d, %s to %s.\n", p.Name, p.ID, outcome(p), x.Epoch, stamp(x.Start), stamp(x.End))
	x.writeReason(w)
	fmt.Fprintf(w, "Its score is %.1f%%, and its share of the reward %.4g%%.\n", percent(uint64(p.Score), verdict.Unit), percent(p.Share, verdict.Whole))
	x.writePay(w)
	x.writeTests(w)
	if p.Challenges > 0 {
		x.writeLines(w)
		x.writeSlots(w)
		x.writeAccusers(w)
	}
	x.writeJobs(w)
	if x.Copy != nil {
		x.Copy.writeText(w, x)
	}
}

func outcome(p *verdict.ProviderRow) string {
	switch {
	case p.Standing.Passes():
		return "passed"
	case p.Disputed && p.Standing.Failed():
		return "FAILED, disputed,"
	case p.Standing.Failed():
		return "FAILED"
	}
	return "was " + p.Standing.String()
}

func (x *Explanation) faulty() int { return mesh.Faulty(len(x.Auditors)) }

// Reasons returns the sentences of an explanation that need only the provider's row, and the size of the roster.
func Reasons(row *verdict.ProviderRow, auditors int) []string {
	var text strings.Builder
	(&Explanation{Provider: *row, Auditors: make([]Witness, auditors)}).writeReason(&text)
	return slices.Collect(strings.Lines(text.String()))
}

func (x *Explanation) writeReason(w io.Writer) {
	writeInspection(w, &x.Provider)
	p, f := new(x.Provider.Audited()), x.faulty()
	switch {
	case p.Standing == verdict.Retired:
		fmt.Fprintln(w, "The archive has taken it out of service.")
	case p.Runs == 0 && p.Challenges == 0:
		fmt.Fprintln(w, "No copy was due from it, so nobody challenged it.")
	case p.Challenges == 0 && p.Lost+p.Suspect > 0 && p.PassingBytes == 0:
		fmt.Fprintln(w, "Nobody challenged it. None of its copies passes, and auditors do not ask for lost or unavailable ones.")
	case p.Standing == verdict.Unproven && p.Challenges == 0 && slices.ContainsFunc(x.Slots, func(s Slot) bool { return s.BadData > 0 }):
		fmt.Fprintln(w, "The archive has released all its copies, and it no longer serves them. Nothing is held against it, and nothing paid.")
	case p.Standing == verdict.Unproven && int(p.Reporters) <= f:
		fmt.Fprintf(w, "Only %d auditors reported on it, and it takes more than %d, so it has no pass. The others may be unable to reach its address.\n", p.Reporters, f)
	case p.Unverified && int(p.Reporters) <= f:
		fmt.Fprintf(w, "Only %d auditors reported on it, and it takes more than %d, so its standing is as before.\n", p.Reporters, f)
	case p.Unverified:
		fmt.Fprintf(w, "The pass is unverified: fewer than %d auditors asked it through nearly all of the epoch.\n", mesh.LinkSize(len(x.Auditors)))
	case p.Standing == verdict.FailedRate:
		fmt.Fprintln(w, "It failed rule 1: a tenth or more of the credible challenges went wrong.")
	case p.Standing == verdict.FailedRuns:
		fmt.Fprintln(w, "It failed rule 2: more than 45% of the auditors' runs ended in a failure.")
	case p.Standing == verdict.FailedShutOut:
		fmt.Fprintf(w, "It shut out %d auditors, and the limit is %d: it served them nothing, not even a control item.\n", p.ShutOutBy, f)
	}
	if p.Disputed && int(p.Accusers) > f {
		fmt.Fprintf(w, "The failure is disputed: %d auditors may lie, and the rest do not prove it, because some were missing, cut off, or just back from a break.\n", f)
	} else if p.Disputed {
		fmt.Fprintf(w, "The failure is disputed: %d auditors may lie, and no more than that accuse it.\n", f)
	}
	if p.Lost > 0 || p.Suspect > 0 {
		fmt.Fprintf(w, "Copies known to be lost: %d. Copies unavailable or suspect: %d.\n", p.Lost, p.Suspect)
	}
	switch {
	case x.Provider.Standing.ByArchive():
	case p.Standing.Failed() && p.Runs == 0:
		fmt.Fprintln(w, "It stays failed for as long as it has no copies to be judged by. Once it answers again, `archive place` or `repair` gives it a few, and one good epoch on those makes it pass.")
	case p.Standing.Failed() && p.FailedEpochs > 1:
		fmt.Fprintf(w, "It has failed %d epochs in a row. One good epoch makes it pass again.\n", p.FailedEpochs)
	}
}

func (x *Explanation) writeLines(w io.Writer) {
	p := &x.Provider
	fmt.Fprintf(w, "\n%d of %d auditors challenged it %d times: %d passed, %d got no answer, %d got bad data (wrong bytes or a missing item).\n",
		p.Reporters, len(x.Auditors), p.Challenges, p.Challenges-p.Silences-p.BadData, p.Silences, p.BadData)
	fmt.Fprintf(w, "\nHow near the line:\n  Rule 1: without the most favourable auditors (up to %d), %d of %d challenges failed, or %.1f%%. The line is 10%%",
		x.faulty(), p.HarshFailures, p.HarshChallenges, percent(p.HarshFailures, p.HarshChallenges))
	if margin := p.Margin(); margin > 0 {
		fmt.Fprintf(w, "; the margin is %d passes, and a further failure costs about ten", margin)
	}
	fmt.Fprintf(w, ".\n  Rule 2: %d of %d runs ended in a failure, or %.1f%%. The line is 45%%.\n", p.EndedRuns, p.PlannedRuns, percent(p.EndedRuns, p.PlannedRuns))
}

func (x *Explanation) writeSlots(w io.Writer) {
	fmt.Fprint(w, "\nBy slot (a run counts up to its first failure):\n  SLOT\tFROM\tAUDITORS\tPASSED\tNO ANSWER\tBAD DATA\n")
	for i, s := range x.Slots {
		fmt.Fprintf(w, "  %d\t%s\t%d\t%d\t%d\t%d\n", i, clock(s.Start), s.Auditors, s.Passes, s.Silences, s.BadData)
	}
	if x.OtherPlans > 0 {
		fmt.Fprintf(w, "  %d batches were drawn from another catalog version, and are not shown.\n", x.OtherPlans)
	} else if !x.Exact {
		fmt.Fprintln(w, "  The verdict did not count all of these: it ignores passes beyond the plan, and under rules 1 and 2 failures on released copies.")
	}
}

func (x *Explanation) writeAccusers(w io.Writer) {
	accusers := slices.DeleteFunc(slices.Clone(x.Auditors), func(a Witness) bool { return a.FirstFailure.IsZero() && !a.ShutOut })
	if len(accusers) == 0 {
		return
	}
	slices.SortStableFunc(accusers, func(a, b Witness) int { return a.FirstFailure.Compare(b.FirstFailure) })
	fmt.Fprintf(w, "\n%d auditors reported a failure (. passed, s no answer, X bad data, - not asked, ? no report):\n", len(accusers))
	fmt.Fprint(w, "  AUDITOR\tSLOTS\tFIRST FAILURE\tNO ANSWER\tBAD DATA\tSHUT OUT\n")
	for _, a := range accusers[:min(len(accusers), shownAccusers)] {
		fmt.Fprintf(w, "  %s\t%s\t%s\t%d\t%d\t%s\n", a.Name, a.Slots, clock(a.FirstFailure), a.Silences, a.BadData, map[bool]string{true: "yes", false: "no"}[a.ShutOut])
	}
	if more := len(accusers) - shownAccusers; more > 0 {
		fmt.Fprintf(w, "  and %d more, up to %s\n", more, clock(accusers[len(accusers)-1].FirstFailure))
	}
}

func (x *Explanation) writeJobs(w io.Writer) {
	if pay := x.JobPay; pay != nil && pay.Forfeits {
		fmt.Fprintln(w, "\nThe pay for jobs that earlier verdicts held is forfeited: auditors did not find those jobs right.")
	}
	if pay := x.JobPay; pay != nil && (!pay.Forfeits || pay.Jobs > 0) {
		fmt.Fprintf(w, "\nIts pay for jobs is held, because no holder served the input of one to the auditors, or they could not finish it. It is paid once they have re-run the held jobs and found them right.\n"+
			"  Jobs held: %d. Those of this epoch earned %.4g%% of the reward.\n", pay.Jobs, percent(pay.Share, verdict.Whole))
		if !x.Provider.RunsJobs {
			fmt.Fprintln(w, "  It gets no new jobs meanwhile.")
		}
	}
	if until := x.Provider.BarredUntil; until != 0 {
		fmt.Fprintf(w, "\nIt gets no jobs through epoch %d, because of a wrong result.\n", until)
	}
	for _, j := range x.WrongJobs {
		fmt.Fprintf(w, "  In epoch %d, %d auditors re-ran job %s on item %s and got another result.\n", j.Caught, j.Confirmers, j.Record.ID().Short(), j.Record.Input)
	}
}

func (c *Copy) writeText(w io.Writer, x *Explanation) {
	if c.ShardOf != nil {
		fmt.Fprintf(w, "\nItem %s lies in stripes. Their shard %s ", c.ShardOf, c.Item)
	} else {
		fmt.Fprintf(w, "\nItem %s ", c.Item)
	}
	switch {
	case !c.Listed:
		fmt.Fprintln(w, "is not in the catalog.")
		return
	case c.Holder == nil:
		fmt.Fprintln(w, "is not placed on this provider.")
		return
	}
	fmt.Fprintln(w, describe(c.Holder))
	if c.NeedsCatalog {
		fmt.Fprintln(w, "To learn when it was last checked, add --fetch-catalog. That downloads about 16 bytes for each copy in the mesh, once.")
	}
	if len(c.Checks) == 0 {
		if c.SearchedFrom != 0 {
			fmt.Fprintf(w, "No ordinary challenge asked for this copy in epochs %d to %d.\n", c.SearchedFrom, x.Epoch)
		}
		return
	}
	var seen [4]int
	for _, check := range c.Checks {
		seen[check.Outcome]++
	}
	last := c.Checks[len(c.Checks)-1]
	fmt.Fprintf(w, "It was last checked at %s, by %s, for bytes %d to %d: %s.\n", stamp(last.Moment), x.nameOf(last.Auditor), last.Offset, last.Offset+last.Length-1, last.Outcome)
	fmt.Fprintf(w, "Epoch %d checked it %d times: %d passed, %d got no answer, %d got bad data.\n", last.Epoch, len(c.Checks), seen[mesh.Pass], seen[mesh.NoAnswer], seen[mesh.BadData])
}

// nameOf falls back on the number, for an auditor that has since left the roster.
func (x *Explanation) nameOf(id mesh.AuditorID) string {
	if i := slices.IndexFunc(x.Auditors, func(a Witness) bool { return a.ID == id }); i >= 0 {
		return x.Auditors[i].Name
	}
	return fmt.Sprint("auditor ", id)
}

const wayBack = "If it is put back, it passes again once the archive's `repair` has read it whole."

func describe(h *proof.Holder) string {
	switch f := h.Finding; h.Status {
	case proof.Lost:
		if f.Confirmers == 0 {
			return fmt.Sprintf("is LOST here: in epoch %d, the provider itself said so. %s", f.Since, wayBack)
		}
		return fmt.Sprintf("is LOST here: in epoch %d, %d auditors confirmed that bytes %d to %d are not served. %s",
			f.Since, f.Confirmers, f.Offset, f.Offset+f.Length-1, wayBack)
	case proof.Unavailable:
		if f.Skipped() {
			return fmt.Sprintf("is UNAVAILABLE here: since epoch %d the provider's daemon says that it does not serve it, so it is neither challenged nor paid for. "+
				"It may be intact, and passes again within three epochs once the daemon stops saying so.", f.Since)
		}
		return fmt.Sprintf("is UNAVAILABLE here: in epoch %d, %d auditors got no answer for bytes %d to %d. It may be intact, and passes again once they read it back.",
			f.Since, f.Confirmers, f.Offset, f.Offset+f.Length-1)
	case proof.Suspect:
		if f == nil {
			return fmt.Sprintf("passes here, but is suspect: since epoch %d the provider has had more lost copies than auditors could confirm.", h.LargeLoss)
		}
		return fmt.Sprintf("passes here, but is suspect: since epoch %d auditors have been rechecking bytes %d to %d.", f.Since, f.Offset, f.Offset+f.Length-1)
	case proof.Disputed:
		return "is read here only after the copies that pass, because the provider's failure is disputed."
	case proof.ProviderFailed:
		return "fails here because the provider does. The copy itself is not confirmed lost."
	case proof.Copying:
		return fmt.Sprintf("is still being copied here. It is neither audited nor paid for until epoch %d.", h.Due)
	case proof.Unproven:
		return "is not used here until the provider passes."
	}
	return "passes here."
}

func percent(part, whole uint64) float64 { return 100 * float64(part) / float64(max(whole, 1)) }

func stamp(t time.Time) string { return t.Format("2006-01-02 15:04:05 MST") }

func clock(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Format("15:04:05.0")
}
