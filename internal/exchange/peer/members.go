package peer

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Member is one auditor's process as the transport sees it.
type Member struct {
	ID mesh.AuditorID
	// Key is the member's newest key. Former is accepted too, while a change of
	// key takes effect; it is zero otherwise.
	Key, Former keys.SignKey
	// Addr is dialled first. Also lists other addresses that the member may have moved to.
	Addr string
	Also []string
	// Standby marks a process whose ID another still uses. It is connected and
	// exchanges pings, but no message passes and it causes no event.
	Standby bool
}

// Owns reports whether the member is let in with key.
func (m Member) Owns(key keys.SignKey) bool {
	return key == m.Key || (key == m.Former && key != keys.SignKey{})
}

// sameAs ignores Also, which only matters while there is no connection.
func (m Member) sameAs(other Member) bool {
	return m.ID == other.ID && m.Key == other.Key && m.Former == other.Former && m.Addr == other.Addr && m.Standby == other.Standby
}

// SetMembers replaces the set of auditors to stay connected to. No two may share
// a key, or an ID unless one is on standby. Connections to unchanged members
// survive, and so do those to members of which only Also changes. If no local
// key is in the list, this auditor is not a member and connects to nobody.
func (n *Network) SetMembers(members []Member) {
	self, others := n.split(members)
	n.mu.Lock()
	defer n.mu.Unlock()
	kept := map[keys.SignKey]*remote{}
	for r := range n.everyone {
		if r.sameAs(others[r.Key]) && self.ID == n.self.ID {
			kept[r.Key] = r
		} else {
			r.stop()
		}
	}
	n.self, n.cert = self, cmp.Or(n.certs[self.Key], n.certs[self.Former])
	n.remotes, n.standbys = map[mesh.AuditorID]*remote{}, map[keys.SignKey]*remote{}
	for key, m := range others {
		r := kept[key]
		if r == nil {
			r = n.startRemote(self.ID, m, len(others))
		}
		if r.setAddresses(m); m.Standby {
			n.standbys[key] = r
		} else {
			n.remotes[m.ID] = r
		}
	}
}

// everyone yields every other member. The caller holds the lock.
func (n *Network) everyone(yield func(*remote) bool) {
	for _, r := range n.remotes {
		if !yield(r) {
			return
		}
	}
	for _, r := range n.standbys {
		if !yield(r) {
			return
		}
	}
}

// split finds this auditor among the members. It returns no others if it is not one.
func (n *Network) split(members []Member) (self Member, others map[keys.SignKey]Member) {
	local := func(m Member) bool { return n.certs[m.Key] != nil || n.certs[m.Former] != nil }
	i := slices.IndexFunc(members, local)
	if i < 0 {
		return Member{}, nil
	}
	self, others = members[i], make(map[keys.SignKey]Member, len(members))
	for _, m := range members {
		if m.ID != self.ID && !local(m) {
			others[m.Key] = m
		}
	}
	return self, others
}

// Self returns the member that this auditor is, if it is one.
func (n *Network) Self() (self Member, ok bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.self, n.cert != nil
}
