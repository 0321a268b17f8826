// Package trial decides what one auditor says about each provider between verdicts:
// nothing, or one of a bulletin's reasons. That is its finding.
//
// The hourly challenges double as a patrol. An auditor whose reads show that a provider has
// stopped answering, drops reads, or answers again sends its peers an alarm. A few of them then
// read the provider too, which is a trial, and echo the alarm if they meet the same. Only when that
// sample confirms the alarm do all auditors read. A finding rests only on the auditor's own reads, so
// a false alarm costs a few reads and nothing else. A ration for each peer bounds that cost.
//
// A Machine has no clock, socket or goroutine, and is not safe for concurrent use.
// See "Alarms and trials" in docs/concepts/bulletins.md.
package trial

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Effects is the work that one step leaves to its driver. It is valid until the next step.
type Effects struct {
	// Reads are to begin now. Give each one's outcome to Machine.Ended.
	Reads []Read
	// Alarms are to be sent to every peer, in one message.
	Alarms []Alarm
	// Findings are those that have changed, in order. The reason Unlisted withdraws one.
	Findings []bulletin.Entry
}

// Stats describes a machine's work.
type Stats struct {
	// Providers by the present finding.
	Down      int `json:"down"`
	Flaky     int `json:"flaky"`
	Answering int `json:"answering"`
	// Ration is the share that is left of the ration for confirmed alarms.
	Ration float64 `json:"ration"`

	Raised   uint64 `json:"alarms_raised"`
	Heard    uint64 `json:"alarms_heard"`
	Deferred uint64 `json:"alarms_deferred"` // heard, and started no trial because no ration paid for one
	Trials   uint64 `json:"trials"`
}

// An instant is a time on the machine's own clock, which never goes back. Zero is long ago.
type instant = time.Duration

const (
	origin instant = 1000 * time.Hour
	never  instant = 1 << 62
)

// Machine is one auditor's alarms, trials and findings.
type Machine struct {
	rand  *rand.Rand
	wall  time.Time // the latest that the driver gave
	now   instant
	swept instant
	aged  instant
	began instant // of the first Follow
	stats Stats

	limits
	roster    []mesh.AuditorID
	self      int // seat
	orders    *Orders
	providers []provider
	entries   []bulletin.Entry // of the newest bulletin
	recalled  []Record         // until the first step under any terms

	flights  flights
	refusals refusals
	answered instant // when the latest read that passed began

	timers    timers
	seconds   []*watch  // whose second read is due
	samples   fairQueue // whose read for one seat's alarm is due
	confirmed []*watch  // whose read for a confirmed alarm is due
	routines  []*watch  // whose routine read is due
	homes     map[uint64]home
	tenants   map[uint32]int32  // how many homes each address has
	crowds    map[uint64]*crowd // by address, or by Provider.Host until that is known
	starts    bucket            // for all of the machine's reads
	rations   []bucket          // by seat, for reads and then for knocks
	commons   bucket            // for confirmed alarms
	unsent    []Alarm
	sendAt    instant
	sent      instant
	findings  []bulletin.Entry
	out       Effects

	confirmedNext bool // whether that queue goes before the samples
}

// provider is what is kept about every provider.
type provider struct {
	Provider
	failed bool            // by the newest verdict
	listed bulletin.Reason // in the newest bulletin
	slow   uint8           // its slowest recent pass, in slowUnits of the time to answer
	trials uint8           // that proved needless; halved in each epoch
	// thin is for how many more epochs its trials begin slowly, because one seems to have overloaded it.
	thin uint8
	// summoned is set once Down alarms from more than f seats have made the auditor read it in this epoch.
	summoned bool
	// searched is set once it has had a whole trial for dropping in this epoch.
	searched bool
	sibling  uint8           // its number among the machines of its home, modulo siblingShifts
	first    mesh.ProviderID // the first that is listed at its host
	host     host
	watch    *watch // nil while nothing is amiss
	tallies  *tally // a list, with one for each reason at most
}

// New returns a machine that does nothing until Follow. Nobody else may be able to predict r.
func New(r *rand.Rand) *Machine {
	return &Machine{rand: r, now: origin, swept: origin, aged: origin, homes: map[uint64]home{}, tenants: map[uint32]int32{}, crowds: map[uint64]*crowd{}}
}

