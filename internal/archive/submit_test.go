package archive

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func serveOnly(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return server.URL
}

func TestAnAuditorThatStallsDoesNotHoldUpDelivery(t *testing.T) {
	_, records := newKeepers(t, 4)
	records[0].URL = serveOnly(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			<-t.Context().Done()
		}
		http.NotFound(w, r)
	})
	a := must(Init(t.TempDir(), "", records...))
	defer a.Close()
	foundMesh(t, a)
	d := must(a.Submit(t.Context()))
	if !d.Enough || len(d.Failed) != 1 || d.Failed[0].Why != errStraggler.Error() {
		t.Errorf("%+v", d)
	}
}

func TestAuditorsThatStallCannotKeepTheSendersPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const old, newest = 1, 2
		places, began := new(sendingPlaces), time.Now()
		for range parallelAuditors {
			defer must(places.take(t.Context(), old, 1<<30))()
			defer must(places.take(t.Context(), newest, 0))()
		}
		defer must(places.take(t.Context(), newest, 0))()
		if waited := time.Since(began); waited != placeTime {
			t.Errorf("an honest auditor waited %v", waited)
		}
	})
}

func TestAServerThatIsNoAuditorDoesNotCountAsOne(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusNotFound} {
		_, records := newKeepers(t, 7)
		a := foundOn(t, records[:4])
		for i := 4; i < 7; i++ {
			records[i].URL = serveOnly(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		}
		wantError(t, a.Add(records[4:]...), "only 4 answer")

		charter := *a.Version.Charter()
		charter.Roster = mesh.Roster{records[4].auditor(4), records[5].auditor(5), records[6].auditor(6)}
		if _, _, confirmed := a.pollNext(t.Context(), a.Store.Head(), &charter); confirmed {
			t.Errorf("answers of %d confirm that there is no further change", status)
		}
	}
}
