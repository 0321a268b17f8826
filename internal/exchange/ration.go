package exchange

import "time"

const (
	// firstRation is how many peers are asked at once for a thing that many have.
	firstRation = 3
	// rationGap is a round trip and a little more.
	rationGap = Patience / 2
)

// A ration limits the requests for something that hundreds of peers can supply,
// such as the proof of one fork. After each rationGap the limit becomes four
// times the requests so far. So even if all the liars are asked first, they cost
// three gaps at 300 auditors, and four at 1,000.
type ration struct {
	asked, limit int
	until        time.Duration
}

// allows reports whether another peer may be asked now, and if not asks to be woken when one may.
func (p *Pool) allows(r *ration) bool {
	if p.now >= r.until {
		r.limit, r.until = max(4*r.asked, firstRation), p.now+rationGap
	}
	return r.asked < r.limit || p.due(r.until)
}

// rationProofs returns those of the positions whose authors' proofs may be asked for now.
func (p *Pool) rationProofs(positions []uint) (allowed []uint) {
	for _, pos := range positions {
		if r := &p.proofs[p.seatAt(pos)]; len(allowed) < maxWanted && p.allows(r) {
			r.asked++
			allowed = append(allowed, pos)
		}
	}
	return allowed
}
