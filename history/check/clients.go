package check

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

func (h *History) describe(c call) string {
	if c.machine < 0 {
		return fmt.Sprintf("client %d at %s", c.Client, h.when(c.Began))
	}
	return fmt.Sprintf("%s %.16v (via %q) on machine %d at %s", c.Op, c.Args, c.Via, c.machine, h.when(c.Began))
}

// clientsNeverBack orders the commands of a state folder in real time: one
// that begins after another has ended must not use an older epoch.
func clientsNeverBack(h *History, r *Result) {
	byState := map[[2]int][]call{}
	for _, c := range h.calls {
		if c.answer.Epoch == 0 || c.Op == "verify" {
			continue
		}
		floor, state := 0, [2]int{c.machine, c.Client}
		for _, earlier := range byState[state] {
			if earlier.ended.Before(c.Began) {
				floor = max(floor, earlier.answer.Epoch)
			}
		}
		r.expect(c.answer.Epoch >= floor, "%s used epoch %d after %d", h.describe(c), c.answer.Epoch, floor)
		byState[state] = append(byState[state], c)
	}
}

func clientsRight(h *History, r *Result) {
	for _, c := range h.calls {
		if c.Op == "get" && (c.Written != "" || c.Exit == 0) {
			r.expect(c.Written == c.Args[0], "%s wrote wrong bytes", h.describe(c))
		}
		if c.Op == record.Misled {
			r.expect(false, "%s: %s", h.describe(c), c.Error)
		}
		if c.Op == "job run" && c.Exit == 0 {
			r.expect(c.Written == h.run.Items[c.Args[0]].Job, "%s gave a wrong result", h.describe(c))
		}
		if epoch := c.answer.Epoch; epoch > 0 && epoch <= h.run.Epochs && c.machine >= 0 {
			v := h.verdicts[epoch]
			r.expect(v != nil && v.table != nil && v.inputs != nil && h.matches(c, v), "%s differs from the verdict: %.300s", h.describe(c), c.Output)
		}
	}
}

// matches compares a client's answer with this checker's own reading of the verdict.
func (h *History) matches(c call, v *verdict) bool {
	a, providers := c.answer, v.table.Providers
	number := func(i int) int {
		n, _ := strconv.Atoi(c.Args[i]) // the recorder wrote it
		return n
	}
	if (c.Op == "show item" || c.Op == "get") && h.catalogs[v.After.Catalog] == nil {
		return true // the record has only the first holders
	}
	switch c.Op {
	case "verdict":
		return a.Root == v.Root.String() && h.ageIsRight(c)
	case "show provider":
		return a.Found == (number(0) < len(providers)) && (!a.Found || a.Provider == v.table.Published(number(0)))
	case "show auditor":
		return a.Found == (v.Seat(number(0)) >= 0) && (!a.Found || a.Auditor.ID == number(0) && slices.Contains(v.table.Auditors, a.Auditor))
	case "show item":
		return slices.Equal(a.Item.Holders, h.holders(v, c.Args[0]))
	case "show observation":
		return observed(a, v, v.Seat(number(0)), number(1))
	case "get":
		return routed(a.Attempts, h.holders(v, c.Args[0]), a.suspended())
	}
	return true
}

// routed reports whether a read went only to holders, and to one that does not pass only if all that pass had failed it.
// A holder that the read's bulletin suspends counts as one that does not pass. clientsReadBulletins checks that list.
func routed(attempts []attempt, holders []holder, suspended []int) bool {
	passes := func(held holder) bool {
		return (held.Status == "passing" || held.Status == "suspect") && !slices.Contains(suspended, held.Provider.ID)
	}
	untried := slices.ContainsFunc(holders, func(held holder) bool {
		return passes(held) && !slices.ContainsFunc(attempts, func(a attempt) bool { return a.Provider == held.Provider.ID && a.Error != "" })
	})
	return !slices.ContainsFunc(attempts, func(a attempt) bool {
		return !slices.ContainsFunc(holders, func(held holder) bool { return held.Provider.ID == a.Provider && (passes(held) || !untried) })
	})
}

