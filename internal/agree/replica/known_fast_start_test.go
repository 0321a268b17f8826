package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/bugs/auditors/parked-batches-and-wrong-clocks.md.
//
// Limit (faults): An auditor that starts cut off, under a fast clock, can run the slots of two epochs early. If it is then
// down until their time, those old reads count. It counts towards `f` for those epochs.
func TestLimitReadsOfAFastClockCountInTheEpochsThatWereOpenAtTheStart(t *testing.T) {
	w := newWorld(t, 4, 2)
	n := w.nodes[0]
	n.skew, n.side, n.mute = 2*epochLength, 1, true
	w.startAll().runUntil(5 * time.Second)
	if err := w.submit(n, w.sign(n, 2, 0, 7)); err != nil {
		t.Fatal(err)
	}
	w.runUntil(10 * time.Second)
	w.crash(n)
	n.skew = 0
	w.runUntil(w.cutoff(1) + epochLength/2)
	w.move(0, n)
	w.start(n)
	w.expectFinal(2, w.cutoff(2)+10*time.Second)
	knownbug.Expect(t, w.sets[2].Batch(n.id, 0) != nil, "the old reads count")
}
