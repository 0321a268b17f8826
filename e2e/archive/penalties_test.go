//go:build e2e

package archive

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
)

func convicts(table *client.Table) (names []string) {
	for _, row := range table.Providers {
		if row.Standing == client.FailedInspection {
			names = append(names, row.Name)
		}
	}
	return names
}

func TestConvictsKeepTheirCopiesUntilThoseAreReplacedAndTheRootApprovesAFourth(t *testing.T) {
	t.Parallel()
	s := newSiteOf(t, shape{providers: 7, copies: 2, files: 14, size: 50_000})
	s.untilEveryItemHasTwoPassingCopies()
	s.refused("daily limit", "archive", "convict", "p0", "p1", "p2", "p3", "--failed", "keeping")
	s.run("archive", "convict", "p3", "--failed", "keeping", "--root")
	s.until("four are convicted", func(_ *client.Verdict, table *client.Table) bool { return len(convicts(table)) == 4 })
	if said := s.run("explain", "p3", "--genesis", "archive/genesis.json"); !strings.Contains(said, "The archive has convicted it") || !strings.Contains(said, "By their reports alone it passed") {
		t.Errorf("explain says: %s", said)
	}
	s.run("archive", "pardon", "p2")
	s.launch("service", ":7602", "repair", "--follow", "--metrics", s.host("service")+":7602")
	table := s.until("the copies of the other three are released", func(v *client.Verdict, table *client.Table) bool {
		released := true
		for _, id := range s.items {
			holders := must(v.Item(s.Context(), id)).Holders
			if len(holders) < 2 {
				t.Fatalf("in epoch %d an item has only the holders %v", v.Epoch, holders)
			}
			released = released && !slices.ContainsFunc(holders, func(h client.Holder) bool { return h.Provider.Convicted() })
		}
		return released
	})
	if got := convicts(table); !slices.Equal(got, []string{"p0", "p1", "p3"}) {
		t.Errorf("the convicts are %v", got)
	}
	if said := s.run("archive", "inspections"); strings.Count(said, " convicted ") != 3 {
		t.Errorf("the inspections are: %s", said)
	}
	s.untilEveryItemHasTwoPassingCopies()
}

// What such a read does about damage is tested in package reread. Here a challenge would meet it first.
func TestTheServiceReadsWholeOnlyTheStoreThatNobodyScrubs(t *testing.T) {
	t.Parallel()
	s := newSiteOf(t, shape{providers: 2, copies: 2, files: 8, size: 50_000})
	s.kill("p0")
	s.start("p0", ":7500", "provider", "serve", "--dir", "p0", "--key", "p0.key", "--genesis", "archive/genesis.json", "--scrub-every", "0")
	s.launch("service", ":7602", "repair", "--follow", "--reread-every", "10s", "--metrics", s.host("service")+":7602")
	var notes struct {
		Rounds map[client.ProviderID]struct{ Finished time.Time }
	}
	var first time.Time
	s.until("a round of whole reads has ended", func(*client.Verdict, *client.Table) bool {
		if data, err := os.ReadFile(s.path("archive", "whole-reads.json")); err == nil {
			s.check(json.Unmarshal(data, &notes))
		}
		first = cmp.Or(first, notes.Rounds[0].Finished)
		return notes.Rounds[0].Finished.After(first)
	})
	if len(notes.Rounds) != 1 {
		t.Errorf("the rounds are %v", notes.Rounds)
	}
}
