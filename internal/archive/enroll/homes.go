package enroll

import (
	"net/netip"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
)

// A neighbourhood is the providers whose requests come from one network, and whose URLs have no address.
// Those that only relays reach are kept apart from those with a name, which would give their network away.
type neighbourhood struct {
	network netip.Prefix
	named   bool
}

func neighbourhoodOf(e entry) (_ neighbourhood, ok bool) {
	host := relayed.OwnHost(e.URL)
	_, err := netip.ParseAddr(host)
	return neighbourhood{e.network, host != ""}, err != nil && !e.Retired && e.network.IsValid() && !e.network.Addr().IsLoopback()
}

// shareHomes gives the providers of each neighbourhood one home, so that auditors keep their trials under one cap.
func (r *Register) shareHomes() {
	if !r.version.Charter().Tagged() {
		return
	}
	homes, sizes := map[neighbourhood]uint32{}, map[neighbourhood]int{}
	for _, e := range r.entries {
		if n, ok := neighbourhoodOf(e); ok {
			sizes[n]++
			if homes[n] == 0 {
				homes[n] = uint32(e.ID) + 1
			}
		}
	}
	for _, e := range r.entries {
		var home uint32
		if n, ok := neighbourhoodOf(e); ok && sizes[n] > 1 {
			home = homes[n]
		}
		if home != e.Home() {
			e.SetHome(home)
			r.put(e)
		}
	}
}
