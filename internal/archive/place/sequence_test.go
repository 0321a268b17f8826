package place

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A world runs random commands on real daemons, under random verdicts that change while a command runs.
type world struct {
	*archivetest.Fixture
	random *rand.Rand
	// rough lets providers fail and copies rot. Otherwise verdicts are only late or thin.
	rough   bool
	ids     []mesh.ItemID
	wanted  int
	verdict *health.Health
	moves   []string // the providers that a move was asked to empty
	log     []string
}

const worldProviders = 6

func (w *world) nextVerdict() {
	h := archivetest.NewHealth(make([]uint32, worldProviders)...)
	h.Late, h.Thin = w.random.IntN(4) == 0, w.random.IntN(4) == 0
	for p := range h.Providers {
		if w.rough && w.random.IntN(5) == 0 {
			h.Providers[p] = archivetest.NewHealth([]uint32{1, 3, forWeeks}[w.random.IntN(3)]).Providers[0]
		}
		h.Providers[p].Unverified = h.Thin && w.random.IntN(2) == 0
	}
	w.verdict = h
}

func (w *world) whole(p mesh.ProviderID, id mesh.ItemID) bool {
	data, err := os.ReadFile(w.CopyPath(p, id))
	return err == nil && content.ID(data) == id
}

// watchReleases checks each change that an archive signs, against the verdict of that moment and the disks.
func (w *world) watchReleases(a *archive.Archive, least func() int) (how transfer.Copying, finish func()) {
	before := map[mesh.ItemID][]mesh.ProviderID{}
	var signedBy *health.Health
	// A command asks for the verdict just before it signs, and nothing else signs until it asks again.
	review := func() {
		for _, id := range w.ids {
			now := archive.HolderIDs(must(a.Listed(id)))
			released := slices.DeleteFunc(before[id], func(p mesh.ProviderID) bool { return slices.Contains(now, p) })
			if before[id] = now; len(released) == 0 {
				continue
			}
			sound := slices.DeleteFunc(slices.Clone(now), func(p mesh.ProviderID) bool {
				row := signedBy.Providers[p]
				return signedBy.Late || !row.Standing.Passes() || row.Unverified || !w.whole(p, id)
			})
			if len(sound) < least() {
				w.T.Errorf("%v were released, and only %v are sound of %v, after %q", released, sound, now, w.log)
			}
		}
	}
	how = w.How
	how.Random, how.Parallel = rand.NewPCG(w.random.Uint64(), 0), 1
	how.Verdict = func() *health.Health {
		review()
		if w.random.IntN(3) == 0 {
			w.nextVerdict()
		}
		signedBy = w.verdict
		return signedBy
	}
	return how, review
}

func (w *world) command() {
	ctx, from, least := w.T.Context(), fmt.Sprint("p", w.random.IntN(worldProviders)), w.wanted
	how, finish := w.watchReleases(w.Archive, func() int { return least })
	defer finish()
	switch kind := []string{"place", "repair", "move", "move", "move to", "release", "rot"}[w.random.IntN(7)]; kind {
	case "place":
		copies := 1 + w.random.IntN(3)
		w.wanted = max(w.wanted, copies)
		w.log, least = append(w.log, fmt.Sprint(kind, copies)), w.wanted
		must(Place(ctx, w.Archive, copies, how))
	case "repair":
		w.log = append(w.log, kind)
		must(Repair(ctx, w.Archive, w.verdict, health.Policy{}, how))
	case "move", "move to":
		if kind == "move to" && w.rough {
			how = only(how, mesh.ProviderID(w.random.IntN(worldProviders)))
		}
		w.log, w.moves = append(w.log, "move "+from), append(w.moves, from)
		move(w.Fixture, from, how)
	case "release":
		w.log, least = append(w.log, "release "+from), 1
		_ = Release(ctx, w.Archive, from, nil, how) // it may refuse
		check(w.T, w.Close())
	case "rot":
		id := w.ids[w.random.IntN(len(w.ids))]
		if holders := w.Item(id).Holders; w.rough && len(holders) > 1 {
			w.log = append(w.log, kind)
			check(w.T, os.Remove(w.CopyPath(holders[0].Provider, id)))
			check(w.T, os.WriteFile(w.CopyPath(holders[0].Provider, id), make([]byte, 40_001), 0o644))
		}
	}
}

func TestNoSequenceOfCommandsAndVerdictsGivesUpANeededCopyOrEndsWithTheWrongNumber(t *testing.T) {
	t.Parallel()
	seeds := uint64(60)
	if testing.Short() {
		seeds = 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &world{Fixture: archivetest.NewFixture(t, worldProviders), random: rand.New(rand.NewPCG(seed, 5)), rough: seed%2 == 0, wanted: 1}
			w.ids = w.ImportFiles(2)
			must(Place(t.Context(), w.Archive, 1, w.How))
			for range 8 {
				w.nextVerdict()
				w.command()
			}
			// Verdicts become calm, and the moves are run again.
			h := archivetest.NewHealth(make([]uint32, worldProviders)...)
			for _, from := range w.moves {
				if got := move(w.Fixture, from, by(w.Fixture, h)); got.Failed.Count > 0 && !w.rough {
					t.Errorf("the move from %s does not finish: %v, after %q", from, got.Failed, w.log)
				}
			}
			repair(w.Fixture, h)
			for _, id := range w.ids {
				// A provider that failed and came back leaves a surplus, which is kept.
				if got := len(w.Item(id).Holders); got < w.wanted || got > w.wanted && !w.rough {
					t.Errorf("an item has %d copies, not %d, after %q", got, w.wanted, w.log)
				}
			}
		})
	}
}
