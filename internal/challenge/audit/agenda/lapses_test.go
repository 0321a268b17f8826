package agenda

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// settleWithout ends an epoch whose verdict lacks the batches of auditors 7 to 9. Early
// makes the next epoch's batches that are heard before that verdict.
func (c *court) settleWithout(a *Agenda, early func()) {
	c.batches = slices.DeleteFunc(c.batches, func(b *batch.Batch) bool { return b.Author >= 7 })
	c.settle()
	early()
	a.Learn(c.epoch-1, c.state, allOwed)
}

// withLoss returns an agenda in epoch 2, after a verdict that lists item 0 as lost.
func (c *court) withLoss() *Agenda {
	a := c.agenda()
	c.admit(1, c.items[0])
	c.settleWithout(a, func() {})
	return a
}

func TestAnAdmissionThatTheVerdictLacksIsNotAnticipatedAgain(t *testing.T) {
	for carrier, withheld := range map[int]bool{1: false, 9: true} {
		c := newCourt(t)
		a := c.agenda()
		if c.hear(a, c.admit(carrier, c.items[0])); !a.Lost(c.target(0)) {
			t.Fatal("an admitted copy is still drawn")
		}
		for liar := 7; liar <= 9; liar++ { // they take turns, each before the last verdict is in
			c.settleWithout(a, func() { c.hear(a, c.admit(liar, c.items[0])) })
			if c.hear(a, c.admit(7+(liar+1)%3, c.items[0])); a.Lost(c.target(0)) == withheld {
				t.Errorf("withheld %v: in epoch %d, %d copies count as lost", withheld, c.epoch, a.Losses(0))
			}
		}
		if c.hear(a, c.admit(2, c.items[testProviders])); !a.Lost(c.target(testProviders)) {
			t.Errorf("withheld %v: owning up to another copy no longer stops its draws", withheld)
		}
	}
}

func TestAnAdmissionIsCarriedWhileAnEarlierOneMayLapse(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	c.hear(a, c.admit(9, c.items[0]))
	c.epoch++
	c.hear(a, c.admit(8, c.items[0]))
	if a.Admitted(&batch.Admission{Epoch: 2, Items: []mesh.ItemID{c.items[0].ID}}) {
		t.Error("it was left to a second carrier before the first one's verdict")
	}
}

func TestLiarsThatTakeTurnsHoldAClaimBackForOneVerdict(t *testing.T) {
	for _, kind := range []batch.ClaimKind{batch.Lost, batch.Restored, batch.WrongJob} {
		c := newCourt(t)
		a := c.withLoss()
		claim := map[batch.ClaimKind]batch.Claim{
			batch.Lost: c.claim(batch.Lost, testProviders), batch.Restored: c.claim(batch.Restored, 0),
			batch.WrongJob: {Kind: batch.WrongJob, Job: &job.Record{Due: 2}},
		}[kind]
		confirm := func() (accusers []mesh.AuditorID) {
			for range 2 {
				for _, due := range c.due(a) {
					a.Conclude(due, Confirm)
					accusers = append(accusers, due.Accuser)
				}
			}
			return accusers
		}
		c.hear(a, c.accuse(9, 0, claim))
		confirm()
		c.settleWithout(a, func() { c.hear(a, c.accuse(8, 0, claim)) })
		confirm()
		if a.Claimed(c.target(testProviders)) || a.Restoring(c.target(0)) {
			t.Errorf("kind %d: the copy is not tested, on the word of a second liar", kind)
		}
		if a.Suspect(claim, c.epoch); len(c.raise(a)) != 1 {
			t.Errorf("kind %d: the auditor's own claim is held back", kind)
		}
		if c.hear(a, c.accuse(1, 1, claim)); !slices.Equal(confirm(), []mesh.AuditorID{1}) {
			t.Errorf("kind %d: an honest claim is not rechecked beside the liar's", kind)
		}
		if !a.doubts(9, c.epoch) || a.doubts(8, c.epoch) {
			t.Errorf("kind %d: the wrong accusers are doubted", kind)
		}
	}
}

