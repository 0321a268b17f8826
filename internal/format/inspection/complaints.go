package inspection

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// ComplaintsPath is where an auditor takes a reader's report that a provider failed a download, and lists the latest.
const ComplaintsPath = "v1/complaints"

// The bounds of such a list, in providers and in bytes.
const (
	MostComplaints     = 64
	MaxComplaintsBytes = 2 + 5*MostComplaints
)

// EncodeComplaints returns a list of providers. A reader's report has one.
func EncodeComplaints(providers ...mesh.ProviderID) []byte {
	var w wire.Writer
	w.Uint(1)
	w.Count(len(providers))
	for _, p := range providers {
		w.Uint(uint64(p))
	}
	return w.Buf
}

// DecodeComplaints is the inverse of EncodeComplaints. The providers need not exist.
func DecodeComplaints(data []byte) ([]mesh.ProviderID, error) {
	r := wire.NewReader("list of complaints", data)
	r.Version(1)
	providers := make([]mesh.ProviderID, r.Count(MostComplaints))
	for i := range providers {
		providers[i] = mesh.ProviderID(r.Uint32())
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return providers, nil
}
