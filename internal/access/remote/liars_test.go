package remote_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func (h *history) unsigned(header verdict.Header) *verdict.Head {
	head := &verdict.Head{Header: header, Certificate: h.heads[1].Certificate}
	head.Certificate.Epoch, head.Certificate.Root = head.Epoch, head.Root()
	return head
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// pause is an empty reader that takes its time.
type pause time.Duration

func (p pause) Read([]byte) (int, error) {
	time.Sleep(time.Duration(p))
	return 0, io.EOF
}

// rival answers after a delay with a head of another charter, and never proves it.
func (h *history) rival(r *http.Request, delay time.Duration) (*http.Response, error) {
	if !strings.HasSuffix(r.URL.Path, layout.Latest) {
		delay = silent
	}
	if !wait.For(r.Context(), delay/2) {
		return nil, r.Context().Err()
	}
	header, answer := h.heads[40].Header, httptest.NewRecorder().Result()
	header.Terms.Charter = mesh.Hash{1}
	answer.Body = io.NopCloser(io.MultiReader(pause(delay/2), bytes.NewReader(h.unsigned(header).Encode())))
	return answer, nil
}

// One liar keeps the search open. Three others are asked again every 20 s, and one of them is always a rival.
func TestLiarsThatTakeTurnsAsRivalsCannotHoldASearch(t *testing.T) {
	h := newHistory(13, 40)
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the search's timers
		roster, others := h.genesis.Charter.Roster, network{h, map[string]*host{}}
		for _, a := range roster {
			others.hosts[a.URL] = &host{latest: 40}
		}
		others.hosts[roster[0].URL] = dripping()
		delays := map[string]time.Duration{roster[1].URL: 0, roster[2].URL: 7 * time.Second, roster[3].URL: 14 * time.Second}
		p := remote.New(h.genesis, remote.Options{
			Now: func() time.Time { return h.genesis.Schedule.Cutoff(40) },
			RosterHTTP: &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
				if delay, lies := delays[fmt.Sprint(r.URL.Scheme, "://", r.URL.Host)]; lies {
					return h.rival(r, delay)
				}
				return others.RoundTrip(r)
			})},
		})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if found, err := p.Latest(ctx, p.Origin()); errors.Join(err, ctx.Err()) != nil || found.Head.Epoch != 40 {
			t.Error(errors.Join(err, ctx.Err()))
		}
	})
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestALongUnsignedWalkTakesLittleMemory(t *testing.T) {
	h := newHistory(4, 1)
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the search's timers
		const url = "http://liar.invalid"
		liar, live := network{h, map[string]*host{url: {latest: 9000, forges: true}}}, map[string]int64{}
		first, last := "/"+layout.Head(8999), "/"+layout.Head(1)
		p := remote.New(h.genesis, remote.Options{Servers: []string{url}, Only: true, HTTP: &http.Client{
			Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
				if r.URL.Path == first || r.URL.Path == last {
					live[r.URL.Path] = liveBytes()
				}
				return liar.RoundTrip(r)
			}),
		}})
		if _, err := p.Latest(t.Context(), p.Origin()); err == nil || len(live) != 2 || live[last]-live[first] > 1<<20 {
			t.Errorf("the heap went %v; the error is %v", live, err)
		}
	})
}

func TestAWalkOfMoreHandoversThanAreHeldAtOnceEndsAtTheNewest(t *testing.T) {
	h := newHistory(4, 150)
	bubble.Test(t, func(t *testing.T) {
		p := h.pool(t, 150, &host{latest: 1}, &host{latest: 150, delay: far}, &host{delay: silent})
		if found, err := p.Latest(t.Context(), p.Origin()); err != nil || found.Head.Epoch != 150 || len(found.Handovers) != 149 {
			t.Errorf("got %v, %v", found, err)
		}
	})
}
