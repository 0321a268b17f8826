package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// stamped gives every node an empty folder that keeps its stamp.
func (w *world) stamped() *world {
	for _, n := range w.nodes {
		w.empty(n)
	}
	return w
}

func (w *world) empty(n *node) {
	n.base, n.log, n.certificates, n.stamp, n.custody = Origin(w.genesis), nil, nil, new(Stamp), Unknown
}

// backUp returns a function that copies a node's files back as they are now.
func (w *world) backUp() (restore func(*node)) {
	var backups []node
	for _, n := range w.nodes {
		backups = append(backups, node{base: n.base, log: slices.Clone(n.log), stamp: n.stamp})
	}
	return func(n *node) {
		b := &backups[n.id]
		n.base, n.log, n.certificates, n.stamp, n.custody = b.base, slices.Clone(b.log), nil, b.stamp, Copied
	}
}

func (w *world) startEach(nodes ...*node) {
	for _, n := range nodes {
		w.start(n)
	}
}

func (w *world) expectMarked(nodes ...*node) {
	w.t.Helper()
	for _, n := range nodes {
		if s := n.m.Status(w.clock(n)); s.Recovered || !s.Waits || !s.Marked || s.Phase != Waiting || !strings.Contains(s.Why, "archive vouch --epoch") {
			w.t.Fatalf("auditor %d has status %+v", n.id, s)
		}
	}
}

// stampedAfterOne returns a running mesh that has verdict 1.
func stampedAfterOne(t *testing.T, auditors int) *world {
	w := newWorld(t, auditors, 2).stamped().startAll()
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	return w
}

func TestARestoredQuorumSignsNothingWhateverItsClocksSay(t *testing.T) {
	for _, skew := range []time.Duration{0, -epochLength / 2, -24 * time.Hour} {
		w := stampedAfterOne(t, 4)
		restore, quorum := w.backUp(), w.nodes[:3]
		w.expectFinal(2, w.cutoff(2)+3*time.Second)
		w.crashAll()
		w.forbidSigning(quorum...)
		for _, n := range quorum {
			restore(n)
			n.skew = skew
		}
		for range 2 { // the second start finds a stamp of its own
			w.crashAll()
			w.startEach(quorum...)
			w.runUntil(w.now + epochLength*3/4)
			w.expectMarked(quorum...)
		}
	}
}

func TestEmptiedAuditorsAreNoWitnessesForEachOther(t *testing.T) {
	w := stampedAfterOne(t, 7)
	emptied, knower, behind := w.nodes[:4], w.nodes[4], w.nodes[5:]
	w.runUntil(2*epochLength - time.Second)
	w.move(1, behind...)
	if w.runUntil(w.cutoff(2) + 5*time.Second); knower.base.Epoch != 2 {
		t.Fatal("epoch 2 is not final")
	}
	w.move(2, knower)
	for _, n := range emptied {
		w.crash(n)
		w.empty(n)
		n.side = 1
	}
	w.startEach(emptied...)
	w.runUntil(w.cutoff(4))
	w.expectMarked(emptied...)

	w.move(1, knower)
	w.expectFinal(5, w.cutoff(6))
}

// Only the knower hears a quorum of signatures on the root of epoch 2. Four that signed it then lose their logs.
func TestAnAuditorThatLostItsLogSignsNoSecondRoot(t *testing.T) {
	w := stampedAfterOne(t, 7)
	damaged, knower, behind := w.nodes[:4], w.nodes[4], w.nodes[5:]
	w.move(1, behind...)
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if to != knower && (p.Message.Kind() == KindShare || from.base.Epoch == 2) {
			return nil
		}
		return p.Message
	}
	if w.runUntil(w.cutoff(2) + 5*time.Second); knower.base.Epoch != 2 || damaged[0].base.Epoch != 1 {
		t.Fatal("the knower is not alone with verdict 2")
	}
	w.crashAll()
	w.tamper = nil
	w.move(0, behind...)
	for _, n := range damaged {
		n.log = []Record{{2, []byte("rot")}}
	}
	w.startEach(slices.Concat(damaged, behind)...)
	w.runUntil(w.cutoff(3)) // the world fails the test at a second root

	w.start(knower)
	w.expectFinal(4, w.cutoff(5))
}

