package complaints

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAFloodFromOneNetworkTakesOnePlaceAndFromManyABoundedNumber(t *testing.T) {
	var b Box
	now := time.Now()
	b.Add(7, netip.MustParseAddr("198.51.100.1"), now)
	for i := range 10_000 {
		b.Add(mesh.ProviderID(100+i), netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), now)
	}
	if got := b.Since(now.Add(-time.Second)); !slices.Equal(got, []mesh.ProviderID{7, 10_099}) || len(b.Since(now)) > 0 {
		t.Errorf("it lists %v", got)
	}
	for i := range 10_000 {
		b.Add(mesh.ProviderID(i), netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), 1}), now)
	}
	if got, err := inspection.DecodeComplaints(inspection.EncodeComplaints(b.Since(time.Time{})...)); len(got) != inspection.MostComplaints || err != nil {
		t.Errorf("it lists %d: %v", len(got), err)
	}
}

func TestOnlyAReportOfOneProviderIsTakenAndListed(t *testing.T) {
	mux := http.NewServeMux()
	read := func(_ http.ResponseWriter, r *http.Request, _ int64) ([]byte, bool) {
		body, err := io.ReadAll(r.Body)
		return body, err == nil
	}
	claimed := netip.MustParseAddr("198.51.100.1")
	new(Box).Routes(mux, read, func(*http.Request) []netip.Addr { return []netip.Addr{netip.MustParseAddr("192.0.2.1"), claimed} })
	call := func(method string, body []byte) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(method, "/"+inspection.ComplaintsPath, bytes.NewReader(body)))
		return w
	}
	call(http.MethodPost, inspection.EncodeComplaints(4))
	claimed = netip.MustParseAddr("203.0.113.1") // which must not get the sender a second place
	if w := call(http.MethodPost, inspection.EncodeComplaints(5)); w.Code != http.StatusNoContent {
		t.Fatal(w.Code)
	}
	for _, bad := range [][]byte{nil, inspection.EncodeComplaints(), inspection.EncodeComplaints(1, 2), make([]byte, 1<<20)} {
		if w := call(http.MethodPost, bad); w.Code != http.StatusBadRequest {
			t.Errorf("%d bytes got %d", len(bad), w.Code)
		}
	}
	if got, err := inspection.DecodeComplaints(call(http.MethodGet, nil).Body.Bytes()); err != nil || !slices.Equal(got, []mesh.ProviderID{5}) {
		t.Errorf("it lists %v: %v", got, err)
	}
}
