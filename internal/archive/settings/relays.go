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

// RelayEdits returns the entries that the archive lists or drops when it replaces one list of relays by another.
func RelayEdits(old, hosts []string) map[mesh.ItemID]bool {
	differing := map[mesh.ItemID]bool{}
	for _, list := range [][]string{old, hosts} {
		records := Edits{}
		records.ReplacePolicy(Policy{}, Policy{Relays: list})
		for prefix, record := range records {
			for _, id := range entriesOf(prefix, record) {
				if differing[id] {
					delete(differing, id)
				} else {
					differing[id] = true
				}
			}
		}
	}
	return differing
}
