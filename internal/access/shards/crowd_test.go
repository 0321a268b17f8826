package shards

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestManyReadsOnANarrowLineAllEndAndFetchLittleMore(t *testing.T) {
	for _, c := range []struct {
		code  stripe.Code
		files int
		size  int
		line  float64
	}{{stripe.Code{K: 8, N: 12}, 100, 30_000, mbit}, {stripe.Code{K: 8, N: 12}, 50, 100_000, mbit}, {wide, 50, 100_000, 4 * mbit}, {wide, 50, 100_000, mbit / 4}} {
		var items [][]byte
		for i := range c.files {
			items = append(items, stripetest.Bytes(uint64(i), c.size))
		}
		coded := stripetest.Pack(t, c.code, items...)
		bubble.Test(t, func(t *testing.T) {
			w, began := newWorld(coded), time.Now()
			w.line = c.line
			r := NewReader(w)
			var reads errgroup.Group
			reads.SetLimit(64)
			for i, data := range items {
				reads.Go(func() error {
					got, _, err := w.get(t.Context(), r, w.item(data, coded.Layout(i)))
					if err == nil && !bytes.Equal(got, data) {
						err = errors.New("wrong bytes")
					}
					return err
				})
			}
			err, all := reads.Wait(), float64(c.files*c.size)
			took, least := time.Since(began).Seconds(), all/c.line
			if t.Logf("%+v: %.2f times the bytes, in %.0f s of %.0f", c, float64(w.sent)/all, took, least); err != nil || float64(w.sent) > 1.5*all || took > 1.5*least+15 {
				t.Errorf("that is too much, or it failed: %v", err)
			}
		})
	}
}

func TestHoldersThatFallSilentWithinEachCellDoNotKeepAReadAlive(t *testing.T) {
	data := stripetest.Bytes(1, 3<<20)
	coded := stripetest.Pack(t, stripe.Code{K: 4, N: 12}, data)
	for seed := range uint64(10) {
		bubble.Test(t, func(t *testing.T) {
			random, w := rand.New(rand.NewPCG(seed, 5)), newWorld(coded)
			for i := range 9 {
				w.homes[i] = home{rate: 10_000 + 20_000*random.Float64(), stallsAfter: 40_000}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*Patience)
			defer cancel()
			began := time.Now()
			_, _, err := w.get(ctx, NewReader(w), w.item(data, coded.Layout(0)))
			if t.Log(time.Since(began)); !errors.Is(err, ErrTooFew) || ctx.Err() != nil {
				t.Errorf("seed %d: after %v: %v", seed, time.Since(began), err)
			}
		})
	}
}

// Each read wants one cell, whose holder is away, and then its caller stops reading.
func TestStalledReadsHoldOnlyTheCellsThatTheyWant(t *testing.T) {
	const reads = 200
	coded := stripetest.Pack(t, wide, stripetest.Bytes(1, 4<<20))
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(coded)
		for i := range w.homes {
			w.homes[i] = home{latency: 50 * time.Millisecond, refuses: i == 0, silent: i%4 == 1}
		}
		r, s := NewReader(w), must(w.stripe(t.Context(), coded.ID()))
		payloads := make([]*payloadReader, reads)
		var started sync.WaitGroup
		for i := range payloads {
			payloads[i] = must(r.openPayload(t.Context(), s, 0, stripe.CellSize, order{patience: Patience}))
			started.Go(func() { must(payloads[i].Read(make([]byte, 1))) })
		}
		most := 0
		for range 1000 {
			time.Sleep(20 * time.Millisecond)
			most = max(most, cellsHeld(payloads))
		}
		started.Wait()
		if atRest := cellsHeld(payloads); atRest != reads || most*stripe.CellSize > spareBytes+(reads+wide.K)*stripe.CellSize {
			t.Errorf("%d reads hold %d cells, and held %d", reads, atRest, most)
		}
		for _, p := range payloads {
			p.close()
		}
		if r.room.spare.used != 0 || r.width.used != 0 || r.width.sending != 0 || r.width.probes+len(r.width.byStripe) != 0 || len(r.width.waiting)+len(r.room.spare.waiting) > 0 {
			t.Error("the reads did not give back all that they took")
		}
	})
}

func cellsHeld(payloads []*payloadReader) (cells int) {
	synctest.Wait()
	for _, p := range payloads {
		p.mu.Lock()
		for _, b := range append([]*block{p.taken}, p.plan.blocks...) {
			for i := 0; b != nil && i < len(b.cells); i++ {
				cells += min(cap(b.cells[i]), 1)
			}
		}
		p.mu.Unlock()
	}
	return cells
}

func TestReadsOfADarkStripeHoldUpNoOther(t *testing.T) {
	data := stripetest.Bytes(1, 100_000)
	coded := stripetest.Pack(t, wide, data)
	bubble.Test(t, func(t *testing.T) {
		w, dark := newWorld(coded), newWorld(coded)
		for i := range dark.homes {
			dark.homes[i].silent = true
		}
		r := NewReader(w)
		forgetful := r.Through(dark)
		forgetful.memory = newMemory() // since the two worlds' holders have the same addresses
		var reads sync.WaitGroup
		for range 10 {
			reads.Go(func() {
				if _, _, err := dark.get(t.Context(), forgetful, dark.item(data, coded.Layout(0))); !errors.Is(err, ErrTooFew) {
					t.Error(err)
				}
			})
		}
		for range 20 {
			time.Sleep(time.Second)
			began := time.Now()
			if _, _, err := w.get(t.Context(), r, w.item(data, coded.Layout(0))); err != nil || time.Since(began) > 2*Patience/5 {
				t.Errorf("a sound stripe took %v: %v", time.Since(began), err)
			}
		}
		reads.Wait()
	})
}

