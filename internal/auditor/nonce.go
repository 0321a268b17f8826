package auditor

import (
	"crypto/rand"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// newNonce returns the nonce of a start under a charter.
//
// Until the charter is tagged, a peer may run the last release without tagged formats. If its folder is marked,
// it says so only to a nonce that ends in "mark", and any other asker would take it for a witness.
func newNonce(charter *mesh.Charter) (nonce [16]byte) {
	_, _ = rand.Read(nonce[:]) // it never fails
	if !charter.Tagged() {
		const ending = "mark"
		copy(nonce[len(nonce)-len(ending):], ending)
	}
	return nonce
}
