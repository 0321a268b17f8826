package exchange

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// When authors fork, every auditor holds other versions, and each must learn which ones
// every peer holds. Drafts move that work before cutoff. A few seconds before it seals, an auditor
// announces its listing so far. Peers examine that as they would a seal: they fetch
// what they lack, ask for the listing, and get the proofs of forks.
//
// Nobody takes more batches from a proved forker. So the seal names the same forked
// versions as the draft, and peers can rebuild its listing without asking.
//
// A draft is not signed or saved, and binds nobody. A wrong one costs a query after cutoff.

// Draft announces the listing that its sender would seal now.
type Draft struct {
	Digest    mesh.Hash
	Positions Inventory
}

// A Draft travels as a Listing whose positions start with draftMark, as no inventory does.
// A build without drafts ignores it as a listing that it did not ask for.
const draftMark = 0xff

// Kind implements Message.
func (*Draft) Kind() Kind { return KindListing }

// Write implements Message.
func (m *Draft) Write(w *wire.Writer) {
	marked := Inventory{append([]byte{draftMark}, m.Positions.data...)}
	(&Listing{Digest: m.Digest, Positions: marked}).Write(w)
}

// Draft tells everyone what the pool holds. It does nothing after the first call, or after the seal.
func (p *Pool) Draft(now time.Duration) {
	if p.now = now; p.drafts[p.cfg.Seat] != nil || p.sealed != nil {
		return
	}
	l := p.heldListing()
	if p.listings[l.digest] == nil {
		p.listings[l.digest] = l
	}
	p.drafts[p.cfg.Seat] = &heardSeal{Seal: Seal{Seat: p.cfg.Seat, Digest: l.digest}, usable: true}
	p.send(Everyone, &Draft{l.digest, NewInventory(l.positions, p.Seats(), p.Slots)})
}

// hearDraft keeps a seat's first draft, unless its seal has come already.
func (p *Pool) hearDraft(from int, m *Draft) {
	if p.drafted.Test(uint(from)) || p.seals[from] != nil || p.sealed != nil {
		return
	}
	d := &heardSeal{Seal: Seal{Seat: from, Digest: m.Digest}, positions: m.Positions.Expand(p.Seats(), p.Slots)}
	p.drafted.Set(uint(from))
	p.drafts[from] = d
	if p.queries[d.Digest] == nil {
		p.queries[d.Digest] = &ration{}
	}
	p.offer(from, d.positions, p.pushTime())
	p.stir()
}

// maxDraftAsks is how often a seat is asked for its draft's listing, and how often for its proofs.
const maxDraftAsks = 3

// examineDrafts asks for what the drafts name. After our seal, only seals are worth that.
func (p *Pool) examineDrafts() {
	if p.sealed != nil {
		return
	}
	for seat, d := range p.drafts {
		if d != nil && !d.usable && p.seals[seat] == nil && d.asks < maxDraftAsks {
			d.usable = p.examine(seat, d)
		}
	}
}

// SealsMustDiffer reports whether forks have given the auditors many different listings, which no fetching can make alike.
func (p *Pool) SealsMustDiffer() bool {
	forked := 0
	for _, l := range p.listings {
		if len(l.others) > 0 {
			forked++
		}
	}
	return p.forkCount > 0 && forked > fewListings
}

// draftOf returns the listing of a seat's draft, or nil if it is not known.
func (p *Pool) draftOf(seat int) *listing {
	if d := p.drafts[seat]; d != nil {
		return p.listings[d.Digest]
	}
	return nil
}

// forgetDraft is for a seat whose seal's listing is known. A liar thus makes us hold only one listing.
func (p *Pool) forgetDraft(seat int) {
	if d := p.drafts[seat]; d != nil {
		p.drafts[seat] = nil
		p.dropListing(d.Digest)
	}
}
