package clientcmd

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func printChecked(w io.Writer, checked *client.Checked) {
	fmt.Fprintln(w, "The evidence holds.")
	printSummary(w, checked.Summary)
	if checked.Explanation != nil {
		fmt.Fprintln(w)
		checked.Explanation.WriteText(w)
		return
	}
	for _, answer := range checked.Answers {
		fmt.Fprintln(w)
		printAnswer(w, checked.Epoch, answer)
	}
}

func printAnswer(w io.Writer, epoch client.Epoch, a *client.Answer) {
	switch {
	case a.Absent():
		fmt.Fprintf(w, "Proved absent from the verdict of epoch %d: %s\n", epoch, a.Question)
	case a.Report != nil:
		printReport(w, epoch, a.Report)
	case a.Provider != nil:
		printProvider(w, epoch, a.Provider)
	case a.Auditor != nil:
		fmt.Fprintf(w, "In epoch %d:\n", epoch)
		printAuditors(w, nil, []client.Auditor{*a.Auditor})
	case a.Item != nil:
		printItem(w, epoch, a.Item)
	case a.Stripe != nil:
		printStripe(w, epoch, a.Stripe)
	case a.Totals != nil:
		printTotals(w, epoch, a.Totals)
	case a.Coverage != nil:
		printCoverage(w, epoch, a.Coverage)
	case a.Account != nil:
		printAccount(w, epoch, a.Question.Provider, a.Account)
	default:
		printWrongJobs(w, a.WrongJobs)
	}
}

func printAccount(w io.Writer, epoch client.Epoch, id client.ProviderID, a *client.Account) {
	fmt.Fprintf(w, "provider\t%d\nepoch\t%d\n", id, epoch)
	if a.Seen == nil {
		fmt.Fprintf(w, "reward held\t%s\n", display.PercentOf(a.Held, client.Whole))
	} else {
		fmt.Fprintf(w, "slots seen\t%d\nreward for jobs\t%s\n", a.Seen.Count(), display.PercentOf(a.Earned.JobShare, client.Whole))
	}
	if a.Seen != nil && a.Earned.Served > 0 {
		fmt.Fprintf(w, "challenges served\t%s\n", display.PercentOf(uint64(a.Earned.Served), client.Unit))
	}
	fmt.Fprintf(w, "copies\t%d\n", a.Copies)
	if pay := a.JobPay; pay != nil {
		fmt.Fprintf(w, "job pay held\t%s\njobs held\t%d\nearlier job pay forfeited\t%v\n", display.PercentOf(pay.Share, client.Whole), pay.Jobs, pay.Forfeits)
	}
}

func printTotals(w io.Writer, epoch client.Epoch, t *client.Totals) {
	fmt.Fprintf(w, "epoch\t%d\n", epoch)
	for standing, count := range append(t.Standings[:], t.FailedInspection, t.FailedDownloads) {
		if count > 0 {
			fmt.Fprintf(w, "providers %s\t%d\n", client.Standing(standing), count)
		}
	}
	fmt.Fprintf(w, "copies\t%d of %d pass, with %d bytes; %d lost, %d suspect or unavailable\n", t.PassingCopies, t.Copies, t.PassingBytes, t.Lost, t.Suspect)
	fmt.Fprintf(w, "challenges\t%d, of which %d failed\njobs\t%d\n", t.Challenges, t.Failures, t.Jobs)
	fmt.Fprintf(w, "reward\t%s for storage, %s for jobs\n", display.PercentOf(t.StorageShare, client.Whole), display.PercentOf(t.JobShare, client.Whole))
}

func printCoverage(w io.Writer, epoch client.Epoch, c *client.Coverage) {
	fmt.Fprintf(w, "epoch\t%d\nproviders\t%d of %d verified\n", epoch, c.Verified, c.Providers)
	fmt.Fprintf(w, "plan\t%d of %d challenges made, or needless after a failure\n", c.Made, c.Planned)
	if c.Held > 0 {
		fmt.Fprintf(w, "reward held\t%s\n", display.PercentOf(c.Held, client.Whole))
	}
	if len(c.CutOff) > 0 {
		fmt.Fprintf(w, "auditors cut off\t%s\n", strings.Trim(fmt.Sprint(c.CutOff), "[]"))
	}
}

func standingText(p *client.Provider) string {
	words := []string{p.Standing.String()}
	if p.Disputed {
		words = append(words, "disputed")
	}
	if p.Unverified {
		words = append(words, "unverified")
	}
	if p.BarredUntil != 0 {
		words = append(words, fmt.Sprint("no jobs through epoch ", p.BarredUntil))
	}
	return strings.Join(words, ", ")
}

func printProvider(w io.Writer, epoch client.Epoch, p *client.Provider) {
	fmt.Fprintf(w, "provider\t%s (%d)\nepoch\t%d\nstanding\t%s\nurl\t%s\n", p.Name, p.ID, epoch, standingText(p), display.Printable(p.URL))
	fmt.Fprintf(w, "score\t%s\nreward share\t%s\n", display.PercentOf(uint64(p.Score), client.Unit), display.PercentOf(p.Share, client.Whole))
	fmt.Fprintf(w, "challenges\t%d by %d auditors: %d no answer, %d bad data, %d accusers\n", p.Challenges, p.Reporters, p.Silences, p.BadData, p.Accusers)
	fmt.Fprintf(w, "copies\t%d bytes passing, %d lost, %d suspect or unavailable\n", p.PassingBytes, p.Lost, p.Suspect)
	if p.RunsJobs {
		fmt.Fprintf(w, "jobs\t%d in this epoch\n", p.Jobs)
	}
}

