package auditor

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/auditor/handover"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// members lists the processes to connect to: the seats of the epoch that closes
// next, those of the epoch after, and then guests.
//
// An ID goes to the first record that has it, and a process goes by the first
// record that it has the key for. So nothing displaces a seat of the epoch that
// closes next. A second machine for the same ID stands by until its epoch is that one.
func (h *held) members(guests ...mesh.Roster) []peer.Member {
	var members []peer.Member
	listed, taken := map[keys.SignKey]bool{}, map[mesh.AuditorID]bool{}
	for _, a := range h.next.Roster {
		listed[a.Keys.Sign] = true
	}
	later := slices.Concat(h.after.Roster, slices.Concat(guests...))
	add := func(a mesh.Auditor, m peer.Member) {
		m.Addr, m.Also, m.Standby = a.Peer, otherAddresses(a, later), taken[m.ID]
		members, listed[m.Key], taken[m.ID] = append(members, m), true, true
	}
	renamed := renamingOf(h.next.Roster, h.after.Roster)
	for _, a := range h.next.Roster {
		m := peer.Member{ID: a.ID, Key: a.Keys.Sign}
		if newer, ok := renamed.newer[a.ID]; ok {
			m.ID = newer
		} else if seat, ok := h.after.Roster.Seat(a.ID); ok {
			// One address has one process, which may show either key.
			if b := h.after.Roster[seat]; b.Peer == a.Peer && !listed[b.Keys.Sign] {
				m.Key, m.Former = b.Keys.Sign, a.Keys.Sign
			}
		}
		add(a, m)
	}
	for _, a := range later {
		if !listed[a.Keys.Sign] {
			add(a, peer.Member{ID: a.ID, Key: a.Keys.Sign})
		}
	}
	return members
}

// otherAddresses returns where else the given records put an auditor. It may have
// moved there with its key before any verdict says so, and be needed for that verdict.
func otherAddresses(a mesh.Auditor, records []mesh.Auditor) (addrs []string) {
	for i := range records {
		if b := &records[i]; handover.Succeeds(b, &a) && b.Peer != a.Peer && !slices.Contains(addrs, b.Peer) {
			addrs = append(addrs, b.Peer)
		}
	}
	return addrs
}
