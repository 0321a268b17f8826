package seen

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAnAddressNeedsMoreAuditorsThanMayLie(t *testing.T) {
	own, other := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("203.0.113.9")
	direct := httptest.NewServer(http.HandlerFunc(Serve))
	defer direct.Close()
	proxied := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("X-Forwarded-For", other.String()+", 10.0.0.1")
		Serve(w, r)
	}))
	defer proxied.Close()
	roster := mesh.Roster{{URL: direct.URL}, {URL: direct.URL}, {URL: direct.URL}, {URL: direct.URL}}
	for sayOther := 1; sayOther <= len(roster); sayOther++ {
		roster[sayOther-1].URL = proxied.URL
		for address, want := range map[netip.Addr]bool{own: sayOther < 3, other: sayOther > 1} {
			if err := Confirm(t.Context(), direct.Client(), roster, address); (err == nil) != want {
				t.Errorf("%d of 4 see %v, and for %v the result is %v", sayOther, other, address, err)
			}
		}
	}
}
