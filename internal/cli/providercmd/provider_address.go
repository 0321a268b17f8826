package providercmd

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/seen"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
)

// The reception tells a member its address and the suggested relays. It is not trusted, so this file checks both with the mesh.

// confirmAddress returns nil if the auditors see this machine at an address.
func (f *providerServeFlags) confirmAddress(ctx context.Context, address netip.Addr) error {
	c := f.verdicts.client
	roster := c.Genesis().Charter.Roster
	if v := f.anyVerdict(ctx); v != nil {
		roster = v.Charter().Roster
	}
	return seen.Confirm(ctx, fetch.New(fetch.Config{Allow: c.Allowed(), OnlyIPv4: true}).HTTPClient(), roster, address)
}

// anyVerdict returns the daemon's newest verdict, which it may have yet to fetch, or nil if none can be had.
func (f *providerServeFlags) anyVerdict(ctx context.Context) *client.Verdict {
	if v := f.verdicts.newest.Load(); v != nil {
		return v.Verdict
	} else if v, err := f.verdicts.client.Latest(ctx); err == nil {
		return v
	}
	return nil
}

// suggestedRelays fails if it finds none, and either the reception or the verdict could not be asked.
func (f *providerServeFlags) suggestedRelays(ctx context.Context) ([]string, error) {
	signed, unasked := f.agent.Relays(ctx)
	hosts, err := trustedRelays(ctx, signed, f.anyVerdict(ctx))
	if len(hosts) > 0 {
		return hosts, nil
	}
	return nil, errors.Join(unasked, err)
}

// trustedRelays returns the relays of a verdict, or the reception's list if that is newer. The list has no date, and
// may be a replay. So it counts only if the changes that the archive has sent since the verdict lead to it.
func trustedRelays(ctx context.Context, signed []string, v *client.Verdict) ([]string, error) {
	if v == nil {
		return signed, nil
	}
	hosts, err := settings.FindRelays(settingsIn(ctx, v))
	if err != nil || len(signed) == 0 || slices.Equal(hosts, signed) {
		return hosts, err
	}
	if newer, err := v.WrittenSince(ctx, settings.RelayEdits(hosts, signed)); !newer {
		return hosts, err
	}
	return signed, nil
}
