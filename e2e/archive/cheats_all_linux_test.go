//go:build e2e

package archive

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"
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

// watchEverybody follows a fixed time, so that the report shows what each provider earns in the long run.
func watchEverybody(t *town) {
	const epochs = 60
	w := t.watch()
	defer w.report()
	w.follow("the time is up", epochs+2, func() bool {
		w.run("archive", "convict", "--root", "--phrase-file", "phrase") // what is over the service's daily limits
		return w.newest >= w.first+epochs-1
	})
	for _, r := range w.residents {
		rec := w.records[r.name]
		switch pay := rec.pay / epochs; {
		case r.cheats && !r.remains && rec.caught == 0:
			t.Errorf("%s was never caught, and has %.0f%% of the pay", r.name, 100*pay)
		case !r.cheats && !r.sleeps && !r.newcomer && math.Round(100*pay) < 90:
			t.Errorf("the honest %s has %.0f%% of the pay", r.name, 100*pay)
		}
	}
	w.wantRoutesToAvoidCheats()
	w.wantNoPayForConvicts()
}
