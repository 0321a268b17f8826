package shards

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

var (
	small = stripe.Code{K: 4, N: 8}
	wide  = stripe.Code{K: 32, N: 80}
)

const mbit = 1e6 / 8

func TestAnyRangeIsReadFromAnyKShards(t *testing.T) {
	var items [][]byte
	for i, size := range []int{1, 100, 16 << 10, 16<<10 + 1, 70_000, 256 << 10, 1<<20 + 5, 3_000_000, 17 << 20} {
		items = append(items, stripetest.Bytes(uint64(i), size))
	}
	coded := stripetest.Pack(t, small, items...)
	for seed := range uint64(150) {
		bubble.Test(t, func(t *testing.T) {
			random, w := rand.New(rand.NewPCG(seed, 1)), newWorld(coded)
			for rank, i := range random.Perm(small.N) {
				w.homes[i] = home{rate: (1 + 40*random.Float64()) * mbit, latency: time.Duration(random.IntN(300)) * time.Millisecond}
				if rank >= small.K {
					w.homes[i].refuses, w.homes[i].silent = random.IntN(3) == 0, random.IntN(3) == 0
				}
			}
			i := random.IntN(len(items))
			offset := random.IntN(len(items[i])) * random.IntN(2)
			length := len(items[i]) - offset
			length = min(length, 1<<random.IntN(25)+random.IntN(100))
			var got bytes.Buffer
			_, err := NewReader(w).Item(t.Context(), w.item(items[i], coded.Layout(i)), uint64(offset), uint64(length), &got)
			if err != nil || !bytes.Equal(got.Bytes(), items[i][offset:][:length]) {
				t.Fatalf("seed %d: %d bytes at %d of item %d: got %d, and %v", seed, length, offset, i, got.Len(), err)
			}
		})
	}
}

func TestAnItemIsReadAcrossItsStripes(t *testing.T) {
	data := stripetest.Bytes(1, 5<<20+77)
	all, layout := stripetest.Split(t, small, 1<<20, data)
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(all...)
		w.homes[1].refuses = true
		for _, offset := range []int{0, 1<<20 - 9000, 5 << 20} {
			var got bytes.Buffer
			_, err := NewReader(w).Item(t.Context(), w.item(data, layout), uint64(offset), uint64(len(data)-offset), &got)
			if err != nil || !bytes.Equal(got.Bytes(), data[offset:]) {
				t.Errorf("from %d: got %d bytes, and %v", offset, got.Len(), err)
			}
		}
	})
}

// Every shard is damaged somewhere, and each row has exactly k sound cells.
func TestADamagedShardsSoundRowsCount(t *testing.T) {
	data := stripetest.Bytes(1, 6<<20)
	coded := stripetest.Pack(t, small, data)
	for seed := range uint64(30) {
		bubble.Test(t, func(t *testing.T) {
			random, w := rand.New(rand.NewPCG(seed, 2)), newWorld(coded)
			for i := range w.homes {
				w.homes[i] = home{rate: 10 * mbit, latency: 20 * time.Millisecond, damaged: map[uint64]bool{}}
			}
			for row := range uint64(26) {
				for _, i := range random.Perm(small.N)[small.K:] {
					w.homes[i].damaged[row] = true
				}
			}
			got, shares, err := w.get(t.Context(), NewReader(w), w.item(data, coded.Layout(0)))
			if err != nil || !bytes.Equal(got, data) {
				t.Fatalf("seed %d: got %d bytes, and %v", seed, len(got), err)
			}
			for _, s := range shares {
				row := (s.FailedAt - stripe.HeaderSize) / stripe.CellSize
				if fetch.OutcomeOf(s.Err) != mesh.BadData || !w.homes[s.Shard].damaged[row] {
					t.Errorf("seed %d: %s is reported with %v in row %d", seed, s.Name, s.Err, row)
				}
			}
		})
	}
}

