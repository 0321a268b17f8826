//go:build e2e

package archive

import (
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
)

// bulletinAfter returns the first bulletin of a later time than since that satisfies the condition.
func (s *site) bulletinAfter(since time.Time, what string, satisfied func(*client.Bulletin) bool) *client.Bulletin {
	s.Helper()
	for ; ; time.Sleep(200 * time.Millisecond) {
		b, err := s.client.Bulletin(s.Context())
		if err == nil && b.Time.After(since) && satisfied(b) {
			s.Logf("after %v, %s", time.Since(since).Round(100*time.Millisecond), what)
			return b
		}
		if time.Since(since) > patience {
			s.Fatalf("waiting until %s: the bulletin is %+v, %v", what, b, err)
		}
	}
}

func TestADeadProviderStaysSuspendedThroughARestartOfAllAuditorsUntilItReturns(t *testing.T) {
	t.Parallel()
	// No verdict comes during the test. Four auditors read each provider as often as 300 would.
	s := newSite(t, "--epoch", "1h", "--param", "min_runs=300")
	empty := func(b *client.Bulletin) bool { return b.Listed == 0 }
	s.bulletinAfter(time.Now(), "there is an empty bulletin", empty)

	s.kill("p1", "a3")
	suspended := s.bulletinAfter(time.Now(), "a provider is suspended", func(b *client.Bulletin) bool { return !empty(b) })
	if suspended.Listed != 1 || !suspended.Reason(1).Suspends() {
		t.Fatalf("the bulletin lists %v", suspended.Entries)
	}

	time.Sleep(6 * time.Second)    // An auditor saves its bulletin within five seconds.
	s.kill("a0", "a1", "a2", "p2") // The second death gives the auditors cause for a new bulletin.
	stopped := time.Now()
	for _, name := range []string{"a0", "a1", "a2", "a3"} {
		s.startAuditor(name)
	}
	if b := s.bulletinAfter(stopped, "bulletins resume", func(*client.Bulletin) bool { return true }); !b.Reason(1).Suspends() {
		t.Fatalf("after the restart the bulletin lists %v", b.Entries)
	}
	if status := s.run("status", "http://"+s.host("a3")+":7401"); !strings.Contains(status, " down, 0 flaky") || strings.Contains(status, "STOPPED") {
		t.Errorf("the auditor that was away says:\n%s", status)
	}

	s.startProvider("p1")
	s.bulletinAfter(time.Now(), "only the second is suspended", func(b *client.Bulletin) bool { return b.Listed == 1 && b.Reason(2).Suspends() })
}
