package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The receipt is signed by the author, a liar and an auditor that then loses its log. The author is slow from then on.
func TestPromise2HoldsWithFLiarsAndAnAuditorThatKnowsOfItsLoss(t *testing.T) {
	w := newWorld(t, 4, 2)
	forgetter, author, bystander, liar := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
	forgetter.mute, bystander.mute, liar.mute, liar.faulty = true, true, true, true
	slow := false
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if kind := p.Message.Kind(); kind == exchange.KindBatch && (slow || to == bystander) || kind == exchange.KindSealed && from == author {
			return nil
		}
		return p.Message
	}
	if w.startAll().runUntil(12 * time.Second); len(w.receipts) != 1 {
		t.Fatalf("there are %d receipts", len(w.receipts))
	}
	slow, liar.log, forgetter.log = true, nil, nil
	w.restart(liar)
	w.damage(forgetter)
	w.runUntil(w.cutoff(1) + 10*time.Second)
	w.tamper = nil
	w.expectFinal(1, w.now+15*time.Second) // the world checks the receipt
}

func TestAuditorsThatHaveLostRecordsDoNotWaitForEachOthersSeals(t *testing.T) {
	for damaged := 1; damaged <= 6; damaged++ {
		w := newWorld(t, 7, 2).startAll()
		w.crash(w.nodes[6])
		w.runUntil(12 * time.Second)
		for _, n := range w.nodes[:damaged] {
			w.damage(n)
		}
		w.tamper = func(_, _ *node, p Packet) exchange.Message {
			if p.Message.Kind() == KindForgot && w.now < w.cutoff(1)+time.Second {
				return nil
			}
			return p.Message
		}
		w.expectFinal(1, w.cutoff(1)+10*time.Second)
	}
}

// waitingForSeals returns an auditor that has lost records. One peer was down at its start, and another is down now.
func waitingForSeals(t *testing.T) (*world, *node) {
	w := newWorld(t, 7, 2).startAll()
	n := w.nodes[0]
	w.runUntil(12 * time.Second)
	w.crash(w.nodes[6])
	w.damage(n)
	w.runUntil(15 * time.Second)
	w.crash(w.nodes[3])
	return w, n
}

func TestOnlyAPersonsWordEndsTheWaitForSealsOfAnAuditorThatIsGone(t *testing.T) {
	w, n := waitingForSeals(t)
	for _, person := range []bool{false, true} {
		w.runUntil(w.now + epochLength)
		s := n.m.Status(w.clock(n))
		if n.saw(Sealed) || s.Phase != Waiting || !s.Waits || !s.Marked {
			t.Fatalf("it should wait for a person, and its status is %+v", s)
		}
		w.call(n, func(m *Machine, now Now) Effects {
			effects, err := m.TakeWord(now, vouch.Word{Nonce: s.Nonce, Final: s.Final, Clock: now.Wall.UnixMilli(), Marked: person})
			if (err == nil) != person {
				t.Errorf("a word gave %v; a person's: %v", err, person)
			}
			return effects
		})
	}
	w.expectFinal(3, w.cutoff(3)+10*time.Second)
}

// A peer returns just long enough for the restarted auditor to recover.
func TestAWordThatEndedTheWaitForSealsOutlastsARestart(t *testing.T) {
	w, n := waitingForSeals(t)
	w.runUntil(w.cutoff(1) + 12*time.Second)
	if w.giveWord(n) != 1 {
		t.Fatal("the word was refused")
	}
	w.expectFinal(1, w.now+4*time.Second)
	w.start(w.nodes[3])
	w.restart(n)
	if w.runUntil(w.cutoff(2) - time.Second); !n.m.Status(w.clock(n)).Recovered {
		t.Fatal("it has not recovered")
	}
	w.crash(w.nodes[3])
	w.expectFinal(3, w.cutoff(3)+10*time.Second)
}

