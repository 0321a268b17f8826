package exchange

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/fan"
)

// rationGap is a round trip and a little more.
const rationGap = Patience / 2

// rationFan is how many more peers may be asked in each rationGap. Even if all the
// liars are asked first, they cost three gaps at 300 auditors, and four at 1,000.
var rationFan = fan.Rule{First: 3, Growth: 2, Most: mesh.MaxAuditors}

// A ration limits the requests for something that hundreds of peers can supply,
// such as the proof of one fork.
type ration struct {
	asked, limit int
	until        time.Duration
}

// allows reports whether another peer may be asked now, and if not asks to be woken when one may.
func (p *Pool) allows(r *ration) bool {
	if p.now >= r.until {
		r.limit, r.until = r.asked+rationFan.Width(r.asked), p.now+rationGap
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
