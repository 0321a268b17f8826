package trial

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// refuse has a challenge of p refused. Its outcome is held back for the link's proof, as the auditor does.
func (r *rig) refuse(p mesh.ProviderID, outcome mesh.Outcome) {
	read := r.Patrol(r.clock(), p)
	r.Refused(read)
	r.pending = append(r.pending, reply{read, outcome, r.elapsed + answer})
	r.step()
}

func TestRefusalsCountOnceALaterReadHasPassed(t *testing.T) {
	for _, proven := range []mesh.Outcome{mesh.NoAnswer, mesh.NotAsked} {
		r := newRig(1, 300, 2)
		r.linked = false // so it makes no reads of its own
		r.refuse(0, proven)
		r.refuse(0, proven)
		if r.run(time.Second); r.said[0].Listed() {
			t.Fatal("refusals counted while nothing showed that the auditor's own line works")
		}
		r.Ended(r.clock(), r.Patrol(r.clock(), 1), mesh.Pass)
		if r.step(); r.said[0] != bulletin.Down {
			t.Fatalf("after two refusals and a pass elsewhere, the finding is %v", r.said[0])
		}
		if r.run(answer); r.said[0].Listed() != proven.Failed() {
			t.Errorf("once the refusals ended as %v, the finding is %v", proven, r.said[0])
		}
	}
}

func TestOneRefusalAloneIsNoFinding(t *testing.T) {
	r := newRig(1, 300, 2)
	r.linked = false
	r.refuse(0, mesh.NoAnswer)
	r.Ended(r.clock(), r.Patrol(r.clock(), 1), mesh.Pass)
	if r.run(2 * answer); r.said[0].Listed() {
		t.Errorf("the finding is %v", r.said[0])
	}
}

func TestRefusalsThatAFirewallForgesWaitForTheLinksProof(t *testing.T) {
	const providers = 20
	r := newRig(1, 300, providers)
	r.linked = false
	for p := range mesh.ProviderID(providers - 1) {
		r.refuse(p, mesh.NotAsked)
		r.refuse(p, mesh.NotAsked)
	}
	r.Ended(r.clock(), r.Patrol(r.clock(), providers-1), mesh.Pass)
	if r.run(2 * answer); len(r.said) > 0 {
		t.Errorf("the auditor said %v", r.said)
	}
}

func TestKnocksLeaveTheRationsForReadsAlone(t *testing.T) {
	const providers = 2000
	reads := map[bool]int{}
	for _, direct := range []bool{false, true} {
		r := newRig(1, 300, providers)
		for id := range r.terms.Providers {
			r.terms.Providers[id].Direct = direct
		}
		r.Follow(r.terms)
		knocks := 0
		for p := range mesh.ProviderID(providers) {
			r.alarm(1, p, bulletin.Down)
			r.alarm(2, p, bulletin.Down)
			for _, read := range r.step().Reads {
				if read.Knock {
					knocks++
				} else {
					reads[direct]++
				}
			}
		}
		if direct != (knocks > 0) || knocks > 2*readsPerDrop+2 {
			t.Errorf("two seats' false alarms led to %d knocks; direct: %v", knocks, direct)
		}
	}
	if reads[true] != reads[false] {
		t.Errorf("they paid for %d reads with knocks, and %d without", reads[true], reads[false])
	}
}
