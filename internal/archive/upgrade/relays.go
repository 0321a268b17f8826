package upgrade

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// relaysStep waits for every relay that the policy suggests. One that cannot read the charter keeps its daemons, but takes no new ones.
var relaysStep = step{name: "the relays", check: checkRelays, convert: func(_ context.Context, r *run, d *catalog.Draft) error {
	if len(r.Options.RemoveRelays) == 0 {
		return nil
	}
	old, err := settings.ReadPolicy(r.Archive.Version)
	if err != nil {
		return err
	}
	policy, edits := old, settings.Edits{}
	policy.Relays = r.stayingRelays(old)
	edits.ReplacePolicy(old, policy)
	return edits.AddTo(d, r.Archive.Version)
}}

func (r *run) stayingRelays(policy settings.Policy) []string {
	return slices.DeleteFunc(slices.Clone(policy.Relays), func(host string) bool { return slices.Contains(r.Options.RemoveRelays, host) })
}

func checkRelays(ctx context.Context, r *run) error {
	policy, err := settings.ReadPolicy(r.Archive.Version)
	if err != nil {
		return err
	}
	for _, host := range r.Options.RemoveRelays {
		if !slices.Contains(policy.Relays, host) {
			return fmt.Errorf("the policy suggests no relay %q", host)
		}
	}
	if err := archive.CheckPublicRelays(r.stayingRelays(policy)); err != nil && r.Archive.RefusesPrivateNames() {
		return fmt.Errorf("%w\nname it with --remove-relay, and suggest it again after the upgrade", err)
	}
	if !r.asksMesh() {
		return nil
	}
	var parties []party
	for _, host := range r.stayingRelays(policy) {
		parties = append(parties, party{name: host, url: "http://" + host})
	}
	if missing := notUpgraded(r.ask(ctx, parties)); len(missing) > 0 {
		return fmt.Errorf("these relays must upgrade, or be named with --remove-relay: %s", listed(missing))
	}
	return nil
}
