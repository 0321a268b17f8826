package bulletinsim

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A restarted auditor cannot serve its saved bulletin if that is of the charter before.
func TestARestartAtANewCharterKeepsTheBulletinsList(t *testing.T) {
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
	if emptied(0, 1, 2, 3, 4) {
		t.Error("a bulletin leaves out the dead providers")
	}
}