func TestAWordDoesNotEndTheWaitForSealsAfterALaterLoss(t *testing.T) {
	w, n := waitingForSeals(t)
	w.runUntil(w.cutoff(1) + 12*time.Second)
	w.giveWord(n)
	w.expectFinal(2, w.cutoff(2)+10*time.Second)
	w.start(w.nodes[3])
	w.damage(n)
	w.runUntil(w.cutoff(3) - time.Second)
	w.crash(w.nodes[3])
	if w.runUntil(w.cutoff(4)); n.base.Epoch != 2 || !n.m.Status(w.clock(n)).Waits {
		t.Errorf("it should wait for a person, and its status is %+v", n.m.Status(w.clock(n)))
	}
}

func TestACertificateEndsTheWaitForSeals(t *testing.T) {
	w, n := waitingForSeals(t)
	w.runUntil(w.now + epochLength)
	w.call(n, func(m *Machine, now Now) Effects { return m.Prove(now, w.certificate(1, w.genesis.Charter.Roster)) })
	if s := n.m.Status(w.clock(n)); s.Phase != CatchingUp || s.Waits {
		t.Errorf("its status is %+v", s)
	}
}

// The receipt is signed by the author, a liar and an auditor that is then put back from a backup.
func TestPromise2HoldsWithFLiarsAndACopiedFolder(t *testing.T) {
	w := newWorld(t, 4, 2).stamped()
	restored, author, bystander, liar := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
	restored.mute, bystander.mute, liar.mute, liar.faulty = true, true, true, true
	slow := false
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if slow && from == author || to == bystander && p.Message.Kind() == exchange.KindBatch {
			return nil
		}
		return p.Message
	}
	w.startAll().runUntil(time.Second)
	restore := w.backUp()
	if w.runUntil(12 * time.Second); len(w.receipts) != 1 {
		t.Fatalf("there are %d receipts", len(w.receipts))
	}
	slow, liar.log = true, nil
	w.restart(liar)
	w.crash(restored)
	restore(restored)
	w.start(restored)
	w.runUntil(w.cutoff(1) + 15*time.Second)
	if restored.stamp.MarkedTo == 0 {
		t.Fatal("the folder was not marked")
	}
	w.tamper = nil
	w.expectFinal(1, w.now+15*time.Second) // the world checks the receipt
}

// The peer that is down may hold the only copy of a batch that the moved auditor has acknowledged.
func TestAMarkedAuditorThatMakesUpABareQuorumSealsOnlyWithThePeerOrAPersonsWord(t *testing.T) {
	for name, release := range map[string]func(*world){
		"the peer returns": func(w *world) { w.start(w.nodes[3]) },
		"a person's word":  func(w *world) { w.giveWord(w.nodes[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			w := stampedAfterOne(t, 4)
			n := w.nodes[0]
			w.crashAll()
			n.custody = Copied
			w.runUntil(w.cutoff(2) + time.Second)
			w.startEach(w.nodes[:3]...)
			w.runUntil(w.now + 12*time.Second)
			if s := n.m.Status(w.clock(n)); s.Final != 1 || s.Phase != Waiting || !s.Waits || !s.Marked {
				t.Fatalf("it should wait for a person, and its status is %+v", s)
			}
			release(w)
			w.expectFinal(2, w.now+10*time.Second)
			w.expectFinal(3, w.cutoff(3)+5*time.Second)
			if n.m.marked() {
				t.Error("the mark has not ended")
			}
		})
	}
}

// It may have sealed the open epochs already, and that seal would not cover a new batch.
func TestAMarkedAuditorAcknowledgesNothingUntilItsMarkEnds(t *testing.T) {
	w := stampedAfterOne(t, 4)
	n := w.nodes[0]
	w.crash(n)
	n.custody = Copied
	acknowledged := map[mesh.Epoch]bool{}
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if from == n && p.Message.Kind() == exchange.KindAck {
			acknowledged[p.Epoch] = true
		}
		return p.Message
	}
	w.start(n)
	w.expectFinal(4, w.cutoff(4)+5*time.Second)
	if acknowledged[2] || acknowledged[3] || !acknowledged[4] {
		t.Errorf("it acknowledged batches of these epochs: %v", acknowledged)
	}
}
