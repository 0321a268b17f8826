package trialsim

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/trial"
)

// Machine is one address that serves many providers, each under a name and a home of its own.
// As a real one does, it spends its time first on handshakes, and then also on callers that have left.
type Machine struct {
	// Room is how many reads a second it can serve.
	Room float64
	// From Slowed on, for SlowedFor, it has only SlowedRoom.
	Slowed, SlowedFor time.Duration
	SlowedRoom        float64
}

const (
	// handshakeShare of a read's work goes to the caller's first packet, even if the caller is then turned away.
	handshakeShare = 0.25
	// A caller that is turned away sends that packet again after each resendAfter.
	resendAfter = time.Second
	// backlog is how many callers can wait to be served.
	backlog = 16_384
)

// MachineLoad is what honest auditors have asked of one Machine.
type MachineLoad struct {
	// Extra counts the trial reads and the knocks.
	Extra int
	// LastFailure is when the latest challenge began that failed only because the machine was behind.
	LastFailure time.Duration

	calling []call // in the order of their next packets
	fresh   []call
	waiting []call
}

// call is a read of a provider on a Machine.
type call struct {
	queuedRead
	auditor     *auditor
	began, next time.Duration
	answered    bool // if the machine serves it in time
}

// serve lets a machine work for one tick.
func (w *World) serve(m *Machine, load *MachineLoad) {
	work := m.Room * tick.Seconds()
	if w.Now >= m.Slowed && w.Now < m.Slowed+m.SlowedFor {
		work = m.SlowedRoom * tick.Seconds()
	}
	packets := load.fresh
	for ; len(load.calling) > 0 && load.calling[0].next <= w.Now; load.calling = load.calling[1:] {
		packets = append(packets, load.calling[0])
	}
	w.rand.Shuffle(len(packets), func(i, j int) { packets[i], packets[j] = packets[j], packets[i] })
	for _, c := range packets {
		work -= handshakeShare
		switch c.next = w.Now + resendAfter; {
		case work >= 0 && c.Knock:
			load.end(w, c, true)
		case work >= 0 && len(load.waiting) < backlog:
			load.waiting = append(load.waiting, c)
		case c.next < c.began+answer:
			load.calling = append(load.calling, c)
		default:
			load.end(w, c, false)
		}
	}
	load.fresh = packets[:0]
	for ; len(load.waiting) > 0 && work >= 1-handshakeShare; load.waiting = load.waiting[1:] {
		if work -= 1 - handshakeShare; load.waiting[0].auditor != nil {
			load.end(w, load.waiting[0], true)
		}
	}
	for i := range load.waiting {
		if c := &load.waiting[i]; c.auditor != nil && w.Now+c.took >= c.began+answer {
			load.end(w, *c, false)
			c.auditor = nil // it has left, and the machine will serve it all the same
		}
	}
}

func (load *MachineLoad) end(w *World, c call, served bool) {
	took := w.Now - c.began + c.took
	served = served && took < answer
	if !served && c.answered && c.challenge {
		load.LastFailure = max(load.LastFailure, c.began)
	}
	c.auditor.finishFrom(c.began, c.Read, served && c.answered, took)
}

// call hands a read to its provider's machine.
func (a *auditor) call(r trial.Read, challenge, answered bool, took time.Duration) {
	a.calls = append(a.calls, call{queuedRead: queuedRead{r, challenge, took}, auditor: a, began: a.world.Now, answered: answered})
}

// placeCalls passes the step's calls on. Only one auditor may call it at a time.
func (a *auditor) placeCalls() {
	for _, c := range a.calls {
		load := &a.world.MachineLoads[a.world.Providers[c.Provider].Machine-1]
		if load.fresh = append(load.fresh, c); !c.challenge {
			load.Extra++
		}
	}
	a.calls = a.calls[:0]
}
