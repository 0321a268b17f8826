package route

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// confirms reports whether an address confirms that items are lost, and that they are served.
func confirms(t *testing.T, url string, items ...catalog.Item) (lost, served bool) {
	n, listed := &Network{Fetch: fetch.Config{Allow: fetch.Loopback}}, &catalog.Provider{URL: url}
	charter := catalogtest.New(t, 4, catalogtest.Providers(1), nil).Genesis.Charter
	return n.Confirm(t.Context(), charter, listed, new(batch.Admission), items) == nil,
		n.Confirm(t.Context(), charter, listed, &batch.Admission{Catalog: batch.Withdrawal}, items) == nil
}

func serving(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestOnlyAnAnswerAtTheAddressConfirmsALossOrAReturn(t *testing.T) {
	data := []byte("a copy that is held")
	held, gone := catalog.Item{ID: content.ID(data), Size: uint64(len(data))}, catalog.Item{ID: content.ID([]byte("gone")), Size: 4}
	current := provider.NewServer(provider.Config{Store: storage.Lent(func(mesh.ItemID) (content.Item, error) {
		_, item := content.InMemory(data)
		return item, nil
	})})
	daemon := serving(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // of an earlier release
		r.Header.Del(batch.SubjectHeader)
		if strings.HasSuffix(r.URL.Path, held.ID.String()) {
			current.ServeHTTP(w, r)
			return
		}
		w.Header().Set(content.MissingHeader, gone.ID.String())
		http.Error(w, content.MissingText, http.StatusNotFound)
	}))
	proxy := serving(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	off := httptest.NewServer(nil)
	off.Close()
	for name, test := range map[string]struct {
		url          string
		items        []catalog.Item
		lost, served bool
	}{
		"a lost copy":              {daemon, []catalog.Item{gone}, true, false},
		"a sound copy":             {daemon, []catalog.Item{held}, false, true},
		"one of each":              {daemon, []catalog.Item{gone, held}, false, false},
		"a daemon of this release": {serving(t, current), []catalog.Item{gone}, false, false},
		"a machine that is off":    {off.URL, []catalog.Item{held}, false, false},
		"a proxy with no daemon":   {proxy, []catalog.Item{held}, false, false},
	} {
		if lost, served := confirms(t, test.url, test.items...); lost != test.lost || served != test.served {
			t.Errorf("%s: confirmed as lost %t, and as served %t", name, lost, served)
		}
	}
}

// A daemon that still runs after a move may admit losses while the new machine is down.
func TestATunnelsNotFoundConfirmsNoAdmission(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusGone, http.StatusForbidden} {
		tunnel := serving(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		if lost, _ := confirms(t, tunnel, catalog.Item{Size: 1}); lost {
			t.Errorf("status %d without the daemon's header confirms a loss", status)
		}
	}
}

func TestADaemonWhoseDiskIsNotMountedConfirmsNoAdmission(t *testing.T) {
	unmounted := serving(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(content.NoStoreHeader, "1")
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	if lost, _ := confirms(t, unmounted, catalog.Item{Size: 1}); lost {
		t.Error("a missing store confirms a loss")
	}
}

// Daemons of earlier releases send no header, and a proxy may strip it.
func TestADaemonsOwnWordsConfirmItsAdmissionWithoutItsHeader(t *testing.T) {
	for name, c := range map[string]struct {
		status       int
		text, header string
		confirmed    bool
	}{
		"missing":            {http.StatusNotFound, "no such item", "", true},
		"damaged":            {http.StatusGone, "the stored item is damaged", "", true},
		"a longer page":      {http.StatusNotFound, "no such item\nor tunnel", "", false},
		"another status":     {http.StatusServiceUnavailable, "no such item", "", false},
		"about another item": {http.StatusNotFound, "no such item", content.ID(nil).String(), false},
	} {
		address := serving(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if c.header != "" {
				w.Header().Set(content.MissingHeader, c.header)
			}
			http.Error(w, c.text, c.status)
		}))
		if lost, served := confirms(t, address, catalog.Item{Size: 1}); lost != c.confirmed || served {
			t.Errorf("%s: confirmed as lost %t, and as served %t", name, lost, served)
		}
	}
}
