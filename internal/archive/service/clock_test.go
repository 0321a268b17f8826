package service

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// A clockRig is a service and providers whose clocks the test sets, and four auditors that always wait for the word.
// Its times are in epochs since the mesh began.
type clockRig struct {
	*Service
	t      *testing.T
	dir    string
	actual atomic.Pointer[time.Time]
	dated  atomic.Int64 // the time in the last word
}

// A providerClock writes the header of a provider's answer, given the true time.
type providerClock func(h http.Header, actual time.Time)

func offBy(d time.Duration) providerClock {
	return func(h http.Header, actual time.Time) { h.Set("Date", actual.Add(d).UTC().Format(http.TimeFormat)) }
}

func undated(h http.Header, _ time.Time) { h["Date"] = nil }

func cachedForADay(h http.Header, actual time.Time) {
	offBy(-24*time.Hour)(h, actual)
	h.Set("Age", "86400")
}

func newClockRig(t *testing.T, providers ...providerClock) *clockRig {
	r := &clockRig{t: t, dir: t.TempDir()}
	var a *archive.Archive
	records := archivetest.AuditorRecords(4)
	for i := range records {
		_, changes := archivetest.ServeChanges(t)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			switch q.URL.Path {
			case "/" + deliver.StatusPath:
				_ = json.NewEncoder(w).Encode(map[string]any{"genesis": a.Genesis.ID(), "waits_for_word": true, "nonce": mesh.Hash{1}})
			case "/" + vouch.Path:
				var word vouch.Word
				_ = json.NewDecoder(q.Body).Decode(&word)
				r.dated.Store(word.Clock)
			default:
				changes.Config.Handler.ServeHTTP(w, q)
			}
		}))
		t.Cleanup(server.Close)
		records[i].URL = server.URL
	}
	for i, clock := range providers {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			clock(w.Header(), *r.actual.Load())
			w.WriteHeader(http.StatusNotFound)
		}))
		t.Cleanup(server.Close)
		name := fmt.Sprint("p", i)
		records = append(records, archive.Record{Role: archive.RoleProvider, Name: name, URL: server.URL, Keys: meshtest.Key(name).Public()})
	}
	a = must(archive.Init(r.dir, "", records...))
	archivetest.FoundMesh(t, a)
	must(0, a.Close())
	r.restart()
	return r
}

func (r *clockRig) restart() {
	r.Service = must(New(r.t.Context(), Config{
		Open: func() (*archive.Archive, error) { return archive.Open(r.dir, "") },
		How:  transfer.Copying{Fetcher: fetch.New(fetch.Config{Allow: fetch.Loopback})}, Log: slog.New(slog.DiscardHandler),
	}))
}

func (r *clockRig) at(epochs float64) time.Time {
	return r.schedule.Start(1).Add(time.Duration(epochs * float64(r.schedule.EpochLength())))
}

// word returns the epoch by which the service dates a word at this moment, or 0 if it gives none.
func (r *clockRig) word(actual, wall float64) (mesh.Epoch, error) {
	r.dated.Store(0)
	r.actual.Store(new(r.at(actual)))
	err := r.vouchIfLate(r.t.Context(), r.at(wall))
	if r.dated.Load() == 0 {
		return 0, err
	}
	e, _, _ := r.schedule.At(time.UnixMilli(r.dated.Load()))
	return e, err
}

// asksForAPerson reports whether the service would log err, and whether that says what to do.
func asksForAPerson(err error) bool {
	return errors.Is(err, deliver.ErrMeshWaits) && errors.Is(err, errClockUnconfirmed) && strings.Contains(err.Error(), "auditmesh archive submit")
}

