package exchange

import "time"

const (
	// firstRation is how many peers are asked at once for a thing that many have.
	firstRation = 3
	// rationGap is a round trip and a little more.
	rationGap = Patience / 2
)

// A ration limits the requests for something that hundreds of peers can supply,
// such as the proof of one fork. The limit is multiplied by four after each
// rationGap, so even if all the liars are asked first they cost three gaps at
// 300 auditors, and four at 1,000.
type ration struct {
	asked int
	since time.Duration
}

// allows reports whether another peer may be asked now, and if not asks to be woken when one may.
func (p *Pool) allows(r *ration) bool {
	if r.asked == 0 {
		r.since = p.now
	}
	gaps := (p.now - r.since) / rationGap
	if gaps > 8 || r.asked < firstRation<<(2*gaps) {
		return true
	}
	return p.due(r.since + (gaps+1)*rationGap)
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
