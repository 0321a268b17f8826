//go:build e2e

package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/cheat"
)

func smallTown(t *testing.T, cheats ...role) *town {
	needAllCheats(t)
	roles := slices.Concat(plainProviders(6), []role{thinLine2, fullUplink, busyDisk, sleeper, behindNAT}, cheats)
	return newTown(emptySite(t), layout{files: 160, size: 128 << 10, copies: 3, answer: 1500 * time.Millisecond, gap: 6 * time.Second}, roles)
}

func (w *watch) pass(epochs int) {
	w.Helper()
	last := int(w.newest) + epochs
	w.follow(fmt.Sprint(epochs, " epochs have passed"), epochs, func() bool { return int(w.newest) == last })
}

func TestCheatsAreCaughtWhileTheServiceAndDaemonsCrash(t *testing.T) {
	w := smallTown(t, plainBorrower, plainRefuser).watch()
	defer w.report()
	random := rand.New(rand.NewPCG(1, 2))
	w.follow("every cheat is caught", 70, func() bool {
		time.Sleep(time.Duration(random.Float64() * float64(2*w.answer)))
		w.residents[random.IntN(6)].restart()
		switch service := w.running["service"].Process; w.newest % 8 {
		case 0:
			w.kill("service")
			w.startService()
		case 4: // for longer than any deadline of a pause
			w.check(service.Signal(syscall.SIGSTOP))
			time.Sleep(6 * w.answer)
			w.check(service.Signal(syscall.SIGCONT))
		}
		return len(w.uncaught()) == 0
	})
}

func TestCheatsAreNotSeenWhereOnlyTheServiceIsCutOff(t *testing.T) {
	w := smallTown(t).watch()
	defer w.report()
	for _, spoil := range []cheat.Conduct{
		cheat.When(w.fromService, cheat.Silence),
		cheat.When(cheat.All(cheat.Downloads, w.fromService), cheat.Truncate(8<<10)),
		cheat.When(cheat.All(cheat.Tested, w.fromService), refuse), // as a proxy that dislikes the header would
	} {
		for _, r := range w.residents {
			r.front.Behave(spoil)
		}
		w.pass(20)
		w.Log(w.run("archive", "inspections"))
	}
}

func TestCheatsThatAThiefNamedAreRestoredByAnUndo(t *testing.T) {
	w := smallTown(t, withHoles).watch()
	defer w.report()
	w.follow("the cheat is convicted", 50, func() bool { return new(w.row(withHoles.name)).Convicted() })
	before, honestly, to := w.newestChange("archive"), w.paid(w.first, w.last), w.last
	framed := []string{"p0", "p1"}
	for _, name := range framed {
		w.resident(name).framed = true
	}
	w.run("archive", "pardon", withHoles.name)
	w.run(append([]string{"archive", "convict", "--failed", "keeping", "--last-passed", "1"}, framed...)...)
	w.refused("limit", "archive", "convict", "--failed", "keeping", "p2", "p3", "p4")
	w.pass(12)
	w.kill("service")
	w.Log(w.run("archive", "undo", "--after", fmt.Sprint(before), "--all-keys", "--phrase-file", "phrase"))
	w.startService()
	w.follow("all is as it was", 12, func() bool {
		return new(w.row(withHoles.name)).Convicted() && !slices.ContainsFunc(framed, func(name string) bool { return w.row(name).Share == 0 })
	})
	for name, amount := range w.paid(w.first, to) {
		if amount < 0.99*honestly[name] || amount > 1.01*honestly[name] {
			t.Errorf("%s gets %.2f, and before the theft %.2f", name, amount, honestly[name])
		}
	}
	for _, name := range framed {
		w.resident(name).framed = false
	}
	w.pass(6)
}
