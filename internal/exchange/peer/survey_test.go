package peer

import (
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestOnlyLagToMoreThanTheFaultyIsOurOwn(t *testing.T) {
	const beat = 2500 * time.Millisecond
	for _, c := range []struct {
		up, down     time.Duration // to the slow peers
		slow, linked int           // of 9 peers, of whom 3 may be faulty
		want         bool
	}{
		{400 * time.Millisecond, 400 * time.Millisecond, 9, 9, false},
		{1300 * time.Millisecond, 0, 5, 9, true},
		{0, 1300 * time.Millisecond, 5, 9, true},
		{lost, 0, 9, 9, true},
		{0, lost, 9, 9, true},
		{lost, lost, 4, 9, false},
		{lost, lost, 3, 3, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			cfg := Config{Heartbeat: beat, MaxLag: time.Second}
			n, far := &Network{cfg: cfg, began: time.Now(), remotes: map[mesh.AuditorID]*remote{}}, &Network{cfg: cfg, began: time.Now().Add(-77 * time.Second)}
			var sending sync.WaitGroup
			defer sending.Wait()
			send := func(from, to *pulse, after, delay time.Duration) {
				sending.Go(func() {
					time.Sleep(after)
					frame := from.next()
					time.Sleep(delay)
					to.hear(frame)
				})
			}
			theirs := make([]*pulse, c.linked)
			for id := range mesh.AuditorID(9) {
				n.remotes[id] = &remote{pulse: pulse{network: n}}
			}
			for i := range theirs {
				theirs[i] = &pulse{network: far}
				theirs[i].setLinked(true)
				n.remotes[mesh.AuditorID(i)].pulse.setLinked(true)
			}
			run := func(beats, slow int) (since time.Time) {
				for range beats {
					since = time.Now()
					for i, peer := range theirs {
						ours, up, down := &n.remotes[mesh.AuditorID(i)].pulse, c.up, c.down
						if i >= slow {
							up, down = 0, 0
						}
						send(ours, peer, 0, up)
						send(peer, ours, beat/2, down)
					}
					time.Sleep(beat)
				}
				return since
			}
			if run(40, 0); n.Lagged(n.began) {
				t.Errorf("%+v: lag on a healthy link", c)
			}
			if got := n.Lagged(run(3, c.slow)); got != c.want {
				t.Errorf("%+v: got %v", c, got)
			}
			if n.Lagged(run(3, 0)) {
				t.Errorf("%+v: the lag outlasted its cause", c)
			}
		})
	}
}