// The holders here send whatever they have, as if the catalog listed the IDs of wrong shards.
func TestNoWrongByteIsGivenOut(t *testing.T) {
	data, other := stripetest.Bytes(1, 2<<20), stripetest.Bytes(2, 2<<20)
	failed := 0
	for seed := range uint64(40) {
		coded := stripetest.Pack(t, small, data, other)
		bubble.Test(t, func(t *testing.T) {
			random, w, layout := rand.New(rand.NewPCG(seed, 3)), newWorld(coded), coded.Layout(0)
			w.homes[random.IntN(small.N)].refuses = true
			switch seed % 4 {
			case 0:
				layout = coded.Layout(1)
			case 1:
				layout[0].Offset += 1 + random.Uint64N(100)
			default:
				at := stripe.HeaderSize + random.IntN(9*stripe.CellSize)
				for _, i := range random.Perm(small.N)[:5] {
					coded.Bytes[i][at] ^= 1
				}
			}
			got, _, err := w.get(t.Context(), NewReader(w), w.item(data, layout))
			if !bytes.HasPrefix(data, got) || err == nil && len(got) < len(data) {
				t.Fatalf("seed %d: gave out %d bytes that are not the item's, and %v", seed, len(got), err)
			}
			if err != nil {
				failed++
			}
		})
	}
	if failed < 30 {
		t.Errorf("only %d reads met the wrong bytes", failed)
	}
}

func TestAFalseLayoutDoesNotHideATrueOne(t *testing.T) {
	data := stripetest.Bytes(1, 1<<20)
	coded := stripetest.Pack(t, small, data, stripetest.Bytes(2, 1<<20))
	unlisted := stripe.Layout{{Length: coded.Layout(0).Length()}}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(coded)
		got, _, err := w.get(t.Context(), NewReader(w), w.item(data, coded.Layout(1), unlisted, coded.Layout(0)))
		if err != nil || !bytes.Equal(got, data) {
			t.Errorf("got %d bytes, and %v", len(got), err)
		}
	})
}

func TestTooFewShardsGiveAnErrorAndACorrectPrefix(t *testing.T) {
	data := stripetest.Bytes(1, 2<<20)
	coded := stripetest.Pack(t, small, data)
	for name, c := range map[string]struct {
		fifth  home
		within time.Duration
	}{
		"refused": {home{refuses: true}, time.Second},
		"damaged": {home{damaged: map[uint64]bool{3: true}}, time.Second},
		"silent":  {home{silent: true}, Patience + 3*fetch.DefaultTimeout},
	} {
		bubble.Test(t, func(t *testing.T) {
			w, began := newWorld(coded), time.Now()
			copy(w.homes[1:], []home{{refuses: true}, {refuses: true}, {refuses: true}, {refuses: true}, c.fifth})
			got, _, err := w.get(t.Context(), NewReader(w), w.item(data, coded.Layout(0)))
			if !errors.Is(err, ErrTooFew) || !errors.Is(err, download.ErrUnreadable) || !strings.Contains(err.Error(), "needs 4 of the stripe's 8") {
				t.Errorf("%s: %v", name, err)
			}
			if took := time.Since(began); !bytes.HasPrefix(data, got) || took > c.within {
				t.Errorf("%s: wrote %d bytes in %v", name, len(got), took)
			}
		})
	}
}

