package inspected_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/inspected"
	"github.com/auditmesh/auditmesh/internal/provider/selfcheck"
)

// threeQuarters leaves out every fourth group. A test of 300 chunks misses those once in 10^37.
func threeQuarters(offset int64) bool { return offset/content.GroupSize%4 != 0 }

func TestAPauseTellsEachConductApart(t *testing.T) {
	for name, c := range map[string]struct {
		conduct func(w *world, h, lender *host)
		want    inspection.Outcome
	}{
		"honest":        {func(*world, *host, *host) {}, inspection.Passed},
		"a 600 ms line": {func(_ *world, h, _ *host) { h.trip = 600 * time.Millisecond }, inspection.Passed},
		"a full uplink": {func(_ *world, h, _ *host) { h.trip = 1550 * time.Millisecond }, inspection.Passed},
		"a busy disk":   {func(_ *world, h, _ *host) { h.slowDisk(300 * time.Millisecond) }, inspection.Passed},
		"a disk that only just passes challenges": {func(_ *world, h, _ *host) { h.slowDisk(4 * time.Second) }, inspection.Slow},
		"a stall of 12 s": {func(_ *world, h, _ *host) {
			end := time.Now().Add(12 * time.Second)
			h.disk = func(id mesh.ItemID, _ int64, _ int) error {
				if id == film.id {
					time.Sleep(time.Until(end))
				}
				return nil
			}
		}, inspection.Passed},
		"a stall from the fifth read to the end": {func(_ *world, h, _ *host) {
			end, reads := time.Now().Add(20*time.Second), new(atomic.Int32)
			h.disk = func(mesh.ItemID, int64, int) error {
				if reads.Add(1) > 5 {
					time.Sleep(time.Until(end))
				}
				return nil
			}
		}, inspection.Slow},
		"asleep":                {func(_ *world, h, _ *host) { h.admits = func(string) bool { return false } }, inspection.Absent},
		"an unplugged disk":     {func(_ *world, h, _ *host) { h.lacks = film.id }, inspection.Missing},
		"a borrower":            {func(w *world, h, lender *host) { w.borrow(h, lender, w.client.Impatient(), nil) }, inspection.Borrowed},
		"a borrower that waits": {func(w *world, h, lender *host) { w.borrow(h, lender, w.client, nil) }, inspection.Borrowed},
		"a borrower that passes the order on": {func(w *world, h, lender *host) {
			h.front = func(rw http.ResponseWriter, r *http.Request) bool { lender.ServeHTTP(rw, r); return true }
		}, inspection.Borrowed},
		"a borrower that goes dark": {func(_ *world, h, _ *host) {
			dark := new(atomic.Bool)
			h.front = func(rw http.ResponseWriter, r *http.Request) bool {
				dark.CompareAndSwap(false, r.Header.Get(inspection.OrderHeader) != "")
				return dark.Load() && refuse(rw)
			}
		}, inspection.WentDark},
	} {
		t.Run(name, func(t *testing.T) {
			withWorld(t, func(w *world) {
				h, lender := w.host(), w.host()
				c.conduct(w, h, lender)
				w.expect(w.pause(h, lender), c.want)
			})
		})
	}
}

func TestAPauseFindsWhoKeepsOnlyAPart(t *testing.T) {
	for _, want := range []inspection.Outcome{inspection.Borrowed, inspection.Holes} {
		withWorld(t, func(w *world) {
			h, lender := w.host(), w.host()
			w.borrow(h, lender, w.client.Impatient(), threeQuarters)
			if want == inspection.Holes {
				lender.lacks = film.id
			}
			subject := inspect.Subject{Copy: h.copyOf(film), Control: h.copyOf(other)}
			got := w.tester.Pause(w.t.Context(), inspect.Pause{Subjects: []inspect.Subject{subject}, Others: []inspect.Copy{lender.copyOf(film)}, Chunks: 300})
			w.expect(got[0], want)
		})
	}
}

func TestOnePauseTestsEveryHolder(t *testing.T) {
	withWorld(t, func(w *world) {
		hosts := []*host{w.host(), w.host(), w.host(), w.host()}
		w.borrow(hosts[2], hosts[0], w.client.Impatient(), nil)
		hosts[3].front = func(_ http.ResponseWriter, r *http.Request) bool { time.Sleep(time.Minute); return true }
		p := inspect.Pause{Need: 1}
		for _, h := range hosts {
			p.Subjects = append(p.Subjects, inspect.Subject{Copy: h.copyOf(film)})
		}
		began := time.Now()
		got := w.tester.Pause(w.t.Context(), p)
		for i, want := range []inspection.Outcome{inspection.Passed, inspection.Passed, inspection.Borrowed, inspection.Absent} {
			w.expect(got[i], want)
		}
		if took := time.Since(began); took > 9*answerTime {
			t.Errorf("it took %v", took)
		}
		if tests := hosts[0].Inspections(); len(tests) != 2 || tests[0].Kind != inspection.Read || tests[0].Bytes < 30<<10 || tests[1].Kind != inspection.Pause {
			t.Errorf("the daemon remembers %+v", tests)
		}
	})
}

