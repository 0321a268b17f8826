package score

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// An event is what one epoch says about provider 0's first copy. Claims are confirmed by all.
type event int

const (
	nothingSaid event = iota
	admitted
	refused // claimed lost, with bad data
	silent  // claimed lost, with no answer
	withdrawn
	sampled // claimed restored
	events
)

// say closes an epoch in which every challenge passes, and something is said about a copy.
func (c *chain) say(what event, copied catalog.Item) []verdict.ProviderRow {
	target := batch.Target{Item: copied.ID, Size: copied.Size}.Around(0, 1)
	var filed, all []*batch.Batch
	for _, b := range c.audit(1, always, everyone...) { // The first makes the claim.
		h, body := b.Header, b.Body
		h.Version = batch.V2
		first := b.Slot == 0 && b.Author == 0
		switch {
		case first && (what == admitted || what == withdrawn):
			a := batch.Admission{Epoch: h.Epoch, Catalog: map[event]uint64{withdrawn: batch.Withdrawal}[what], Items: []mesh.ItemID{copied.ID}}
			a.Sign(catalogtest.ProviderKey(0), c.last.Mesh)
			body.Admissions = batch.NewAdmissionList(a)
		case first && (what == refused || what == silent):
			body.Claims = []batch.Claim{docket.ClaimOn(batch.Lost, target)}
		case first && what == sampled:
			body.Claims = []batch.Claim{docket.ClaimOn(batch.Restored, target)}
		case b.Slot == 1:
			body.Votes = votesOn(filed, b.Seed(), true, what == silent)
		}
		all = append(all, batch.Sign(c.Auditors[h.Author], c.last.Mesh, h, body))
		if len(body.Claims) > 0 {
			filed = all[len(all)-1:]
		}
	}
	return c.finish(c.confirmedBy(all, 1, 2))
}

// newCopyChain has one run for each provider. It returns provider 0's first copy, which has the given size.
func newCopyChain(t *testing.T, size uint64) (*chain, catalog.Item) {
	items, founders := catalogtest.Items(8, 2, 1), meshtest.New(7)
	founders.Genesis.Charter.Params.MinRuns, founders.Genesis.Charter.Params.Rules = 1, lastAdmitting
	first := slices.IndexFunc(items, func(it catalog.Item) bool { return it.Holders[0].Provider == 0 })
	items[first].Size = size
	m := catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(2)), items)
	return &chain{Mesh: m, tb: t, items: items, last: verdict.Origin(m.Genesis)}, items[first]
}

// After a loss is proved, two things must happen before the copy is paid for. Somebody reads it
// whole: its daemon, which then withdraws, or the voters if it is small. And voters sample it.
func TestALostCopyIsPaidOnlyAfterAWholeReadAndTheAuditorsOwnReads(t *testing.T) {
	restorations := 0
	for seed := range uint64(12) {
		size := []uint64{content.GroupSize, content.GroupSize + 1, 200 << 20}[seed%3]
		c, copied := newCopyChain(t, size)
		r, all := rand.New(rand.NewPCG(seed, 13)), c.say(nothingSaid, copied)[0].PassingBytes
		needsWholeRead, needsSample := false, false
		var history []event
		for range 40 {
			what := []event{event(r.IntN(int(events))), nothingSaid, withdrawn, sampled}[r.IntN(4)]
			switch history = append(history, what); {
			case what == admitted || what == refused:
				needsWholeRead, needsSample = true, true
			case what == silent:
				needsSample = true
			case what == withdrawn:
				needsWholeRead = false
			case what == sampled && needsSample && (!needsWholeRead || size <= content.GroupSize):
				needsWholeRead, needsSample = false, false
				restorations++
			}
			row := c.say(what, copied)[0]
			if paid := row.PassingBytes == all; paid == needsSample || (row.Lost > 0) != needsWholeRead {
				t.Fatalf("seed %d: after %v, a copy of %d bytes leaves the row %+v", seed, history, size, row)
			}
		}
	}
	if restorations < 20 {
		t.Errorf("only %d copies were restored, so the test proves little", restorations)
	}
}

func TestAWithdrawalLetsACopyPassOnlyIfNoAuditorConfirmedItsLoss(t *testing.T) {
	for loss, passes := range map[event]bool{admitted: true, refused: false} {
		c, copied := newCopyChain(t, 200<<20)
		c.say(loss, copied)
		c.say(withdrawn, copied)
		row := must(docket.Load(c.last)).Loss(0, copied.ID)
		if passes != (row == nil) || row != nil && (!row.Unavailable || row.Since != 1) {
			t.Errorf("after event %d and a withdrawal, the copy has the row %+v", loss, row)
		}
	}
}

func TestAReleaseEndsACopysTrial(t *testing.T) {
	c, copied := newCopyChain(t, 200<<20)
	c.say(admitted, copied)
	c.say(withdrawn, copied)
	onTrial := c.last.Section(verdict.TrialsSection).Len()
	c.Change(t, catalog.Draft{Drop: []mesh.ItemID{copied.ID}})
	c.say(nothingSaid, copied)
	if left := c.last.Section(verdict.TrialsSection).Len(); onTrial != 1 || left != 0 {
		t.Errorf("%d copies were on trial, and %d are left", onTrial, left)
	}
}
