package download

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const mb = 1 << 20

var data = func() []byte {
	b := make([]byte, 48*mb)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// A server serves data at a rate, in bytes a second, or is silent if that is 0.
type server struct {
	tier    Tier
	rate    int
	delay   time.Duration
	damaged []uint64 // numbers of groups
	busy    int      // how many requests it refuses first
	ignored int64    // how many it then leaves unanswered
	asked   atomic.Int64
	sent    atomic.Uint64
}

type servers []*server

func (all servers) Read(ctx context.Context, w io.Writer, from fetch.Source, _ mesh.ItemID, _, offset, length uint64) (n uint64, err error) {
	index, _ := strconv.Atoi(from.URL)
	s := all[index]
	sleep := func(d time.Duration) error {
		select {
		case <-time.After(d):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if s.busy > 0 {
		s.busy--
		return 0, errors.New("busy")
	}
	if s.asked.Add(1) <= s.ignored || s.rate == 0 {
		return 0, errors.Join(sleep(fetch.DefaultTimeout), os.ErrDeadlineExceeded)
	}
	for err = sleep(s.delay); n < length && err == nil; {
		at := offset + n
		size := min(length-n, content.GroupSize-at%content.GroupSize)
		if slices.Contains(s.damaged, at/content.GroupSize) {
			return n, content.ErrMismatch
		}
		if err = sleep(time.Duration(size) * time.Second / time.Duration(s.rate)); err == nil {
			_, err = w.Write(data[at : at+size])
			n += size
			s.sent.Add(size)
		}
	}
	return n, err
}

func (all servers) item(size uint64) Item {
	it := Item{Size: size}
	for i, s := range all {
		it.Holders = append(it.Holders, Holder{fetch.Source{URL: fmt.Sprint(i)}, fmt.Sprint("p", i), s.tier})
	}
	return it
}

// read runs in virtual time, and checks that what is written is right.
func (all servers) read(t *testing.T, offset, length uint64) (shares []Share, took time.Duration, err error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var got bytes.Buffer
		began := time.Now()
		shares, err = Range(t.Context(), all, all.item(uint64(len(data))), offset, length, &got)
		took = time.Since(began)
		if !bytes.HasPrefix(data[offset:], got.Bytes()) || (uint64(got.Len()) == length) != (err == nil) {
			t.Fatalf("%d wrong bytes for %d at %d, with error %v", got.Len(), length, offset, err)
		}
	})
	return shares, took, err
}

func TestHoldersAddUp(t *testing.T) {
	all := servers{{rate: mb}, {rate: mb}, {rate: mb}}
	shares, took, err := all.read(t, 0, 48*mb)
	if err != nil || took > 18*time.Second || slices.ContainsFunc(shares, func(s Share) bool { return s.Slow }) {
		t.Errorf("48 s of work for one took three %v: %+v, %v", took, shares, err)
	}
	if sent := all[0].sent.Load() + all[1].sent.Load() + all[2].sent.Load(); sent > 52*mb {
		t.Errorf("they sent %d bytes", sent)
	}
}

func TestASlowOrSilentHolderIsLeft(t *testing.T) {
	for _, length := range []uint64{500_000, 48 * mb} {
		for _, rate := range []int{0, 20_000, 250_000} {
			for _, tier := range []Tier{Preferred, Backup} {
				shares, took, err := servers{{rate: rate}, {rate: 160 * mb, tier: tier}}.read(t, 0, length)
				if err != nil || took > 700*time.Millisecond || !shares[0].Slow || shares[1].Slow {
					t.Errorf("%d bytes, at first at %d a second, took %v: %+v, %v", length, rate, took, shares, err)
				}
			}
		}
	}
}

func TestAFastHolderThatLostARaceOrFailedIsAskedAgain(t *testing.T) {
	for name, fast := range map[string]*server{
		"slow to begin": {rate: 100 * mb, delay: 2 * time.Second},
		"busy once":     {rate: 100 * mb, busy: 1},
		"busy thrice":   {rate: 100 * mb, busy: 3},
		"damaged":       {rate: 100 * mb, damaged: []uint64{0}},
	} {
		if shares, took, err := (servers{fast, {rate: 16 << 10}}).read(t, 0, 6*mb); err != nil || took > 20*time.Second {
			t.Errorf("%s: it took %v: %+v, %v", name, took, shares, err)
		}
	}
}

func TestRacingAgainWastesLittle(t *testing.T) {
	all := servers{{rate: 16 << 10}, {rate: 16 << 10}}
	if _, _, err := all.read(t, 0, mb); err != nil || all[0].sent.Load()+all[1].sent.Load() > mb+mb/4 {
		t.Errorf("they sent %d and %d bytes: %v", all[0].sent.Load(), all[1].sent.Load(), err)
	}
}

func TestAPromptSmallReadAsksOneHolder(t *testing.T) {
	if shares, _, err := (servers{{rate: 10 * mb}, {rate: 100 * mb}}).read(t, 5, 100_000); err != nil || len(shares) != 1 {
		t.Errorf("%+v, %v", shares, err)
	}
}

func TestTheLastResortIsAskedOnlyWhenAllOthersHaveFailed(t *testing.T) {
	all := servers{{rate: 100_000}, {rate: 100 * mb, tier: LastResort}}
	if shares, _, err := all.read(t, 0, 3*mb); err != nil || len(shares) != 1 {
		t.Errorf("%+v, %v", shares, err)
	}
	all[0].damaged = []uint64{3}
	if shares, _, err := all.read(t, 0, 3*mb); err != nil || shares[0].FailedAt != 3*content.GroupSize || shares[1].Bytes == 0 {
		t.Errorf("%+v, %v", shares, err)
	}
}

func TestAReadSucceedsExactlyIfSomeHolderHasEachByte(t *testing.T) {
	const groups = 200
	for seed := range uint64(150) {
		r, all := rand.New(rand.NewPCG(seed, 0)), servers{}
		for range 1 + r.IntN(4) {
			s := &server{tier: []Tier{Preferred, Backup, LastResort}[r.IntN(3)], rate: []int{0, 50_000, mb, mb, 50 * mb}[r.IntN(5)], delay: time.Duration(r.IntN(700)) * time.Millisecond}
			for range r.IntN(4) {
				s.damaged = append(s.damaged, 20*r.Uint64N(groups/20))
			}
			all = append(all, s)
		}
		offset, whole := r.Uint64N(mb), true
		for g := offset / content.GroupSize; g < groups; g++ {
			whole = whole && slices.ContainsFunc(all, func(s *server) bool { return s.rate > 0 && !slices.Contains(s.damaged, g) })
		}
		if _, _, err := all.read(t, offset, groups*content.GroupSize-offset); (err == nil) != whole {
			t.Errorf("seed %d: every byte is to be had: %t; got %v", seed, whole, err)
		}
	}
}

func TestResumeFetchesOnlyTheRestUnlessWhatItFindsIsWrong(t *testing.T) {
	want := data[:100_000]
	for _, c := range []struct {
		found []byte
		sent  uint64
	}{{nil, 100_000}, {want[:60_001], 39_999}, {want, 0}, {data[:100_001], 0}, {data[1:60_001], 140_000}} {
		all, path := servers{{rate: 1 << 40}}, filepath.Join(t.TempDir(), "part")
		it := all.item(uint64(len(want)))
		it.ID = content.ID(want)
		file, _ := os.Create(path)
		_, _ = file.Write(c.found)
		_, err := Resume(t.Context(), all, it, file, io.Discard)
		file.Close()
		if got, _ := os.ReadFile(path); err != nil || !bytes.Equal(got, want) || all[0].sent.Load() != c.sent {
			t.Errorf("after %d bytes, %d were sent: %v", len(c.found), all[0].sent.Load(), err)
		}
	}
}
