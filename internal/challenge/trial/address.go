package trial

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Several homes can lie behind one address: two names for one line, or a thousand on one machine. If that machine falls
// behind, all of them are tried at once, and their trials can keep it down. So they share a further cap. That is one
// home's cap, or a sample's pace for each of the homes if that is more. The second falls while the address does not keep up.
//
// Only the auditor's own reads move the cap. A name counts as being at an address once a read has passed
// there, so a provider cannot slow another's trial by pointing its name at that one's machine.

const (
	// The cap halves for each challenge that meets silence, from the silentRun'th in a row. A shorter run may only have met dead providers.
	silentRun = 3
	// It halves queueHalvings times for a read that passes late, and doubles for each passesPerDoubling challenges that pass in time.
	queueHalvings     = 2
	passesPerDoubling = 3
	// After mostHalvings, trials add a fifth to the hourly challenges.
	mostHalvings = 6
	// An address is taken to be out of service after outageRun silent challenges in a row, or once late passes have left it the least cap.
	outageRun = 12
	// One that has given no answer for deadAnswers times to answer is dead rather than overloaded, and has its whole cap again.
	deadAnswers = 12
	// knockSlowdown is how many reads the cap allows for each knock. Knocks for one provider are so fast that they would otherwise outrun its fall.
	knockSlowdown = 16
)

var testAddress = netip.MustParseAddr(testHost)

// host is what is known of a host name. The first provider that is listed there keeps it.
type host struct {
	address uint32 // at which a read last passed, or 0
	homes   uint32
}

// crowd is the state of an address that several homes share. The zero value is one that keeps up.
type crowd struct {
	reads, knocks home
	halvings      float64         // of the cap
	misses        int             // the challenges in a row that have met silence
	missed        mesh.ProviderID // whose the last of those was
	silent        instant         // since when it has given no answer, if there are misses
	back          instant         // when it last answered again after an outage
	used          instant
}

// countHomes finds the providers that share a host, and how many homes each host and address has.
func (m *Machine) countHomes() {
	firsts := make(map[uint64]mesh.ProviderID, len(m.providers))
	others := map[[2]uint64]bool{} // the hosts' further homes
	clear(m.tenants)
	for id := range m.providers {
		p := &m.providers[id]
		p.first, p.host.homes = mesh.ProviderID(id), 0
		if p.Host == 0 {
			continue
		} else if first, known := firsts[p.Host]; known {
			p.first = first
		} else {
			firsts[p.Host] = p.first
		}
		first, pair := &m.providers[p.first], [2]uint64{p.Host, p.Home}
		if p != first && (p.Home == first.Home || others[pair]) {
			continue
		} else if p != first {
			others[pair] = true
		}
		first.host.homes++
		m.moveHomes(first.host.address, 1)
	}
}

// moveHomes changes the count of an address's homes.
func (m *Machine) moveHomes(address uint32, by int32) {
	if m.tenants[address] += by; address == 0 || m.tenants[address] == 0 {
		delete(m.tenants, address)
	}
}

// Reached says that a read of a provider has passed at an address that its own host name led to. Call it before Ended.
func (m *Machine) Reached(id mesh.ProviderID, at netip.Addr) {
	m.grow(int(id) + 1)
	if p := &m.providers[id]; p.Host != 0 && at.Is4() && at != testAddress {
		octets, h := at.As4(), &m.providers[p.first].host
		if address := binary.BigEndian.Uint32(octets[:]); address != h.address {
			m.moveHomes(h.address, -int32(h.homes))
			m.moveHomes(address, int32(h.homes))
			h.address = address
		}
	}
}

// crowdOf returns the state of p's address, and how many homes are there. The state is nil if p's home is the only one.
func (m *Machine) crowdOf(p *provider) (*crowd, int) {
	if p.Host == 0 {
		return nil, 0
	}
	h := m.providers[p.first].host
	key, homes := p.Host, int(h.homes)
	if h.address != 0 {
		key, homes = uint64(h.address), int(m.tenants[h.address])
	}
	if homes < 2 {
		return nil, 0
	}
	c := m.crowds[key]
	if c == nil {
		c = new(crowd)
		m.crowds[key] = c
	}
	c.used = m.now
	return c, homes
}

