package route

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider"
)

// confirms reports whether an address confirms that items are lost, and that they are served.
func confirms(t *testing.T, url string, items ...catalog.Item) (lost, served bool) {
	n, listed := &Network{Fetch: fetch.Config{Allow: fetch.Loopback}}, &catalog.Provider{URL: url}
	charter := catalogtest.New(t, 4, catalogtest.Providers(1), nil).Genesis.Charter
	return n.ConfirmLost(t.Context(), charter, listed, items) == nil, n.ConfirmServed(t.Context(), charter, listed, items) == nil
}

func serving(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestOnlyAnAnswerAtTheAddressConfirmsALossOrAReturn(t *testing.T) {
	data := []byte("a copy that is held")
	held, gone := catalog.Item{ID: content.ID(data), Size: uint64(len(data))}, catalog.Item{ID: content.ID([]byte("gone")), Size: 4}
	store := must(provider.OpenFolder(t.TempDir()))
	if err := provider.Put(t.Context(), store, held.ID, held.Size, bytes.NewReader(data)); err != nil {
		t.Fatal(err)
	}
	daemon := serving(t, provider.NewServer(provider.Config{Store: store}))
	proxy := serving(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	off := httptest.NewServer(nil)
	off.Close()
	for name, test := range map[string]struct {
		url          string
		items        []catalog.Item
		lost, served bool
	}{
		"a lost copy":            {daemon, []catalog.Item{gone}, true, false},
		"a sound copy":           {daemon, []catalog.Item{held}, false, true},
		"one of each":            {daemon, []catalog.Item{gone, held}, false, false},
		"a machine that is off":  {off.URL, []catalog.Item{held}, false, false},
		"a proxy with no daemon": {proxy, []catalog.Item{held}, false, false},
	} {
		if lost, served := confirms(t, test.url, test.items...); lost != test.lost || served != test.served {
			t.Errorf("%s: confirmed as lost %t, and as served %t", name, lost, served)
		}
	}
}

// Known issue (harm): A daemon of an earlier release that still runs after a move can get intact copies marked lost,
// if a tunnel answers 404 for the new machine while that is down.
// To avoid it: Stop the old daemon, or have the archive list a new key.
func TestKnownBugATunnelsNotFoundConfirmsAForgottenDaemonsAdmission(t *testing.T) {
	if lost, _ := confirms(t, serving(t, http.NotFoundHandler()), catalog.Item{Size: 1}); lost {
		t.Skip("known bug: a tunnel's 404 looks like that of an earlier daemon")
	}
	t.Fatal("a bare 404 confirms nothing: make this a test, and remove the known issue")
}
