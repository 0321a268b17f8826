package place

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// refuse makes a provider answer its first uploads with a status.
func refuse(f *archivetest.Fixture, name string, status int, uploads int64) {
	var seen atomic.Int64
	front(f, name, func(w http.ResponseWriter, r *http.Request) bool {
		refused := r.Method == http.MethodPut && seen.Add(1) <= uploads
		if refused {
			w.WriteHeader(status)
		}
		return refused
	})
}

func TestPlaceWaitsForAProviderThatIsBusyForAWhile(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	ids := f.ImportFiles(10)
	refuse(f, "p0", http.StatusServiceUnavailable, 15)
	f.How.Busy = time.Hour
	if got := must(Place(t.Context(), f.Archive, 1, f.How)); got.Failed.Count+got.StruckOut.Count > 0 {
		t.Errorf("%+v", got)
	}
	f.WantCopies(1, ids...)
}

func TestPlaceGivesUpOnAProviderThatStaysBusy(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.ImportFiles(3)
	refuse(f, "p0", http.StatusTooManyRequests, 1<<30)
	f.How.Busy = time.Nanosecond
	if got := must(Place(t.Context(), f.Archive, 1, f.How)); got.Failed.Count != 3 || got.StruckOut.Count != 1 {
		t.Errorf("%+v", got)
	}
}

func TestAProviderThatIsFullIsPassedOverAndStillGetsSmallerItems(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	small := f.Write("small", []byte("small"))
	f.ImportFiles(8)
	front(f, "p0", func(w http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength > 100 {
			w.WriteHeader(http.StatusInsufficientStorage)
		}
		return r.ContentLength > 100
	})
	f.How.Parallel = 1
	if got := must(Place(t.Context(), f.Archive, 1, f.How)); got.Failed.Count != 8 || got.StruckOut.Count > 0 {
		t.Errorf("%+v", got)
	}
	f.WantCopies(1, small)
}

func TestNamesWithOneAddressShareANetwork(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.How.Lookup = func(_ context.Context, host string) ([]netip.Addr, error) {
		if strings.HasPrefix(host, "home") {
			return []netip.Addr{netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("192.0.2.7")}, nil
		}
		return nil, fmt.Errorf("no such host %s", host)
	}
	c := newCopier(f.Archive, f.How)
	c.networks.find(t.Context(), []catalog.Provider{{URL: "http://home1.example:1"}, {URL: "https://HOME2.example./x"}, {URL: "http://192.0.2.200"}, {URL: "http://gone.example"}})
	if got := fmt.Sprint(c.networks.byHost); got != "map[192.0.2.200:192.0.2.0/24 gone.example:gone.example home1.example:192.0.2.0/24 home2.example:192.0.2.0/24]" {
		t.Error(got)
	}
}

func TestAnItemHasAtMostOneCopyAtProvidersThatNeverPassed(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 6)
	ids, h := f.ImportFiles(30), archivetest.NewHealth(0, 0, 0)
	for p := range h.Providers {
		h.Providers[p].Score = 1
	}
	f.How.Random = nil
	must(Place(t.Context(), f.Archive, 3, by(f, h)))
	for _, id := range ids {
		if holders := archive.HolderIDs(f.Item(id)); len(holders) != 3 || holders[1] >= mesh.ProviderID(len(h.Providers)) {
			t.Errorf("an item is at %v", holders)
		}
	}
}
