package audit

import (
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// zones finds the DNS zones of the addresses at which providers are read. It asks
// Setup.Zone about a URL once an epoch, as its first read begins. What its
// methods return is valid until the next call.
type zones struct {
	of          func(url string) string // nil if no provider has a zone
	now, before map[string][]string     // by URL, in this epoch and the last
	found       []string
}

// age begins an epoch.
func (z *zones) age() { z.now, z.before = map[string][]string{}, z.now }

// lookUp returns the zones for a read that begins.
func (z *zones) lookUp(view *View, p mesh.ProviderID) []string { return z.find(view, p, nil) }

// recall returns the zones of a read that has begun, perhaps in the last epoch.
func (z *zones) recall(view *View, p mesh.ProviderID) []string { return z.find(view, p, z.before) }

func (z *zones) find(view *View, p mesh.ProviderID, older map[string][]string) []string {
	if z.of == nil {
		return nil
	}
	z.found = z.found[:0]
	z.add(view.Catalog.Providers()[p].URL, older)
	if view.Listings != nil {
		for _, listed := range view.Listings(p) {
			z.add(listed.URL, older)
		}
	}
	return z.found
}

// add takes the zone of each way to a provider.
func (z *zones) add(url string, older map[string][]string) {
	found, known := z.now[url]
	if !known {
		found, known = older[url]
	}
	if !known {
		for _, way := range relayed.Ways(url) {
			if zone := z.of(way); zone != "" {
				found = append(found, zone)
			}
		}
		z.now[url] = found
	}
	z.found = append(z.found, found...)
}
