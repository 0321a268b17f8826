package sim

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// planStorm schedules the faults, and the calm that undoes them.
func (w *world) planStorm() {
	faults := []func(){w.crashSome, w.crashSome, w.powerCut, w.partition, w.partition, w.partition, w.pauseOne, w.jumpClock}
	for range w.Faults {
		w.at(w.awkwardMoment(), pick(w.rng, faults...))
	}
	for _, p := range w.processes {
		if p.forgetful {
			w.at(w.awkwardMoment(), p.backUp)
			w.at(w.awkwardMoment(), func() { p.crash(w.upTo(time.Second)) })
		}
		p.importsAt = w.upTo(w.Storm / 2)
	}
	for range w.Blackouts {
		w.at(w.awkwardMoment(), w.blackout)
	}
	w.at(w.Storm, func() {
		w.note(nil, "calm", "")
		w.heal()
		for _, p := range w.processes {
			p.setClock(0)
		}
		w.monitor.review()
	})
}

// awkwardMoment returns a time in the storm, most often while an epoch closes.
func (w *world) awkwardMoment() time.Duration {
	t := cutoff(mesh.Epoch(1+w.rng.IntN(2))) + w.between(-grace, time.Second)
	if t >= w.Storm || w.chance(0.3) {
		t = w.upTo(w.Storm - 1)
	}
	return t
}

// outage returns how long a fault lasts: a blip, or several epochs.
func (w *world) outage() time.Duration {
	return min(w.upTo(pick(w.rng, 200*time.Millisecond, 2*time.Second, 3*epochLength)), w.Storm-w.now)
}

func (w *world) crashSome() {
	for range 1 + w.rng.IntN(1+w.Auditors/3) {
		pick(w.rng, w.processes...).crash(w.outage())
	}
}

func (w *world) powerCut() {
	w.note(nil, "power cut", "")
	down := w.outage()
	for _, p := range w.processes {
		p.crash(down + w.upTo(300*time.Millisecond))
	}
}

// partition splits the processes in two. The cut may work one way only, and a
// few may keep their links to both sides.
func (w *world) partition() {
	const bridge = 2
	oneWay, bridged := w.chance(0.25), w.chance(0.25)
	sides := make([]int, len(w.processes))
	for i := range sides {
		if sides[i] = w.rng.IntN(2); bridged && w.chance(0.25) {
			sides[i] = bridge
		}
	}
	for from, a := range sides {
		for to, b := range sides {
			w.net.links[from][to].cut = a == 0 && b == 1 || !oneWay && a == 1 && b == 0
		}
	}
	w.net.noticed = w.chance(0.5)
	w.note(nil, "partition", []any{sides, "one way", oneWay, "noticed", w.net.noticed})
	w.reconnect()
	w.after(w.outage(), w.heal)
}

func (w *world) heal() {
	for _, links := range w.net.links {
		for i := range links {
			links[i].cut = false
		}
	}
	if w.trace != nil {
		w.tracef("heal")
	}
	w.reconnect()
}

// blackout loses one kind of message on its way to some processes.
func (w *world) blackout() {
	kind := pick(w.rng,
		replica.KindVote, replica.KindVote, replica.KindVote, replica.KindHolding, replica.KindShare, replica.KindReport, replica.KindAnswer,
		exchange.KindBatch, exchange.KindBatch, exchange.KindSealed, exchange.KindListing, exchange.KindProposal, exchange.KindHeaders)
	var links []*link
	share := pick(w.rng, 0.5, 1)
	for _, to := range w.processes {
		deaf := w.chance(0.5)
		for _, from := range w.processes {
			if l := w.net.link(from, to); deaf && w.chance(share) {
				links = append(links, l)
			}
		}
	}
	w.darken(links, kind, w.outage())
}

// darken loses one kind of message on some links, for a time.
func (w *world) darken(links []*link, kind exchange.Kind, lasts time.Duration) {
	w.note(nil, "blackout", kind)
	for _, l := range links {
		l.dark = append(l.dark, kind)
	}
	w.after(lasts, func() {
		for _, l := range links {
			i := slices.Index(l.dark, kind)
			l.dark = slices.Delete(l.dark, i, i+1)
		}
	})
}

func (w *world) pauseOne() {
	p := pick(w.rng, w.processes...)
	p.pausedUntil = max(p.pausedUntil, w.now+w.outage())
	w.note(p, "pause", p.pausedUntil)
}

// jumpClock moves an honest clock by an epoch or a month. With the liars, too
// few are wrong at once to make a quorum that says cutoff has passed.
func (w *world) jumpClock() {
	wrong := len(w.Liars)
	for _, p := range w.processes {
		if p.jumped {
			wrong++
		}
	}
	if p := pick(w.rng, w.processes...); wrong+1 < mesh.Quorum(w.Auditors) {
		p.jumped = true
		p.setClock(pick(w.rng, epochLength, 30*24*time.Hour) * pick[time.Duration](w.rng, 1, 1, -1))
		w.after(w.outage(), func() { p.setClock(0) })
	}
}