func TestAPassIsVoidIfThereWasSomebodyToBorrowFrom(t *testing.T) {
	withWorld(t, func(w *world) {
		h, lender, asleep := w.host(), w.host(func(c *provider.Config) { c.Authority = nil }), w.host()
		asleep.admits = func(string) bool { return false }
		w.expect(w.pause(h, asleep), inspection.Passed)
		w.borrow(h, lender, w.client, nil)
		w.expect(w.pause(h, lender, asleep), inspection.Void)
	})
}

func TestAPauseLeavesASlowDiskTimeForChallenges(t *testing.T) {
	for _, each := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond, 2 * time.Second} {
		withWorld(t, func(w *world) {
			h := w.host()
			longest := h.slowDisk(each)
			w.pause(h)
			if wait := longest() + each; wait > answerTime {
				t.Errorf("at %v a read, a challenge could take %v", each, wait)
			}
		})
	}
}

func TestAClientWaitsAPauseOut(t *testing.T) {
	withWorld(t, func(w *world) {
		h := w.host()
		h.wrap = throttled(500_000)
		posted := make(chan time.Time, 1)
		time.AfterFunc(time.Second, func() { w.post(h, w.order(h, inspection.Pause, film, nil)); posted <- time.Now() })
		var got bytes.Buffer
		if _, err := w.client.Read(w.t.Context(), &got, h.at, film.id, film.Size, 0, film.Size); err != nil || !bytes.Equal(got.Bytes(), film.data) {
			t.Fatalf("got %d bytes: %v", got.Len(), err)
		}
		if took := time.Since(<-posted); took < 4*answerTime || took > 6*answerTime {
			t.Errorf("the download ended %v after the pause began", took)
		}
	})
}

