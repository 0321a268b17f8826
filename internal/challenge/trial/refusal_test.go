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
