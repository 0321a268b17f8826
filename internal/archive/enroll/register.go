// Package enroll issues invitations, and decides the requests with which providers join, change
// their terms, announce an absence and leave.
//
// A [Register] makes the decisions. It has no sockets, disks or clocks. All that it knows is in
// the signed catalog, so a recovered folder or a second service decides alike.
package enroll

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A Register is the providers of one version of the catalog, with the decisions made since.
type Register struct {
	version     *catalog.Version
	secret      *keys.Secret
	policy      settings.Policy
	publicNames bool // whether private names are refused
	invitations map[uint32]settings.Invitation
	entries     []entry // by provider ID
	// before has the edited entries as the version lists them. That of a newcomer is zero.
	before map[mesh.ProviderID]entry

	byKey  map[keys.SignKey]mesh.ProviderID
	byName map[string]mesh.ProviderID
	// uses counts the providers that last joined with each invitation. The others count those in service.
	uses      map[uint32]int
	addresses map[string]int
	payees    map[string]int
	networks  map[netip.Prefix]int
}

// An entry is all that the archive knows of one provider.
type entry struct {
	catalog.Provider
	settings.Member
	network   netip.Prefix
	trialRate uint32
}

func (e entry) payee() string { return cmp.Or(e.Payee, e.Name) }

// Open reads a version. The archive's key opens the providers' networks.
func Open(v *catalog.Version, secret *keys.Secret) (*Register, error) {
	policy, errPolicy := settings.ReadPolicy(v)
	invitations, errInvitations := settings.Invitations(v)
	members, errMembers := settings.Members(v)
	networks, errNetworks := settings.Networks(v, secret)
	trialRates, errRates := settings.TrialRatesFrom(v, settings.AskedByProvider)
	if err := cmp.Or(errRates, errPolicy, errInvitations, errMembers, errNetworks); err != nil {
		return nil, err
	}
	r := &Register{
		version: v, secret: secret, policy: policy, invitations: invitations, before: map[mesh.ProviderID]entry{},
		byKey: map[keys.SignKey]mesh.ProviderID{}, byName: map[string]mesh.ProviderID{},
		uses: map[uint32]int{}, addresses: map[string]int{}, payees: map[string]int{}, networks: map[netip.Prefix]int{},
	}
	for _, p := range v.Providers() {
		r.add(entry{p, members[p.ID], networks[p.ID], trialRates[p.ID]})
	}
	return r, nil
}

func (r *Register) add(e entry) {
	if _, known := r.byKey[e.Key]; e.Key != (keys.SignKey{}) && (!known || !e.Retired) {
		r.byKey[e.Key] = e.ID
	}
	r.entries, r.byName[e.Name] = append(r.entries, e), e.ID
	r.count(e, 1)
}

func (r *Register) count(e entry, weight int) {
	r.uses[e.Invitation] += weight
	if !e.Retired {
		r.addresses[archive.AddressOf(e.URL)] += weight
		r.payees[e.payee()] += weight
		r.networks[e.network] += weight
	}
}

// put adds or replaces an entry.
func (r *Register) put(e entry) {
	if int(e.ID) == len(r.entries) {
		r.before[e.ID] = entry{}
		r.add(e)
		return
	}
	if _, edited := r.before[e.ID]; !edited {
		r.before[e.ID] = r.entries[e.ID]
	}
	// Uses are counted by each provider's latest invitation, so an earlier one loses the use that was made of it.
	if earlier := r.entries[e.ID].Invitation; earlier != e.Invitation && r.invitations[earlier].Uses > 0 {
		inv := r.invitations[earlier]
		inv.Uses--
		r.invitations[earlier] = inv
	}
	r.count(r.entries[e.ID], -1)
	r.entries[e.ID] = e
	r.count(e, 1)
}

// RetireLeavers retires the providers that have asked to leave and hold nothing any more. It returns their names.
func (r *Register) RetireLeavers() (names []string, err error) {
	for _, e := range r.entries {
		if !e.Leaving {
			continue
		}
		holds, err := r.servesCopies(e)
		if err != nil {
			return nil, err
		}
		if !holds {
			e.Left = !e.Retired // or else a person has retired it meanwhile
			e.Retired, e.Leaving, e.Vanished, e.AwayUntil = true, false, false, 0
			r.put(e)
			names = append(names, e.Name)
		}
	}
	return names, nil
}

// servesCopies reports whether any copy is listed at a provider's address. Those of another provider
// may be in its store too, since one that has lost its key can join again under a new name.
func (r *Register) servesCopies(e entry) (bool, error) {
	address := archive.AddressOf(e.URL)
	shared := r.addresses[address] > 1
	for _, p := range r.version.Providers() {
		if p.ID != e.ID && (!shared || archive.AddressOf(p.URL) != address) {
			continue
		}
		if holds, err := r.version.HoldsAny(p.ID); err != nil || holds {
			return true, err
		}
	}
	return false, nil
}

// Draft returns the change that carries out the decisions.
func (r *Register) Draft() (d catalog.Draft, err error) {
	r.shareHomes()
	edits := settings.Edits{}
	for _, id := range slices.Sorted(maps.Keys(r.before)) {
		was, is := r.before[id], r.entries[id]
		if is.Provider != was.Provider {
			d.Providers = append(d.Providers, is.Provider)
		}
		if is.network != was.network {
			edits.PutNetwork(id, is.network, r.secret)
		}
		if inv, found := r.invitations[was.Invitation]; found && is.Invitation != was.Invitation {
			edits.PutInvitation(was.Invitation, inv)
		}
		if is.trialRate != was.trialRate {
			edits.PutTrialRate(id, settings.AskedByProvider, is.trialRate)
		}
		if was.Retired && !is.Retired {
			edits.PutReturn(id, r.version.Ref().Seq+1)
		}
		edits.PutMember(id, is.Member)
	}
	err = edits.AddTo(&d, r.version)
	return d, err
}
