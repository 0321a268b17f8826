package rebuild_test

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAStripeWithNoShardToSpareWaitsForNoHolder(t *testing.T) {
	w, data := newWorld(t, 14), stripetest.Bytes(1, 1000)
	w.StoreStripe(code, 0, data)
	w.away(1, 0, 1, 2, 3, 4)
	w.wantRound(0, 0)
	w.away(1, 5)
	w.wantRound(6, 0)
	w.away(1, 6, 7)
	w.wantReadable(data)
}

func TestShardsThatNobodyAuditsAreReplacedOnceFewOthersAreLeft(t *testing.T) {
	w := newWorld(t, 12)
	w.StoreStripe(code, 0, stripetest.Bytes(1, 1000))
	h := w.verdict()
	w.How.Verdict = func() *health.Health { return h }
	lapse := func(providers ...mesh.ProviderID) {
		for _, p := range providers {
			h.Providers[p] = verdict.ProviderRow{Standing: verdict.Unproven, Unverified: true, Runs: 1, Score: 1}
		}
	}
	lapse(0, 1, 2)
	w.wantRound(0, 0)
	lapse(3)
	h.Thin = true
	w.wantRound(0, 0)
	h.Thin = false
	w.wantRound(4, 0)
}

func TestAReplacedShardFreesItsHomeForARebuild(t *testing.T) {
	w := newWorld(t, 5)
	c := w.StoreStripe(stripe.Code{K: 2, N: 4}, 0, stripetest.Bytes(1, 1000))
	w.lost[health.Placed{Item: c.Shards[0], Provider: 0}] = true
	if err := os.Remove(w.CopyPath(0, c.Shards[0])); err != nil {
		t.Fatal(err)
	}
	w.wantRound(1, 0)
	w.away(100, 1)
	w.audited = w.Store.Head().Seq
	w.wantRound(1, 1)
}

func TestAShardThatNeverFitsTheLimitIsAFailure(t *testing.T) {
	w := newWorld(t, 10)
	c := w.StoreStripe(code, 0, stripetest.Bytes(1, 1000))
	w.away(100, 0, 1)
	w.How.MaxBytes = c.ShardSize() - 1
	if got := w.round(); got.Failed.Count != 1 || got.Deferred > 0 {
		t.Errorf("%+v", got)
	}
}
