package route

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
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

func TestASlowHolderKeepsAnInputFromARerunOnlyIfAllAreSlow(t *testing.T) {
	const slow, fast = 100 << 10, 10 << 20
	item, providers := catalog.Item{ID: mesh.ItemID{1}, Size: 12 << 20, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}, catalogtest.Providers(2)
	m := catalogtest.New(t, 4, providers, []catalog.Item{item})
	view, rec := audit.View{Catalog: m.Version, Charter: m.Genesis.Charter}, &job.Record{Job: job.Job{Input: item.ID, InputSize: item.Size}}
	for _, c := range []struct{ own, other uint64 }{{fast, slow}, {slow, fast}, {slow / 2, slow / 2}} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), rec.Patience(view.Charter.Params))
			defer cancel()
			var lack atomic.Pointer[error]
			err := stream(ctx, rates{providers[0].URL: c.own, providers[1].URL: c.other}, view, rec, io.Discard, &lack)
			if allSlow := c.own == c.other; (err != nil) != allSlow || (lack.Load() == &audit.ErrSlowInput) != allSlow {
				t.Errorf("%+v: %v", c, err)
			}
		})
	}
}