func TestADarkStripeIsGivenUpInTime(t *testing.T) {
	data := stripetest.Bytes(1, 8<<20)
	coded := stripetest.Pack(t, wide, data)
	bubble.Test(t, func(t *testing.T) {
		w, began := newWorld(coded), time.Now()
		for i := range w.homes {
			w.homes[i] = home{latency: 50 * time.Millisecond, silent: i%4 > 0}
		}
		_, _, err := w.get(t.Context(), NewReader(w), w.item(data, coded.Layout(0)))
		if took := time.Since(began); !errors.Is(err, ErrTooFew) || took > 2*Patience {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestATinyItemTakesOneRead(t *testing.T) {
	var items [][]byte
	for i := range 100 {
		items = append(items, stripetest.Bytes(uint64(i), 3000))
	}
	coded := stripetest.Pack(t, wide, items...)
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(coded)
		for i := range w.homes {
			w.homes[i] = home{rate: 2 * mbit, latency: 400 * time.Millisecond}
		}
		r := NewReader(w)
		readAll := func() time.Duration {
			began := time.Now()
			for i, data := range items {
				if got, _, err := w.get(t.Context(), r, w.item(data, coded.Layout(i))); err != nil || !bytes.Equal(got, data) {
					t.Fatalf("item %d: %v", i, err)
				}
			}
			return time.Since(began)
		}
		usual := readAll()
		if w.requests != len(items) || w.sent != 3000*len(items) {
			t.Errorf("%d items took %d requests and %d bytes", len(items), w.requests, w.sent)
		}
		w.homes[1].silent = true // it has a fifth of them
		if took := readAll(); took > usual+3*time.Second {
			t.Errorf("with one holder silent they took %v, and with none %v", took, usual)
		}
	})
}

func TestAPauseOfAllHoldersIsWaitedOut(t *testing.T) {
	data := stripetest.Bytes(1, 2<<20)
	coded := stripetest.Pack(t, small, data)
	bubble.Test(t, func(t *testing.T) {
		w, end := newWorld(coded), time.Now().Add(15*time.Second)
		for i := range w.homes {
			w.homes[i] = home{latency: 10 * time.Millisecond, busyTil: end}
		}
		got, _, err := w.get(t.Context(), NewReader(w), w.item(data, coded.Layout(0)))
		if late := time.Since(end); err != nil || !bytes.Equal(got, data) || late > 2*time.Second {
			t.Errorf("got %d bytes %v after the pause, and %v", len(got), late, err)
		}
	})
}

func TestANarrowLineIsNotStarvedByManyRequests(t *testing.T) {
	data := stripetest.Bytes(1, 8<<20)
	coded := stripetest.Pack(t, wide, data)
	bubble.Test(t, func(t *testing.T) {
		w, began := newWorld(coded), time.Now()
		w.line = 0.5 * mbit
		got, _, err := w.get(t.Context(), NewReader(w), w.item(data, coded.Layout(0)))
		took, least := time.Since(began).Seconds(), float64(len(data))/w.line
		if err != nil || !bytes.Equal(got, data) || took > 1.6*least {
			t.Errorf("got %d bytes in %.0f s, where the line needs %.0f, and %v", len(got), took, least, err)
		}
	})
}

func TestWholeCopiesAndStripesStandInForEachOther(t *testing.T) {
	data := stripetest.Bytes(1, 2<<20)
	coded := stripetest.Pack(t, small, data)
	bubble.Test(t, func(t *testing.T) {
		w, began := newWorld(coded), time.Now()
		for i := range 5 {
			w.homes[i].damaged = map[uint64]bool{2: true}
		}
		it := w.item(data, coded.Layout(0))
		copies := &world{homes: []home{{damaged: map[uint64]bool{20: true}}}, shards: map[mesh.ItemID][]byte{it.ID: data}}
		both := download.Item{ID: it.ID, Size: it.Size, Holders: []download.Holder{{Source: fetch.Source{URL: "0"}}}, Coded: NewReader(w).Source(it).Ways()}
		var got bytes.Buffer
		shares, err := download.Range(t.Context(), copies, both, 0, it.Size, &got)
		if err != nil || !bytes.Equal(got.Bytes(), data) || len(shares) != 1 || shares[0].Bytes == 0 || time.Since(began) > time.Second {
			t.Errorf("got %d bytes in %v, with the copy's share %+v, and %v", got.Len(), time.Since(began), shares, err)
		}
	})
}

func TestRowsComeFromAnyKShardsAndFailuresAreReported(t *testing.T) {
	coded := stripetest.Pack(t, small, stripetest.Bytes(1, 3<<20))
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(coded)
		w.homes[0].refuses, w.homes[2].refuses = true, true
		s, _ := w.stripe(t.Context(), coded.ID())
		var next uint64
		shares, err := NewReader(w).Rows(t.Context(), s, func(row uint64, cells [][]byte) error {
			present := 0
			for i, cell := range cells {
				if cell != nil && bytes.Equal(cell, coded.Bytes[i][stripe.HeaderSize+row*stripe.CellSize:][:stripe.CellSize]) {
					present++
				}
			}
			if next++; row != next-1 || present != small.K {
				t.Errorf("call %d is for row %d, with %d right cells", next, row, present)
			}
			return nil
		})
		shares = slices.DeleteFunc(shares, func(s Share) bool { return s.Err == nil })
		if err != nil || next != 13 || len(shares) != 2 || shares[0].Shard != 0 || shares[1].ID != coded.Shards[2] {
			t.Errorf("%d rows, the failures %+v, and %v", next, shares, err)
		}
	})
}

