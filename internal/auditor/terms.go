package auditor

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// notice gives providers time to act on a verdict that adopts a change. It
// matters only if the verdict is late.
type notice struct {
	adopted, before uint64        // catalog versions
	from            mesh.Epoch    // the first to be audited under the adopted one
	given           time.Duration // by the monotonic clock
}

// runs reports whether the notice covers epoch e. A clock that was ahead when it was
// given has since been put right, if it now dates that moment earlier.
func (t notice) runs(e mesh.Epoch, schedule mesh.Schedule, now replica.Now) bool {
	return e < min(t.from, schedule.Upcoming(now.Wall.Add(t.given-now.Mono+minClockSlack)))
}

// notices are those of the last adoption and of the one before, which may not have run out.
type notices [2]notice

// giveNotice must see a verdict before it becomes the latest.
func (n *node) giveNotice(h *held) {
	if adopted, before := h.table.After.Catalog.Seq, h.table.Next.Catalog.Seq; adopted != before {
		now := n.steadyNow()
		n.notices.Store(&notices{{adopted, before, n.schedule.Upcoming(now.Wall), now.Mono}, n.givenNotices()[0]})
	}
}

func (n *node) givenNotices() *notices { return cmp.Or(n.notices.Load(), &notices{}) }

// terms returns the catalog version to audit an epoch under, and the charter
// that seats this auditor in it, as far as a verdict knows.
func (n *node) terms(h *held, e mesh.Epoch) (seq uint64, charter *mesh.Charter) {
	seq, charter = h.table.After.Catalog.Seq, h.after
	if e <= h.table.Epoch+1 {
		seq, charter = h.table.Next.Catalog.Seq, h.next
	}
	for _, given := range n.givenNotices() {
		if seq == given.adopted && given.runs(e, n.schedule, n.steadyNow()) {
			seq = given.before
		}
	}
	// A late verdict may yet seat a newcomer in this epoch, and its reports would be missed.
	if pending := n.pending.Charter(); e > h.table.Epoch+2 && pending != nil && !slices.ContainsFunc(charter.Roster, n.isSelf) {
		charter = pending
	}
	return seq, charter
}

// withAnswerTime returns c with the time to answer of another charter.
func withAnswerTime(c, other *mesh.Charter) *mesh.Charter {
	edited := *c
	edited.Params.AnswerMillis = other.Params.AnswerMillis
	return &edited
}
