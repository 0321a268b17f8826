package link

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The peers still answer pings on the connections that they have. See journal/limits/own-trouble.md.
//
// Known issue (delay): While a flood keeps most of an auditor's peers from taking new connections, none of its reads counts. If that befalls over two-fifths of the auditors, verdicts are thin, and those slots are unseen.
func TestKnownBugPeersThatTakeNoConnectionsVoidEveryRead(t *testing.T) {
	counted := func(flooded mesh.AuditorID) float64 {
		w := newWorld(7, answer, 1)
		w.run(time.Minute)
		began := w.now
		w.meets = func(c Check) Result {
			if c.Peer.ID <= flooded {
				return Late
			}
			return Passed
		}
		w.run(10 * time.Minute)
		return w.counted(began.Add(time.Minute), w.now.Add(-2*answer))
	}
	if share := counted(1); share < 0.9 {
		t.Fatalf("with one peer of six flooded, %.2f of reads count", share)
	}
	share := counted(4)
	knownbug.Expect(t, share < 0.1, "with four peers of six flooded, %.2f of reads count", share)
}
