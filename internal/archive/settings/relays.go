package settings

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// FindRelays returns the policy's relays from proofs alone, as FindReception does its reception.
func FindRelays(nearest Nearest) (hosts []string, _ error) {
	for {
		record, err := findRecord(nearest, kindRelay, uint32(len(hosts)))
		if err != nil || record == nil {
			return hosts, err
		}
		r := wire.NewReader("relay in the catalog", record)
		if hosts = append(hosts, r.Text(mesh.MaxAddress)); r.Err() != nil {
			return nil, r.Err()
		}
	}
}
