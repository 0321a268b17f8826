package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// restoredAcrossAHandover returns a mesh that is down, and the certificates of its epochs 3 and 4. Four auditors
// signed up to epoch 3, and seven signed epoch 4. Auditor 0 has a backup of verdict 1 in place, and the others of verdict 3.
func restoredAcrossAHandover(t *testing.T) (w *world, handover, head *verdict.Certificate) {
	w = newWorld(t, 4, 2)
	grown := *w.genesis.Charter
	grown.Roster = slices.Clone(grown.Roster)
	for id := range mesh.AuditorID(3) {
		a, secret := meshtest.Auditor(4 + id)
		grown.Roster = append(grown.Roster, a)
		w.add(secret)
	}
	w.charters = map[uint64]*mesh.Charter{1: &grown}
	w.startAll().expectFinal(1, w.cutoff(1)+5*time.Second)
	backups := []node{{base: w.nodes[0].base, log: slices.Clone(w.nodes[0].log)}}
	for _, n := range w.nodes {
		n.change = mesh.CatalogRef{Seq: 1}
	}
	w.expectFinal(3, w.cutoff(3)+5*time.Second)
	handover = w.nodes[0].base.Certificate
	for _, n := range w.nodes[1:] {
		backups = append(backups, node{base: n.base, log: slices.Clone(n.log)})
	}
	w.expectFinal(4, w.cutoff(4)+5*time.Second)
	head = w.nodes[0].base.Certificate
	if err := verdict.NewPanel(w.id, grown.Roster).Verify(head); err != nil {
		t.Fatalf("the new roster did not sign epoch 4: %v", err)
	}
	w.crashAll()
	for i, n := range w.nodes {
		n.base, n.log = backups[i].base, backups[i].log
	}
	return w, handover, head
}

// hearsOfEpochFour shows auditor 0 the certificates, and connects it to auditor 1. Neither can fetch anything.
// It reports whether auditor 1 has given up epoch 4 once they have answered each other's messages.
func hearsOfEpochFour(w *world, shown ...*verdict.Certificate) bool {
	var machines [2]*Machine
	now := w.clock(w.nodes[0])
	for i, n := range w.nodes[:2] {
		machines[i] = New(Config{Genesis: w.genesis, Secrets: n.secrets}, n.base, Log{Records: n.log})
		machines[i].Tick(now)
	}
	machines[0].Prove(now, shown...)
	sent := [2][]Envelope{machines[0].PeerUp(now, 1).Send, machines[1].PeerUp(now, 0).Send}
	for from := mesh.AuditorID(0); len(sent[0])+len(sent[1]) > 0; from = 1 - from {
		for _, envelope := range sent[from] {
			out, err := machines[1-from].Receive(now, from, envelope.Data)
			if err != nil {
				w.t.Fatal(err)
			}
			sent[1-from] = append(sent[1-from], out.Send...)
		}
		sent[from] = nil
	}
	return machines[1].lacksVerdict()
}

func TestAPeerPastTheHandoverIsToldOfTheHeadAfterIt(t *testing.T) {
	w, handover, head := restoredAcrossAHandover(t)
	if hearsOfEpochFour(w, handover) {
		t.Error("the handover alone stopped a peer that has its verdict")
	}
	if !hearsOfEpochFour(w, handover, head) {
		t.Error("the peer may sign epoch 4 again")
	}
	if !hearsOfEpochFour(w, handover, head, w.certificate(9, strangers())) {
		t.Error("the head of a third roster, which the peer cannot check, hid epoch 4")
	}
}

func strangers() (roster mesh.Roster) {
	for id := range mesh.AuditorID(4) {
		a, _ := meshtest.Auditor(10 + id)
		roster = append(roster, a)
	}
	return roster
}

// Anyone can make up a roster and its head, so one server could otherwise stop the mesh for good.
func TestAHeadOfAnUnknownRosterDoesNotOverruleTheArchivesWord(t *testing.T) {
	w := stoppedAfterOne(t)
	w.runUntil(w.cutoff(5))
	head := w.startAll().certificate(4, strangers())
	for _, n := range w.nodes {
		w.call(n, func(m *Machine, now Now) Effects { return m.Examine(now, head) })
	}
	w.giveWord(w.nodes...)
	w.expectFinal(5, w.cutoff(7))
}

// The forgery counts for auditor 0, which lacks the handover's verdict.
func TestARetiredQuorumsForgeryDoesNotHideATrueHead(t *testing.T) {
	w, handover, head := restoredAcrossAHandover(t)
	if !hearsOfEpochFour(w, handover, head, w.certificate(1000, w.genesis.Charter.Roster)) {
		t.Error("the peer may sign epoch 4 again")
	}
}