// The founders stop with verdict 1, which hands over at epoch 3. They can show nothing of what their successors signed.
func TestWitnessesOfARetiringRosterDoNotReleaseTheNextOne(t *testing.T) {
	w, founders, successors := handingOver(t)
	w.expectFinal(1, w.cutoff(1)+5*time.Second)
	restore := w.backUp()
	w.crashAll()
	for _, n := range successors {
		restore(n)
	}
	w.startEach(slices.Concat(founders, successors)...)
	w.runUntil(w.now + 5*time.Second)
	w.expectMarked(successors...)
}

// handingOver returns a mesh whose first verdict replaces all four founders.
func handingOver(t *testing.T) (w *world, founders, successors []*node) {
	w = newWorld(t, 4, 2)
	next := *w.genesis.Charter
	next.Roster = nil
	for id := range mesh.AuditorID(4) {
		a, secret := meshtest.Auditor(4 + id)
		next.Roster = append(next.Roster, a)
		w.add(secret)
	}
	w.charters = map[uint64]*mesh.Charter{1: &next}
	for _, n := range w.nodes {
		n.change = mesh.CatalogRef{Seq: 1}
	}
	return w.stamped().startAll(), w.nodes[:4], w.nodes[4:]
}

// A new machine for a seat that the old one still has hears no answers before its first epoch.
func TestNewcomersWithEmptyFoldersNeedNoWitnesses(t *testing.T) {
	w, founders, successors := handingOver(t)
	for i, n := range successors {
		w.crash(n)
		w.empty(n)
		founders[i].change = mesh.CatalogRef{}
	}
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if p.Message.Kind() == KindAnswer && slices.Contains(founders, from) && slices.Contains(successors, to) {
			return nil
		}
		return p.Message
	}
	w.expectFinal(1, w.cutoff(1)+5*time.Second)
	w.startEach(successors...)
	for _, n := range founders {
		n.change = mesh.CatalogRef{Seq: 1}
	}
	if w.expectFinal(5, w.cutoff(5)+5*time.Second); !successors[0].saw(Signed) {
		t.Error("the newcomers have not taken over")
	}
}

func TestAFolderThatWasUnmarkedUnderOtherKeysIsMarkedAgain(t *testing.T) {
	w := stampedAfterOne(t, 4)
	n, seated := w.nodes[0], w.nodes[0].secrets
	w.crash(n)
	w.empty(n)
	n.secrets, n.mute = []*keys.Secret{meshtest.Key("new")}, true
	w.start(n)
	if w.runUntil(w.now + 5*time.Second); n.base.Epoch != 1 || n.m.marked() {
		t.Fatal("a key without a seat is marked")
	}
	w.crashAll()
	n.secrets = append(n.secrets, seated...)
	w.start(n)
	w.expectMarked(n)
}

func TestAStampThatHasNotFollowedTheVerdictsCountsAsNone(t *testing.T) {
	w := stampedAfterOne(t, 4)
	n, stale := w.nodes[0], w.nodes[0].stamp
	w.expectFinal(2, w.cutoff(2)+3*time.Second)
	w.crashAll()
	n.stamp = stale
	w.runUntil(w.cutoff(6))
	w.start(n)
	w.expectMarked(n)
}

func TestAMarkedAuditorSaysSoEvenAfterItHasRecovered(t *testing.T) {
	w := stampedAfterOne(t, 4)
	n := w.nodes[0]
	n.custody = Copied
	w.restart(n)
	w.runUntil(w.now + 3*time.Second)
	marked := map[[16]byte]bool{}
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if a, ok := p.Message.(*Answer); ok && from == n {
			marked[a.Nonce] = a.Marked
		}
		return p.Message
	}
	nonce := [16]byte{1}
	w.inject(w.nodes[1], n, 1, &Question{nonce})
	w.runUntil(w.now + time.Second)
	if !marked[nonce] {
		t.Errorf("by nonce, these answers were marked: %v", marked)
	}
}

