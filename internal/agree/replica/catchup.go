package replica

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// catchUpGrace lets an auditor that is only a little slower than the rest
	// finish by itself, which costs no download.
	catchUpGrace = time.Second
	// computeGrace replaces it while the host is computing.
	computeGrace = 10 * time.Second
	// catchUpRetry is the time between requests.
	catchUpRetry = time.Second
	// catchUpServers is how many servers one request lists.
	catchUpServers = 8
)

// pursuit decides when to fetch verdicts instead of taking part in them.
type pursuit struct {
	ahead     []mesh.Auditor // peers that claim a later verdict
	farAhead  int            // those that claim two or more
	connected int            // seats of the first open epoch that we reach, ours too

	behind      bool
	behindSince time.Duration
	pursueAt    time.Duration
	rotation    int
}

// pursue asks the host to catch up when it has reason to. Claims are not
// proved, so a few count only when a verdict is due anyway.
func (m *Machine) pursue() {
	if m.recount {
		m.surveyPeers()
	}
	e := m.open[0]
	faulty := e.Charter.Roster.Faulty()
	overdue := m.due(m.mono(m.schedule.Cutoff(e.Epoch)))
	claimed := len(m.ahead) > faulty || len(m.ahead) > 0 && (overdue || !m.recovered)
	// With a stale roster or no seat, no peer may ever tell us.
	blind := m.awaitsVerdict() || overdue && (!e.seated() || m.connected < e.Charter.Roster.Quorum())
	if !claimed && !blind {
		m.behind = false
		return
	}
	if !m.behind {
		m.behind, m.behindSince = true, m.now.Mono
	}
	grace := catchUpGrace
	switch {
	case m.proof != nil && m.proof.Epoch == e.Epoch && e.basis == decision && e.computing != nil:
		grace = computeGrace
	case m.proof != nil, claimed && (!m.recovered || !e.seated() || m.farAhead > faulty):
		grace = 0
	case e.computing != nil:
		grace = computeGrace
	}
	if m.due(max(m.behindSince+m.stretched(grace), m.pursueAt)) {
		m.pursueAt = m.now.Mono + m.stretched(catchUpRetry)
		m.due(m.pursueAt)
		m.out.CatchUp = m.pickServers(claimed)
	}
}

func (m *Machine) surveyPeers() {
	m.ahead, m.farAhead, m.connected = m.ahead[:0], 0, 0
	if m.open[0].secret != nil {
		m.connected++
	}
	for _, id := range m.up {
		a, seated := member(m.open[0], id)
		if seated {
			m.connected++
		} else if a, seated = member(m.open[1], id); !seated {
			continue
		}
		if final := m.peers[id].final; final > m.final.Epoch {
			m.ahead = append(m.ahead, *a)
			if final > m.final.Epoch+1 {
				m.farAhead++
			}
		}
	}
}

func member(e *epoch, id mesh.AuditorID) (*mesh.Auditor, bool) {
	seat, ok := slices.BinarySearch(e.ids, id)
	if !ok {
		return nil, false
	}
	return &e.Charter.Roster[seat], true
}

// pickServers starts at a new place each time, and at a different one for each
// auditor, so that neither a liar nor one busy server is always first.
func (m *Machine) pickServers(claimed bool) (servers []mesh.Auditor) {
	from := m.ahead
	if newest := m.open[1]; !claimed {
		from = newest.Charter.Roster
		if newest.seated() {
			from = slices.Concat(from[:newest.seat], from[newest.seat+1:])
		}
	}
	draw := mesh.Sum("1/servers", m.cfg.Nonce[:], []byte{byte(m.rotation), byte(m.rotation >> 8)})
	m.rotation++
	start := int(draw[0])<<8 | int(draw[1])
	for i := range min(catchUpServers, len(from)) {
		servers = append(servers, from[(start+i)%len(from)])
	}
	return servers
}
