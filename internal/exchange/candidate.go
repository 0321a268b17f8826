package exchange

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// candidatesPerSeat lets a peer supply both a proposed and a locked value.
	candidatesPerSeat = 2
	// listingWeight is allowed for the seals and listings of proposals that may never prove valid.
	listingWeight = 8 << 20
	// decodedBytes is about what a batch takes in memory beside its bytes, however few those are.
	decodedBytes = 1 << 10
	// candidateLife is how long a candidate is pursued after it was last sought.
	candidateLife = 5 * time.Second
	// proposalGap is allowed for a proposer to serve each seat, since all ask at once. A
	// repeated request would only put a second copy on its line, ahead of its votes.
	proposalGap = 8 * time.Millisecond
)

// A candidate is another auditor's proposal on its way to being held. All that
// is special to it is fetched from its source, who has it if honest.
type candidate struct {
	value    mesh.Hash
	source   int
	soughtAt time.Duration
	wantAt   time.Duration // when the source may be asked for the proposal again
	proposal *Proposal     // nil until it arrives
	digests  []mesh.Hash
	lacks    []Version // batches, known once all listings are
	// pending is what the source was last asked for, at askedAt.
	pending []mesh.Hash
	askedAt time.Duration
	dead    bool // its proposal is invalid
}

// A spare is a further version of a position, which some proposal names.
type spare struct {
	*batch.Batch
	saved bool
}

// Seek starts or continues to fetch the proposal behind a value from a seat.
// Nothing is fetched for a value that the caller has not sought.
func (p *Pool) Seek(now time.Duration, value mesh.Hash, seat int) {
	if p.now = now; p.Build(value, seat) {
		return
	}
	c := &candidate{value: value, source: seat, askedAt: now}
	var fromSeat []int
	for i, old := range p.candidates {
		if old.source == seat && old.value == value {
			c, fromSeat = old, nil
			p.candidates = slices.Delete(p.candidates, i, i+1)
			break
		} else if old.source == seat {
			fromSeat = append(fromSeat, i)
		}
	}
	if len(fromSeat) == candidatesPerSeat {
		p.candidates = slices.Delete(p.candidates, fromSeat[0], fromSeat[0]+1)
	}
	c.soughtAt = now
	p.candidates = append(p.candidates, c)
	if c.proposal == nil && !c.dead && now >= c.wantAt {
		c.wantAt = now + time.Duration(p.Seats())*proposalGap
		p.send(seat, &Want{Proposals: []mesh.Hash{value}})
	}
	p.stir()
}

func (p *Pool) hearProposal(from int, pr *Proposal) error {
	i := slices.IndexFunc(p.candidates, func(c *candidate) bool { return c.source == from && c.value == pr.Value })
	if i < 0 || p.candidates[i].proposal != nil || p.candidates[i].dead || p.Holds(pr.Value) {
		return nil
	}
	c := p.candidates[i]
	if err := p.verifyProposal(pr); err != nil {
		c.dead = true
		return err
	}
	c.proposal, c.digests, c.askedAt = pr, digestsOf(pr), p.now
	p.weight += pr.size()
	p.stir()
	return nil
}

// maxWeight bounds the bytes fetched for proposals between two sheddings. It has
// room for one that names another version of every batch of every liar.
func (p *Pool) maxWeight() int {
	return listingWeight + p.Charter.Roster.Faulty()*p.Slots*(batch.Limit(p.Charter)+decodedBytes)
}

func (p *Pool) examineCandidates() {
	if p.weight > p.maxWeight() {
		p.shed()
	}
	for _, c := range p.candidates {
		if c.proposal == nil || p.Holds(c.value) || p.now > c.soughtAt+candidateLife {
			continue
		}
		if !p.pursue(c) {
			*c = candidate{value: c.value, source: c.source, dead: true}
		}
	}
	p.candidates = slices.DeleteFunc(p.candidates, func(c *candidate) bool { return p.Holds(c.value) })
}

// pursue takes a candidate as far as it can go, and reports whether it may be valid.
func (p *Pool) pursue(c *candidate) bool {
	unknown := slices.DeleteFunc(slices.Clone(c.digests), func(d mesh.Hash) bool { return p.listings[d] != nil })
	if len(unknown) > 0 {
		for _, i := range p.pace(c, unknown) {
			p.query(c.source, unknown[i])
		}
		return true
	}
	if c.lacks = slices.DeleteFunc(c.lacks, func(v Version) bool { return p.body(v) != nil }); len(c.lacks) == 0 {
		set, lacks, err := p.unite(p.listingsOf(c.proposal), c.proposal.Forks, p.adoption(c.proposal.Seals))
		if err != nil || set != nil && set.Root() != c.value {
			return false
		}
		if set != nil {
			p.keep(c.proposal, set)
			return true
		}
		c.lacks = lacks
	}
	p.fetchBodies(c)
	return true
}

