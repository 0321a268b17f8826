package agenda

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/score"
)

// The tests have 10 auditors, so f is 3, and 8 providers with one run each.
const (
	testAuditors  = 10
	testProviders = 8
)

// court makes an epoch's batches, and settles them.
type court struct {
	*catalogtest.Mesh
	t       *testing.T
	items   []catalog.Item // item i is with provider i%testProviders
	epoch   mesh.Epoch
	state   *docket.State
	batches []*batch.Batch
}

func newCourt(t *testing.T) *court {
	m := meshtest.New(testAuditors)
	m.Genesis.Charter.Params.MinRuns, m.Genesis.Charter.Params.Rules = 1, 3
	c := &court{t: t, items: catalogtest.Items(80*testProviders, testProviders, 1), epoch: 1, state: new(docket.State)}
	c.Mesh = catalogtest.Found(t, m, catalogtest.WithJobs(catalogtest.Providers(testProviders)), c.items)
	return c
}

func allOwed(batch.Target) bool { return true }

func (c *court) agenda() *Agenda { return New(c.Genesis.ID(), nil) }

func (c *court) plan() *challenge.Plan {
	plan, err := challenge.NewPlan(c.Version, c.epoch)
	if err != nil {
		c.t.Fatal(err)
	}
	return plan
}

func (c *court) target(i int) batch.Target {
	return batch.Target{Provider: c.items[i].Holders[0].Provider, Item: c.items[i].ID, Length: 1}
}

func (c *court) claim(kind batch.ClaimKind, i int) batch.Claim {
	return docket.ClaimOn(kind, c.target(i))
}

func (c *court) sign(author int, slot mesh.Slot, body batch.Body) *batch.Batch {
	h := batch.Header{Version: batch.V2, Epoch: c.epoch, Slot: slot, Author: mesh.AuditorID(author)}
	c.batches = append(c.batches, batch.Sign(c.Auditors[author], c.Genesis.ID(), h, body))
	return c.batches[len(c.batches)-1]
}

func (c *court) accuse(author int, slot mesh.Slot, claims ...batch.Claim) *batch.Batch {
	return c.sign(author, slot, batch.Body{Evidence: batch.Evidence{Claims: claims}})
}

func (c *court) admit(carrier int, item catalog.Item) *batch.Batch {
	a := batch.Admission{Provider: item.Holders[0].Provider, Epoch: c.epoch, Items: []mesh.ItemID{item.ID}}
	a.Sign(catalogtest.ProviderKey(a.Provider), c.Genesis.ID())
	return c.sign(carrier, 0, batch.Body{Admissions: batch.NewAdmissionList(a)})
}

func (c *court) vote(voter int, slot mesh.Slot, on *batch.Batch, confirm bool) *batch.Batch {
	v := batch.Votes{Origin: on.Origin(), Refuted: batch.AllClaims}
	if confirm {
		v.Confirmed, v.Refuted, v.Tag = batch.AllClaims, 0, batch.NewTag(batch.Seed(c.Auditors[voter], c.Genesis.ID(), c.epoch, slot), on.ID())
	}
	return c.sign(voter, slot, batch.Body{Evidence: batch.Evidence{Votes: batch.NewVoteList([]batch.Votes{v})}})
}

func (c *court) hear(a *Agenda, b *batch.Batch) { a.Hear(c.plan(), c.Genesis.Charter.Roster, b) }

func (c *court) occasion(auditors int, slot mesh.Slot) Occasion {
	return Occasion{Origin: batch.Origin{Epoch: c.epoch, Slot: slot}, Plan: c.plan(), Auditors: auditors, Slots: 10}
}

// due begins a late slot, in which each provider has room for one recheck.
func (c *court) due(a *Agenda) []Case {
	a.BeginSlot(c.epoch)
	return a.Due(c.occasion(testAuditors, 9), Budget{1000, 1000, func(mesh.ProviderID) int { return RecheckReads }})
}

func (c *court) raise(a *Agenda) []batch.Claim {
	return a.Raise(c.occasion(testAuditors, 0), 0, func(mesh.ProviderID) int { return 0 })
}

func (c *court) settle() {
	plan := c.plan()
	found, err := score.Settle(docket.Input{
		Mesh: c.Genesis.ID(), Charter: c.Genesis.Charter, Plan: plan, Drawn: map[uint64]*challenge.Plan{0: plan}, Prev: c.state, Batches: c.batches,
	})
	if err != nil {
		c.t.Fatal(err)
	}
	c.state, c.epoch, c.batches = found.State, c.epoch+1, nil
}
