package exchange

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Liars can give each auditor seals that nobody else has seen. A proposal built
// from those makes every voter fetch f listings from its proposer, and every
// proposer has different ones. So when the seals are diverse, auditors tell each
// other which listings they can use, and propose only those that most can.
// This is for speed alone: any quorum of seals is a valid proposal.
const (
	// fewListings may be proposed without asking who else has them.
	fewListings = 8
	// echoGap is the least time between one auditor's echoes, and seatEchoGap
	// the least for each seat, since every echo goes to all of them.
	echoGap     = Patience / 3
	seatEchoGap = 1500 * time.Microsecond
	// quickEchoes follow the first after a quarter and a half of that time.
	quickEchoes = 2
	// echoWait is how long a quorum of usable seals waits for echoes, and
	// majorityWait how long if most auditors echo them already.
	echoWait     = 5 * Patience
	majorityWait = Patience
)

// Echo names listings of the sender's usable seals, besides those that it has named before.
type Echo struct {
	Tags []uint64 // the first 8 bytes of each digest, rising
}

// Kind implements Message.
func (*Echo) Kind() Kind { return KindEcho }

// Write implements Message.
func (m *Echo) Write(w *wire.Writer) {
	w.Count(len(m.Tags))
	for _, tag := range m.Tags {
		w.Buf = binary.BigEndian.AppendUint64(w.Buf, tag)
	}
}

func readEcho(r *wire.Reader) *Echo {
	m := &Echo{wire.ReadList(r, mesh.MaxAuditors, func(r *wire.Reader) uint64 {
		var tag [8]byte
		r.Fixed(tag[:])
		return binary.BigEndian.Uint64(tag[:])
	})}
	for i := 1; i < len(m.Tags); i++ {
		if m.Tags[i] <= m.Tags[i-1] {
			r.Failf("tags are repeated or out of order")
		}
	}
	return m
}

func tagOf(digest mesh.Hash) uint64 { return binary.BigEndian.Uint64(digest[:]) }

// echoes is what peers say that they can use.
type echoes struct {
	echoing   bool // we or a peer have asked for echoes
	echoed    []uint64
	echoedAt  time.Duration
	echoCount int
	echoers   map[uint64]int // by tag
}

func (p *Pool) hearEcho(from int, m *Echo) error {
	if len(m.Tags) > p.Seats() {
		return invalidf("echo: %d listings from %d seats", len(m.Tags), p.Seats())
	}
	pr := &p.peers[from]
	// An auditor that restarts may be given other seals.
	if fresh := without(m.Tags, pr.echo); len(pr.echo)+len(fresh) <= 2*p.Seats() {
		for _, tag := range fresh {
			p.echoers[tag]++
		}
		pr.echo = merged(pr.echo, fresh)
	}
	p.echoing = true
	p.stir()
	return nil
}

// without returns the tags that are not among the rising old ones.
func without(tags, old []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(tags), func(tag uint64) bool {
		_, found := slices.BinarySearch(old, tag)
		return found
	})
}

func merged(a, b []uint64) []uint64 {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return all
}

// echo tells everyone which listings we can use, if that has changed.
func (p *Pool) echo(usable []Seal) {
	tags := make([]uint64, len(usable))
	for i, s := range usable {
		tags[i] = tagOf(s.Digest)
	}
	slices.Sort(tags)
	if tags = slices.Compact(tags); len(tags) > len(p.echoed) && (p.echoed == nil || p.due(p.echoedAt+p.echoPause())) {
		p.send(Everyone, &Echo{without(tags, p.echoed)})
		p.echoed, p.echoedAt = tags, p.now
		p.echoCount++
	}
}

// echoPause is the time from our last echo to the next. The first names only the quickest
// quorum of seals, which differs among auditors, so peers need the next ones soon.
func (p *Pool) echoPause() time.Duration {
	return max(echoGap, time.Duration(p.Seats())*seatEchoGap) >> max(quickEchoes+1-p.echoCount, 0)
}

// cheap reports whether a peer that has none of the listings of these seals
// could fetch them all at little cost.
func (p *Pool) cheap(seals []Seal) bool {
	listings, entries := p.listingsOf(&Proposal{Seals: seals}), 0
	for _, l := range listings {
		entries += len(l.others)
	}
	return len(listings) <= fewListings && entries <= p.Positions()
}

// holdersOf counts the seats that can use the listing of a usable seal, ours included.
func (p *Pool) holdersOf(s Seal) int { return p.echoers[tagOf(s.Digest)] + 1 }

// enoughHolders is well over half of the seats. Liars may echo nothing, and
// asking for a whole quorum would then make everyone wait for the slowest auditor.
func (p *Pool) enoughHolders() int { return (p.Seats()/2 + 1 + p.quorum) / 2 }

// WidelyHeard reports whether well over half of the seats can use a seat's seal, and it is no proved forker.
func (p *Pool) WidelyHeard(seat int) bool {
	return p.HasUsableSeal(seat) && p.forks[seat] == nil && p.holdersOf(p.seals[seat].Seal) >= p.enoughHolders()
}

// widelyHeld returns the seals whose listings well over half of the seats can use, counting us, and
// the next best until they are a quorum. wait is how long better ones are worth.
func (p *Pool) widelyHeld(seals []Seal) (best []Seal, wait time.Duration) {
	counts := make([]int, len(seals))
	for i, s := range seals {
		counts[i] = p.holdersOf(s)
	}
	slices.Sort(counts)
	enough := p.enoughHolders()
	least := min(counts[len(seals)-p.quorum], enough)
	switch {
	case 2*least <= p.Seats():
		wait = echoWait
	case least < enough:
		wait = majorityWait
	}
	return slices.DeleteFunc(slices.Clone(seals), func(s Seal) bool { return p.holdersOf(s) < least }), wait
}
