package settings

import (
	"bytes"
	"maps"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Each of the policy's relays has a record, numbered from 0.
var relayKind = newKind(22, 9, "relay",
	func(host string, w *wire.Writer) { w.Text(host) },
	func(r *wire.Reader) string { return r.Text(mesh.MaxAddress) })

// FindRelays returns the policy's relays from proofs alone, as FindReception does its reception.
func FindRelays(from Finder) (hosts []string, _ error) {
	for {
		host, found, err := relayKind.find(from, uint32(len(hosts)))
		if !found {
			return hosts, err
		}
		hosts = append(hosts, host)
	}
}

// RelayEdits returns the records that the archive writes or deletes when it replaces one list of relays by another.
func RelayEdits(old, hosts []string) Edits {
	before, edits := Edits{}, Edits{}
	relayKind.replaceList(before, 0, old)
	relayKind.replaceList(edits, len(old), hosts)
	maps.DeleteFunc(edits, func(key catalog.RecordKey, value []byte) bool { return bytes.Equal(before[key], value) })
	return edits
}
