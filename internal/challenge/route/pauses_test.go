package route

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// A showing is an order that a site shows, and how it is signed.
type showing struct {
	inspection.Order
	signer *keys.Secret
	meshID mesh.Hash
	daemon keys.SignKey
}

// show makes the site answer with an order to pause, which change may spoil.
func (s *site) show(change func(*showing)) {
	m := meshtest.New(4)
	s.network.Genesis = m.Genesis
	o := showing{
		Order:  inspection.Order{Kind: inspection.Pause, Item: s.id, Issued: time.Now(), Lasts: 20 * time.Second},
		signer: m.Archive, meshID: m.Genesis.ID(), daemon: s.view.Catalog.Providers()[0].Key,
	}
	change(&o)
	o.Sign(o.signer, o.meshID, o.daemon)
	s.conduct = func(uint64) (time.Duration, string) {
		return 0, "HTTP/1.1 503 Service Unavailable\r\n" + inspection.PausedHeader + ": " + o.Text() + "\r\nContent-Length: 0\r\n\r\n"
	}
}

func TestAReadThatMeetsAPauseIsNotAsked(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		s.show(func(*showing) {})
		for kind := audit.Planned; kind <= audit.Trial; kind++ {
			s.expect(t, kind, 3, all(mesh.NotAsked))
		}
		time.Sleep(time.Minute) // the longest that a daemon with a slow clock can be obeying it
		s.expect(t, audit.Planned, 1, all(mesh.NotAsked))
		time.Sleep(16 * time.Second)
		s.expect(t, audit.Planned, 1, all(mesh.NoAnswer))
	})
}

func TestAPauseExcusesAReadIfItIsFreshByAnyTimeThatMayBeRight(t *testing.T) {
	const off = 3 * time.Minute
	for issued, want := range map[time.Duration]mesh.Outcome{0: mesh.NotAsked, off: mesh.NotAsked, -off: mesh.NoAnswer} {
		withSite(t, func(t *testing.T, s *site) {
			s.network.OtherTimes = func() []time.Time { return []time.Time{time.Now().Add(off)} }
			s.show(func(o *showing) { o.Issued = o.Issued.Add(issued) })
			s.expect(t, audit.Planned, 1, all(want))
		})
	}
}

func TestNoOtherOrderExcusesARead(t *testing.T) {
	for name, spoil := range map[string]func(*showing){
		"a stranger's":       func(o *showing) { o.signer = meshtest.Key("stranger") },
		"another mesh's":     func(o *showing) { o.meshID[0]++ },
		"another provider's": func(o *showing) { o.daemon = meshtest.Key("neighbor").Public().Sign },
		"another item's":     func(o *showing) { o.Item[0]++ },
		"one to read":        func(o *showing) { o.Kind = inspection.Read },
		"a long one":         func(o *showing) { o.Lasts = time.Minute },
		"tomorrow's":         func(o *showing) { o.Issued = o.Issued.Add(24 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(t *testing.T, s *site) {
				s.show(spoil)
				s.expect(t, audit.Planned, 1, all(mesh.NoAnswer))
			})
		})
	}
}

func TestNoNumberOfOrdersFailsAProviderAndTooManyCostItItsPasses(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		read := func(orders int, then ...mesh.Outcome) {
			t.Helper()
			for range orders {
				s.show(func(*showing) {})
				s.expect(t, audit.Planned, 1, all(mesh.NotAsked))
			}
			s.conduct = func(uint64) (time.Duration, string) { return 0, "" }
			for _, want := range then {
				s.expect(t, audit.Planned, 1, all(want))
			}
		}
		read(3)
		for range 20 {
			read(1, mesh.Pass, mesh.Pass, mesh.Pass)
		}
		read(50)
		for range 20 { // it fails every other read, and has an order for each
			read(1, mesh.NotAsked)
		}
		read(0, append(slices.Repeat([]mesh.Outcome{mesh.NotAsked}, 11), mesh.Pass)...)
	})
}