func TestVotesThatAVerdictLackedEndNoRecheckAgain(t *testing.T) {
	c := newCourt(t)
	a, claim := c.agenda(), c.accuse(1, 0, c.claim(batch.Lost, 0))
	vote := func() {
		for voter := 5; voter <= 9; voter++ {
			c.hear(a, c.vote(voter, 1, claim, true))
		}
	}
	c.hear(a, claim)
	if vote(); len(c.due(a)) != 0 {
		t.Fatal("a claim that the votes decide is rechecked")
	}
	c.settleWithout(a, vote)
	vote()
	at := c.occasion(300, 3) // where a wave would have few
	at.Seat = 299
	if a.BeginSlot(c.epoch); len(a.Due(at, Budget{1000, 1000, func(mesh.ProviderID) int { return 2 }})) != 1 || a.Lost(c.target(0)) {
		t.Error("the claim is still taken for decided")
	}
}

func TestNothingLapsesThatTheVerdictBearsOutOrKeepsOpen(t *testing.T) {
	c := newCourt(t)
	a := c.withLoss()
	stands, falls := c.accuse(1, 0, c.claim(batch.Lost, 1), c.claim(batch.Restored, 0)), c.accuse(2, 0, c.claim(batch.Lost, 2))
	late := c.accuse(3, 0, c.claim(batch.Lost, 3))
	for _, b := range slices.Clone(c.batches) {
		c.hear(a, b)
	}
	for voter := range 7 {
		c.hear(a, c.vote(voter, 1, stands, true))
		c.hear(a, c.vote(voter, 2, falls, false))
	}
	c.settleWithout(a, func() {
		for voter := range 7 {
			c.hear(a, c.vote(voter, 0, late, true))
		}
	})
	if len(a.lapses.subjects)+len(a.lapses.accusers) != 0 || !a.Lost(c.target(3)) {
		t.Errorf("the lapses are %+v", a.lapses)
	}
}

func TestARestorationOfAnotherRangeHoldsNothingBack(t *testing.T) {
	c := newCourt(t)
	a, futile := c.withLoss(), c.claim(batch.Restored, 0)
	futile.Chunk++
	if c.hear(a, c.accuse(9, 0, futile)); len(c.due(a)) != 0 || a.Restoring(c.target(0)) {
		t.Error("a claim that the verdict will drop is rechecked, or waited for")
	}
	if a.Suspect(docket.ClaimOn(batch.Restored, c.state.Placements[0].Target), c.epoch); len(c.raise(a)) != 1 {
		t.Error("the right claim is held back")
	}
}

func TestAnUncheckedClaimOfAWrongJobHoldsASuspicionBackForOneSlotAtMost(t *testing.T) {
	for slots, slandered := range map[int]bool{1: true, 2: false} {
		c := newCourt(t)
		a, claim := c.withLoss(), batch.Claim{Kind: batch.WrongJob, Job: &job.Record{Due: 2}}
		if slandered {
			a.slanderers[9] = 1
		}
		c.hear(a, c.accuse(9, 0, claim))
		a.Suspect(claim, c.epoch)
		var raised []batch.Claim
		for range slots {
			raised = c.raise(a)
		}
		if len(raised) != 1 {
			t.Errorf("discredited %v: raised %+v in slot %d", slandered, raised, slots)
		}
	}
}

func TestAClaimThatAVerdictLackedKeepsNoProviderFromOwningUp(t *testing.T) {
	c := newCourt(t)
	a := c.agenda()
	c.hear(a, c.accuse(9, 0, c.claim(batch.Lost, 0)))
	c.settleWithout(a, func() {})
	if c.hear(a, c.admit(1, c.items[0])); !a.Lost(c.target(0)) {
		t.Error("the admitted copy is still drawn")
	}
}
