package shards

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

const pauseLength = 20 * time.Second

// pause has the holders of some shards pause.
func (w *world) pause(shards []mesh.ItemID, lasts time.Duration) {
	w.pausedUntil = map[mesh.ItemID]time.Time{}
	for _, id := range shards {
		w.pausedUntil[id] = time.Now().Add(lasts)
	}
}

func TestAPausedStripeDelaysOnlyItsOwnReadsAndOnlyUntilThePauseEnds(t *testing.T) {
	const readers = 200
	data, other := stripetest.Bytes(1, 50_000), stripetest.Bytes(2, 50_000)
	paused, sound := stripetest.Pack(t, wide, data), stripetest.Pack(t, wide, other) // each file is in shard 1
	for name, dead := range map[string]func(int) bool{"all are up": func(int) bool { return false }, "a quarter are down": func(i int) bool { return i%4 == 1 }} {
		bubble.Test(t, func(t *testing.T) {
			w, began := newWorld(paused, sound), time.Now()
			for i := range w.homes {
				w.homes[i] = home{latency: 50 * time.Millisecond, refuses: dead(i)}
			}
			w.pause(paused.Shards, pauseLength)
			r := NewReader(w)
			var reads sync.WaitGroup
			for i := range readers {
				reads.Go(func() {
					time.Sleep(time.Duration(i) * 7 * time.Millisecond)
					got, _, err := w.get(t.Context(), r, w.item(data, paused.Layout(0)))
					if took := time.Since(began); !bytes.Equal(got, data) || !dead(1) && took > pauseLength+3*time.Second/2 {
						t.Errorf("%s: a paused read took %v: %v", name, took, err)
					}
				})
			}
			for range 5 {
				time.Sleep(3 * time.Second)
				asked := time.Now()
				if _, _, err := w.get(t.Context(), r, w.item(other, sound.Layout(0))); err != nil || time.Since(asked) > time.Second/2 {
					t.Errorf("%s: another stripe took %v: %v", name, time.Since(asked), err)
				}
			}
			reads.Wait()
			if t.Log(name, time.Since(began), w.requests, float64(w.sent)/float64(readers*len(data))); !dead(1) && w.sent > 2*readers*len(data) {
				t.Errorf("%d reads of %d bytes fetched %d", readers, len(data), w.sent)
			}
			if r.room.spare.used != 0 || r.width.used != 0 {
				t.Error("the reads did not give back all that they took")
			}
		})
	}
}

func TestHoldersThatClaimAPauseCostNoTimeWhileKOthersServe(t *testing.T) {
	for _, size := range []int{50_000, 20 << 20} {
		data := stripetest.Bytes(1, size)
		coded := stripetest.Pack(t, wide, data)
		bubble.Test(t, func(t *testing.T) {
			w, began := newWorld(coded), time.Now()
			w.pause(coded.Shards[:wide.N-wide.K], time.Hour)
			if got, _, err := w.get(t.Context(), NewReader(w), w.item(data, coded.Layout(0))); !bytes.Equal(got, data) || time.Since(began) > time.Second {
				t.Errorf("%d bytes took %v: %v", size, time.Since(began), err)
			}
		})
	}
}

func TestAHolderThatKeepsClaimingShortPausesCostsOnlyOne(t *testing.T) {
	data := stripetest.Bytes(1, 50_000)
	coded := stripetest.Pack(t, wide, data)
	bubble.Test(t, func(t *testing.T) {
		w, began := newWorld(coded), time.Now()
		w.pause(coded.Shards[:wide.N-wide.K], time.Hour)
		w.toldPause = time.Second
		if got, _, err := w.get(t.Context(), NewReader(w), w.item(data, coded.Layout(0))); !bytes.Equal(got, data) || time.Since(began) > 2*time.Second {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
	})
}

func TestHoldersThatClaimAPauseForEverDoNotKeepAReadAlive(t *testing.T) {
	data := stripetest.Bytes(1, 50_000)
	coded := stripetest.Pack(t, small, data)
	bubble.Test(t, func(t *testing.T) {
		w, began := newWorld(coded), time.Now()
		w.pause(coded.Shards, time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if _, _, err := w.get(ctx, NewReader(w), w.item(data, coded.Layout(0))); !errors.Is(err, ErrTooFew) {
			t.Error(err)
		}
		t.Log(time.Since(began))
	})
}

// If the holders served this read, they would serve a borrower's too. See journal/bugs/clients/pause-held-up-other-stripes.md.
//
// Limit (delay): A read of an item or stripe that is being inspected waits until that pause ends, which takes up to 21 s. It may then meet another.
func TestLimitAReadWaitsForAnInspectionsPause(t *testing.T) {
	data := stripetest.Bytes(1, 50_000)
	coded := stripetest.Pack(t, small, data)
	var took time.Duration
	bubble.Test(t, func(t *testing.T) {
		w, began := newWorld(coded), time.Now()
		w.pause(coded.Shards, pauseLength)
		if _, _, err := w.get(t.Context(), NewReader(w), w.item(data, coded.Layout(0))); err != nil {
			t.Error(err)
		}
		took = time.Since(began)
	})
	knownbug.Expect(t, took >= pauseLength, "it took %v", took)
}
