package trial

import (
	"math/bits"
	"slices"
)

// A refusal is a read that fails at once, as when a machine is up and its daemon is not. Silence counts only when
// the auditor's link has been proven for the whole time to answer. A refusal needs no such wait, unless the
// auditor's own network forges it. So it shows a provider to be down as soon as a later read has passed, if few
// other providers refuse. That is taken back if the link is not proven after all.

// mostRefusals of the last 64 challenges of providers that seem up may have been refused. If a firewall
// forges no more than that at every auditor, it gives half as many findings as liars need for a suspension.
const mostRefusals = 8

// refusals are those whose reads have yet to end.
type refusals struct {
	waiting []look // for a later read to pass
	recent  uint64 // a bit for each of the latest challenges, set if it was refused
}

func (r *refusals) count(p *provider, f *flight, refused uint64) {
	if f.purpose == patrol && p.seemsUp() {
		r.recent = r.recent<<1 | refused
	}
}

// Refused says that a read has got no answer before its time was up, and that nothing is known against the auditor's
// link or resolver. Call it at most once for a read, and Ended as usual.
func (m *Machine) Refused(r Read) {
	f := &m.flights.all[r.index]
	m.refusals.count(&m.providers[r.Provider], f, 1)
	m.refusals.waiting = append(m.refusals.waiting, look{index: r.index, serial: f.serial})
}

// settleRefusals acts on those that cannot be the auditor's own doing.
func (m *Machine) settleRefusals() {
	m.refusals.waiting = slices.DeleteFunc(m.refusals.waiting, func(l look) bool {
		f := &m.flights.all[l.index]
		if f.serial != l.serial || !m.providers[f.provider].audited() || bits.OnesCount64(m.refusals.recent) > mostRefusals {
			return true
		} else if m.answered <= f.began {
			return false
		}
		w := m.watch(f.provider)
		f.before = w.failed
		m.fell(w, f)
		f.late, f.settled = true, true
		m.review(w)
		return true
	})
}

// unsettle takes back what a refusal showed.
func (m *Machine) unsettle(w *watch, f *flight) {
	if w.failed != f.began {
		return
	}
	if w.failed = f.before; f.turned && w.down {
		m.turn(w, false)
	}
}
