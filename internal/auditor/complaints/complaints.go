// Package complaints passes readers' reports of failed downloads on to the archive's service, which may then test the provider.
// Anyone can send one, and it proves nothing. docs/concepts/inspections.md says what follows from it.
package complaints

import (
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// kept is for how long a report is listed.
const kept = 10 * time.Minute

// A Box has the latest report of each of the last few networks, so a flood from one takes one place.
// It is in memory only. The zero value is ready, and it is safe for concurrent use.
type Box struct {
	mu      sync.Mutex
	reports []report // oldest first
}

type report struct {
	from     netip.Prefix
	provider mesh.ProviderID
	at       time.Time
}

// Add takes a report.
func (b *Box) Add(p mesh.ProviderID, from netip.Addr, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	network := mesh.Network(from)
	b.reports = slices.DeleteFunc(b.reports, func(r report) bool { return r.from == network })
	if len(b.reports) == inspection.MostComplaints {
		b.reports = slices.Delete(b.reports, 0, 1)
	}
	b.reports = append(b.reports, report{network, p, now})
}

// Since returns the providers that were reported after a time, each once.
func (b *Box) Since(since time.Time) (providers []mesh.ProviderID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range b.reports {
		if r.at.After(since) {
			providers = append(providers, r.provider)
		}
	}
	slices.Sort(providers)
	return slices.Compact(providers)
}

// Routes adds the requests that take and list reports. read returns a request's body, or has answered it.
// senders returns the address that it came from, and then the one that it says it was forwarded for.
func (b *Box) Routes(mux *http.ServeMux, read func(http.ResponseWriter, *http.Request, int64) ([]byte, bool), senders func(*http.Request) []netip.Addr) {
	mux.HandleFunc("POST /"+inspection.ComplaintsPath, func(w http.ResponseWriter, r *http.Request) {
		body, ok := read(w, r, inspection.MaxComplaintsBytes)
		if !ok {
			return
		}
		providers, err := inspection.DecodeComplaints(body)
		if err != nil || len(providers) != 1 {
			http.Error(w, "the body must name one provider", http.StatusBadRequest)
			return
		}
		from := senders(r)
		if from[0].IsLoopback() || from[0].IsPrivate() { // only the auditor's own proxy is believed
			from = from[len(from)-1:]
		}
		b.Add(providers[0], from[0], time.Now())
		w.WriteHeader(http.StatusNoContent)
	})
	mux.HandleFunc("GET /"+inspection.ComplaintsPath, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Cache-Control", "no-store")
		_, _ = w.Write(inspection.EncodeComplaints(b.Since(time.Now().Add(-kept))...))
	})
}
