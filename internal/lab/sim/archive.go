package sim

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// archivePause is the time between the archive's polls.
const archivePause = time.Second

// An archive gives its word by the product's own rule. In the calm a person stands beside it.
type archive struct {
	// outOfDate says that its folder is a backup from before the change of roster.
	outOfDate bool
}

func (w *world) keepVouching() {
	w.after(archivePause, w.keepVouching)
	poll, polled := w.pollAuditors()
	// Without restores the word is a last resort, so that it hides no fault in how peers vouch.
	if !poll.AnyWaits() || w.Restores == NoRestores && !poll.Stuck() {
		return
	}
	urls, err := poll.Unattended()
	by := "word given unattended"
	if err != nil {
		if w.note(nil, "word refused", err); !w.stormy() && poll.Stuck() && w.isLast(poll.Proved) {
			urls, by = poll.Recipients(), "word given by a person"
		}
	}
	for _, url := range urls {
		p := polled[url]
		word := vouch.Sign(w.archiveKey, w.meshID, poll.Answers[url], w.genesis.Schedule.Start(1).Add(w.now))
		// It may arrive after a restart, which it must then not count for.
		w.after(w.upTo(maxLatency), func() {
			p.run(func() {
				fx, err := p.life.machine.TakeWord(p.clock(), word)
				if p.handle(fx); err == nil {
					w.note(p, by, word.Final)
				}
			})
		})
	}
}

// isLast reports what a person can find out: that no disk has a verdict after epoch e.
func (w *world) isLast(e mesh.Epoch) bool {
	return !slices.ContainsFunc(w.processes, func(p *process) bool { return p.disk.published.Epoch > e })
}

// pollAuditors asks the rosters that the archive knows. Liars do not answer.
func (w *world) pollAuditors() (vouch.Poll, map[string]*process) {
	poll := vouch.Poll{Rosters: []mesh.Roster{w.genesis.Charter.Roster}, Answers: map[string]vouch.Request{}}
	if w.RosterChange && (!w.archive.outOfDate || !w.stormy()) {
		poll.Rosters = []mesh.Roster{w.changed.Roster, w.genesis.Charter.Roster}
	}
	polled := map[string]*process{}
	for _, roster := range poll.Rosters {
		for _, a := range roster {
			if p := w.byID[a.ID][0]; !p.liar && p.life != nil && p.pausedUntil <= w.now {
				poll.Answers[a.URL], polled[a.URL] = p.life.machine.Status(p.clock()).Request, p
				poll.Proved = max(poll.Proved, p.disk.published.Epoch)
			}
		}
	}
	return poll, polled
}