// keptUp takes a read that has passed in time.
func (m *Machine) keptUp(f *flight) {
	c, _ := m.crowdOf(&m.providers[f.provider])
	if c == nil {
		return
	}
	if c.misses >= outageRun {
		c.back = m.now
	}
	if c.misses = 0; f.purpose == patrol {
		c.halvings = max(0, c.halvings-1.0/passesPerDoubling)
	}
}

// metSilence takes a challenge that is late, or has got no answer sooner.
// A trial's read shows nothing of the address that way, since trials go to the providers that are likely to be dead.
func (m *Machine) metSilence(f *flight) {
	c, _ := m.crowdOf(&m.providers[f.provider])
	if c == nil || f.purpose != patrol || c.misses > 0 && f.provider == c.missed { // a large provider has many challenges, and may be dead alone
		return
	}
	if c.misses == 0 {
		c.silent = m.now
	}
	if c.misses, c.missed = c.misses+1, f.provider; c.misses >= silentRun {
		c.halvings = min(c.halvings+1, mostHalvings)
	}
}

// metQueue takes a read that has passed late. A dead provider gives none, so it counts for more than silence.
func (m *Machine) metQueue(f *flight) {
	if c, _ := m.crowdOf(&m.providers[f.provider]); c != nil {
		c.silent = m.now
		if c.halvings = min(c.halvings+queueHalvings, mostHalvings); c.halvings == mostHalvings {
			c.misses = outageRun
		}
	}
}

// dead reports whether an address has stayed silent although its cap has long been low.
func (m *Machine) dead(c *crowd) bool {
	return c.misses >= outageRun && m.now > c.silent+deadAnswers*m.answer
}

// outlived reports whether a read or knock for a Down alarm has waited through an outage of its provider's address.
// That outage explains the alarm. If the provider is still dead, its challenges raise another.
func (m *Machine) outlived(w *watch, r trialRead) bool {
	p := &m.providers[w.id]
	c, _ := m.crowdOf(p)
	return c != nil && r.planned() && r.payer != nobody && r.asked < c.back && w.up(p)
}

// addressBusy returns when to try again if p's address has no room for a read or knock now, and otherwise 0.
//
// The time is random, so the reads that wait go in no fixed order. Liars therefore cannot keep one
// at the back, and the auditors spread what a stalled machine gets over all of its providers.
func (m *Machine) addressBusy(p *provider, why purpose, knock bool) instant {
	c, _ := m.crowdOf(p)
	if c == nil {
		return 0
	}
	h, spread := c.pacing(knock), m.answer/lateParts
	// While the whole address is silent, a confirmed alarm singles nobody out.
	free, yields := h.free, why == routine || why == confirmed && c.misses >= silentRun && !m.dead(c)
	if yields {
		free = max(free, h.reserved)
	}
	if m.now >= free {
		return 0
	}
	if !yields {
		h.reserved = free + spread
	}
	return free + m.within(spread)
}

// chargeAddress counts a read or knock that begins towards the cap of p's address.
func (m *Machine) chargeAddress(p *provider, knock bool) {
	c, homes := m.crowdOf(p)
	if c == nil {
		return
	}
	kind := Provider{Bytes: p.Bytes} // a rate that p states must not hold up its neighbours
	one, each := m.gap(kind), time.Duration(m.auditors)*kind.tempo().turn
	if knock {
		one, each = time.Duration(m.auditors)*fastKnockTurn, knockSlowdown*time.Duration(m.auditors)*Provider{}.tempo().turn
	}
	if !m.dead(c) {
		each = time.Duration(float64(each) * math.Exp2(c.halvings))
	}
	gap := min(one, each/time.Duration(homes))
	h := c.pacing(knock)
	saved := max(0, m.answer/lateParts-gap) // so that the random waits waste none of the cap
	h.free = max(h.free, m.now-saved) + gap
}

func (c *crowd) pacing(knock bool) *home {
	if knock {
		return &c.knocks
	}
	return &c.reads
}
