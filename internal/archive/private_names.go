package archive

import (
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
)

// CheckPublicNames refuses the providers in service that have a private name, for themselves or for a relay.
// Only a test mesh may list those, since auditors could not tell their death from a fault of their own resolvers.
func CheckPublicNames(providers ...catalog.Provider) error {
	var refusals []error
	for _, p := range providers {
		for _, way := range relayed.Ways(p.URL) {
			if !p.Retired && fetch.HasPrivateName(way) {
				refusals = append(refusals, fmt.Errorf("provider %q: %s has a private name, which auditors cannot judge; "+
					"give its IP address, which may be a private one, or a name in the public DNS", p.Name, way))
				break
			}
		}
	}
	return errors.Join(refusals...)
}

// CheckPublicRelays refuses relays, given as host:port, that have private names. No provider could list them.
func CheckPublicRelays(relays []string) error {
	var refusals []error
	for _, relay := range relays {
		if fetch.HasPrivateName("http://" + relay) {
			refusals = append(refusals, fmt.Errorf("relay %s has a private name, which auditors cannot judge; give its IP address, or a name in the public DNS", relay))
		}
	}
	return errors.Join(refusals...)
}

// RefusesPrivateNames reports whether the mesh is founded, and is no test mesh.
func (a *Archive) RefusesPrivateNames() bool { return a.Genesis != nil && !a.Genesis.Test }
