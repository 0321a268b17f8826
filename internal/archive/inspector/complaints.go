package inspector

import (
	"context"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// complaintRounds is how often in a gap each auditor is asked for readers' reports.
	complaintRounds = 8
	// complaintRest is the least number of gaps between two tests that reports start, for one provider.
	complaintRest = 8
	// complaintShare is one in how many providers may get such a test in a gap.
	complaintShare = 20
)

// complaints paces the tests that readers' reports start. Anyone can forge those, and so can an auditor.
type complaints struct {
	// askAt is when the next auditor is asked, and auditor counts those that were.
	askAt   time.Time
	auditor int
	// rested is when the tests so far would have begun, at the most that is allowed.
	rested time.Time
}

// askForComplaints asks the auditors that are due, in turn.
func (in *Inspector) askForComplaints(ctx context.Context, now time.Time) {
	c, roster := &in.complaints, in.view.Charter().Roster
	if in.Complaints == nil {
		return
	}
	round := max(in.Gap/complaintRounds, in.view.Charter().Params.AnswerTime())
	if c.askAt.Before(now.Add(-round)) {
		c.askAt = now
	}
	for ; !c.askAt.After(now); c.askAt = c.askAt.Add(round / time.Duration(len(roster))) {
		c.auditor++
		auditor := roster[c.auditor%len(roster)]
		in.start(ctx, func() func() {
			inTime, cancel := context.WithTimeout(ctx, round)
			defer cancel()
			providers, _ := in.Complaints(inTime, auditor) // screenings go on without them
			return func() { in.takeComplaints(ctx, providers) }
		})
	}
}

// takeComplaints starts a test of one of an auditor's providers. No more, so that an auditor that lies gets no more than its turn.
func (in *Inspector) takeComplaints(ctx context.Context, providers []mesh.ProviderID) {
	c, now := &in.complaints, time.Now()
	if c.rested.After(now.Add(in.Gap/complaintRounds)) || !in.mayTest(now) || !in.ofOthers.hasRoom() {
		return
	}
	tester := in.tester()
	for _, i := range in.random.Perm(len(providers)) {
		p := providers[i]
		if !in.view.isTested(p, in.notes.Providers) || in.view.conditions(p).Down {
			continue
		}
		plan, e, test := &in.plans[p], &in.notes.Providers[p], rule.Witness
		if in.view.lacksWitnesses(p) {
			test = rule.Download
		}
		if plan.complaint.After(now) || plan.running[test] || e.OnTrial() || e.Stop != nil {
			continue
		}
		if t := in.view.task(tester, p, test, in.rule.DownloadLength(&e.Record, test, now), in.notes.Providers, in.random); t != nil {
			if c.rested.Before(now) {
				c.rested = now
			}
			c.rested = c.rested.Add(min(in.Gap*complaintShare/time.Duration(len(in.view.Providers())), in.Gap))
			t.reported, plan.running[test], plan.complaint = true, true, now.Add(complaintRest*in.Gap)
			in.launch(ctx, tester, t, now)
			return
		}
	}
}
