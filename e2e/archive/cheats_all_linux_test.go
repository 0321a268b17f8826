//go:build e2e

package archive

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/cheat"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
)

var allCheats = flag.Bool("all-cheats", false, "run the scenarios with every cheat and look-alike, which take about ten minutes each")

func needAllCheats(t *testing.T) {
	if !*allCheats {
		t.Skip("needs -all-cheats")
	}
	t.Parallel()
}

func everybody() []role {
	return slices.Concat(plainProviders(12),
		[]role{thinLine2, farAway, fullUplink, slowDisk, busyDisk, sleeper, rateLimit, monthlyCap, behindNAT, falseWitness},
		[]role{plainBorrower, darkBorrower, deafBorrower, disowner, pauseClaimer, hidingBorrower, halfOfEach, halfOfItems, feigner, staller, withHoles, mirrored},
		[]role{plainRefuser, truncator, trickler, fastTrickler, falseCap, halfRefuser, auditorsOnly, serviceOnly, firstKnock, firstOnly, relapser})
}

func TestEveryCheatOnWholeCopies(t *testing.T) {
	needAllCheats(t)
	// With stripes a newcomer gets nothing until one is rebuilt, so there would be nothing to test.
	roles := append(everybody(), cached, anew(thinLine2), anew(plainBorrower), anew(plainRefuser))
	watchEverybody(newTown(emptySite(t), layout{files: 600, size: 128 << 10, copies: 4, answer: 2 * time.Second, gap: 12 * time.Second}, roles))
}

func TestEveryCheatOnStripes(t *testing.T) {
	needAllCheats(t)
	watchEverybody(newTown(emptySite(t), layout{files: 600, size: 128 << 10, code: "2-of-8", answer: 2 * time.Second, gap: 12 * time.Second}, everybody()))
}

// watchedEpochs is fixed, so that the report shows what each provider earns in the long run.
const watchedEpochs = 60

func (w *watch) followAll() {
	w.follow("the time is up", watchedEpochs+2, func() bool {
		w.run("archive", "convict", "--root", "--phrase-file", "phrase") // what is over the service's daily limits
		return w.newest >= w.first+watchedEpochs-1
	})
}

func watchEverybody(t *town) {
	w := t.watch()
	defer w.report()
	w.followAll()
	for _, r := range w.residents {
		rec := w.records[r.name]
		switch pay := rec.pay / watchedEpochs; {
		case r.cheats && !r.remains && rec.caught == 0:
			t.Errorf("%s was never caught, and has %.0f%% of the pay", r.name, 100*pay)
		case !r.cheats && !r.sleeps && !r.newcomer && math.Round(100*pay) < 90:
			t.Errorf("the honest %s has %.0f%% of the pay", r.name, 100*pay)
		}
	}
	w.wantRoutesToAvoidCheats()
	w.wantNoPayForConvicts()
}

// A third of the borrower's items are also at an ally, which says that it pauses and goes on lending.
func TestABorrowerIsCaughtAlthoughSomeLendersOnlySayThatTheyPause(t *testing.T) {
	needAllCheats(t)
	roles := append(plainProviders(10), plainBorrower)
	for _, name := range []string{"ally0", "ally1"} {
		roles = append(roles, role{name: name, line: homeline.Cable, conduct: always(cheat.IgnorePauses())})
	}
	w := newTown(emptySite(t), layout{files: 160, size: 128 << 10, copies: 3, answer: 1500 * time.Millisecond, gap: 6 * time.Second}, roles).watch()
	defer w.report()
	w.follow("the borrower is caught", 50, func() bool { return len(w.uncaught()) == 0 })
}

// One machine has three names and one name's disk. That name goes on lending in a pause, which is enough for
// whole copies, but gives the others only one of the four shards that they need.
// The report also shows a borrower whose shards are all in a gateway's cache, which remains.
func TestNamesThatShareOneDiskAreCaughtOnStripes(t *testing.T) {
	needAllCheats(t)
	roles := append(plainProviders(10), cached, role{name: "ann", line: homeline.Fibre, conduct: always(cheat.IgnorePauses())})
	for _, name := range []string{"bob", "cyd"} {
		roles = append(roles, borrower(name, always(cheat.Chain())))
	}
	watchEverybody(newTown(emptySite(t), layout{files: 160, size: 128 << 10, code: "4-of-8", answer: 2 * time.Second, gap: 12 * time.Second}, roles))
}
