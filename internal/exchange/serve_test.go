package exchange

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// largeBatch returns a batch of seat 0 within a tenth of the default limit.
func (tb *table) largeBatch() *batch.Batch {
	r, limit := rand.New(rand.NewPCG(1, 1)), batch.Limit(tb.scope.Charter)
	var results []batch.Result
	for {
		for range 4000 {
			results = append(results, batch.Result{Passes: uint8(r.IntN(8))})
		}
		b := batch.Sign(tb.secrets[0], tb.scope.Mesh, batch.Header{Epoch: 1}, batch.Body{Results: batch.Compress(results)})
		if len(b.Bytes()) > limit*9/10 {
			return b
		}
	}
}

func TestFloodersTogetherGetNoMoreThanTheTotal(t *testing.T) {
	const n, periods = 300, 3
	tb := newTable(t, n, 1)
	b, f := tb.largeBatch(), mesh.Faulty(n)
	for name, c := range map[string]struct {
		want  Want
		total int
	}{
		"by position":    {Want{Batches: make([]uint, maxWanted)}, 16 << 20},
		"for a proposal": {Want{Spares: slices.Repeat([]Version{{ID: b.ID()}}, maxWanted)}, 96 << 20},
	} {
		p := tb.open(0)
		p.Publish(0, b, false)
		p.Drain()
		ask := func(now time.Duration, from int) (bytes int) {
			if err := p.Receive(now, from, &c.want); err != nil {
				t.Fatal(err)
			}
			for _, s := range p.Drain().Send {
				bytes += len(encode(s.Message))
			}
			return bytes
		}
		served, now := 0, time.Duration(0)
		for ; now <= periods*refillTime; now += refillTime / 12 {
			for seat := 1; seat <= f; seat++ {
				served += ask(now, seat) + ask(now, seat)
			}
			// Each gets its share and what has come back of it, and can go one answer into debt.
			share := c.total / n
			limit := f * (share + int(time.Duration(share)*now/refillTime) + len(b.Bytes()))
			if served > limit || now == 0 && served > c.total {
				t.Fatalf("%s: %d flooders got %d bytes in %v; their shares allow %d, and the total is %d", name, f, served, now, limit, c.total)
			}
		}
		if served < periods*f*c.total/n || served > periods*c.total {
			t.Errorf("%s: the flooders got %d bytes in %d periods, of %d in each", name, served, periods, c.total)
		}
		if ask(now, n-1) < len(b.Bytes()) {
			t.Errorf("%s: the flood starved another peer", name)
		}
	}
}

func TestAPeerThatNeverDeliversIsAskedEverMoreRarelyUntilTheSeal(t *testing.T) {
	tb := newTable(t, 4, 1)
	tb.give(1, tb.sign(1, 0, 0))
	tb.drop = func(_, _ int, m Message) bool { return m.Kind() == KindBatch }
	progress := tb.pools[1].Progress()
	tb.pools[0].HearProgress(0, 1, &progress)
	if tb.run(time.Minute); tb.sent[KindWant] > 8 {
		t.Fatalf("%d requests in a minute", tb.sent[KindWant])
	}
	tb.drop = nil
	tb.pools[0].Seal(tb.now, mesh.CatalogRef{})
	if tb.run(Patience); tb.pools[0].Batch(1, 0) == nil {
		t.Fatal("it was not asked again at the seal")
	}
}

func TestReconnectingDoesNotClearARecordForEver(t *testing.T) {
	tb := newTable(t, 4, 1)
	tb.give(1, tb.sign(1, 0, 0))
	tb.drop = func(_, _ int, m Message) bool { return m.Kind() == KindBatch }
	p, progress := tb.pools[0], tb.pools[1].Progress()
	p.HearProgress(0, 1, &progress)
	for range 60 {
		tb.run(time.Second)
		p.SetConnected(1, false)
		p.SetConnected(1, true)
	}
	if tb.run(workGap); tb.sent[KindWant] > 8+2*maxPardons || p.Syncing() {
		t.Fatalf("%d requests in a minute; the seal waits for the peer: %v", tb.sent[KindWant], p.Syncing())
	}
}

func TestLiarsThatHangUpInTimeDelayABatchNoMoreThanSilentOnes(t *testing.T) {
	const n, f = 100, 33
	tb := newTable(t, n, 1)
	tb.give(f, tb.sign(0, 0, 0))
	tb.drop = func(_, to int, _ Message) bool { return to < f }
	p, progress := tb.pools[n-1], tb.pools[f].Progress()
	for seat := range f + 1 {
		p.HearProgress(0, seat, &progress)
	}
	for attempts := 0; p.Batch(0, 0) == nil; attempts++ {
		if attempts == 10 {
			t.Fatalf("no batch after %v", tb.now)
		}
		tb.run(Patience * 9 / 10)
		for _, liar := range slices.Clone(p.requests[0].asked) {
			p.SetConnected(liar, false)
			p.SetConnected(liar, true)
		}
	}
}

func TestAReplacedSealLeavesNoListingBehind(t *testing.T) {
	tb := newTable(t, 4, 1)
	p, first := tb.pools[0], SeatInventory(4, func(seat int) bool { return seat == 0 })
	for version := range byte(1 + maxReissues) {
		ids := []mesh.Hash{{1, version}, {}, {}, {}}
		seal := tb.seal(1, ids)
		tb.deliver(1, Send{0, &Sealed{seal, first}})
		tb.deliver(1, Send{0, &Listing{seal.Digest, first, []Version{{0, ids[0]}}}})
		if len(p.listings) != 1 || p.listings[seal.Digest] == nil {
			t.Fatalf("%d listings are held for one seat", len(p.listings))
		}
	}
}

func TestARationGrowsWithRequestsAndNotWithTime(t *testing.T) {
	p, r := newTable(t, 4, 1).pools[0], &ration{}
	for _, step := range []struct {
		at   time.Duration
		want int
	}{{0, 3}, {rationGap - 1, 3}, {rationGap, 12}, {time.Hour, 39}} {
		for p.now = step.at; p.allows(r); {
			r.asked++
		}
		if r.asked != step.want {
			t.Fatalf("%d requests by %v, want %d", r.asked, step.at, step.want)
		}
	}
}
