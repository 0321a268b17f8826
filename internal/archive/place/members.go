package place

import (
	"cmp"
	"net/netip"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// members is what the requests of providers mean for placement.
type members struct {
	invited, leaving, setCapacity map[mesh.ProviderID]bool
	// returns has the change that last brought each provider back from retirement.
	returns map[mesh.ProviderID]uint64
	// owners has the number of each provider's personal invitation.
	owners map[mesh.ProviderID]uint32
	// networks says where each provider's requests come from. A dry run may have no key to read that with.
	networks  map[mesh.ProviderID]netip.Prefix
	addresses health.SharedAddresses
}

// leavers returns the providers that have asked to leave. It includes any other at a leaver's
// address, since its copies may be in the store that the leaver will delete.
func leavers(v *catalog.Version, stored map[mesh.ProviderID]settings.Member) map[mesh.ProviderID]bool {
	leaving := map[mesh.ProviderID]bool{}
	addresses := sync.OnceValue(func() health.SharedAddresses { return sharedAddresses(v, nil, nil) })
	for id, member := range stored {
		if member.Leaving {
			leaving[id] = true
			for _, other := range addresses()[id] {
				leaving[other] = true
			}
		}
	}
	return leaving
}

func readMembers(a *archive.Archive) (m members, err error) {
	m.addresses = sharedAddresses(a.Version, readStores(a), readAliases(a))
	stored, errMembers := settings.Members(a.Version)
	invitations, errInvitations := settings.Invitations(a.Version)
	if err := cmp.Or(errMembers, errInvitations); err != nil || len(stored) == 0 {
		return m, err
	}
	m.invited, m.leaving, m.owners = map[mesh.ProviderID]bool{}, leavers(a.Version, stored), map[mesh.ProviderID]uint32{}
	m.setCapacity = map[mesh.ProviderID]bool{}
	for id, member := range stored {
		m.invited[id], m.setCapacity[id] = member.Invitation != 0, member.SetCapacity
		if !invitations[member.Invitation].Open {
			m.owners[id] = member.Invitation
		}
	}
	if m.returns, err = settings.Returns(a.Version); err == nil && a.LoadKey() == nil {
		m.networks, err = a.Networks()
	}
	return m, err
}

// takes is the one test of whether a provider may be listed for new bytes: it is in service, has not asked to leave, and is no convict.
func (m members) takes(p *catalog.Provider) bool {
	_, convicted := p.Conviction()
	return !p.Retired && !m.leaving[p.ID] && !convicted
}

// shareOwner reports whether a provider joined with the same personal invitation as one of some others, or has the same address.
func (m members) shareOwner(p mesh.ProviderID, others []mesh.ProviderID) bool {
	for _, other := range others {
		if other != p && m.owners[p] != 0 && m.owners[p] == m.owners[other] {
			return true
		}
	}
	return m.addresses.Shares(p, others)
}

// readSettings is settings.Read with a move of all that each leaver holds. That is not stored, so it ends when the provider changes its mind.
func readSettings(v *catalog.Version) (*settings.Settings, error) {
	s, errSettings := settings.Read(v)
	stored, errMembers := settings.Members(v)
	if err := cmp.Or(errSettings, errMembers); err != nil {
		return nil, err
	}
	for p := range leavers(v, stored) {
		s.Moves[settings.Move{From: p}] = true
	}
	return s, nil
}
