package docket

import (
	"reflect"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// The tests have 10 auditors, so f is 3, and 8 providers with one run each.
const (
	testAuditors  = 10
	testProviders = 8
)

// Settle is score.Settle. See rules_test.go.
var Settle func(Input) (*Findings, error)

// court collects an epoch's batches and settles them.
type court struct {
	*catalogtest.Mesh
	t       testing.TB
	id      mesh.Hash
	items   []catalog.Item
	epoch   mesh.Epoch
	state   *State
	batches []*batch.Batch
}

func newCourt(t *testing.T) *court { return newCourtOf(t, testAuditors) }

func newCourtOf(t *testing.T, auditors int) *court {
	m := meshtest.New(auditors)
	m.Genesis.Charter.Params.MinRuns, m.Genesis.Charter.Params.Rules = 1, 1
	c := &court{t: t, items: catalogtest.Items(80*testProviders, testProviders, 1), epoch: 1, state: new(State)}
	c.Mesh = catalogtest.Found(t, m, catalogtest.WithJobs(catalogtest.Providers(testProviders)), c.items)
	c.id = c.Genesis.ID()
	return c
}

func (c *court) plan() *challenge.Plan {
	plan, err := challenge.NewPlan(c.Version, c.epoch)
	if err != nil {
		c.t.Fatal(err)
	}
	return plan
}

// claim is about item i, which provider i%testProviders holds.
func (c *court) claim(kind batch.ClaimKind, i int) batch.Claim {
	return batch.Claim{Kind: kind, Provider: c.items[i].Holders[0].Provider, Item: c.items[i].ID, Chunk: 1, Chunks: 2}
}

func (c *court) record(p mesh.ProviderID, arg string) job.Record {
	j := job.Job{Program: job.Program{Client: job.Tag(c.Genesis.Charter.Archive)}, Epoch: c.epoch, Provider: p, Args: []string{arg}}
	rec := job.Sign(catalogtest.ProviderKey(p), c.id, j, job.Digest{})
	if err := rec.Countersign(c.Archive, c.id, c.epoch); err != nil {
		c.t.Fatal(err)
	}
	return rec
}

func (c *court) sign(author int, slot mesh.Slot, body batch.Body) *batch.Batch {
	return batch.Sign(c.Auditors[author], c.id, batch.Header{Epoch: c.epoch, Slot: slot, Author: mesh.AuditorID(author)}, body)
}

func (c *court) add(author int, slot mesh.Slot, e batch.Evidence) *batch.Batch {
	b := c.sign(author, slot, batch.Body{Evidence: e})
	c.batches = append(c.batches, b)
	return b
}

func (c *court) accuse(author int, slot mesh.Slot, claims ...batch.Claim) *batch.Batch {
	return c.add(author, slot, batch.Evidence{Claims: claims})
}

// vote has the first auditors confirm all the claims of a batch, and the next refute them.
func (c *court) vote(on *batch.Batch, slot mesh.Slot, confirmers, refuters int) {
	all := uint32(1<<len(on.Claims) - 1)
	for author := range confirmers + refuters {
		v := batch.Votes{Origin: on.Origin(), Refuted: all}
		if author < confirmers {
			v.Confirmed, v.Refuted, v.Tag = all, 0, batch.NewTag(batch.Seed(c.Auditors[author], c.id, c.epoch, slot), on.ID())
		}
		c.add(author, slot, batch.Evidence{Votes: batch.NewVoteList([]batch.Votes{v})})
	}
}

// input is the epoch so far. Its batches name no version, which stands for the newest.
func (c *court) input() Input {
	plan := c.plan()
	return Input{Mesh: c.id, Charter: c.Genesis.Charter, Plan: plan, InForce: c.Version, Versions: c.Store, Drawn: map[uint64]*challenge.Plan{0: plan}, Prev: c.state, Batches: c.batches}
}

// settle ends the epoch. The state goes on as it would, through a verdict.
func (c *court) settle() *Findings {
	c.t.Helper()
	found, err := Settle(c.input())
	if err != nil {
		c.t.Fatal(err)
	}
	table := verdict.NewTable(verdict.Header{}, found.State.Sections())
	if c.state, err = Load(table); err != nil {
		c.t.Fatal(err)
	}
	if again := verdict.NewTable(verdict.Header{}, c.state.Sections()); !reflect.DeepEqual(again.Sections, table.Sections) {
		c.t.Fatal("the state changed on its way through a verdict")
	}
	c.epoch, c.batches = c.epoch+1, nil
	return found
}

// standing returns "lost", "suspect" or "intact".
func (c *court) standing(i int) string {
	for _, row := range c.state.Placements {
		if row.Item == c.items[i].ID {
			return map[bool]string{true: "lost", false: "suspect"}[row.Lost]
		}
	}
	return "intact"
}

func (c *court) expect(i int, want, when string) {
	c.t.Helper()
	if got := c.standing(i); got != want {
		c.t.Fatalf("%s: item %d is %s, want %s", when, i, got, want)
	}
}
