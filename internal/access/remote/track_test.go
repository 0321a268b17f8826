package remote_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// publishing is a mesh whose honest auditors publish each verdict 8 s after its cutoff. An answer takes 450 ms.
type publishing struct {
	history
	faults    map[string]string // by URL
	requests  atomic.Int64
	kept      atomic.Int64 // requests that leave their connections open
	headsSent atomic.Int64
}

func (m *publishing) publishedAt(e mesh.Epoch) time.Time {
	return m.genesis.Schedule.Cutoff(e).Add(8 * time.Second)
}

func (m *publishing) RoundTrip(r *http.Request) (*http.Response, error) {
	if m.requests.Add(1); !r.Close {
		m.kept.Add(1)
	}
	fault, delay, e := m.faults[fmt.Sprint(r.URL.Scheme, "://", r.URL.Host)], 450*time.Millisecond, mesh.Epoch(1)
	for !time.Now().Before(m.publishedAt(e + 1)) {
		e++
	}
	head := m.heads[e]
	switch fault {
	case "hold back":
		head, delay = m.heads[e-1], 0
	case "forge":
		head, delay = &verdict.Head{Header: m.heads[e+1].Header, Certificate: m.heads[1].Certificate}, 0
		head.Certificate.Epoch, head.Certificate.Root = head.Epoch, head.Root()
	case "hang":
		delay = time.Hour
	}
	if !wait.For(r.Context(), delay) {
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	if r.Header.Get("If-None-Match") == `"`+head.Certificate.Root.String()+`"` {
		w.WriteHeader(http.StatusNotModified)
	} else {
		m.headsSent.Add(1)
		_, _ = w.Write(head.Encode())
	}
	return w.Result(), nil
}

// steadyHistory has one charter throughout, and begins when a bubble does.
func steadyHistory(auditors int, epochs mesh.Epoch) history {
	g := meshtest.New(auditors).Genesis
	g.Schedule = mesh.NewSchedule(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC), time.Hour)
	h := history{g, []*verdict.Head{{Header: verdict.Origin(g).Header}}}
	for e := range epochs {
		header := h.heads[0].Header
		header.Epoch, header.Prev, header.Terms = e+1, h.heads[e].Root(), header.Next
		h.heads = append(h.heads, publishtest.Certify(header, g.Charter.Roster, g.Charter.Roster.Quorum()))
	}
	return h
}

func TestATrackerLearnsEachVerdictInTimeWithFewRequests(t *testing.T) {
	const first, epochs = 2, 24
	auditors := 300
	if testing.Short() {
		auditors = 31
	}
	h := steadyHistory(auditors, first+epochs+2)
	prompt := h.genesis.Schedule.SlotLength() + time.Minute
	for _, c := range []struct {
		name, fault string
		faulty      int
		clock       time.Duration
		// The limits on the delay, and on the requests in an epoch beside the one to every auditor. 27 are one a second on each of 300 auditors, from 40,000 daemons.
		within time.Duration
		most   float64
	}{
		{"a calm mesh", "", 0, 0, prompt, 27},
		{"a third hold verdicts back", "hold back", (auditors - 1) / 3, 0, prompt, 27},
		{"a third forge verdicts", "forge", (auditors - 1) / 3, 0, prompt, 54},
		{"a third hang", "hang", (auditors - 1) / 3, 0, prompt, 27},
		{"the clock is a day slow, and a third hold back", "hold back", (auditors - 1) / 3, -24 * time.Hour, prompt, 27},
		{"the clock is ten minutes fast", "", 0, 10 * time.Minute, prompt, 2 * float64(auditors+27)}, // two looks in an epoch may ask all
	} {
		t.Run(c.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // for the searches' timers
				m, random := &publishing{history: h, faults: map[string]string{}}, rand.New(rand.NewPCG(1, 0))
				p := remote.New(h.genesis, remote.Options{RosterHTTP: &http.Client{Transport: m}, Now: func() time.Time { return time.Now().Add(c.clock) }})
				for _, s := range p.Servers()[:c.faulty] { // those that are asked first
					m.faults[s.URL] = c.fault
				}
				time.Sleep(time.Until(m.publishedAt(first).Add(50 * time.Minute)))
				trusted, longest := &h.heads[first].Header, time.Duration(0)
				_, _ = p.Track(t.Context())(trusted)
				if m.requests.Swap(0) <= int64((auditors-1)/3) {
					t.Error("the first look did not hear more auditors than may lie")
				}
				for trusted.Epoch < first+epochs {
					time.Sleep(h.genesis.Schedule.SlotLength() + time.Duration(random.IntN(10))*time.Second)
					if found, _ := p.Track(t.Context())(trusted); found != nil {
						longest, trusted = max(longest, time.Since(m.publishedAt(trusted.Epoch+1))), &found.Head.Header
					}
					if time.Now().Before(m.publishedAt(trusted.Epoch)) || time.Since(m.publishedAt(trusted.Epoch+1)) > c.within {
						t.Fatalf("it has verdict %d at %v", trusted.Epoch, time.Now())
					}
				}
				if kept := m.kept.Load(); kept > 0 {
					t.Errorf("%d requests left their connections open", kept)
				}
				if sent := m.headsSent.Load() - int64(auditors); c.faulty == 0 && c.clock == 0 && sent > 27*epochs {
					t.Errorf("%d whole heads were sent after the first look", sent)
				}
				each := float64(m.requests.Load())/epochs - float64(auditors-8) // all but its sample are asked once, before it takes a verdict
				if t.Logf("%.1f requests an epoch; the longest delay is %v", each, longest); each > c.most || longest > c.within {
					t.Fail()
				}
			})
		})
	}
}