func TestTheServiceConfirmsNoJumpOfItsOwnClock(t *testing.T) {
	t.Parallel()
	type step struct {
		actual, wall float64
		restart      bool
		want         mesh.Epoch
	}
	for name, steps := range map[string][]step{
		"a jump":                       {{0.2, 0.2, true, 0}, {0.4, 30.4, false, 0}, {2.1, 32.1, false, 0}, {3.1, 3.1, false, 4}},
		"a restart under a jump":       {{0.2, 0.2, true, 0}, {0.4, 30.4, true, 0}, {2.1, 32.1, true, 0}},
		"a first start under a jump":   {{0.4, 30.4, true, 0}},
		"a jump during an outage":      {{0.2, 0.2, true, 0}, {9.1, 9.1, false, 10}, {9.2, 39.2, false, 0}},
		"a jump back, then ahead":      {{0.2, 0.2, true, 0}, {0.3, -30, false, 0}, {0.4, 30.4, false, 0}, {5.1, 5.1, false, 6}},
		"a long sleep":                 {{0.2, 0.2, true, 0}, {30.1, 30.1, false, 31}},
		"slow at first, put right":     {{30.1, -900, true, 0}, {30.2, 30.2, false, 31}},
		"slow, right, then a jump":     {{0.1, -1, true, 0}, {0.2, 0.2, false, 0}, {0.3, 30.3, false, 0}},
		"a right step while stopped":   {{0.2, 0.2, true, 0}, {50.1, 50.1, true, 51}},
		"slow in an outage, put right": {{2.25, 2.25, true, 3}, {6.25, 2.25, false, 0}, {7.25, 7.25, false, 8}},
		"under and over a slot ahead":  {{9.1, 9.15, true, 10}, {9.1, 9.25, false, 0}},
		"under and over a slot behind": {{9.5, 9.45, true, 10}, {9.5, 9.35, false, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newClockRig(t, offBy(0), offBy(0), offBy(0))
			for _, s := range steps {
				if s.restart {
					r.restart()
				}
				got, err := r.word(s.actual, s.wall)
				if refuses := s.want == 0 && s.wall > 2; got != s.want || refuses != asksForAPerson(err) || !refuses && err != nil {
					t.Errorf("at %v, with the clock at %v, the word is dated in epoch %d, want %d; the error is %v", s.actual, s.wall, got, s.want, err)
				}
			}
		})
	}
}

func TestOnlyMostOfASampleOfProvidersConfirmsTheServicesClock(t *testing.T) {
	t.Parallel()
	const century = 100 * 365 * 24 * time.Hour
	right, fast, slow := offBy(0), offBy(century), offBy(-century/2)
	for name, c := range map[string]struct {
		providers []providerClock
		confirms  bool
	}{
		"no provider":           {nil, false},
		"a minority is wrong":   {[]providerClock{fast, right, fast, right, right}, true},
		"most are ahead":        {[]providerClock{fast, right, fast}, false},
		"most are behind":       {[]providerClock{slow, right, slow}, false},
		"half are ahead":        {[]providerClock{fast, right, fast, right}, false},
		"half are behind":       {[]providerClock{slow, right, slow, right}, false},
		"half tell the time":    {[]providerClock{undated, right, undated, right}, true},
		"too few tell the time": {[]providerClock{undated, right, undated}, false},
		"behind a cache":        {[]providerClock{cachedForADay}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dated, err := newClockRig(t, c.providers...).word(9.5, 9.5)
			if c.confirms != (dated == 10) || c.confirms == asksForAPerson(err) {
				t.Errorf("the word is dated in epoch %d, and the error is %v", dated, err)
			}
		})
	}
}

func TestTheSampleIsRandomAndHasNoRetiredProvider(t *testing.T) {
	t.Parallel()
	all := make([]catalog.Provider, 4*clockSample)
	for i := range all {
		all[i] = catalog.Provider{ID: mesh.ProviderID(i), Retired: i%2 == 0}
	}
	drawn := map[mesh.ProviderID]bool{}
	for range 50 {
		sample := sampleProviders(all)
		for _, p := range sample {
			if p.Retired || len(sample) != clockSample {
				t.Fatalf("a sample of %d has %+v", len(sample), p)
			}
			drawn[p.ID] = true
		}
	}
	if len(drawn) != len(all)/2 {
		t.Errorf("%d providers were ever drawn", len(drawn))
	}
}

func TestAServiceWhoseClockWasResetStillNoticesThatVerdictsHaveStopped(t *testing.T) {
	t.Parallel()
	r := newClockRig(t, offBy(0))
	r.metrics.since.Store(new(time.Now().Add(-4 * r.schedule.EpochLength())))
	if dated, err := r.word(9.5, -900); dated != 0 || !asksForAPerson(err) {
		t.Errorf("the word is dated in epoch %d, and the error is %v", dated, err)
	}
	r.metrics.epoch.Store(5)
	if behind := r.metrics.epochsBehind(r.schedule, r.at(-900)); behind != 4 {
		t.Errorf("it is %v epochs behind, want 4", behind)
	}
}
