package auditor

import (
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (c *cluster) seat(ids ...mesh.AuditorID) mesh.Hash {
	charter := *c.Genesis.Charter
	charter.Roster = nil
	for _, id := range ids {
		charter.Roster = append(charter.Roster, testAuditor(id))
	}
	c.submit(0, c.Change(c.t, catalog.Draft{Charter: &charter}).Ref().Seq)
	return charter.Hash()
}

// Auditor 3 says nothing. Auditor 0 alone gathers each certificate, since its
// own signature is lost, and so is its first word of the verdict.
func TestAnAuditorThatLeavesHandsOverItsLastVerdict(t *testing.T) {
	var firstReported sync.Map
	c := running(t, func(id mesh.AuditorID, _ *Config, seams *Seams) {
		seams.Outgoing = func(_ mesh.AuditorID, _ peer.Lane, msg []byte) []byte {
			p := must(replica.Decode(msg))
			lost := id == 3 || id == 0 && p.Message.Kind() == replica.KindShare
			if id == 0 && p.Message.Kind() == replica.KindReport {
				first, _ := firstReported.LoadOrStore(p.Epoch, time.Now())
				lost = time.Since(first.(time.Time)) < 100*time.Millisecond
			}
			if lost {
				return nil
			}
			return msg
		}
	})
	c.start(4)
	charter := c.seat(1, 2, 3, 4)
	c.eventually("the new roster signs", func() bool { return c.head(1).Terms.Charter == charter })
}

func TestAWholeRosterIsReplacedAtOnce(t *testing.T) {
	c := running(t, nil)
	c.start(4, 5, 6, 7)
	for id := range mesh.AuditorID(4) {
		c.served(id+4, layout.Change(1))
	}
	charter := c.seat(4, 5, 6, 7)
	c.eventually("the new roster signs", func() bool { return c.head(4).Terms.Charter == charter })
}