// See journal/limits/mark-outlasts-earlier-release.md.
//
// Limit (delay): A marked folder stays marked while an earlier release runs in it. If a quorum of them are later upgraded within two epochs, the mesh waits for `archive vouch`.
// To avoid it: Run `archive vouch` in place of going back to the earlier release.
func TestLimitAMarkOutlastsARunOfAnEarlierRelease(t *testing.T) {
	w := stampedAfterOne(t, 4)
	w.expectFinal(4, w.cutoff(4)+3*time.Second)
	for _, n := range w.nodes {
		n.stamp = &Stamp{Final: 1, MarkedTo: maxEpoch}
		w.restart(n)
	}
	if w.runUntil(w.cutoff(6)); w.nodes[0].base.Epoch > 4 {
		t.Fatal("the limit is gone: make this an ordinary test")
	}
	t.Skip("the mesh waits for a person's word")
}

func TestFoldersThatWereCopiedNeedNoWordWhileEnoughOthersWereNot(t *testing.T) {
	for name, c := range map[string]struct{ copied, running int }{"power cut": {0, 3}, "one moved": {1, 4}, "two moved": {2, 4}} {
		t.Run(name, func(t *testing.T) {
			w := stampedAfterOne(t, 4)
			w.crashAll()
			for _, n := range w.nodes[:c.copied] {
				n.custody = Copied
			}
			w.runUntil(w.cutoff(2) + time.Second)
			w.startEach(w.nodes[:c.running]...)
			if w.expectFinal(2, w.now+10*time.Second); w.nodes[0].m.marked() != (c.copied > 0) {
				t.Error("the mark does not last while an epoch from before the start is open")
			}
			if w.expectFinal(3, w.cutoff(3)+5*time.Second); w.nodes[0].m.marked() {
				t.Error("the mark has not ended")
			}
		})
	}
}

// Auditors 0 and 1 have recovered by two witnesses, of which one then goes down.
func TestAMarkedAuditorSignsOnlyARootThatEnoughWitnessesHaveSigned(t *testing.T) {
	for name, release := range map[string]func(*world){
		"the witness returns": func(w *world) { w.start(w.nodes[3]) },
		"a person's word":     func(w *world) { w.giveWord(w.nodes[:2]...) },
	} {
		t.Run(name, func(t *testing.T) {
			w := stampedAfterOne(t, 4)
			for _, n := range w.nodes[:2] {
				n.custody, n.events = Copied, nil
				w.restart(n)
			}
			w.runUntil(w.now + 3*time.Second)
			w.crash(w.nodes[3])
			w.runUntil(w.cutoff(3))
			if n := w.nodes[0]; !n.saw(Decided) || n.saw(Signed) || n.m.Status(w.clock(n)).Phase != Waiting {
				t.Fatalf("it did %v, and its status is %+v", n.events, n.m.Status(w.clock(n)))
			}
			release(w)
			w.expectFinal(4, w.cutoff(4)+5*time.Second)
		})
	}
}

func TestOnlyAWordForMarkedFoldersReleasesThem(t *testing.T) {
	w := stampedAfterOne(t, 4)
	w.crashAll()
	for _, n := range w.nodes {
		n.custody = Copied
	}
	w.startAll().runUntil(w.cutoff(2))
	for _, n := range w.nodes {
		plain := w.wordFor(n)
		if plain.Marked = false; w.sendWord(n, plain) == nil {
			t.Fatal("an unattended word was taken")
		}
	}
	w.expectMarked(w.nodes...)
	// The word outlasts a power cut, and those that have it are witnesses for the rest.
	w.giveWord(w.nodes[:2]...)
	w.crashAll()
	w.startAll().expectFinal(3, w.cutoff(3)+5*time.Second)
}

func TestAFolderWithoutAStampIsMarkedUnlessItsVerdictIsRecent(t *testing.T) {
	for _, recent := range []bool{true, false} {
		w := stoppedAfterOne(t)
		for _, n := range w.nodes {
			n.stamp, n.custody = new(Stamp), Unknown
		}
		if w.runUntil(w.cutoff(3)); recent {
			w.startAll().expectFinal(3, w.cutoff(4))
			continue
		}
		w.runUntil(w.cutoff(4))
		w.startAll().expectMarked(w.nodes...)
	}
}

