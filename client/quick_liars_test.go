package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A seat answers after a delay.
type seat struct {
	delay   time.Duration
	handler http.Handler
}

// seating gives out its seats in the order in which auditors are first asked, for routes or else for bulletins.
// The last seat of each list is for all further ones. An auditor keeps its seat.
type seating struct {
	routes, bulletins []seat

	mu    sync.Mutex
	taken map[string]seat // by host
}

func (s *seating) seatOf(r *http.Request) seat {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.taken[r.URL.Host]; !ok {
		free := &s.bulletins
		if strings.HasSuffix(r.URL.Path, layout.Route) {
			free = &s.routes
		}
		s.taken[r.URL.Host] = (*free)[0]
		*free = (*free)[min(1, len(*free)-1):]
	}
	return s.taken[r.URL.Host]
}

func (s *seating) RoundTrip(r *http.Request) (*http.Response, error) {
	w, seat := httptest.NewRecorder(), s.seatOf(r)
	if !wait.For(r.Context(), seat.delay) {
		return nil, r.Context().Err()
	}
	seat.handler.ServeHTTP(w, httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), nil))
	return w.Result(), nil
}

// With a third of the auditors lying, nine of eleven do so once in 729 times. So eight must never be enough.
func TestAReadHasTheNewestBulletinHoweverQuickEightLiarsAre(t *testing.T) {
	const ms = time.Millisecond
	items := []catalog.Item{{ID: catalog.EmptyItem, Holders: []catalog.Holder{{Provider: 0}}}}
	w := &world{t: t, Mesh: publishtest.New(t, catalogtest.New(t, 31, catalogtest.Providers(1), items))}
	w.pass(1)
	w.skew.Add(int64(time.Minute)) // just after a cutoff, only one route is asked for
	now := w.now()
	liar := seat{0, w.frozen(now.Add(-time.Minute))}
	newest := w.post(client.Down).Head.Time()
	near, further, far, hung := seat{100 * ms, w.Handler()}, seat{120 * ms, w.Handler()}, seat{700 * ms, w.Handler()}, seat{time.Hour, w.Handler()}
	first := func(count int, of, rest seat) []seat { return append(slices.Repeat([]seat{of}, count), rest) }
	for name, c := range map[string]struct {
		routes, bulletins []seat
		within            time.Duration
	}{
		"eight bulletins are old":         {[]seat{far}, first(8, liar, far), far.delay},
		"two routes and six bulletins":    {[]seat{liar}, first(6, liar, far), far.delay},
		"two silent auditors cost little": {[]seat{near, further}, first(2, hung, near), further.delay},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // for the requests' timers
				auditors, began := &seating{routes: c.routes, bulletins: c.bulletins, taken: map[string]seat{}}, time.Now()
				o := client.Options{StateDir: t.TempDir(), Now: func() time.Time { return now }, HTTPClient: &http.Client{Transport: auditors}}
				transfer := must(must(client.New(w.Genesis, o)).Get(t.Context(), catalog.EmptyItem, io.Discard))
				if b := transfer.Bulletin; b == nil || !b.Time.Equal(newest) {
					t.Errorf("the read went by bulletin %+v, and the newest is of %v", b, newest)
				}
				if took := time.Since(began); took > c.within {
					t.Error("it took", took)
				}
			})
		})
	}
}
