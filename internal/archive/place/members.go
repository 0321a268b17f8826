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
	invited, leaving map[mesh.ProviderID]bool
	// owners has the number of each provider's personal invitation.
	owners map[mesh.ProviderID]uint32
	// networks says where each provider's requests come from. A dry run may have no key to read that with.
	networks  map[mesh.ProviderID]netip.Prefix
	addresses health.SharedAddresses
}

// sharedAddresses finds the providers that are listed at one address, as when a volunteer has joined again with a new key.
func sharedAddresses(v *catalog.Version) health.SharedAddresses {
	at, shared := map[string][]mesh.ProviderID{}, health.SharedAddresses{}
	for _, p := range v.Providers() {
		if !p.Retired {
			address := archive.AddressOf(p.URL)
			at[address] = append(at[address], p.ID)
		}
	}
	for _, providers := range at {
		for _, p := range providers {
			if len(providers) > 1 {
				shared[p] = providers
			}
		}
	}
	return shared
}

// leavers returns the providers that have asked to leave. It includes any other at a leaver's
// address, since its copies may be in the store that the leaver will delete.
func leavers(v *catalog.Version, stored map[mesh.ProviderID]settings.Member) map[mesh.ProviderID]bool {
	leaving := map[mesh.ProviderID]bool{}
	addresses := sync.OnceValue(func() health.SharedAddresses { return sharedAddresses(v) })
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
	m.addresses = sharedAddresses(a.Version)
	stored, errMembers := settings.Members(a.Version)
	invitations, errInvitations := settings.Invitations(a.Version)
	if err := cmp.Or(errMembers, errInvitations); err != nil || len(stored) == 0 {
		return m, err
	}
	m.invited, m.leaving, m.owners = map[mesh.ProviderID]bool{}, leavers(a.Version, stored), map[mesh.ProviderID]uint32{}
	for id, member := range stored {
		m.invited[id] = member.Invitation != 0
		if !invitations[member.Invitation].Open {
			m.owners[id] = member.Invitation
		}
	}
	if a.LoadKey() == nil {
		m.networks, err = settings.Networks(a.Version, a.Secret)
	}
	return m, err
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

// ReadSettings is settings.Read with the moves that providers have asked for: all copies of one that leaves,
// and those beyond a capacity that it has set. They are not stored, so they end when the provider changes its mind.
func ReadSettings(v *catalog.Version) (*settings.Settings, error) {
	s, errSettings := settings.Read(v)
	stored, errMembers := settings.Members(v)
	if err := cmp.Or(errSettings, errMembers); err != nil {
		return nil, err
	}
	leaving := leavers(v, stored)
	for _, p := range v.Providers() {
		if member := stored[p.ID]; leaving[p.ID] {
			s.Moves[settings.Move{From: p.ID}] = true
		} else if member.SetCapacity && p.Capacity > 0 {
			if err := moveExcess(v, s, p); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}

// moveExcess adds moves until a provider's other copies fit its capacity. It takes the copies in the
// catalog's order, so that releasing some leaves the choice of the rest as it was.
func moveExcess(v *catalog.Version, s *settings.Settings, p catalog.Provider) error {
	held, err := v.Holdings(p.ID, catalog.Eventually)
	if err != nil || held.Bytes <= p.Capacity {
		return err
	}
	return v.HeldBy(p.ID, func(placed catalog.Placement) error {
		if held.Bytes > p.Capacity {
			s.Moves[settings.MoveOf(p.ID, placed.Item)] = true
			held.Bytes -= placed.Size
		}
		return nil
	})
}
