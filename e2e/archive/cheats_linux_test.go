//go:build e2e

package archive

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/lab/cheat"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func plainProviders(n int) (roles []role) {
	for i := range n {
		roles = append(roles, plain(fmt.Sprint("p", i)))
	}
	return roles
}

func TestCheatsAreCaughtAndLookAlikesAreNot(t *testing.T) {
	t.Parallel()
	roles := append(plainProviders(4), thinLine2, farAway, fullUplink, slowDisk, busyDisk, falseWitness,
		plainBorrower, withHoles, plainRefuser, serviceOnly)
	w := newTown(emptySite(t), layout{files: 160, size: 128 << 10, copies: 3, answer: 1500 * time.Millisecond, gap: 6 * time.Second}, roles).watch()
	defer w.report()
	if !w.follow("every cheat is caught", 50, func() bool { return len(w.uncaught()) == 0 && new(w.row(plainBorrower.name)).Convicted() }) {
		t.Fatalf("these are not: %v", w.uncaught())
	}
	w.wantRoutesToAvoidCheats()
	w.wantNoPayForConvicts()
	w.wantExplained(plainBorrower.name)
	w.wantReportsToReachTheAuditors()
	w.wantPardonToRepay(plainBorrower.name)
	w.follow("the cheats' copies are replaced", 20, w.allReplaced)
}

// wantExplained checks that a convict's operator can see the tests that it failed.
func (w *watch) wantExplained(name string) {
	text := w.run("explain", name, "--genesis", "archive/genesis.json")
	if len(regexp.MustCompile(`pause +borrowed +against it +0 of 64 KiB`).FindAllString(text, -1)) < 3 {
		w.Errorf("explain says:\n%s", text)
	}
}

// wantReportsToReachTheAuditors has a new client meet a provider that auditors pass, and that refuses it.
func (w *watch) wantReportsToReachTheAuditors() {
	r, reader := w.resident("p0"), must(client.New(w.client.Genesis(), client.Options{StateDir: w.path("reporter")}))
	w.kill("service") // or p0 would go on trial
	defer w.startService()
	spared := func(id client.ItemID) bool { // another holder serves it
		holders := w.founding.holders[id]
		return slices.Contains(holders, r.name) && slices.ContainsFunc(holders, func(name string) bool { return name != r.name && w.resident(name).lends() })
	}
	r.front.Behave(cheat.When(cheat.All(cheat.Downloads, func(r *cheat.Request) bool { return spared(r.Span.Item) }), refuse))
	defer r.takeRole()
	reported := func(a mesh.Auditor) bool {
		return slices.Contains(must(reader.ComplaintsAt(w.ctx, a)), w.row(r.name).ID)
	}
	for _, id := range slices.Repeat(w.items, 3) {
		if spared(id) {
			must(reader.Get(w.ctx, id, io.Discard))
			if slices.ContainsFunc(w.verdict.Charter().Roster, reported) {
				return
			}
		}
	}
	w.Error("no auditor has heard that p0 refuses downloads")
}

// wantRoutesToAvoidCheats reads every item that a cheat holds.
func (w *watch) wantRoutesToAvoidCheats() {
	caught := func(name string) bool { return w.row(name).Standing.ByArchive() }
	read := 0
	for _, id := range w.items {
		if !slices.ContainsFunc(w.founding.holders[id], caught) || !w.hasHonestHolder(id) {
			continue
		}
		if passing := w.passing(w.verdict, id); slices.ContainsFunc(passing, caught) {
			w.Errorf("the passing holders of %v are %v", id, passing)
		}
		if read++; read%10 != 1 {
			continue
		}
		w.background.Go(func() {
			transfer, err := w.client.Get(w.ctx, id, io.Discard)
			if w.ctx.Err() == nil && (err != nil || transfer.Attempts[0].Status == client.CopyProviderFailed) {
				w.Errorf("reading %v: %v; %+v", id, err, transfer)
			}
		})
	}
}

// wantNoPayForConvicts checks that a convict keeps nothing of what it earned while it cheated.
func (w *watch) wantNoPayForConvicts() {
	paid := w.paid(w.first, w.last)
	for _, r := range w.residents {
		row := w.row(r.name)
		if row.Convicted() && r.borrows && paid[r.name] > 0 || !r.cheats && !r.newcomer && paid[r.name] == 0 {
			w.Errorf("%s is %v, and gets %.2f for epochs %d to %d", r.name, row.Standing, paid[r.name], w.first, w.last)
		}
	}
}

// wantPardonToRepay makes a convict honest, and pardons it.
func (w *watch) wantPardonToRepay(name string) {
	r, to := w.resident(name), w.records[name].caught
	r.front.Behave()
	w.run("archive", "pardon", name)
	w.follow(name+" is pardoned", 4, func() bool { return !w.row(name).Standing.ByArchive() })
	if paid, earned := w.paid(w.first, to)[name], w.records[name].earned(w.first, to); earned == 0 || paid < 0.99*earned {
		w.Errorf("after its pardon %s gets %.2f, and has earned %.2f", name, paid, earned)
	}
}

// allReplaced reports whether every item that can be read has its number of passing copies.
func (w *watch) allReplaced() bool {
	return !slices.ContainsFunc(w.items, func(id client.ItemID) bool {
		return w.hasHonestHolder(id) && len(w.passing(w.verdict, id)) < w.copies
	})
}
