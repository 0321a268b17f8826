package trial

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

const (
	// A provider is taken to be down once, in some stretch of its order, the auditors that say so outnumber the
	// others by decisiveLead. A third of 300 seats can do that alone in about 1 order in 200.
	decisiveLead = 12
	// It is taken to drop reads once most of the first panelSeats in its order say so. The odds are about the same.
	panelSeats = 47
	// Liars that hold most of those can also stay silent, so most of the first widerPanel are enough too.
	widerPanel = 63
	// A tally is kept for tallyMinutes, and after that until a minute passes with no new alarm.
	tallyMinutes = 6
	// thinEpochs is for how long a provider stays marked as thin.
	thinEpochs = 6
)

// tally is who has raised one alarm lately. Each seat is heard once while it is kept.
// It is dropped early if the bulletin changes for that provider.
type tally struct {
	next   *tally
	reason bulletin.Reason
	ends   instant
	// raised has the places of those seats in the provider's order.
	raised bitset.BitSet
	words  [5]uint64 // raised's storage, for up to 320 seats
	// denied has the places of those that have denied it.
	denied bitset.BitSet
	streak streak
	// pausedUntil is when the alarm can ask for reads again, after the denials have led.
	pausedUntil instant
	// confirmed is set once a sample has borne the alarm out.
	confirmed bool
	// counted is set once this auditor has counted a Flaky alarm's reads as a trial.
	counted bool
	// unpaid is set once this auditor has read without payment, because more than f seats had raised the alarm.
	unpaid bool
}

// upheld reports whether the seat at a place has raised the alarm, and has not denied it since.
func (t *tally) upheld(place uint) bool { return t.raised.Test(place) && !t.denied.Test(place) }

// streak is the Down alarms that have come with no long pause between them.
type streak struct {
	length int
	first  [fullStreak]uint16 // the senders' places
	ends   instant
	// withdrawnUntil is set when all senders have taken their alarms back. Until then no echo begins a streak.
	withdrawnUntil instant
}

func (s *streak) add(place uint, now instant) {
	if now > s.ends {
		s.length = 0
	}
	if s.length < fullStreak {
		s.first[s.length] = uint16(place)
	}
	s.length++
}

// remove takes back a seat's alarm, unless the streak is already full. A busy line
// makes reads late too, but they are then answered, and must not speed the trial up.
// It reports whether that was the streak's last alarm.
func (s *streak) remove(place uint) bool {
	if s.length == 0 || s.length >= fullStreak {
		return false
	}
	s.length = len(slices.DeleteFunc(s.first[:s.length], func(other uint16) bool { return uint(other) == place }))
	return s.length == 0
}

// tally returns p's tally for a reason, or nil.
func (p *provider) tally(reason bulletin.Reason) *tally {
	t := p.tallies
	for t != nil && t.reason != reason {
		t = t.next
	}
	return t
}

// dropTallies removes those that have ended.
func (p *provider) dropTallies(now instant) {
	for link := &p.tallies; *link != nil; {
		if t := *link; t.ends <= now {
			*link = t.next
			p.noteStrain(t, &t.raised)
		} else {
			link = &t.next
		}
	}
}

// carryTally returns the tally that a provider keeps under new terms, or nil. Only a sample for a Down alarm
// that is under way keeps its own. Its auditors do not read again, so they would leave gaps in the new order.
func (m *Machine) carryTally(id int, next *Terms) *tally {
	p := &m.providers[id]
	old := p.tally(bulletin.Down)
	if old == nil || old.confirmed || m.now > old.streak.ends || id >= len(next.Providers) {
		return nil
	}
	t := &tally{reason: old.reason, ends: old.ends}
	for place := range old.raised.EachSet() {
		if seat, stays := slices.BinarySearch(next.Roster, m.roster[m.orders.seat(p.Home, place)]); stays && old.upheld(place) {
			moved := next.Orders.Place(next.Providers[id].Home, seat)
			t.raised.Set(moved)
			t.streak.add(moved, m.now)
			t.streak.ends = old.streak.ends
		}
	}
	return t
}

// noteStrain marks p as thin if several seats' Down alarms have come to nothing. The trial's own reads may have caused them.
func (p *provider) noteStrain(t *tally, mistaken *bitset.BitSet) {
	if t.reason == bulletin.Down && mistaken.Count() >= fullStreak {
		p.thin = thinEpochs
	}
}

// note adds a seat to an alarm's tally, and returns that. It returns nil if the seat was there already.
// Either way the seat no longer denies the alarm.
func (m *Machine) note(p *provider, reason bulletin.Reason, seat int) *tally {
	t := p.tally(reason)
	if t == nil {
		t = &tally{next: p.tallies, reason: reason, ends: m.now + tallyMinutes*m.minute}
		t.raised.SetBitsetFrom(t.words[:])
		p.tallies = t
	}
	place := m.place(p, seat)
	t.denied.Clear(place)
	if t.raised.Test(place) {
		return nil
	}
	t.raised.Set(place)
	if !t.confirmed {
		t.ends = max(t.ends, m.now+m.minute)
	}
	return t
}

// leads reports whether the given places, less any in except, outnumber the others
// by decisiveLead in some stretch of a circular order.
// If they are a majority of the whole order, the stretch may overlap itself.
func leads(places, except *bitset.BitSet, seats int) bool {
	if places.Count() < decisiveLead {
		return false
	}
	lead, first, previous := 0, 0, -1
	for lap := range 2 {
		for place := range places.EachSet() {
			if except != nil && except.Test(place) {
				continue
			}
			at := lap*seats + int(place)
			lead = max(0, lead-(at-previous-1)) + 1
			previous = at
			if lead == 1 {
				first = at
			}
			if first >= seats {
				return false // the first lap has seen every stretch that begins here or later
			}
			if lead >= decisiveLead {
				return true
			}
		}
	}
	return false
}

// before returns how many of the places are lower than the given one.
func before(places *bitset.BitSet, place uint) int {
	if place == 0 {
		return 0
	}
	return int(places.Rank(place - 1))
}

// panelAgrees reports whether so many of an order's first seats have met drops that they can hardly all be lying.
func (m *Machine) panelAgrees(t *tally) bool {
	return before(&t.raised, panelSeats) > min(panelSeats/2, m.faulty) || before(&t.raised, widerPanel) > widerPanel/2
}
