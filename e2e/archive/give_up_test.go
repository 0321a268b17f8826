//go:build e2e

package archive

import (
	"fmt"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

func TestAVolunteerThatReturnsJustBeforeItIsGivenUpKeepsItsCopiesAndJustAfterStartsAnew(t *testing.T) {
	t.Parallel()
	const copies, giveUpEpochs, epochSeconds = 2, 8, 3
	s := newSiteOf(t, shape{providers: 3, copies: copies, files: 8, size: 50_000}, "--epoch", fmt.Sprint(epochSeconds, "s"))
	giveUp := fmt.Sprint(giveUpEpochs*epochSeconds, "s")
	s.refused("an absence can last at most", "archive", "policy", "--give-up", giveUp)
	s.run("archive", "policy", "--give-up", giveUp, "--longest-absence", giveUp)
	invitation, port := s.invite(), freePort()
	s.hosts["home"] = "127.0.0.1"

	var longest uint32 // of the volunteer's failures so far
	until := func(what string, satisfied func(row client.Provider, held int) bool) (held int) {
		t.Helper()
		s.until(what, func(v *client.Verdict, table *client.Table) bool {
			i := slices.IndexFunc(table.Providers, func(row client.Provider) bool { return row.Name == "attic" })
			if i < 0 {
				return false
			}
			held, longest = 0, max(longest, table.Providers[i].FailedEpochs)
			for _, id := range s.items {
				holders := must(v.Item(t.Context(), id)).Holders
				others := slices.DeleteFunc(slices.Clone(holders), func(h client.Holder) bool { return h.Provider.Name == "attic" })
				if held += len(holders) - len(others); len(others) < copies {
					t.Fatalf("verdict %d lists %d other copies of %s", v.Epoch, len(others), id)
				}
			}
			return satisfied(table.Providers[i], held)
		})
		return held
	}
	paid := func(row client.Provider, held int) bool { return row.Standing.Passes() && row.Share > 0 && held > 0 }

	s.start("home", port, "provider", "join", invitation, "--dir", "home", "--capacity", "1GB", "--name", "attic")
	all := until("it is paid for a copy of each file", func(row client.Provider, held int) bool { return paid(row, held) && held == len(s.items) })

	// The epoch in which it returns is lost too, and the next may be.
	s.kill("home")
	until("it is nearly given up", func(row client.Provider, _ int) bool { return row.FailedEpochs >= giveUpEpochs-3 })
	s.start("home", port, "provider", "serve", "--dir", "home")
	passes := 0
	until("it has been paid in three verdicts", func(row client.Provider, held int) bool {
		if held != all {
			t.Fatalf("after %d failed epochs it holds %d of its %d copies", longest, held, all)
		}
		if paid(row, held) {
			passes++
		}
		return passes == 3
	})

	s.kill("home")
	until("its first copy is released", func(_ client.Provider, held int) bool { return held < all })
	if longest < giveUpEpochs {
		t.Errorf("it was given up after %d failed epochs", longest)
	}
	until("it holds nothing", func(_ client.Provider, held int) bool { return held == 0 })
	s.start("home", port, "provider", "serve", "--dir", "home")
	until("it has copies again, and is paid", paid)
}
