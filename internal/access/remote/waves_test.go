package remote_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const near = 200 * time.Millisecond

// seats returns a host for each auditor, of which so many random ones are silent.
func seats(random *rand.Rand, auditors, quiet int, latest mesh.Epoch) []*host {
	hosts := make([]*host, auditors)
	for nth, i := range random.Perm(auditors) {
		if hosts[i] = (&host{latest: latest, delay: near}); nth < quiet {
			hosts[i].delay = silent
		}
	}
	return hosts
}

func requestsTo(hosts []*host) (n int) {
	for _, h := range hosts {
		n += int(h.asked.Load())
	}
	return n
}

func TestASearchThatFindsNothingNewerAsksLittleMoreThanItMustHear(t *testing.T) {
	const auditors, faulty = 100, 33
	h := newHistory(auditors, 2)
	for _, c := range []struct {
		quiet, requests int
		within          time.Duration
	}{{0, 39, near}, {5, 39, near}, {faulty, auditors, near * 5 / 2}} {
		for seed := range uint64(5) {
			bubble.Test(t, func(t *testing.T) {
				hosts, began := seats(rand.New(rand.NewPCG(seed, 1)), auditors, c.quiet, 2), time.Now()
				_, err := h.pool(t, 2, hosts...).LatestOfAll(t.Context(), &h.heads[2].Header)
				if took := time.Since(began); !errors.Is(err, remote.ErrNothingNewer) || took > c.within || requestsTo(hosts) > c.requests {
					t.Errorf("%d silent, seed %d: %v after %v and %d requests", c.quiet, seed, err, took, requestsTo(hosts))
				}
			})
		}
	}
}

// The clock is slow, and the liars are asked first and answer at once.
func TestTheFirstWaveDoesNotEndASearchWithLiarsAlone(t *testing.T) {
	const auditors, faulty = 100, 33
	h := newHistory(auditors, 2)
	for _, quiet := range []int{0, 6, 30} {
		bubble.Test(t, func(t *testing.T) {
			hosts := make([]*host, auditors)
			for i := range hosts {
				switch hosts[i] = (&host{latest: 2, delay: 3 * time.Second}); {
				case i < faulty:
					hosts[i] = &host{latest: 1}
				case i < faulty+quiet:
					hosts[i].delay = silent
				}
			}
			if found, err := h.pool(t, 1, hosts...).LatestOfAll(t.Context(), &h.heads[1].Header); err != nil || found.Head.Epoch != 2 {
				t.Errorf("with %d silent: %v", quiet, err)
			}
		})
	}
}

// One slow auditor may be all that shows the others to have retired. See journal/limits/least-search.md.
func TestANewVerdictWaitsForOneSlowAuditorWhereverItIsRanked(t *testing.T) {
	const auditors = 100
	h := newHistory(auditors, 3)
	for _, rank := range []int{0, 38, 39, auditors - 1} {
		bubble.Test(t, func(t *testing.T) {
			hosts := seats(rand.New(rand.NewPCG(1, 1)), auditors, 0, 2)
			hosts[rank] = &host{latest: 3, delay: 700 * time.Millisecond} // for each of its two answers
			if found, err := h.pool(t, 2, hosts...).LatestOfAll(t.Context(), &h.heads[1].Header); err != nil || found.Head.Epoch != 3 {
				t.Errorf("at rank %d it is not heard: %v", rank, err)
			}
		})
	}
}

// Just enough servers answer to start the time limit. All others but the last are silent.
func TestSilentAuditorsDoNotKeepAnotherFromBeingAskedAboutANewVerdict(t *testing.T) {
	const auditors, faulty = 100, 33
	h := newHistory(auditors, 3)
	for _, waiting := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			hosts := seats(rand.New(rand.NewPCG(1, 1)), auditors, auditors, 2)
			for i := range faulty + 1 {
				hosts[i] = &host{latest: 2}
			}
			hosts[auditors-1] = &host{latest: 3, delay: near}
			p := h.pool(t, 2, hosts...)
			search := p.Track(t.Context())
			if waiting {
				search = func(trusted *verdict.Header) (*remote.Found, error) { return p.LatestOfAll(t.Context(), trusted) }
			}
			if found, err := search(&h.heads[1].Header); err != nil || found.Head.Epoch != 3 {
				t.Errorf("the last auditor is not heard (the caller is waiting: %v): %v", waiting, err)
			}
		})
	}
}

func TestWhileASearchWaitsForSilentAuditorsOneThatAnsweredRanksFirst(t *testing.T) {
	h := newHistory(31, 2)
	bubble.Test(t, func(t *testing.T) {
		hosts := []*host{{delay: silent}, {delay: silent}, {latest: 2, delay: near}}
		p := h.pool(t, 2, hosts...)
		quiet := p.Servers()[:2]
		go p.LatestOfAll(t.Context(), &h.heads[1].Header) //nolint:errcheck // only its ranking matters
		time.Sleep(time.Second)
		if first := p.Servers()[0]; first == quiet[0] || first == quiet[1] {
			t.Error("a proof would be asked of a silent auditor")
		}
	})
}

func TestANewClientFetchesEachCharterOnceAndBesideTheHandovers(t *testing.T) {
	const changes, roundTrip, charterTime = 10, 20 * time.Millisecond, 60 * time.Millisecond
	m := publishtest.New(t, catalogtest.New(t, 31, catalogtest.Providers(3), catalogtest.Items(9, 3, 2)))
	for range changes {
		m.SetParams(t, func(p *mesh.Params) { p.JobInputBytes-- })
		m.Close(publishtest.Epoch{})
	}
	for range 2 {
		m.Close(publishtest.Epoch{})
	}
	handler := m.Handler()
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the search's timers
		var charters atomic.Int32
		p := remote.New(m.Genesis, remote.Options{RosterHTTP: &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			delay, w := roundTrip, httptest.NewRecorder()
			if strings.Contains(r.URL.Path, layout.Charters) {
				charters.Add(1)
				delay = charterTime
			}
			if !wait.For(r.Context(), delay) {
				return nil, r.Context().Err()
			}
			handler.ServeHTTP(w, httptest.NewRequestWithContext(r.Context(), r.Method, fmt.Sprint(r.URL), nil))
			return w.Result(), nil
		})}})
		began := time.Now()
		found, err := p.LatestOfAll(t.Context(), p.Origin())
		if err != nil || len(found.Handovers) != changes {
			t.Fatalf("got %v, %v", found, err)
		}
		if took := time.Since(began); took > (changes+2)*roundTrip+charterTime || charters.Load() != changes {
			t.Errorf("it took %v, and fetched %d charters", took, charters.Load())
		}
	})
}