// ageIsRight excuses a client whose own clock is wrong.
func (h *History) ageIsRight(c call) bool {
	read := h.g.Cutoff(c.answer.Epoch).Add(time.Duration(c.answer.Age * float64(time.Second)))
	from, to := c.Began.Add(-slack), c.ended.Add(slack)
	return read.After(from) && read.Before(to) || h.ever(c.machine, from, to, skewed)
}

func (h *History) holders(v *verdict, item string) (holders []holder) {
	due := h.catalogs[v.After.Catalog].Items[item].Due
	for _, id := range slices.Sorted(maps.Keys(due)) {
		p, status := v.table.Published(id), "passing"
		switch lost, found := v.table.Lost[format.Copy{Item: item, Provider: id}]; {
		case lost && v.table.Unavailable[format.Copy{Item: item, Provider: id}]:
			status = "unavailable"
		case lost:
			status = "lost"
		case p.Disputed && v.Verifies():
			status = "disputed"
		case p.Failed():
			status = "provider-failed"
		case max(due[id], v.table.Postponed[due[id]]) > v.Epoch:
			status = "copying"
		case p.Standing != "passing":
			status = "unproven"
		case found || v.table.LargeLosses[id] != 0:
			status = "suspect"
		}
		holders = append(holders, holder{status, p})
	}
	return holders
}

var ends = map[int]string{0: "not asked", format.NoAnswer: "no answer", format.BadData: "bad data"}

func observed(a answer, v *verdict, seat, slot int) bool {
	batches, results := v.inputs.Series(seat)
	i := slices.IndexFunc(batches, func(b *format.Batch) bool { return b.Slot == slot })
	if i < 0 {
		return len(a.Report.Runs) == 0
	}
	b := batches[i]
	for _, run := range a.Report.Runs {
		result := results[i].At(run.Run)
		if b.Encoded != nil && (result.Passes != run.Passes || ends[result.End] != run.End) {
			return false
		}
	}
	return a.Report.Batch == b.ID.String() && (b.Catalog != v.Plan || len(a.Report.Runs) == a.Provider.Runs)
}

// clientsGetPast wants an answer from every look-up made while all auditors were
// sound, whichever server it was told to try first.
func clientsGetPast(h *History, r *Result) {
	first := h.verdicts[h.g.Schedule.FirstEpoch]
	for _, c := range h.calls {
		lookup := c.Op != "get" && c.Op != "job run" && c.Op != "verify" && c.Op != "rewards"
		from := c.Began.Add(-record.Settle)
		roster := h.charter(h.g.EpochAt(from))
		if lookup && !c.Only && !h.stopped(c) && first != nil && from.After(first.seen) && h.sound(roster, from, c.ended.Add(slack)) == roster.N() {
			r.expect(c.Output != nil, "%s failed in a sound mesh: %s", h.describe(c), c.Error)
		}
	}
}

// stopped reports whether the recorder killed a command before it could be said
// to hang, or the signal that ended the whole run interrupted it.
func (h *History) stopped(c call) bool {
	pulses := h.pulses[c.machine]
	atTheEnd := pulses != nil && c.ended.After(pulses[len(pulses)-1].Time)
	return (c.Exit < 0 || atTheEnd && strings.Contains(c.Error, "context canceled")) && c.ended.Sub(c.Began) < patience
}

// clientsKeepVerdict wants `verdict` to show one, whatever the servers do, once its state folder has had one.
// Simulated clients must each get to the last.
func clientsKeepVerdict(h *History, r *Result) {
	reached := map[int]int{}
	for _, c := range h.calls {
		if c.Op == record.Follow {
			reached[c.Client] = max(reached[c.Client], c.answer.Epoch)
		}
	}
	for client := range h.script.Clients {
		r.expect(reached[client] >= h.run.Epochs, "client %d got no further than epoch %d", client, reached[client])
	}
	since := map[int]time.Time{}
	full := func(p *record.Pulse) bool { return p.Full }
	for _, c := range h.calls {
		first, has := since[c.machine]
		if c.Op == "verdict" && has && first.Before(c.Began) && !h.stopped(c) && !h.ever(c.machine, c.Began.Add(-slack), c.ended.Add(slack), full) {
			r.expect(c.answer.Epoch > 0, "%s showed no verdict: %s", h.describe(c), c.Error)
		}
		if !has && c.Op == "verdict" && c.answer.Epoch > 0 {
			since[c.machine] = c.ended
		}
	}
}
