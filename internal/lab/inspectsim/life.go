package inspectsim

import (
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A model says how one provider behaves.
type model interface {
	// test returns what a test sees.
	test(q question, random *rand.Rand) rule.Observation
	// down returns the share of the epoch before end in which it failed challenges.
	down(end time.Duration) float64
}

// A question is one test as a provider meets it. Its times are those of a mesh with 5 s to answer.
type question struct {
	now  time.Duration
	test rule.Test
	// length is that of a download, and quiet the gaps since the one before.
	length uint64
	quiet  float64
	// item is that of a pause. open says that it leaves enough holders to borrow from, and repeated that the item has just failed.
	item           mesh.ItemID
	open, repeated bool
}

// A life is one provider in a world.
type life struct {
	model
	inspector.Entry
	// due has the next test of each of downloads, and downloaded is when the last began.
	due        [len(downloads)]time.Duration
	downloaded time.Duration

	// The last verdict has adopted that sanction, and says whether auditors failed it.
	adopted inspector.Sanction
	failed  bool
	// caught is the first verdict that took all its pay, or 0.
	caught mesh.Epoch
	// These count epochs: those that auditors passed, and those of them that the verdict failed for the inspections.
	awake, unlisted int
	// cut sums up the percent of its pay that it lost in the first.
	cut   int
	stops int
	sent  uint64
}

func (l *life) list(s inspector.Sanction) {
	if unlists(s) && !unlists(l.Listed) {
		l.stops++
	}
	l.Listed = s
}

func unlists(s inspector.Sanction) bool { return s.Convicts() || s.Stops() }

// count enters a verdict in the figures.
func (l *life) count(epoch mesh.Epoch) {
	if unlists(l.adopted) && l.caught == 0 {
		l.caught = epoch
	}
	if l.failed {
		return
	}
	l.awake++
	if unlists(l.adopted) {
		l.unlisted++
		l.cut += 100
	} else {
		l.cut += int(l.adopted.CutPercent)
	}
}
