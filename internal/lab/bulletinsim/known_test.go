package bulletinsim

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A restarted auditor refuses its saved bulletin if that is of the charter before.
//
// Known issue (harm): If all auditors restart just as a new roster or parameter comes into force, the next bulletins
// leave out the suspended providers, until they are found again.
func TestKnownBugARestartAtANewCharterEmptiesTheBulletin(t *testing.T) {
	emptied := func(roster ...mesh.AuditorID) (left bool) {
		w := settled(t, Config{Auditors: 4, Spare: 1})
		saved := w.Honest[0].Newest
		w.Certified = func(_ *Auditor, b *bulletin.Bulletin) { left = left || b.List.Reason(dead[0]) != bulletin.Down }
		for _, a := range w.Honest {
			w.Stop(a)
		}
		w.NextVerdict(roster, 0)
		for _, a := range w.Honest {
			restart(w, a)
			_ = w.Restore(a, saved) // an auditor goes on without it
		}
		w.Run(time.Minute)
		expect(t, w, dead, bulletin.Down)
		return left
	}
	if emptied(0, 1, 2, 3) {
		t.Fatal("a restart under the same charter empties it too")
	}
	knownbug.Expect(t, emptied(0, 1, 2, 3, 4), "a bulletin leaves out the dead providers")
}
