package route

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// rates are holders that send so many bytes a second, by their addresses.
type rates map[string]uint64

func (r rates) Read(ctx context.Context, w io.Writer, from fetch.Source, _ mesh.ItemID, _, _, length uint64) (sent uint64, err error) {
	for sent < length && err == nil {
		if !wait.For(ctx, content.GroupSize*time.Second/time.Duration(r[from.URL])) {
			return sent, ctx.Err()
		}
		var n int
		n, err = w.Write(make([]byte, min(content.GroupSize, length-sent)))
		sent += uint64(n)
	}
	return sent, err
}

// onZeros is a job at provider 0, on an item of zeros that provider 1 holds too.
type onZeros struct {
	view      audit.View
	rec       *job.Record
	providers []catalog.Provider
}

func newOnZeros(t *testing.T) onZeros {
	const size = 12 << 20
	item, providers := catalog.Item{ID: content.ID(make([]byte, size)), Size: size, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}, catalogtest.Providers(2)
	m := catalogtest.New(t, 4, providers, []catalog.Item{item})
	return onZeros{audit.View{Catalog: m.Version, Charter: m.Genesis.Charter}, &job.Record{Job: job.Job{Input: item.ID, InputSize: size}}, providers}
}

// fetch has the job's provider and the other send at the given rates.
func (z onZeros) fetch(ctx context.Context, inputs *cache.Cache, own, other uint64, order rerun.Fetch) error {
	order.Holders, order.Turn = true, 90*time.Second
	return fetchInput(ctx, inputs, nil, rates{z.providers[0].URL: own, z.providers[1].URL: other}, z.view, z.rec, &order).Err
}

func cacheOf(t *testing.T, bytes uint64) *cache.Cache {
	return cache.Open(t.TempDir(), func() uint64 { return bytes })
}

const slow, fast = 100 << 10, 10 << 20

func TestASlowHolderDelaysAnInputOnlyIfAllAreSlowAndTheNextFetchResumes(t *testing.T) {
	z := newOnZeros(t)
	for _, c := range []struct{ own, other uint64 }{{fast, slow}, {slow, fast}, {slow / 2, slow / 2}} {
		bubble.Test(t, func(t *testing.T) {
			inputs := cacheOf(t, 1<<30)
			err := z.fetch(t.Context(), inputs, c.own, c.other, rerun.Fetch{})
			if allSlow := c.own == c.other; (err != nil) != allSlow || errors.Is(err, rerun.ErrIncomplete) != allSlow {
				t.Errorf("%+v: %v", c, err)
			}
			for range 2 {
				err = z.fetch(t.Context(), inputs, c.own, c.other, rerun.Fetch{})
			}
			if err != nil {
				t.Errorf("%+v, after two more turns: %v", c, err)
			}
		})
	}
}

func TestAProbeEndsAtItsFirstBytes(t *testing.T) {
	z := newOnZeros(t)
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		err := z.fetch(t.Context(), cacheOf(t, 1<<30), slow, slow, rerun.Fetch{Probe: true})
		if took := time.Since(began); !errors.Is(err, rerun.ErrIncomplete) || took > time.Second/2 {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestAFullDiskIsNotHeldAgainstTheHolders(t *testing.T) {
	z := newOnZeros(t)
	bubble.Test(t, func(t *testing.T) {
		if err := z.fetch(t.Context(), cacheOf(t, 1<<20), fast, fast, rerun.Fetch{}); !errors.Is(err, rerun.ErrOwnTrouble) {
			t.Error(err)
		}
	})
}
