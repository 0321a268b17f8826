package health

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAnItemWithNoFinishedCopyIsCountedAsHavingNoGoodOne(t *testing.T) {
	h := allPassing(1)
	for _, wanted := range []int{0, 2} {
		for _, holders := range [][]catalog.Holder{nil, {{Due: h.Epoch + 1}}} {
			var counts Counts
			_, counted := counts.Count(h.Judge(Policy{Copies: wanted}), catalog.Item{ID: mesh.ItemID{7}, Size: 100, Holders: holders})
			if !counted || counts.ByGood != [6]int64{1} {
				t.Errorf("with %d copies wanted, an item at %v gives %+v", wanted, holders, counts)
			}
		}
	}
}

func TestALastCopyGetsAnotherOnceVerdictsRuleOutARebootWhateverThePatience(t *testing.T) {
	it := catalog.Item{ID: mesh.ItemID{7}, Size: 100, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
	for _, c := range []struct {
		unavailable mesh.Epoch
		failed      uint32
		missing     int
	}{{unavailable: 5}, {unavailable: 6, missing: 1}, {failed: 6}, {failed: 7, missing: 1}} {
		h := allPassing(2)
		h.Epoch, h.EpochLength = 100, time.Minute
		if c.failed > 0 {
			h.Providers[1].Standing, h.Providers[1].FailedEpochs = verdict.FailedRate, c.failed
		} else {
			h.Unavailable = map[Placed]mesh.Epoch{{it.ID, 1}: h.Epoch + 1 - c.unavailable}
		}
		if got := h.Assess(it, Policy{Copies: 2, Patience: 200}).Missing; got != c.missing {
			t.Errorf("%+v: it lacks %d", c, got)
		}
	}
}
