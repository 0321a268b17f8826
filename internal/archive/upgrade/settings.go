package upgrade

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// settingsStep turns the settings that were listed as items into typed records.
var settingsStep = step{name: "the settings", convert: func(_ context.Context, r *run, d *catalog.Draft) error {
	v := r.Archive.Version
	if v.Charter().Tagged() {
		return nil
	}
	edits, errSettings := everySetting(v, r.Archive.Secret)
	replaced, errReplaced := settings.Replaced(v)
	if err := errors.Join(errSettings, errReplaced); err != nil {
		return err
	}
	for _, id := range replaced {
		r.Drop(id)
	}
	return edits.AddTo(d, v)
}}

// everySetting returns the edits that write all of a version's settings. Nothing is owed by the time of the switch.
func everySetting(v *catalog.Version, archive *keys.Secret) (settings.Edits, error) {
	wanted, errWanted := settings.Read(v)
	policy, errPolicy := settings.ReadPolicy(v)
	members, errMembers := settings.Members(v)
	networks, errNetworks := settings.Networks(v, archive)
	invitations, errInvitations := settings.Invitations(v)
	inventories, errInventories := settings.Inventories(v)
	returns, errReturns := settings.Returns(v)
	if err := errors.Join(errWanted, errPolicy, errMembers, errNetworks, errInvitations, errInventories, errReturns); err != nil {
		return nil, err
	}
	edits := settings.Edits{}
	edits.Put(wanted)
	edits.ReplacePolicy(settings.Policy{}, policy)
	for id, member := range members {
		edits.PutMember(id, member)
	}
	for id, network := range networks {
		edits.PutNetwork(id, network, archive)
	}
	for number, invitation := range invitations {
		edits.PutInvitation(number, invitation)
	}
	for seq := range inventories {
		edits.PutInventory(seq)
	}
	for id, seq := range returns {
		edits.PutReturn(id, seq)
	}
	for _, source := range []settings.RateSource{settings.SetByArchive, settings.AskedByProvider} {
		rates, err := settings.TrialRatesFrom(v, source)
		if err != nil {
			return nil, err
		}
		for id, rate := range rates {
			edits.PutTrialRate(id, source, rate)
		}
	}
	return edits, nil
}
