package grade

import (
	"slices"
	"sort"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// routes joins the clients' reads to the verdicts and bulletins that ordered their holders.
type routes struct {
	reads     []read           // those that got a byte, in order of time
	bulletins []suspensions    // oldest first
	outages   [][]world.Outage // by provider
	// guessed counts the reads whose bulletin no auditor logged. The one before it stands in.
	guessed int
}

type read struct {
	*record.Read
	at        time.Time // see routedAt
	newClient bool
	failed    *bitset.BitSet // the providers that its verdict failed
	suspended *bitset.BitSet // nil if it had no fresh bulletin
}

// routedAt returns about when a read's holders were ordered. If the first of them served it,
// that was just before its first byte. Otherwise only its beginning is known.
func routedAt(r *record.Read) time.Time {
	if len(r.Tried) == 1 {
		return r.Began.Add(r.FirstByte)
	}
	return r.Began
}

// avoids reports whether the read's client would have tried provider p only after the sound holders.
func (r *read) avoids(p mesh.ProviderID) bool {
	return r.failed != nil && r.failed.Test(uint(p)) || r.suspended != nil && r.suspended.Test(uint(p))
}

type suspensions struct {
	bulletin.Serial
	providers *bitset.BitSet
}

func serialOf(b *record.Bulletin) bulletin.Serial {
	return bulletin.Serial{Epoch: b.Epoch, Millis: b.Millis}
}

func (h *history) routes() *routes {
	rs := &routes{bulletins: h.bulletins()}
	for p := range mesh.ProviderID(h.Providers) {
		rs.outages = append(rs.outages, h.Outages(p))
	}
	failed := map[mesh.Epoch]*bitset.BitSet{}
	for _, e := range h.entries[record.Witnessed] {
		failed[e.Epoch] = new(bitset.BitSet)
		for _, p := range e.Review.Failed {
			failed[e.Epoch].Set(uint(p))
		}
	}
	for _, e := range h.entries[record.Routed] {
		if e.Read.FirstByte > 0 {
			rs.reads = append(rs.reads, read{e.Read, routedAt(e.Read), e.Who == record.NewClient, failed[e.Epoch], rs.suspendedBy(e.Bulletin)})
		}
	}
	slices.SortFunc(rs.reads, func(a, b read) int { return a.at.Compare(b.at) })
	return rs
}

func (h *history) bulletins() (all []suspensions) {
	seen := map[bulletin.Serial]bool{}
	for _, e := range h.entries[record.Posted] {
		if seen[serialOf(e.Bulletin)] {
			continue
		}
		b, err := bulletin.Decode(e.Bulletin.File)
		if err != nil {
			continue // the judge reports it
		}
		seen[b.Head.Serial] = true
		s := suspensions{b.Head.Serial, new(bitset.BitSet)}
		for _, entry := range b.List.Entries() {
			s.providers.SetTo(uint(entry.Provider), entry.Reason.Suspends())
		}
		all = append(all, s)
	}
	slices.SortFunc(all, func(a, b suspensions) int { return a.Compare(b.Serial) })
	return all
}

func (rs *routes) suspendedBy(b *record.Bulletin) *bitset.BitSet {
	if b == nil {
		return nil
	}
	i, found := slices.BinarySearchFunc(rs.bulletins, serialOf(b), suspensions.Compare)
	if found {
		return rs.bulletins[i].providers
	}
	rs.guessed++
	if i == 0 {
		return new(bitset.BitSet)
	}
	return rs.bulletins[i-1].providers
}

// between returns the reads of a span of time.
func (rs *routes) between(from, until time.Time) []read {
	first := func(t time.Time) int {
		return sort.Search(len(rs.reads), func(i int) bool { return !rs.reads[i].at.Before(t) })
	}
	return rs.reads[first(from):max(first(from), first(until))]
}

// down reports whether provider p is in an outage at time t.
func (rs *routes) down(p mesh.ProviderID, t time.Time) bool {
	return slices.ContainsFunc(rs.outages[p], func(o world.Outage) bool { return o.Covers(t) })
}

// soundHolders counts the holders of a read's item that were up, and that its client had no word against.
func (rs *routes) soundHolders(r *read) (n int) {
	for _, p := range r.Holders {
		if !rs.down(p, r.at) && !r.avoids(p) {
			n++
		}
	}
	return n
}
