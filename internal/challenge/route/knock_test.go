package route

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAKnockNeedsOnlyAConnection(t *testing.T) {
	for _, want := range []mesh.Outcome{mesh.Pass, mesh.NoAnswer} {
		withSite(t, func(t *testing.T, s *site) {
			s.conduct = func(uint64) (time.Duration, string) {
				t.Error("a knock sent a request")
				return 0, ""
			}
			if want == mesh.NoAnswer {
				s.network.Fetch.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
			}
			knock, got := s.readOf(0, audit.Trial), mesh.NotAsked
			knock.Knock = true
			s.Begin(t.Context(), []audit.Read{knock})
			s.Wait(t.Context(), siteTick, func(_ audit.ReadID, outcome mesh.Outcome, _ []byte, _ audit.Ways) { got = outcome })
			if got != want {
				t.Errorf("the knock ended as %v, want %v", got, want)
			}
		})
	}
}
