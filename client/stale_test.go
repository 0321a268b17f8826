package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// staleFirst answers for all auditors. The first few to be asked for the latest verdict offer an old one.
type staleFirst struct {
	honest http.Handler
	old    *verdict.Head

	mu    sync.Mutex
	liars int
}

func (s *staleFirst) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := httptest.NewRecorder()
	if strings.HasSuffix(r.URL.Path, layout.Latest) && s.liars > 0 {
		s.liars--
		_, _ = w.Write(s.old.Encode())
	} else {
		s.honest.ServeHTTP(w, httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), nil))
	}
	return w.Result(), nil
}

func TestLiarsCannotKeepAReadOnTheLastVerdict(t *testing.T) {
	m := publishtest.New(t, catalogtest.New(t, 7, catalogtest.Providers(3), catalogtest.Items(9, 3, 2)))
	old, newest := m.Close(publishtest.Epoch{}), m.Close(publishtest.Epoch{})
	for name, due := range map[string]client.Epoch{"just after a cutoff": newest.Epoch, "with a slow clock": old.Epoch} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				auditors := &staleFirst{honest: m.Handler(), old: old, liars: 7}
				o := client.Options{StateDir: t.TempDir(), HTTPClient: &http.Client{Transport: auditors}}
				o.Now = func() time.Time { return m.Genesis.Schedule.Cutoff(due).Add(time.Second) }
				must(must(client.New(m.Genesis, o)).Latest(t.Context()))

				auditors.liars = 2
				c := must(client.New(m.Genesis, o))
				_, err := c.Get(t.Context(), client.ItemID{1}, io.Discard)
				wantError(t, err, client.ErrNotFound)
				if v := must(c.Next(t.Context(), 0)); v.Epoch != newest.Epoch {
					t.Errorf("the read went by verdict %d", v.Epoch)
				}
			})
		})
	}
}

// farAway delays the honest auditors' word on the latest verdict.
type farAway struct{ *staleFirst }

func (f farAway) RoundTrip(r *http.Request) (*http.Response, error) {
	f.mu.Lock()
	honest := f.liars == 0 && strings.HasSuffix(r.URL.Path, layout.Latest)
	f.mu.Unlock()
	if honest {
		select {
		case <-time.After(3 * time.Second):
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
	return f.staleFirst.RoundTrip(r)
}

func TestALiarCannotKeepAFarClientWithASlowClockOnTheLastVerdict(t *testing.T) {
	m := publishtest.New(t, catalogtest.New(t, 7, catalogtest.Providers(3), catalogtest.Items(9, 3, 2)))
	old, newest := m.Close(publishtest.Epoch{}), m.Close(publishtest.Epoch{})
	var got client.Epoch
	bubble.Test(t, func(t *testing.T) {
		o := client.Options{StateDir: t.TempDir(), HTTPClient: &http.Client{Transport: farAway{&staleFirst{honest: m.Handler(), old: old, liars: 1}}}}
		o.Now = func() time.Time { return m.Genesis.Schedule.Cutoff(old.Epoch).Add(time.Second) }
		got = must(must(client.New(m.Genesis, o)).Latest(t.Context())).Epoch
	})
	if got != newest.Epoch {
		t.Error("the client goes by verdict", got)
	}
}
