package inspected_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// relay returns the address of a relay to h that sends so many bytes a second.
func (w *world) relay(h *host, rate int) string {
	relay := w.host()
	relay.wrap = throttled(rate)
	relay.front = func(rw http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = r.URL.Path[strings.LastIndex(r.URL.Path, "/v1/"):]
		h.ServeHTTP(rw, r)
		return true
	}
	return strings.TrimPrefix(relay.at.URL, "http://")
}

func TestAProviderIsSlowOnlyIfEveryWayToItIs(t *testing.T) {
	for second, want := range map[int]inspection.Outcome{10_000_000: inspection.Passed, 20_000: inspection.Slow} {
		withWorld(t, func(w *world) {
			h, witness := w.host(), w.host()
			c := h.copyOf(film)
			c.At.URL = relayed.Address{Key: c.At.Key, Relays: []string{w.relay(h, 30_000), w.relay(h, second)}}.String()
			w.expect(w.tester.Download(w.t.Context(), c, 0), want)
			w.expect(w.tester.Witness(w.t.Context(), c, witness.at, 0), want)
		})
	}
}

func TestALongReadThatMeetsAnotherServicesPauseIsVoid(t *testing.T) {
	withWorld(t, func(w *world) {
		h := w.host()
		w.post(h, w.order(h, inspection.Pause, film, nil))
		w.tester.Secret, w.tester.Charter = meshtest.Key("second service"), w.Genesis.Charter
		w.expect(w.tester.Download(w.t.Context(), h.copyOf(film), 0), inspection.Void)
	})
}
