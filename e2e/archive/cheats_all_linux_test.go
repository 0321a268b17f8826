//go:build e2e

package archive

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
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
	watchEverybody(everybodyOnStripes(t))
}

func everybodyOnStripes(t *testing.T) *town {
	return newTown(emptySite(t), layout{files: 600, size: 128 << 10, code: "2-of-8", answer: 2 * time.Second, gap: 12 * time.Second}, everybody())
}

// Known issue (harm): Where about half of the providers cheat at once, inspections miss some borrowers for five hours or more, and those stay listed and paid meanwhile.
// The cause is not known. The test runs only with `-all-cheats`.
// To avoid it: Test providers with `archive inspect`, and convict them with `archive convict`.
func TestKnownBugSomeOfManyCheatsAreNotCaught(t *testing.T) {
	needAllCheats(t)
	w := everybodyOnStripes(t).watch()
	defer w.report()
	w.followAll()
	var free []string
	for _, r := range w.residents {
		if r.cheats && !r.remains && w.records[r.name].caught == 0 {
			free = append(free, r.name)
		}
	}
	knownbug.Expect(t, len(free) > 0, "%v were never caught", free)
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
