package client

import "github.com/auditmesh/auditmesh/internal/format/verdict"

// Certificate is a quorum's signatures on a verdict's root.
type Certificate = verdict.Certificate

// Certificate returns the verdict's certificate, which must not be changed, and the ID of its mesh.
func (v *Verdict) Certificate() (*Certificate, Hash) {
	return &v.head.Certificate, v.client.genesis.ID()
}
