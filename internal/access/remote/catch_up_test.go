package remote_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// dripping claims a verdict far ahead, and sends the unsigned handovers that lead to it just too fast to stall.
func dripping() *host { return &host{latest: 1_000_000, forges: true, delay: 8 * time.Second} }

func TestALiarCannotHoldACatchUpThatHasAVerdict(t *testing.T) {
	h := newHistory(4, 40)
	for _, from := range []mesh.Epoch{30, 38} {
		bubble.Test(t, func(t *testing.T) {
			// One honest answer is too few to end the search, and it is not the verdict that is due.
			p, began := h.pool(t, 40, dripping(), &host{latest: 39}, dripping(), &host{delay: silent}), time.Now()
			if found, err := p.CatchUp(t.Context(), &h.heads[from].Header); err != nil || found.Head.Epoch != 39 || time.Since(began) > time.Minute {
				t.Errorf("from verdict %d: %v, after %v", from, err, time.Since(began))
			}
		})
	}
}

func TestAnAuditorCountsOnceTowardsThoseThatMayLie(t *testing.T) {
	h := newHistory(4, 40)
	bubble.Test(t, func(t *testing.T) {
		p, began := h.pool(t, 40, dripping(), &host{delay: silent}, &host{latest: 40}), time.Now()
		p.SetRoster(slices.Concat(h.genesis.Charter.Roster, h.genesis.Charter.Roster))
		if found, err := p.Latest(t.Context(), &h.heads[30].Header); err != nil || found.Head.Epoch != 40 || time.Since(began) > 5*time.Second {
			t.Errorf("%v, after %v", err, time.Since(began))
		}
	})
}

// An auditor of four asks three, of whom one may lie.
func TestAnAuditorsOwnSeatCountsTowardsThoseThatMayLie(t *testing.T) {
	h := newHistory(4, 40)
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the search's timers
		roster, began := h.genesis.Charter.Roster, time.Now()
		others := network{h, map[string]*host{roster[1].URL: dripping(), roster[2].URL: {latest: 40, delay: slow}, roster[3].URL: {latest: 40, delay: slow}}}
		p := remote.New(h.genesis, remote.Options{
			RosterHTTP: &http.Client{Transport: others}, Self: func(a mesh.Auditor) bool { return a == roster[0] },
			Now: func() time.Time { return h.genesis.Schedule.Cutoff(40) },
		})
		if found, err := p.Latest(t.Context(), &h.heads[38].Header); err != nil || found.Head.Epoch != 40 || time.Since(began) > 15*time.Second {
			t.Errorf("%v, after %v", err, time.Since(began))
		}
	})
}