type slowWriter struct{ wrote func(n int) }

func (s slowWriter) Write(p []byte) (int, error) {
	time.Sleep(time.Millisecond)
	s.wrote(len(p))
	return len(p), nil
}

func TestReadsStayWithinTheirWindows(t *testing.T) {
	coded := stripetest.Pack(t, small, stripetest.Bytes(1, 24<<20))
	rowSize := int(small.RowSize())
	for reads, most := range map[int]int{1: (mostRows + 1) * rowSize, 20: sharedBytes + 20*(leastRows+1)*rowSize} {
		bubble.Test(t, func(t *testing.T) {
			w, written, ahead := newWorld(coded), 0, 0
			s, _ := w.stripe(t.Context(), coded.ID())
			out := slowWriter{func(n int) {
				w.mu.Lock()
				defer w.mu.Unlock()
				written, ahead = written+n, max(ahead, w.sent-written)
			}}
			r := NewReader(w)
			var group errgroup.Group
			for range reads {
				group.Go(func() error { _, err := r.Data(t.Context(), s, 0, s.Length, out); return err })
			}
			if err := group.Wait(); err != nil || written != reads*int(s.Length) || ahead > most {
				t.Errorf("%d reads wrote %d bytes, at times %d behind the holders, and %v", reads, written, ahead, err)
			}
			if r.room.bytes.Load() != 0 || r.room.longReads.Load() != 0 || r.width.used != 0 {
				t.Errorf("%d reads did not give back all that they took", reads)
			}
		})
	}
}

// Uplinks are 2 to 20 Mbit/s, and 18% of the holders are away, with nothing to say which.
func TestALargeItemComesQuicklyFromHomeUplinks(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads gigabytes")
	}
	data := stripetest.Bytes(1, 160e6)
	coded := stripetest.Pack(t, wide, data)
	var times []time.Duration
	var most float64
	for seed := range uint64(15) {
		bubble.Test(t, func(t *testing.T) {
			random, w, began := rand.New(rand.NewPCG(seed, 4)), newWorld(coded), time.Now()
			w.line = 500 * mbit
			for i := range w.homes {
				w.homes[i] = home{rate: 2 * mbit * math.Pow(10, random.Float64()), latency: time.Duration(30+random.IntN(170)) * time.Millisecond, silent: random.Float64() < 0.18}
			}
			it := w.item(data, coded.Layout(0))
			if _, err := NewReader(w).Item(t.Context(), it, 0, it.Size, io.Discard); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			times, most = append(times, time.Since(began)), max(most, float64(w.sent)/float64(len(data)))
		})
	}
	slices.Sort(times)
	median, worst := times[len(times)/2], times[len(times)-1]
	if t.Logf("median %v, worst %v, at most %.2f times the bytes", median, worst, most); median > 6*time.Second || worst > 15*time.Second || most > 1.3 {
		t.Fail()
	}
}