// besideASlowStripe returns how long a small file takes at worst, whose data shards have such holders. The reader's line is fast.
// So many other reads wait for the slow holders of another stripe, which looks like a full line.
func besideASlowStripe(t *testing.T, others int, holder home) (longest time.Duration) {
	slowData, data := stripetest.Bytes(1, 3<<20), stripetest.Bytes(2, 50_000)
	slowCoded, coded := stripetest.Pack(t, small, slowData), stripetest.Pack(t, small, data)
	bubble.Test(t, func(t *testing.T) {
		w, slow := newWorld(coded), newWorld(slowCoded)
		for i := range small.K {
			w.homes[i] = holder
		}
		slow.line = 4 * mbit // which stands for its holders' uplinks
		r := NewReader(w)
		forgetful := r.Through(slow)
		forgetful.memory = newMemory()
		ctx, cancel := context.WithCancel(t.Context())
		var reads sync.WaitGroup
		for range others {
			reads.Go(func() { _, _, _ = slow.get(ctx, forgetful, slow.item(slowData, slowCoded.Layout(0))) })
		}
		for range 5 {
			time.Sleep(20 * time.Second)
			began := time.Now()
			if _, _, err := w.get(t.Context(), r, w.item(data, coded.Layout(0))); err != nil {
				t.Error(err)
			}
			longest = max(longest, time.Since(began))
		}
		cancel()
		reads.Wait()
		if r.width.overtakes.all.used != 0 || r.room.spare.used != 0 {
			t.Error("the reads did not give back all that they took")
		}
	})
	return longest
}

func TestReadsOfASlowStripeHoldUpNoOther(t *testing.T) {
	if took := besideASlowStripe(t, 60, home{}); took > time.Second {
		t.Errorf("a sound stripe took %v", took)
	}
}

func TestASlowHolderIsRacedBesideASlowStripe(t *testing.T) {
	slow := home{rate: 5000}
	if alone, beside := besideASlowStripe(t, 0, slow), besideASlowStripe(t, 60, slow); beside > 2*alone {
		t.Errorf("it takes %v, and %v with no other readers", beside, alone)
	}
}

// wayward is a world whose reads give too much, too little, or the same bytes twice. A fetch.Fetcher does none of that.
type wayward struct {
	*world
	mu     sync.Mutex
	random *rand.Rand
}

func (w *wayward) Read(ctx context.Context, to io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (uint64, error) {
	w.mu.Lock()
	way, part := w.random.IntN(12), w.random.Uint64N(length)
	w.mu.Unlock()
	switch way {
	case 0:
		length = min(length+part+1, size-offset)
	case 1:
		length = part
	case 2:
		if _, err := w.world.Read(ctx, to, from, id, size, offset, part); err != nil {
			return 0, err
		}
	}
	return w.world.Read(ctx, to, from, id, size, offset, length)
}

func FuzzNoReaderCrashesOrGivesAWrongByte(f *testing.F) {
	data := stripetest.Bytes(1, 1<<20)
	coded := stripetest.Pack(f, small, data)
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		bubble.Test(t, func(t *testing.T) {
			w := &wayward{world: newWorld(coded), random: rand.New(rand.NewPCG(seed, 6))}
			for i := range w.homes {
				w.homes[i].latency = time.Duration(w.random.IntN(3000)) * time.Millisecond
			}
			offset := w.random.IntN(len(data))
			want := data[offset:][:min(1<<w.random.IntN(20), len(data)-offset)]
			var got bytes.Buffer
			_, err := NewReader(w).Item(t.Context(), w.item(data, coded.Layout(0)), uint64(offset), uint64(len(want)), &got)
			if !bytes.HasPrefix(want, got.Bytes()) || err == nil && got.Len() < len(want) {
				t.Errorf("it gave %d bytes that are not the item's, and %v", got.Len(), err)
			}
		})
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Each waiting read reviews its plan forty times a second, and a gateway may have a thousand.
func TestAReadThatOnlyWaitsDoesNotRankItsHolders(t *testing.T) {
	coded := stripetest.Pack(t, wide, stripetest.Bytes(1, 4<<20))
	s, now := must(newWorld(coded).stripe(t.Context(), coded.ID())), time.Now()
	for name, c := range map[string]struct {
		width  int
		length uint64
	}{"for its own data shard": {firstWidth, 1000}, "for its turn": {0, wide.RowSize()}} {
		r := NewReader(nil)
		r.width.used = r.width.most - c.width
		p := newPlan(s, order{end: c.length}, r, make(chan struct{}, 1), now)
		p.take(now)
		p.assign(now, true)
		if allocations := testing.AllocsPerRun(10, func() { p.assign(now, true) }); allocations > 0 {
			t.Errorf("a read that waits %s allocates %v times in each review", name, allocations)
		}
	}
}
