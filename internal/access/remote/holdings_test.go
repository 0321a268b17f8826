package remote

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// The listing takes longer than a server's turn, as that of a million copies does on any line.
func TestALongListingIsFetchedOnceUnlessAPageSkips(t *testing.T) {
	const pages, total = 20, 20 * catalog.ListingPage
	items := catalogtest.Items(total, 1, 1)
	m := catalogtest.New(t, 4, catalogtest.Providers(1), items)
	for _, skips := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			var requests atomic.Int32
			p := poolOf(7, func(r *http.Request) (*http.Response, error) {
				from, _ := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64)
				if r.URL.Query().Has("from") && requests.Add(1) == 1 && skips {
					from++
				}
				page, err := m.Version.ListingFrom(0, from)
				if err != nil {
					return nil, err
				}
				w := httptest.NewRecorder()
				_, _ = w.Write(page)
				return w.Result(), pause(r.Context(), 2*time.Second)
			})
			got, err := p.Holdings(t.Context(), m.Version.Ref(), 0, total)
			if err != nil || len(got) != total || got[0].Item != items[0].ID || !skips && requests.Load() != pages {
				t.Errorf("skipping %v: %d copies in %d requests: %v", skips, len(got), requests.Load(), err)
			}
		})
	}
}
