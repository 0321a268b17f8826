package docket

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// convict closes an epoch that finds some results wrong, and returns for how many epochs it bars the first one's provider.
func (c *court) convict(records ...job.Record) mesh.Epoch {
	for i := range records {
		c.vote(c.accuse(9-i, mesh.Slot(2*i), batch.ClaimOnJob(batch.WrongJob, &records[i])), mesh.Slot(2*i+1), 7, 0)
	}
	caught := c.epoch
	return c.settle().Providers[records[0].Provider].OutUntil - caught
}

func (c *court) serveBar(p mesh.ProviderID) {
	for c.state.Barred(p, c.epoch) {
		c.settle()
	}
}

func newCourtWithShortBars(t *testing.T, rules uint64) *court {
	c := newCourt(t)
	c.Genesis.Charter.Params.Rules, c.Genesis.Charter.Params.CheatEpochs = rules, 1
	return c
}

func TestARepeatedCheatIsBarredForLongerEachTime(t *testing.T) {
	for rules, want := range map[uint64][]mesh.Epoch{6: {1, 1, 1}, 7: {1, 4, 16, 64, 256, 256}} {
		c := newCourtWithShortBars(t, rules)
		var got []mesh.Epoch
		for range want {
			got = append(got, c.convict(c.record(1, "a"), c.record(1, "b")))
			c.serveBar(1)
		}
		if other := c.convict(c.record(2, "a")); !slices.Equal(got, want) || other != 1 {
			t.Errorf("under rules %d the bars last %v, want %v; another provider's first lasts %d", rules, got, want, other)
		}
	}
}

func TestResultsFromBeforeABarDoNotMakeASecondOffence(t *testing.T) {
	c := newCourtWithShortBars(t, 7)
	first, second := c.record(1, "a"), c.record(1, "b")
	c.convict(first)
	c.serveBar(1)
	if bar := c.convict(second); bar != 1 {
		t.Errorf("the second bar lasts %d epochs", bar)
	}
}

func TestABarIsForgottenInTheEnd(t *testing.T) {
	for clean, want := range map[int]mesh.Epoch{364: 4, 365: 1} {
		c := newCourtWithShortBars(t, 7)
		c.convict(c.record(1, "a"))
		c.serveBar(1)
		for range clean {
			c.settle()
		}
		if bar := c.convict(c.record(1, "b")); bar != want {
			t.Errorf("after %d clean epochs the next bar lasts %d, want %d", clean, bar, want)
		}
	}
}

func TestARecordThatIsSignedAnewConvictsOnceAndIsNotPaidAgain(t *testing.T) {
	c := newCourtWithShortBars(t, 7)
	rec := c.record(1, "a")
	c.add(0, 0, batch.Evidence{Jobs: batch.NewJobList(rec)})
	for range 20 {
		c.settle()
	}
	for _, barred := range []bool{true, false} {
		if err := rec.Countersign(c.Archive, c.id, c.epoch); err != nil {
			t.Fatal(err)
		}
		c.add(0, 5, batch.Evidence{Jobs: batch.NewJobList(rec)})
		c.vote(c.accuse(9, 0, batch.ClaimOnJob(batch.WrongJob, &rec)), 1, 7, 0)
		if p := c.settle().Providers[1]; p.OutUntil != 0 != barred || p.Jobs != 0 {
			t.Errorf("verdict %d finds %+v", c.epoch-1, p)
		}
		for range 8 {
			c.settle()
		}
	}
}