// handlers answers for each server, by its URL.
type handlers map[string]http.Handler

func (h handlers) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h[fmt.Sprint(r.URL.Scheme, "://", r.URL.Host)].ServeHTTP(w, r)
	return w.Result(), nil
}

func servingHead(head *verdict.Head) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(head.Encode()) })
}

// pausedTracker replaces the founders while a tracker is paused. Its result reports whether
// the tracker then takes the true verdict, when so many founders serve a forged one.
func pausedTracker(t *testing.T, auditors int) func(forgers int, honestOnce bool) bool {
	founded := catalogtest.New(t, auditors, catalogtest.Providers(3), catalogtest.Items(9, 3, 2))
	m, founders := publishtest.New(t, founded), founded.Genesis.Charter.Roster
	known := m.Close(publishtest.Epoch{})
	header := known.Header
	header.Epoch, header.Prev, header.Terms = known.Epoch+1, known.Root(), known.Next
	forged := publishtest.Certify(header, founders, founders.Quorum())

	charter := *m.Version.Charter()
	charter.Roster = nil
	for i := range mesh.AuditorID(4) {
		a, _ := meshtest.Auditor(m.Version.NextAuditor() + i)
		charter.Roster = append(charter.Roster, a)
	}
	m.Change(t, catalog.Draft{Charter: &charter})
	for range 4 {
		m.Close(publishtest.Epoch{})
	}
	honest := m.Handler()

	return func(forgers int, honestOnce bool) (isTrue bool) {
		bubble.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // for the searches' timers
			servers, now := handlers{}, m.Genesis.Schedule.Cutoff(known.Epoch).Add(time.Minute)
			var resumed, answered atomic.Bool
			for seat, a := range founders {
				servers[a.URL] = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					switch {
					case !resumed.Load():
						servingHead(known).ServeHTTP(w, r)
					case seat < forgers:
						servingHead(forged).ServeHTTP(w, r)
					case honestOnce && strings.HasSuffix(r.URL.Path, layout.Latest) && answered.Swap(true):
						w.WriteHeader(http.StatusServiceUnavailable)
					default:
						honest.ServeHTTP(w, r)
					}
				})
			}
			p := remote.New(m.Genesis, remote.Options{RosterHTTP: &http.Client{Transport: servers}, Now: func() time.Time {
				if resumed.Load() {
					return now.Add(m.Genesis.Schedule.EpochLength())
				}
				return now
			}})
			_, _ = p.Track(t.Context())(&known.Header)
			resumed.Store(true)
			found, err := p.Track(t.Context())(&known.Header)
			if err != nil {
				t.Fatal(err)
			}
			isTrue = found.Head.Root() == m.Last.Root()
		})
		return isTrue
	}
}

// The sample proves a later verdict, which calls for a wider search. Only the forgers answer that one.
func TestATrackerKeepsWhatItsSampleHasProved(t *testing.T) {
	if takesTruth := pausedTracker(t, 4); !takesTruth(3, true) {
		t.Fatal("it takes the retired auditors' verdict")
	}
}

// The machine was paused, so neither its clock nor its timer shows that epochs have passed. With 31
// auditors, all eight that it asks are forgers once in 39 times. So 1,000 tries miss that once in 10^11.
func TestATrackerWhoseClockStoodStillFollowsNoRetiredQuorum(t *testing.T) {
	takesTruth := pausedTracker(t, 31)
	if !takesTruth(7, false) {
		t.Fatal("it misses the true verdict although it asks an honest auditor")
	}
	tries := 1000
	if testing.Short() {
		tries = 20
	}
	for range tries {
		if !takesTruth(mesh.Quorum(31), false) {
			t.Fatal("it takes the retired auditors' verdict")
		}
	}
	if !takesTruth(30, false) {
		t.Fatal("it misses the only honest auditor")
	}
}