func printProviders(w io.Writer, t *client.Table, rows []client.Provider) {
	fmt.Fprintln(w, "ID\tPROVIDER\tSTANDING\tSCORE\tREWARD\tCHALLENGES\tNO ANSWER\tBAD DATA\tLOST COPIES")
	for _, p := range rows {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%d\n", p.ID, p.Name, standingText(&p),
			display.PercentOf(uint64(p.Score), client.Unit), display.PercentOf(p.Share, client.Whole), p.Challenges, p.Silences, p.BadData, p.Lost)
	}
	var held uint64
	for _, share := range t.Held {
		held += share
	}
	if held > 0 {
		fmt.Fprintf(w, "%s of the reward is held for unverified and disputed providers, until a later verdict verifies them.\n", display.PercentOf(held, client.Whole))
	}
	var forJobs uint64
	for _, pay := range t.JobPay {
		forJobs += pay.Share
	}
	if forJobs > 0 {
		fmt.Fprintf(w, "%s of the reward is held for jobs, until their providers' inputs are served and re-run.\n", display.PercentOf(forJobs, client.Whole))
	}
	held += forJobs
	if t.Seen != nil && t.Seen.Unseen > 0 {
		fmt.Fprintf(w, "%s of the reward is for slots that too few auditors saw. 'auditmesh rewards' spreads it over its range of epochs.\n", display.PercentOf(t.Seen.Unseen, client.Whole))
		held += t.Seen.Unseen
	}
	if t.Unallocated > held {
		fmt.Fprintf(w, "%s of the reward is unallocated: nobody qualified for it.\n", display.PercentOf(t.Unallocated-held, client.Whole))
	}
}

func printAuditors(w io.Writer, _ *client.Table, rows []client.Auditor) {
	fmt.Fprintln(w, "ID\tAUDITOR\tTRUST\tWEIGHT\tSLOTS\tACCUSED\tDOUBT")
	for _, a := range rows {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%d\t%d\t%s\n", a.ID, a.Name,
			display.PercentOf(uint64(a.Trust), client.Unit), display.PercentOf(uint64(a.Weight), client.Unit), a.Slots, a.Accused, doubtText(&a))
	}
}

// doubtText parts missing slots from missing challenges, for which a verdict has one word.
func doubtText(a *client.Auditor) string {
	if a.Doubt == verdict.Absent && a.Slots >= mesh.StandardSlots {
		return "few challenges"
	}
	return a.Doubt.String()
}

func printFindings(w io.Writer, t *client.Table, rows []client.Finding) {
	fmt.Fprintln(w, "ITEM\tPROVIDER\tSTATUS\tSINCE EPOCH\tCONFIRMERS")
	for _, p := range slices.Sorted(maps.Keys(t.LargeLosses)) {
		fmt.Fprintf(w, "all others, after a large loss\t%s\t%s\t%d\t-\n", t.Providers[p].Name, client.CopySuspect, t.LargeLosses[p])
	}
	for _, f := range rows {
		status := client.CopySuspect
		if f.Lost {
			status = client.CopyLost
		} else if f.Unavailable {
			status = client.CopyUnavailable
		}
		confirmers := fmt.Sprint(f.Confirmers)
		if f.Skipped() {
			confirmers = "its daemon"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\n", f.Item, t.Providers[f.Provider].Name, status, f.Since, confirmers)
	}
}

func printItem(w io.Writer, epoch client.Epoch, item *client.Item) {
	passing := slices.DeleteFunc(item.Passing(), func(h client.Holder) bool { return h.Status == client.CopyDisputed })
	if len(item.Layouts) == 0 {
		fmt.Fprintf(w, "Item %s has %d bytes. In epoch %d, %d of its %d copies pass.\n", item.ID, item.Size, epoch, len(passing), len(item.Holders))
	} else {
		printLayouts(w, epoch, item)
		if len(item.Holders) == 0 {
			return
		}
		fmt.Fprintf(w, "\nIn epoch %d, %d of its %d whole copies pass.\n", epoch, len(passing), len(item.Holders))
	}
	fmt.Fprintln(w, "PROVIDER\tCOPY\tSCORE\tURL")
	for _, h := range item.Holders {
		printHolder(w, h)
	}
}

func printHolder(w io.Writer, h client.Holder) {
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", h.Provider.Name, h.Status, display.PercentOf(uint64(h.Provider.Score), client.Unit), display.Printable(h.Provider.URL))
}

func printReport(w io.Writer, epoch client.Epoch, r *client.Report) {
	if r.Forked {
		fmt.Fprintf(w, "Auditor %d signed two versions of a slot of epoch %d, so its reports count for nothing.\n", r.Auditor, epoch)
		return
	}
	fmt.Fprintf(w, "Auditor %d signed batch %s for slot %d of epoch %d.\n", r.Auditor, r.Batch.Short(), r.Slot, epoch)
	if r.OtherPlan {
		fmt.Fprintf(w, "It was drawn from catalog version %d, unlike most, so finding a provider's runs in it takes that catalog.\n", r.Catalog)
	}
	fmt.Fprintln(w, "RUN\tPASSED\tTHEN")
	for _, run := range r.Runs {
		end := "-"
		if run.End.Failed() || run.Passes == 0 {
			end = run.End.String()
		}
		fmt.Fprintf(w, "%d\t%d\t%s\n", run.Run, run.Passes, end)
	}
}

func printWrongJobs(w io.Writer, jobs []client.WrongJob) {
	for _, j := range jobs {
		fmt.Fprintf(w, "Job %s was confirmed wrong in epoch %d by %d auditors. Its provider gets no jobs through epoch %d.\n",
			j.Record.ID().Short(), j.Caught, j.Confirmers, j.OutUntil)
	}
}
