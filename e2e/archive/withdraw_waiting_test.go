//go:build e2e

package archive

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

func TestWithdrawDoesNotSucceedBehindARosterThatWaits(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.giveDaemonsTheGenesis(4)
	s.run("archive", "add", "--no-submit", s.auditorKeys("a4")) // which never starts
	s.run("archive", "submit")
	sent := must(s.client.Latest(t.Context())).Epoch
	s.until("verdicts have left the roster out", func(v *client.Verdict, _ *client.Table) bool { return v.Epoch >= sent+3 })
	withdraw := []string{"archive", "withdraw", "files/1", "--reason", "why"}
	for range 2 { // the second run signs nothing
		if code, said, why := s.try(withdraw...); code != 3 || !strings.Contains(why, "have not adopted change") || strings.Contains(said, "usually the next") {
			t.Errorf("it exits with %d, and says:\n%s%s", code, said, why)
		}
	}
	s.run("archive", "remove", "auditor", "a4")
	s.until("it succeeds once the roster is put right", func(*client.Verdict, *client.Table) bool {
		code, _, _ := s.try(withdraw...)
		return code == 0
	})
}
