package suspend

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

var (
	tallied   = Opinion(0).With(Tally, bulletin.Down)
	confirmed = tallied.With(Confirmation, bulletin.Down)
)

// calmRig returns a machine of four that has an empty bulletin.
func calmRig(t *testing.T) *rig {
	r := newRig(t, 4, 10)
	digest := r.awaitProposal()
	r.share(1, digest)
	r.share(2, digest)
	return r
}

// say has peers report an opinion of provider 0.
func (r *rig) say(o Opinion, seats ...int) {
	for _, seat := range seats {
		r.reportFrom(seat, &Report{Remarks: []Remark{{0, o}}})
	}
}

func (r *rig) passTurns(turns int) {
	for range turns {
		r.pass(Turn)
	}
}

// awaitPeersTurn lets time pass until seat 3 has a new turn.
func (r *rig) awaitPeersTurn() {
	for r.pass(Turn); Proposer(r.terms.Panel.Mesh(), TurnAt(r.clock.Wall), 4) != 3; {
		r.pass(Turn)
	}
}

// offer has seat 3 propose a list that gives provider 0 a reason.
func (r *rig) offer(reason bulletin.Reason) *proposal {
	var list bulletin.List
	if reason.Listed() {
		list = bulletin.NewList([]bulletin.Entry{{Reason: reason}})
	}
	h := bulletin.Header{Serial: bulletin.Serial{Epoch: 1, Millis: TurnAt(r.clock.Wall)}, Charter: r.terms.Charter, List: list.Commitment()}
	r.reportFrom(3, &Report{Proposal: &h, Remarks: []Remark{{0, r.table.row(0).opinions[3].With(Choice, reason)}}})
	return r.proposals[len(r.proposals)-1]
}

// forgetting is more turns than anything stays recent for.
const forgetting = 15

func TestAWithdrawnTallySupportsAProposalOnlyWhileItIsRecent(t *testing.T) {
	r := calmRig(t)
	r.say(tallied, 1, 2)
	r.awaitPeersTurn()
	r.say(0, 1, 2)
	if !r.offer(bulletin.Down).answered {
		t.Error("a proposal that crossed the withdrawal was not signed")
	}
	r.passTurns(forgetting)
	r.awaitPeersTurn()
	if r.offer(bulletin.Down).answered {
		t.Error("a proposal was signed on old tallies")
	}
}

func TestNewConfirmationsHoldUpAProposalOnlyUntilABulletinIsOverdue(t *testing.T) {
	r := calmRig(t)
	r.awaitPeersTurn()
	r.say(confirmed, 1, 2, 3)
	p := r.offer(bulletin.Unlisted)
	if p.answered {
		t.Error("a list without the latest news was signed at once")
	}
	if r.passTurns(int(patience/Turn) + 1); !p.answered {
		t.Error("a proposal that crossed the confirmations was never signed")
	}
	r.passTurns(forgetting)
	r.awaitPeersTurn()
	p = r.offer(bulletin.Unlisted)
	if r.passTurns(forgetting); p.answered {
		t.Error("a list without a steadily confirmed provider was signed")
	}
}

func TestAListWhoseCertificateIsKeptBackIsSuperseded(t *testing.T) {
	r := calmRig(t)
	r.say(tallied, 1, 3)
	r.passTurns(40)
	r.awaitPeersTurn()
	if !r.offer(bulletin.Down).answered || r.counts.Proposed != 1 {
		t.Fatalf("the list was not signed, or the machine proposed without cause: %+v", r.counts)
	}
	if r.passTurns(int(proposalLife / Turn)); r.counts.Proposed == 1 {
		t.Error("the machine left clients with that list until the next heartbeat")
	}
}
