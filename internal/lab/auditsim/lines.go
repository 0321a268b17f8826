package auditsim

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// lineScale multiplies the runs under Options.Lines, so that an auditor's reads are a steady load.
	lineScale = 10
	// On a line that drops packets, TCP sends a read's so many times in the time to answer,
	// and a ping's so many times within the tolerance. A probe's handshake has one try.
	readTries, pingTries = 5, 3
)

// lineTrouble is what is wrong with an auditor's own network.
type lineTrouble string

const (
	slowLine  lineTrouble = "a slow line"                              // drops packets of every connection
	fullTable lineTrouble = "a NAT table that drops new connections"   // kept ones are unharmed
	rejecting lineTrouble = "a NAT table that rejects new connections" // so a read has one try
	firewall  lineTrouble = "a firewall that drops all new connections"
	noDNS     lineTrouble = "a resolver that answers only from its cache"
)

// line is one auditor's own network.
type line struct {
	trouble  lineTrouble
	from, to time.Duration
	capacity float64         // as a share of the planned reads
	begun    []time.Duration // the reads of the last time to answer
}

// pickLines gives most or all auditors the same trouble, as when the plan outgrows their lines.
// It ends two epochs before the run does. One run in six has none, but for its liars.
func (w *world) pickLines() {
	troubles := []lineTrouble{slowLine, fullTable, rejecting, firewall, noDNS, ""}
	if !w.Lines {
		return
	}
	trouble, from := troubles[w.rand.IntN(len(troubles))], w.between(0, w.start(2))
	to := w.between(from+answerTime, w.start(epochs-1))
	capacity := []float64{5.0 / 6, 0.95, 0.1 + 0.8*w.rand.Float64()}[w.rand.IntN(3)]
	for _, a := range w.auditors {
		if w.chance(0.9) {
			a.line = line{trouble: trouble, from: from, to: to, capacity: capacity}
		}
	}
	w.trace("%q from %v to %v, with room for %.2f of the plan", trouble, from, to, capacity)
}

// zoneOf gives half of the providers a name.
func (w *world) zoneOf(url string) string {
	if w.Lines && strings.ContainsAny(url, "024") {
		return "example"
	}
	return ""
}

// troubleAt returns the trouble that the line has at a time, if any.
func (l *line) troubleAt(t time.Duration) lineTrouble {
	if t < l.from || t >= l.to {
		return ""
	}
	return l.trouble
}

// loss returns the chance that one try at a new connection fails now. What exceeds a line's
// capacity cannot be carried, so the loss rises until that share of reads fails in all its tries.
func (a *auditor) loss() float64 {
	w, l := a.w, &a.line
	trouble := l.troubleAt(w.now)
	switch trouble {
	case "", noDNS:
		return 0
	case firewall:
		return 1
	}
	l.begun = slices.DeleteFunc(l.begun, func(t time.Duration) bool { return t <= w.now-answerTime })
	excess := max(0, 1-l.capacity*a.plannedPer(answerTime)/float64(len(l.begun)))
	if trouble == rejecting {
		return excess
	}
	return math.Pow(excess, 1.0/readTries)
}

// plannedPer returns how many challenges the auditor plans in a time.
func (a *auditor) plannedPer(d time.Duration) float64 {
	epoch, _, _ := a.w.schedule.At(a.clock())
	return float64(providerCount*max(1, a.runs[epoch])) * float64(d) / float64(a.w.schedule.SlotLength())
}

// losePings returns the peers whose answers to a round the line drops.
func (a *auditor) losePings() (lost set) {
	if a.line.troubleAt(a.w.now) != slowLine {
		return 0
	}
	for _, peer := range a.w.auditors {
		if a.w.chance(math.Pow(a.loss(), pingTries)) {
			lost |= one(peer.id)
		}
	}
	return lost
}

// carry puts a read on the line. It reports whether the line makes it fail, and if so whether at once.
func (a *auditor) carry(r audit.Read, made *read) (lost, refused bool) {
	w, l := a.w, &a.line
	if l.trouble == "" {
		return false, false
	}
	l.begun = append(l.begun, w.now)
	trouble := l.troubleAt(w.now)
	lasts := l.troubleAt(w.now+retryTime) != "" // otherwise a later try gets through
	switch trouble {
	case "":
		return false, false
	case noDNS:
		made.unlinked = lasts && w.zoneOf(r.View.Catalog.Providers()[r.Provider].URL) != ""
		return made.unlinked && w.chance(0.5), false
	case firewall:
		made.unlinked = lasts
		return lasts, false
	case slowLine, fullTable, rejecting:
	}
	made.overloaded = true
	w.counts.Overloaded++
	if trouble == rejecting {
		return w.chance(a.loss()), true
	}
	return lasts && w.chance(math.Pow(a.loss(), readTries)), false
}

// check decides what a probe or a lookup will meet, and when.
func (a *auditor) check(c link.Check) {
	w, m := a.w, a.machine
	result, takes := link.Passed, 2*roundTrip
	switch {
	case w.blind || w.liars.has(a.id):
	case c.Peer == nil:
		if a.line.troubleAt(w.now) == noDNS && a.line.troubleAt(w.now+c.Within) == noDNS {
			result = link.Late
		}
	case w.Lines && w.liars.has(c.Peer.ID) && w.plot.pings == always && a.line.troubleAt(w.now) == "":
		result = link.Refused // to stop the auditor
	case !w.net.during(a.id, w.now, w.now).peers.has(c.Peer.ID) && w.net.refuses:
		result = link.Refused
	case !w.net.during(a.id, w.now, w.now).peers.has(c.Peer.ID):
		result = link.Late
	case a.loss() > 0 && w.chance(a.loss()):
		if result = link.Late; a.line.trouble == rejecting {
			result = link.Refused
		}
	}
	if result == link.Late {
		takes = c.Within
	}
	w.at(w.now+takes, func() { m.Checked(c, result) })
}

// checkLines checks that an auditor whose network has no trouble drops no challenge,
// whatever liars do, and however many providers are dead.
func (w *world) checkLines(epoch mesh.Epoch) {
	for _, a := range w.auditors[:len(w.Genesis.Charter.Roster)] {
		if !w.Lines || epoch > 1 || w.liars.has(a.id) || a.line.trouble != "" {
			continue
		}
		if stats := a.machine.Stats(); stats.Skipped+stats.Voided > 0 {
			w.fail("link: auditor %d has a sound network, and skipped %d challenges and voided %d", a.id, stats.Skipped, stats.Voided)
		}
	}
}

// lapses reports whether a row is that of a named provider whose pass has run out.
// That is the rule for one that auditors at work cannot ask, as when their resolvers are down.
func (w *world) lapses(row, last *verdict.ProviderRow) bool {
	return w.zoneOf(row.URL) != "" && row.Standing == verdict.Unproven && last.Standing.Passes() && last.Unverified
}
