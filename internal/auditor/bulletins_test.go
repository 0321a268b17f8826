package auditor

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// awaitBulletin waits until each of ids serves a certified bulletin that ok accepts.
func (c *cluster) awaitBulletin(what string, ok func(*bulletin.Bulletin) bool, ids ...mesh.AuditorID) {
	c.t.Helper()
	for _, id := range ids {
		var b *bulletin.Bulletin
		c.eventually(what, func() bool {
			status, data := c.request(http.MethodGet, label(id, 2), layout.Bulletin, nil)
			if status != http.StatusOK {
				return false
			}
			b = must(bulletin.Decode(data))
			return ok(b)
		})
		if err := b.Head.Verify(verdict.NewPanel(c.Genesis.ID(), c.Genesis.Charter.Roster)); err != nil {
			c.t.Fatal(err)
		}
	}
}

func suspendsFirst(b *bulletin.Bulletin) bool { return b.List.Reason(0) == bulletin.Down }

func TestBulletinsNeedNoVerdictAndOutlastARestartOfAll(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, func(_ mesh.AuditorID, _ *Config, seams *Seams) {
			seams.Outgoing = func(mesh.AuditorID, peer.Lane, []byte) []byte { return nil }
		})
		for id := range mesh.AuditorID(4) {
			c.handles[id].Find([]bulletin.Entry{{Provider: 0, Reason: bulletin.Down}})
		}
		c.awaitBulletin("a provider is suspended", suspendsFirst, 0, 1, 2, 3)
		if s := c.status(0); s.Root != (mesh.Hash{}) || s.Bulletins.Down != 1 || s.Bulletins.Reporting != 4 {
			t.Errorf("the verdict's root is %v, and bulletins are at %+v", s.Root, s.Bulletins)
		}
		time.Sleep(2 * saveBulletinEvery)
		c.stop(0, 1, 2, 3)
		c.start(0)
		c.awaitBulletin("the saved bulletin is served", suspendsFirst, 0)
	})
}

func TestVerdictsGoOnWhileBulletinsAreGarbled(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, func(_ mesh.AuditorID, _ *Config, seams *Seams) {
			seams.OutgoingOn = func(peer.Channel, mesh.AuditorID, []byte) []byte { return make([]byte, peer.MaxChannelMessage) }
		})
		time.Sleep(30 * time.Second)
		c.progress(0, 1, 2, 3)
		if s := c.status(0).Bulletins; s.Certified > 0 || s.Why == "" {
			t.Errorf("bulletins are at %+v", s)
		}
	})
}

func TestABulletinFollowsEachVerdictWithOneAuditorDown(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil)
		c.progress(0, 1, 2, 3)
		c.stop(3)
		e := c.progress(0, 1, 2)
		c.awaitBulletin("a bulletin builds on the verdict", func(b *bulletin.Bulletin) bool { return b.Head.Epoch >= e }, 0, 1, 2)
	})
}