// Follow sets the terms. Call it at least when an epoch begins.
func (m *Machine) Follow(t Terms) {
	m.limits = newLimits(&t)
	if m.began == 0 {
		m.began = m.now
	}
	if !slices.Equal(m.roster, t.Roster) || m.orders != t.Orders {
		rations := make([]bucket, 2*len(t.Roster))
		for seat, id := range t.Roster {
			if old, stays := slices.BinarySearch(m.roster, id); stays {
				rations[seat], rations[len(t.Roster)+seat] = m.rations[old], m.rations[len(m.roster)+old]
			}
		}
		for id := range m.providers {
			m.providers[id].tallies = m.carryTally(id, &t)
		}
		m.roster, m.rations, m.orders = t.Roster, rations, t.Orders
	}
	m.self, _ = slices.BinarySearch(t.Roster, t.Self)
	m.grow(len(t.Providers))
	siblings := make(map[uint64]uint8, len(t.Providers))
	for id := range m.providers {
		var next Provider
		if id < len(t.Providers) {
			next = t.Providers[id]
		}
		p := &m.providers[id]
		wasAudited := p.audited()
		if next.audited() {
			p.sibling = siblings[next.Home]
			siblings[next.Home] = (p.sibling + 1) % siblingShifts
		}
		if next.Host != p.Host {
			p.host = host{}
		}
		if p.Provider = next; wasAudited != p.audited() && (p.watch != nil || p.listed.Listed()) {
			m.reconsider(mesh.ProviderID(id))
		}
	}
	m.countHomes()
}

func (m *Machine) grow(providers int) {
	if more := providers - len(m.providers); more > 0 {
		m.providers = append(m.providers, make([]provider, more)...)
	}
}

// LearnVerdict takes, for each provider, whether the newest verdict failed it beyond dispute.
func (m *Machine) LearnVerdict(failed []bool) {
	m.grow(len(failed))
	for id := range failed {
		if p := &m.providers[id]; p.failed != failed[id] {
			if p.failed = failed[id]; p.watch != nil {
				m.reconsider(mesh.ProviderID(id))
			}
		}
	}
}

// LearnBulletin takes the entries of the newest certified bulletin, in rising order of provider. It keeps the slice.
func (m *Machine) LearnBulletin(entries []bulletin.Entry) {
	old := m.entries
	for m.entries = entries; len(old) > 0 || len(entries) > 0; {
		switch {
		case len(entries) == 0 || len(old) > 0 && old[0].Provider < entries[0].Provider:
			m.relist(bulletin.Entry{Provider: old[0].Provider})
			old = old[1:]
		case len(old) == 0 || entries[0].Provider < old[0].Provider:
			m.relist(entries[0])
			entries = entries[1:]
		default:
			if entries[0] != old[0] {
				m.relist(entries[0])
			}
			old, entries = old[1:], entries[1:]
		}
	}
}

// relist takes a change in the bulletin.
func (m *Machine) relist(e bulletin.Entry) {
	m.grow(int(e.Provider) + 1)
	p := &m.providers[e.Provider]
	if p.listed == bulletin.Down {
		m.watch(e.Provider).crowded = m.now + m.answer
	}
	p.listed, p.tallies = e.Reason, nil
	m.reconsider(e.Provider)
}

// Step does what is due. It starts at most room reads, and asks admit about each. A read that is
// refused is put off. Call Step several times in a time to answer, even while no read can be made.
func (m *Machine) Step(now time.Time, room int, admit func() bool) *Effects {
	m.advance(now)
	m.out = Effects{Reads: m.out.Reads[:0]}
	if len(m.roster) == 0 {
		return &m.out
	}
	m.resume()
	m.settleRefusals()
	m.findLate()
	m.wake()
	m.startReads(room, admit)
	m.sweep()
	if len(m.unsent) > 0 && m.now >= m.sendAt && m.now-m.sent >= m.answer/MessagesPerAnswer {
		n := min(len(m.unsent), maxAlarms)
		m.out.Alarms, m.unsent, m.sent = m.unsent[:n:n], m.unsent[n:], m.now
	}
	m.out.Findings, m.findings = m.findings, nil
	return &m.out
}

// advance moves the machine's clock. A wall clock that goes back must not prolong a finding.
func (m *Machine) advance(now time.Time) {
	if now = now.Round(0); !m.wall.IsZero() {
		m.now += min(max(0, now.Sub(m.wall)), origin)
	}
	m.wall = now
}

// sweep forgets what is out of date.
func (m *Machine) sweep() {
	if m.now-m.swept < m.minute {
		return
	}
	m.swept = m.now
	maps.DeleteFunc(m.homes, func(_ uint64, h home) bool { return max(h.free, h.reserved) <= m.now })
	maps.DeleteFunc(m.crowds, func(_ uint64, c *crowd) bool { return max(c.reads.free, c.used+m.minute) <= m.now })
	for id := range m.providers {
		m.providers[id].dropTallies(m.now)
	}
	if m.now-m.aged >= m.epoch {
		m.aged = m.now
		for id := range m.providers {
			p := &m.providers[id]
			p.trials /= 2
			p.summoned, p.searched = false, false
			p.thin = max(p.thin, 1) - 1
		}
	}
}

// Stats returns the present findings, and the counts so far.
func (m *Machine) Stats() Stats {
	s := m.stats
	if s.Ration = 1; len(m.rations) > 0 {
		s.Ration = m.common.left(&m.commons, m.now) / m.common.size
	}
	return s
}

func (s *Stats) count(r bulletin.Reason, by int) {
	if r.Listed() {
		*[...]*int{bulletin.Down: &s.Down, bulletin.Flaky: &s.Flaky, bulletin.Answering: &s.Answering}[r] += by
	}
}