func TestAClientGivesUpOnAPauseWithNoEnd(t *testing.T) {
	withWorld(t, func(w *world) {
		h := w.host()
		h.front = func(rw http.ResponseWriter, _ *http.Request) bool {
			rw.Header().Set(inspection.PausedHeader, "anything")
			rw.Header().Set("Retry-After", "9999")
			return refuse(rw)
		}
		began := time.Now()
		if _, err := w.client.Read(w.t.Context(), io.Discard, h.at, film.id, film.Size, 0, film.Size); !isPaused(err) || time.Since(began) > time.Minute {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestOnlyItsOwnOrderLetsAReadThroughAPause(t *testing.T) {
	withWorld(t, func(w *world) {
		h, neighbor := w.host(), w.host()
		w.post(h, w.order(h, inspection.Pause, film, nil))
		if err := errors.Join(w.challenge(w.client, h, other, 0), w.challenge(w.client.Ordering(w.order(h, inspection.Read, film, nil)), h, film, 0)); err != nil {
			t.Error(err)
		}
		forged := w.order(h, inspection.Read, film, nil)
		forged.Sign(meshtest.Key("stranger"), w.tester.Mesh, h.at.Key)
		for name, o := range map[string]*inspection.Order{
			"another daemon's": w.order(neighbor, inspection.Read, film, nil),
			"another range's":  w.order(h, inspection.Read, film, func(o *inspection.Order) { o.Offset = 1024 }),
			"another item's":   w.order(h, inspection.Read, other, nil),
			"the pause's own":  w.order(h, inspection.Pause, film, nil),
			"a stranger's":     forged,
		} {
			if err := w.challenge(w.client.Ordering(o), h, film, 0); !isPaused(err) {
				t.Errorf("with %s order: %v", name, err)
			}
		}
	})
}

func TestABadOrderPausesNothing(t *testing.T) {
	withWorld(t, func(w *world) {
		h, neighbor := w.host(), w.host()
		stranger, otherMesh, altered := w.order(h, inspection.Pause, film, nil), w.order(h, inspection.Pause, film, nil), w.order(h, inspection.Pause, other, nil)
		stranger.Sign(meshtest.Key("stranger"), w.tester.Mesh, h.at.Key)
		otherMesh.Sign(w.Archive, mesh.Hash{1}, h.at.Key)
		altered.Item = film.id
		for name, o := range map[string]*inspection.Order{
			"a stranger's": stranger, "another mesh's": otherMesh, "an altered": altered,
			"another daemon's": w.order(neighbor, inspection.Pause, film, nil),
			"an old":           w.order(h, inspection.Pause, film, func(o *inspection.Order) { o.Issued = o.Issued.Add(-21 * time.Second) }),
			"an early":         w.order(h, inspection.Pause, film, func(o *inspection.Order) { o.Issued = o.Issued.Add(21 * time.Second) }),
			"a long":           w.order(h, inspection.Pause, film, func(o *inspection.Order) { o.Lasts = 31 * time.Second }),
		} {
			if status := w.post(h, o); status != http.StatusForbidden || w.challenge(w.client, h, film, 0) != nil {
				t.Errorf("%s order got status %d", name, status)
			}
		}
		time.Sleep(3 * time.Hour)
		if status := w.post(h, w.order(h, inspection.Pause, film, nil)); status != http.StatusServiceUnavailable {
			t.Errorf("a daemon that has seen no verdict for three epochs answered %d", status)
		}
	})
}

func TestAReplayProlongsNoPause(t *testing.T) {
	withWorld(t, func(w *world) {
		h := w.host()
		o := w.order(h, inspection.Pause, film, func(o *inspection.Order) { o.Lasts = 10 * time.Second })
		for second := range 60 {
			w.post(h, o)
			if paused := isPaused(w.challenge(w.client, h, film, 0)); paused != (second < 10) {
				t.Fatalf("after %d s it is paused: %v", second, paused)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAStolenKeyPausesAnItemForATenthOfTheTime(t *testing.T) {
	withWorld(t, func(w *world) {
		h, paused := w.host(), 0
		const steps = 720
		for range steps {
			w.post(h, w.order(h, inspection.Pause, film, func(o *inspection.Order) { o.Lasts = 30 * time.Second }))
			if isPaused(w.challenge(w.client, h, film, 0)) {
				paused++
			}
			time.Sleep(10 * time.Second)
		}
		if paused < steps/20 || paused > steps/10+9 {
			t.Errorf("it was paused in %d of %d steps", paused, steps)
		}
	})
}

func TestAStolenKeyPausesFewItemsAtOnce(t *testing.T) {
	for copies, want := range map[int]int{0: 1, 3: 1, 16: 4, 1000: 20} {
		withWorld(t, func(w *world) {
			key, taken := meshtest.Key("attic").Public().Sign, 0
			desk := inspected.New(inspected.Config{
				Mesh: w.tester.Mesh, Key: key, Epoch: time.Hour, Copies: func() int { return copies },
				Charter: func() (*mesh.Charter, bool, error) { return w.Genesis.Charter, true, nil },
			})
			defer desk.Close()
			for i := range byte(100) {
				o := inspection.Order{Kind: inspection.Pause, Item: mesh.ItemID{i}, Issued: time.Now(), Lasts: 30 * time.Second}
				o.Sign(w.Archive, w.tester.Mesh, key)
				if desk.Take(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(o.Encode()))) == nil {
					taken++
				}
			}
			if taken != want {
				t.Errorf("of %d copies it paused %d at once, want %d", copies, taken, want)
			}
		})
	}
}

func TestAProvidersOwnCheckWaitsAPauseOut(t *testing.T) {
	withWorld(t, func(w *world) {
		h := w.host()
		w.post(h, w.order(h, inspection.Pause, film, nil))
		report, err := selfcheck.Run(w.t.Context(), selfcheck.Config{Fetcher: w.client, Source: h.at, Slow: time.Second, Progress: func(uint64) {}},
			func(_ context.Context, visit func(selfcheck.Listed) error) error {
				return visit(selfcheck.Listed{ID: film.id, Size: film.Size})
			})
		if err != nil || report.Checked != 1 || len(report.Findings) > 0 {
			t.Errorf("got %+v: %v", report, err)
		}
	})
}

func TestAPauseReachesADaemonWhoseRelayOnlySaysThatItPassedTheOrderOn(t *testing.T) {
	withWorld(t, func(w *world) {
		h, lender, relay := w.host(), w.host(), w.host()
		relay.front = func(rw http.ResponseWriter, _ *http.Request) bool { rw.WriteHeader(http.StatusNoContent); return true }
		w.borrow(h, lender, w.client.Impatient(), nil)
		behind := lender.copyOf(film)
		behind.At.URL, behind.At.Else = relay.at.URL, &lender.at
		subject := inspect.Subject{Copy: h.copyOf(film), Control: h.copyOf(other)}
		w.expect(w.tester.Pause(w.t.Context(), inspect.Pause{Subjects: []inspect.Subject{subject}, Others: []inspect.Copy{behind}})[0], inspection.Borrowed)
	})
}

func TestAPauseTellsAStallFromASlowDisk(t *testing.T) {
	for _, each := range []time.Duration{0, time.Second, 2 * time.Second, 3 * time.Second, 4500 * time.Millisecond} {
		withWorld(t, func(w *world) {
			h, reads := w.host(), new(atomic.Int32)
			if h.slowDisk(each); each == 0 {
				h.front = func(_ http.ResponseWriter, r *http.Request) bool {
					stalls := r.Header.Get(inspection.OrderHeader) != "" && reads.Add(1) > 9
					if stalls {
						<-r.Context().Done()
					}
					return stalls
				}
			}
			if got := w.pause(h); got.Outcome != inspection.Slow || got.Stalled != (each == 0) {
				t.Errorf("at %v a read: %+v", each, got)
			}
		})
	}
}