// fetchBodies leaves empty positions to the fetcher, and asks the source by ID
// where we hold another version or have stopped taking the author's batches.
func (p *Pool) fetchBodies(c *candidate) {
	var empty bitset.BitSet
	var spares []Version
	var ids []mesh.Hash
	for _, v := range c.lacks {
		if p.settled.Test(v.Position) {
			spares, ids = append(spares, v), append(ids, v.ID)
		} else if !p.claims(c.source, v.Position) {
			empty.Set(v.Position)
		}
	}
	p.offer(c.source, &empty, 0)
	var want Want
	for _, i := range p.pace(c, ids) {
		want.Spares = append(want.Spares, spares[i])
	}
	if want.Spares != nil {
		p.send(c.source, &want)
	}
}

// pace picks which of the needed hashes to ask c's source for now: a window
// at a time, and for one Patience none that another source was asked for.
func (p *Pool) pace(c *candidate, needed []mesh.Hash) (picked []int) {
	if len(needed) == 0 {
		return nil
	}
	overdue := p.due(c.askedAt + Patience)
	limit := window
	if slices.ContainsFunc(c.pending, func(h mesh.Hash) bool { return slices.Contains(needed, h) }) {
		if !overdue {
			return nil
		}
		limit = 1 // the source may only be busy
	}
	c.pending = nil
	for i, h := range needed {
		if at, asked := p.askedAt[h]; overdue || !asked || p.now >= at+Patience {
			picked, c.pending, p.askedAt[h] = append(picked, i), append(c.pending, h), p.now
		}
		if len(picked) == limit {
			break
		}
	}
	if picked != nil {
		p.weight += len(picked) * 2 * len(mesh.Hash{})
		c.askedAt = p.now
		p.due(c.askedAt + Patience)
	}
	return picked
}

func (p *Pool) candidateNeedsListing(source int, digest mesh.Hash) bool {
	return slices.ContainsFunc(p.candidates, func(c *candidate) bool {
		return c.source == source && slices.Contains(c.digests, digest)
	})
}

// body returns the batch that v names, or nil if it is not in memory.
func (p *Pool) body(v Version) *batch.Batch {
	if p.isFirst(v) {
		return p.batches[v.Position]
	}
	if s := p.spares[v.ID]; s != nil && p.isAt(s.Batch, v.Position) {
		return s.Batch
	}
	return nil
}

// isAt reports whether a batch belongs at pos. A liar's listing may put a real ID at the wrong position.
func (p *Pool) isAt(b *batch.Batch, pos uint) bool {
	at, err := p.locate(&b.Header)
	return err == nil && at == pos
}

func (p *Pool) hearSpare(m *Spare) error {
	header, err := batch.Peek(m.Raw)
	if err != nil {
		return err
	}
	pos, err := p.locate(&header.Header)
	if err != nil {
		return err
	}
	v := Version{pos, header.ID(p.Mesh)}
	if p.body(v) != nil || !slices.ContainsFunc(p.candidates, func(c *candidate) bool { return slices.Contains(c.lacks, v) }) {
		return nil
	}
	b, err := p.Open(m.Raw)
	if err != nil {
		return err
	}
	p.spares[v.ID] = &spare{Batch: b}
	p.weight += len(m.Raw) + decodedBytes
	p.stir()
	return p.compare(pos, &header, nil)
}

func (p *Pool) restoreSpare(m *Spare) error {
	b, err := batch.Reopen(p.Mesh, m.Raw)
	if err == nil {
		p.spares[b.ID()] = &spare{b, true}
		p.weight += len(m.Raw) + decodedBytes
	}
	return err
}

// shed drops all candidates but the latest, and what only they needed. Those
// that matter are sought again. Held values, other than ours, move to the overflow.
func (p *Pool) shed() {
	p.candidates = slices.Delete(p.candidates, 0, max(len(p.candidates)-1, 0))
	inUse := map[mesh.Hash]bool{}
	for _, s := range slices.Concat(p.seals, p.drafts) {
		if s != nil {
			inUse[s.Digest] = true
		}
	}
	for _, digest := range digestsOf(cmp.Or(p.ours, &Proposal{})) {
		inUse[digest] = true
	}
	for _, c := range p.candidates {
		for _, digest := range c.digests {
			inUse[digest] = true
		}
		if listings := p.listingsOf(cmp.Or(c.proposal, &Proposal{})); !slices.Contains(listings, nil) {
			for _, v := range p.versions(listings) {
				inUse[v.ID] = true
			}
		}
	}
	maps.DeleteFunc(p.listings, func(digest mesh.Hash, l *listing) bool {
		return !inUse[digest] && (!l.saved || p.moveListingOut(l))
	})
	maps.DeleteFunc(p.spares, func(id mesh.Hash, s *spare) bool {
		return !inUse[id] && (!s.saved || p.moveOut(id, &Spare{s.Bytes()}, Inventory{}))
	})
	for value, pr := range p.valid {
		if ours, _ := p.Ours(); pr != nil && value != ours && p.moveOut(value, pr, Inventory{}) {
			p.valid[value] = nil
		}
	}
	clear(p.askedAt)
	p.weight = 0
}