func TestAnEmptyFolderUnderAClockFromBeforeTheMeshIsNoWitness(t *testing.T) {
	w := stampedAfterOne(t, 4)
	w.crashAll()
	for _, n := range w.nodes[1:3] {
		w.empty(n)
		n.skew = -24 * time.Hour
	}
	w.nodes[0].custody = Copied
	w.startEach(w.nodes[:3]...)
	w.runUntil(w.cutoff(2))
	w.expectMarked(w.nodes[:3]...)
}

func TestTheStampKeepsAnEpochClosedWhenTheRestOfTheFolderIsOld(t *testing.T) {
	w := stampedAfterOne(t, 4)
	restore := w.backUp()
	w.expectFinal(2, w.cutoff(2)+3*time.Second)
	w.crashAll()
	for _, n := range w.nodes {
		stamp := n.stamp
		restore(n)
		n.stamp, n.custody = stamp, Kept
	}
	w.forbidSigning(w.nodes...)
	if w.startAll().runUntil(w.cutoff(3)); w.giveWord(w.nodes...) > 0 {
		t.Error("a word for verdict 1 was taken")
	}
}

func TestAProcessThatReplacesItsMachineStillVouches(t *testing.T) {
	w := stampedAfterOne(t, 4)
	w.crash(w.nodes[2])
	w.crash(w.nodes[3])
	for range 2 {
		w.nodes[0].vouched = w.nodes[0].m.Vouched()
		w.restart(w.nodes[0])
	}
	w.runUntil(w.cutoff(5))
	w.startEach(w.nodes[2:]...)
	w.expectFinal(5, w.cutoff(6))
}

func TestOneLiarCannotVouchForClocksThatAreFarAhead(t *testing.T) {
	const ahead = 24 * time.Hour
	w := stampedAfterOne(t, 4)
	liar := w.nodes[0]
	liar.faulty, liar.skew = true, ahead
	liar.m.believe(w.clock(liar).origin())
	for _, n := range w.nodes[2:] {
		w.crash(n)
		n.skew = ahead
	}
	w.startEach(w.nodes[2:]...)
	if w.runUntil(w.cutoff(2) - time.Millisecond); len(w.roots) > 1 {
		t.Fatalf("%d epochs are final before their time", len(w.roots)-1)
	}
	skewAll(w, 0)
	w.expectFinal(3, w.cutoff(3)+5*time.Second)
}

// The auditor has decided epoch 1, and restarts before it hears the signatures.
func TestAVerdictComputedUnderACertificateCallsForAnotherSearch(t *testing.T) {
	w, founders, _ := handingOver(t)
	n := founders[0]
	w.tamper = func(_, to *node, p Packet) exchange.Message {
		if r, ok := p.Message.(*Report); to == n && (p.Message.Kind() == KindShare || ok && (p.Epoch == 1 || r.Certificate != nil)) {
			return nil
		}
		return p.Message
	}
	w.runUntil(w.cutoff(1) + 5*time.Second)
	w.crashAll()
	w.start(n)
	w.show(n, founders[1].base.Certificate)
	if w.runUntil(w.now + time.Second); n.base.Epoch != 1 || n.catchUps > 0 || !n.m.AwaitsSearch() {
		t.Errorf("it has verdict %d after %d downloads; it searches again: %v", n.base.Epoch, n.catchUps, n.m.AwaitsSearch())
	}
}

func TestACertificateInTheLogOfAnEarlierReleaseMovesToTheStore(t *testing.T) {
	w, second := restoredAfterTwo(t)
	n := w.nodes[0]
	n.log = append(n.log, Record{2, Packet{2, &proved{*second.Certificate}}.Encode()})
	w.start(n)
	n.log = nil
	if w.restart(n); !n.m.lacksVerdict() {
		t.Error("the certificate went with the log")
	}
}
