package route

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// refusals are holders that fail with an error each, by their addresses.
type refusals map[string]error

func (r refusals) Read(_ context.Context, _ io.Writer, from fetch.Source, _ mesh.ItemID, _, _, _ uint64) (uint64, error) {
	return 0, r[from.URL]
}

func TestAnInputIsGoneOnlyIfItsJobsProviderSaysSo(t *testing.T) {
	z := newOnZeros(t)
	for own, gone := range map[error]bool{fetch.ErrMissing: true, content.ErrMismatch: true, content.ErrNoStore: false, io.ErrUnexpectedEOF: false} {
		bubble.Test(t, func(t *testing.T) {
			holders := refusals{z.providers[0].URL: own, z.providers[1].URL: fetch.ErrMissing}
			if out := fetchInput(t.Context(), cacheOf(t, 1<<30), nil, holders, z.view, z.rec, &rerun.Fetch{Holders: true, Turn: time.Minute}); out.Gone != gone {
				t.Errorf("%v gives %+v", own, out)
			}
		})
	}
}
