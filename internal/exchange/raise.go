package exchange

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A change that is still spreading at cutoff is in some honest seals and not in others. Offers then wait
// for the seats that have yet to seal, since those might be slow honest ones, and the seals that lack
// the change those of liars. If the silent seats are the liars, nothing would end that wait before its limit.
//
// So an auditor that gets the change after its seal *raises* the seal: it signs the same listing with
// the later change. The new version takes the place of the old one. Like an amendment, it is not saved.

const (
	// raiseAfter lets the prompt seals come first. Those usually settle what is adopted, and a raise would unsettle it.
	raiseAfter = Patience / 3
	// lateRaiseAfter is for an auditor that has made its offer. Others may have been shown other seals, and wait.
	lateRaiseAfter = 2 * Patience
)

// Missed returns the number of the newest change that more than f seals reach and ours does not,
// or zero. due says that our seal should be raised to it.
func (p *Pool) Missed(now time.Duration) (seq uint64, due bool) {
	if p.sealed == nil || !p.started || p.seals[p.cfg.Seat].reissues == maxReissues {
		return 0, false
	}
	var later []uint64
	for _, s := range p.seals {
		if s != nil && s.Adopt.Seq > p.sealed.Seal.Adopt.Seq {
			later = append(later, s.Adopt.Seq)
		}
	}
	liars := p.Charter.Roster.Faulty()
	if len(later) <= liars {
		return 0, false
	}
	slices.Sort(later)
	wait := raiseAfter
	if p.ours != nil {
		wait = lateRaiseAfter
	}
	return later[len(later)-1-liars], now-wait >= p.readyAt
}

// Raise signs our listing again with a change, if that is later than the one in our seal.
func (p *Pool) Raise(change mesh.CatalogRef) {
	if change.Seq <= p.sealed.Seal.Adopt.Seq {
		return
	}
	p.sealed = p.sealedWith(change)
	p.seals[p.cfg.Seat].raise(&p.sealed.Seal)
	p.send(Everyone, p.sealed)
	p.stir()
}

func (p *Pool) hearRaise(old *heardSeal, s *Seal) error {
	if old.reissues == maxReissues {
		return nil
	}
	if s.Seat != old.Seat || !p.VerifySeal(s) {
		return invalidf("seal: it is not signed by its sender")
	}
	old.raise(s)
	p.stir()
	return nil
}

func (h *heardSeal) raise(s *Seal) {
	h.Seal = *s
	h.reissues++
}
