package route

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// inStripe is a job at provider 4, on an item whose shards providers 0 to 3 hold. It is a download.Reader.
type inStripe struct {
	view   audit.View
	rec    *job.Record
	served map[mesh.ItemID][]byte
	shards []mesh.ItemID
	sent   atomic.Uint64
}

func newInStripe(t *testing.T) *inStripe {
	data := stripetest.Bytes(1, 3<<20)
	coded, id := stripetest.Pack(t, stripe.Code{K: 2, N: 4}, data), content.ID(data)
	s := &inStripe{rec: &job.Record{Job: job.Job{Provider: 4, Input: id, InputSize: uint64(len(data))}}, served: map[mesh.ItemID][]byte{}, shards: coded.Shards}
	items := []catalog.Item{{ID: id, Size: uint64(len(data))}}
	for i, shard := range coded.Shards {
		s.served[shard] = coded.Bytes[i]
		items = append(items, catalog.Item{ID: shard, Size: coded.ShardSize(), Holders: []catalog.Holder{{Provider: mesh.ProviderID(i)}}})
	}
	d := catalog.Draft{Items: catalog.Sorted(items...)}
	stripe.Put(&d, coded.Stripe)
	stripe.PutLayout(&d, id, coded.Layout(0))
	m := catalogtest.New(t, 4, catalogtest.Providers(5), nil)
	s.view = audit.View{Catalog: m.Change(t, d), Charter: m.Genesis.Charter}
	return s
}

func (s *inStripe) Read(_ context.Context, w io.Writer, _ fetch.Source, id mesh.ItemID, _, offset, length uint64) (uint64, error) {
	if id == s.rec.Input {
		return 0, fetch.ErrMissing
	} else if s.served[id] == nil {
		return 0, syscall.ECONNREFUSED
	}
	s.sent.Add(length)
	n, err := w.Write(s.served[id][offset:][:length])
	return uint64(n), err
}

func TestAnInputInAStripeIsFetchedFromAnyKShardsAndIsNeverRefused(t *testing.T) {
	for down, want := range []error{nil, nil, nil, rerun.ErrIncomplete, rerun.ErrIncomplete} {
		s := newInStripe(t)
		for _, shard := range s.shards[:down] {
			delete(s.served, shard)
		}
		bubble.Test(t, func(t *testing.T) {
			out := fetchInput(t.Context(), cacheOf(t, 1<<30), nil, s, s.view, s.rec, &rerun.Fetch{Holders: true, Turn: time.Minute})
			if !errors.Is(out.Err, want) || out.Err == nil && out.Starved {
				t.Errorf("with %d holders down: %+v", down, out)
			}
		})
	}
}

func TestAProbeOfAStripeFetchesLittle(t *testing.T) {
	s := newInStripe(t)
	bubble.Test(t, func(t *testing.T) {
		out := fetchInput(t.Context(), cacheOf(t, 1<<30), nil, s, s.view, s.rec, &rerun.Fetch{Holders: true, Probe: true, Turn: time.Minute})
		if !errors.Is(out.Err, rerun.ErrIncomplete) || out.Starved || s.sent.Load() > stripe.CellSize {
			t.Errorf("after %d bytes: %+v", s.sent.Load(), out)
		}
	})
}
