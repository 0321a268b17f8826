package trial

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A knock is a trial read that hangs up as soon as it has a connection. It costs the provider one small packet,
// so auditors can knock much faster than they read. One that fails would have failed as a read, and counts as one.
// One that gets its connection shows nothing, so the reads go on beside the knocks, and find a hung disk as before.

const (
	// knockTurn is the length of a turn at knocking, and fastKnockTurn its length once the alarm is confirmed.
	knockTurn     = 25 * time.Millisecond
	fastKnockTurn = 10 * time.Millisecond
	// knockStreak is how many seats must have raised the alarm in a row. One lost read then starts no knocks.
	knockStreak = 2
	// knockTurns is how many turns an alarm asks for, beyond those that pass until their echoes come.
	knockTurns = 12
	// A knock is late after knockParts of lateParts. With one, a line that the reads have filled would confirm their alarm.
	knockParts = 2
)

// knockable reports whether p may get more connections than its reads make.
func (p *provider) knockable() bool { return p.Direct && p.Rate == 0 }

// knockSample plans a knock for a seat's alarm, if this auditor's turn is near.
func (m *Machine) knockSample(seat int, id mesh.ProviderID, t *tally) {
	p := &m.providers[id]
	if !p.knockable() || t.confirmed || t.streak.length < knockStreak || t.upheld(m.place(p, m.self)) || p.watch != nil && p.watch.knock.planned() {
		return
	}
	at := m.nextTurn(p, m.now, time.Duration(m.auditors)*knockTurn)
	if at > m.now+knockTurns*knockTurn+m.lateAfter(p) || at < m.homes[doorOf(p)].free {
		return
	}
	// Knocks have rations of their own. Many false alarms would otherwise leave none for the samples for dropping.
	if who := payer(m.auditors + seat); m.pay(who, p, 1, 0) {
		w := m.watch(id)
		w.knock = trialRead{at: at, asked: m.now, payer: who, echo: true}
		m.review(w)
	}
}

// knockConfirmed plans a knock at a stock server whose alarm is confirmed. Its reads are too large to be made as fast as a daemon's.
func (m *Machine) knockConfirmed(w *watch) {
	if p := &m.providers[w.id]; p.stock() && p.knockable() && m.pay(everybody, p, 1, 0) {
		at := m.nextTurn(p, m.now, time.Duration(m.auditors)*fastKnockTurn)
		w.knock = trialRead{at: at, asked: m.now, payer: everybody, echo: at < m.now+echoTurns*fastKnockTurn}
	}
}

// doorOf is the key in Machine.homes for the knocks at p's home.
func doorOf(p *provider) uint64 { return ^p.Home }

// tryKnock begins the planned knock, or puts it off. All of a home's machines together get one in a round.
func (m *Machine) tryKnock(w *watch, why purpose, admit func() bool) {
	p := &m.providers[w.id]
	if m.outlived(w, w.knock) {
		m.cancel(&w.knock)
		return
	} else if free := m.homes[doorOf(p)].free; m.now < free {
		w.knock.at = free
		return
	} else if again := m.addressBusy(p, why, true); again != 0 {
		w.knock.at = again
		return
	}
	if !admit() {
		m.cancel(&w.knock)
		return
	}
	m.homes[doorOf(p)] = home{free: m.now + time.Duration(m.auditors)*fastKnockTurn}
	m.chargeAddress(p, true)
	m.starts.spent++
	r := m.launch(flight{provider: w.id, purpose: why, wasUp: w.up(p), trial: w.knock, knock: true})
	r.Knock, w.knock = true, trialRead{}
	m.out.Reads = append(m.out.Reads, r)
}

// opened takes a knock that got its connection, or does not count. If it was late, its echo is taken back.
func (m *Machine) opened(w *watch, f *flight) {
	if w.missed == f.began {
		w.missed = 0
	}
	p := &m.providers[w.id]
	if t := p.tally(bulletin.Down); f.late && t != nil && t.upheld(m.place(p, m.self)) {
		m.deny(w, bulletin.Down)
	}
}
