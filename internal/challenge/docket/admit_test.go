package docket

import (
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func newCourtOfRules3(t *testing.T, auditors int) *court {
	c := newCourtOf(t, auditors)
	c.Genesis.Charter = new(*c.Genesis.Charter)
	c.Genesis.Charter.Params.Rules = 3
	return c
}

// admission is by the holder of the first of some items.
func (c *court) admission(items ...int) batch.Admission {
	a := batch.Admission{Provider: c.items[items[0]].Holders[0].Provider, Epoch: c.epoch}
	for _, i := range items {
		a.Items = append(a.Items, c.items[i].ID)
	}
	a.Sign(catalogtest.ProviderKey(a.Provider), c.id)
	return a
}

func (c *court) addV2(author int, slot mesh.Slot, body batch.Body) {
	h := batch.Header{Version: batch.V2, Epoch: c.epoch, Slot: slot, Author: mesh.AuditorID(author)}
	c.batches = append(c.batches, batch.Sign(c.Auditors[author], c.id, h, body))
}

func (c *court) carry(author int, admissions ...batch.Admission) {
	c.addV2(author, 0, batch.Body{Admissions: batch.NewAdmissionList(admissions...)})
}

func TestAnAdmissionNeedsNoVotesAndSpeaksOnlyForItsProviderAndEpoch(t *testing.T) {
	c := newCourtOfRules3(t, testAuditors)
	forged, late := c.admission(2), c.admission(3)
	forged.Sign(catalogtest.ProviderKey(0), c.id)
	c.carry(9, forged, c.admission(0, 1, testProviders))
	if found := c.settle().Providers; found[0].Lost != 2 || found[0].LostBytes != c.items[0].Size+c.items[testProviders].Size {
		t.Errorf("the findings are %+v", found[0])
	}
	c.expect(1, "intact", "admitted by a provider that does not hold it")
	c.expect(2, "intact", "signed by another")
	c.carry(9, late)
	c.settle()
	c.expect(0, "lost", "an epoch later")
	c.expect(3, "intact", "replayed in a later epoch")
}

func TestNobodyCanAdmitForAProviderWithoutAKey(t *testing.T) {
	m := catalogtest.New(t, 4, catalogtest.Providers(1), catalogtest.Items(1, 1, 1))
	a := batch.Admission{Epoch: 1, Items: []mesh.ItemID{{1}}}
	a.Signature[0] = 1 // the identity and a zero scalar, which ZIP 215 accepts under a key of small order
	if (*Vouchers)(nil).Signed(m.Genesis.ID(), m.Version, &a) || m.Version.Providers()[0].Key != (keys.SignKey{}) {
		t.Error("it passes for signed")
	}
}

func TestACarrierUsesUpOnlyItsOwnShareOfAdmissions(t *testing.T) {
	c := newCourtOfRules3(t, MaxAdmitted/batch.MaxAdmitted)
	var admissions []batch.Admission
	for i := range batch.MaxAdmitted/leastAdmitted + 1 {
		admissions = append(admissions, c.admission(i))
	}
	admissions[0].Sign(meshtest.Key("forger"), c.id) // it costs as much to check
	c.carry(0, admissions...)
	c.carry(1, c.admission(20))
	c.settle()
	c.expect(len(admissions)-2, "lost", "within the share")
	c.expect(len(admissions)-1, "intact", "past the share")
	c.expect(20, "lost", "carried by another")
}

func TestAnAdmittedCopyIsRestoredByVotesUnlessAdmittedAgain(t *testing.T) {
	c := newCourtOfRules3(t, testAuditors)
	c.carry(9, c.admission(0), c.admission(1))
	c.settle()
	var claims []batch.Claim
	for _, row := range c.state.Placements {
		claims = append(claims, ClaimOn(batch.Restored, row.Target))
	}
	c.vote(c.accuse(8, 0, claims...), 1, 5, 0)
	c.carry(9, c.admission(1))
	c.settle()
	c.expect(0, "intact", "restored")
	c.expect(1, "lost", "served, but admitted again")
}

func TestOnlyClaimsThatAVerdictCarriesAreConfirmedWithoutATag(t *testing.T) {
	c := newCourtOfRules3(t, testAuditors)
	votes := batch.NewVoteList([]batch.Votes{{Origin: c.accuse(9, 0, c.claim(batch.Lost, 0)).Origin(), Confirmed: batch.AllClaims}})
	for _, want := range []string{"suspect", "lost"} {
		for voter := range 5 {
			c.addV2(voter, 1, batch.Body{Evidence: batch.Evidence{Votes: votes}})
		}
		c.settle()
		c.expect(0, want, "confirmed without a tag")
	}
}

func TestUnderRules3AClaimStandsOnlyOnDecisiveVotes(t *testing.T) {
	c := newCourtOfRules3(t, testAuditors)
	for i, tc := range []struct {
		confirm, refute int
		want            string
	}{{4, 0, "suspect"}, {5, 0, "lost"}, {4, 3, "suspect"}, {5, 3, "lost"}, {6, 4, "intact"}, {5, 4, "intact"}, {5, 5, "intact"}, {4, 4, "intact"}} {
		c.vote(c.accuse(9, 0, c.claim(batch.Lost, i)), 1, tc.confirm, tc.refute)
		c.settle()
		c.expect(i, tc.want, fmt.Sprint(tc))
		if i > 0 && c.standing(i-1) == "suspect" {
			t.Errorf("claim %d is open for a third epoch", i-1)
		}
	}
}
