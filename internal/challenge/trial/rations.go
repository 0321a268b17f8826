package trial

// A payer is whose ration a trial's read is taken from: a seat, that plus the roster's size for a knock, or one of the constants below.
// Every auditor keeps all the rations for itself, counted in its own reads.
type payer int32

const (
	// everybody pays for the trials that a sample has confirmed.
	everybody payer = -1 - iota
	nobody
)

// rationOf returns a payer's ration. The bucket is nil if there is none.
func (m *Machine) rationOf(who payer) (allowance, *bucket) {
	switch {
	case who == everybody:
		return m.common, &m.commons
	case who == nobody, int(who) >= len(m.rations): // the roster may have shrunk
		return allowance{}, nil
	}
	return m.ration, &m.rations[who]
}

// pay takes reads of p from a ration, if enough of it is left. Handicap is added to p's needless trials for that.
func (m *Machine) pay(who payer, p *provider, reads, handicap int) bool {
	k := float64(int(p.trials) + handicap)
	a, b := m.rationOf(who)
	return a.take(b, m.now, reads, k/(k+halfKept))
}

// charge finds who pays for the reads that a seat's alarm asks for. If its ration cannot,
// they are still made once for an alarm that more seats have raised than can be lying.
func (m *Machine) charge(seat int, p *provider, t *tally, reads, handicap int) (payer, bool) {
	if m.pay(payer(seat), p, reads, handicap) {
		return payer(seat), true
	}
	if !t.unpaid && int(t.raised.Count()) > m.faulty {
		t.unpaid = true
		return nobody, true
	}
	m.stats.Deferred++
	return nobody, false
}

// refund gives back a read that bore its alarm out, or was not made.
func (m *Machine) refund(who payer) {
	if _, b := m.rationOf(who); b != nil {
		b.spent = max(0, b.spent-1)
	}
}
