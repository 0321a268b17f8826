package remote

import (
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// claimLifetime outlasts the wait for a round, and the time for which its answers serve.
const claimLifetime = patience + roundLifetime

// claims has the head that each server offered last, whether or not that bulletin could be used.
type claims struct {
	mu   sync.Mutex
	last map[Server]claim
}

type claim struct {
	head  bulletin.Head
	heard time.Time
}

func (c *claims) note(o offer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == nil {
		c.last = map[Server]claim{}
	}
	c.last[o.server] = claim{o.head, time.Now()}
}

// Doubts reports whether some server has lately offered a bulletin that builds on a later verdict than v, and
// that is not plainly forged. Whole and About pass over one that is too far ahead to check. But if the
// clock is slow, such a bulletin is the only sign that an older one, which looks fresh, is a replay.
func (b *Bulletins) Doubts(v *verdict.Header) bool {
	c := &b.offers.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	for s, claim := range c.last {
		if claim.head.Epoch <= v.Epoch {
			continue
		}
		if panel := b.pool.Remembered(claim.head.Charter); time.Since(claim.heard) < claimLifetime && (panel == nil || claim.head.Verify(panel) == nil) {
			return true
		}
		delete(c.last, s)
	}
	return false
}
