package service

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/uptime"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A clockRig is a service whose clocks the test sets, and four auditors that always wait for the word.
type clockRig struct {
	*Service
	t     *testing.T
	dir   string
	boot  string
	dated atomic.Int64 // the time in the last word
}

func newClockRig(t *testing.T) *clockRig {
	r := &clockRig{t: t, dir: t.TempDir(), boot: "first"}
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
	a = must(archive.Init(r.dir, "", records...))
	archivetest.FoundMesh(t, a)
	must(0, a.Close())
	open := func() (*archive.Archive, error) { return archive.Open(r.dir, "") }
	r.Service = must(New(t.Context(), Config{Open: open, Log: slog.New(slog.DiscardHandler)}))
	return r
}

// reading takes times in epochs since the mesh began.
func (r *clockRig) reading(actual, wall float64) reading {
	length := float64(r.schedule.EpochLength())
	return reading{r.schedule.Start(1).Add(time.Duration(wall * length)), uptime.Reading{Boot: r.boot, Up: time.Duration(actual * length)}}
}

func (r *clockRig) start(actual, wall float64) {
	r.clock = loadClock(r.dir, r.schedule, r.reading(actual, wall))
}

// word returns the epoch by which the service dates a word at this moment, or 0 if it gives none.
func (r *clockRig) word(actual, wall float64) mesh.Epoch {
	r.dated.Store(0)
	if err := r.vouchIfLate(r.t.Context(), func() reading { return r.reading(actual, wall) }); err != nil {
		r.t.Fatal(err)
	}
	if r.dated.Load() == 0 {
		return 0
	}
	e, _, _ := r.schedule.At(time.UnixMilli(r.dated.Load()))
	return e
}

func TestTheServiceConfirmsNoJumpOfItsOwnClock(t *testing.T) {
	t.Parallel()
	type step struct {
		actual, wall float64
		restart      bool
		want         mesh.Epoch
	}
	for name, steps := range map[string][]step{
		"a jump":                   {{0.2, 0.2, true, 0}, {0.4, 30.4, false, 0}, {2.1, 32.1, false, 3}, {3.1, 3.1, false, 4}},
		"a restart under a jump":   {{0.2, 0.2, true, 0}, {0.4, 30.4, true, 0}, {2.1, 32.1, true, 3}},
		"a jump during an outage":  {{0.2, 0.2, true, 0}, {9.1, 9.1, false, 10}, {9.2, 39.2, false, 10}},
		"a jump back, then ahead":  {{0.2, 0.2, true, 0}, {0.3, -30, false, 0}, {0.4, 30.4, false, 0}, {5.1, 5.1, false, 6}},
		"a long sleep":             {{0.2, 0.2, true, 0}, {30.1, 30.1, false, 31}},
		"slow at first, put right": {{30.1, -900, true, 0}, {30.2, 30.2, false, 31}},
		"slow, right, then a jump": {{0.1, -1, true, 0}, {0.2, 0.2, false, 0}, {0.3, 30.3, false, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newClockRig(t)
			for _, s := range steps {
				if s.restart {
					r.start(s.actual, s.wall)
				}
				if got := r.word(s.actual, s.wall); got != s.want {
					t.Errorf("at %v, with the clock at %v, the word is dated in epoch %d, want %d", s.actual, s.wall, got, s.want)
				}
			}
		})
	}
}

func TestAVerdictConfirmsAJumpThatWasRight(t *testing.T) {
	t.Parallel()
	r := newClockRig(t)
	r.start(0.2, 0.2)
	for _, s := range []struct {
		actual, wall float64
		seen         mesh.Epoch
		want         float64
	}{{0.25, 0.25, 0, 0.25}, {0.5, 30.5, 0, 0.5}, {1.25, 31.25, 31, 31.25}, {1.5, 60, 31, 31.5}} {
		if got, want := r.clock.advance(r.reading(s.actual, s.wall), s.seen), r.reading(0, s.want).wall; !got.Equal(want) {
			t.Errorf("at %+v it is %v, want %v", s, got, want)
		}
	}
}

// See journal/bugs/archive/service-confirmed-its-own-jump.md.
//
// Known issue (harm): If the clocks of the auditors and of the service jump ahead together, and the service's machine reboots
// under the jump, or the service first starts then or restarts off Linux, it confirms the jump. So it does until the first new verdict after such a start. Those epochs become final early.
// To avoid it: Give the archive's machine another source of time than the auditors, and check its clock before you start the service.
func TestKnownBugAServiceThatBootsUnderASharedJumpConfirmsIt(t *testing.T) {
	t.Parallel()
	r := newClockRig(t)
	r.start(0.2, 0.2)
	r.word(0.2, 0.2)
	r.boot = "second"
	r.start(0.4, 30.4)
	knownbug.Expect(t, r.word(0.4, 30.4) > 1, "the word is dated in an epoch that has yet to come")
}

// A machine with no battery boots with the time at which it went down, when its last verdict was on time.
func TestAVerdictFromBeforeTheStartConfirmsNoClock(t *testing.T) {
	t.Parallel()
	r := newClockRig(t)
	r.start(0, 2.1)
	for _, s := range []struct {
		actual, wall float64
		seen         mesh.Epoch
		want         float64
	}{{0, 2.25, 2, 2.25}, {0.25, 9.25, 2, 9.25}, {1.25, 10.25, 10, 10.25}, {1.5, 40, 10, 10.5}} {
		if got, want := r.clock.advance(r.reading(s.actual, s.wall), s.seen), r.reading(0, s.want).wall; !got.Equal(want) {
			t.Errorf("at %+v it is %v, want %v", s, got, want)
		}
	}
}

// See journal/bugs/archive/service-confirmed-its-own-jump.md.
//
// Known issue (delay): If all clocks are rightly stepped ahead while the service is stopped, and it next starts during a long outage with no reboot
// in between, it dates the archive's word by the old time. Auditors refuse that word, and the log says so.
// To avoid it: Run `archive submit`.
func TestKnownBugAServiceThatMissedARightStepKeepsTheOldTime(t *testing.T) {
	t.Parallel()
	r := newClockRig(t)
	r.start(0.2, 0.2)
	r.word(0.2, 0.2)
	r.start(20.1, 50.1)
	dated := r.word(20.1, 50.1)
	knownbug.Expect(t, dated != 51, "in epoch 51, the word is dated in epoch %d", dated)
}

// See journal/bugs/archive/service-confirmed-its-own-jump.md.
//
// Known issue (delay): If the service's clock runs slow during a long outage of the auditors and is then put right, the service can keep
// the slow time, also after a restart. Auditors refuse its word, so verdicts stay stopped, and the log says so.
// To avoid it: Run `archive submit`.
func TestKnownBugAServiceKeepsATimeThatWasSlowDuringAnOutage(t *testing.T) {
	t.Parallel()
	r := newClockRig(t)
	r.start(0.25, 0.25)
	r.clock.advance(r.reading(0.25, 0.25), 0)
	r.clock.advance(r.reading(2.25, 2.25), 2)
	r.clock.advance(r.reading(6.25, 2.25), 2)
	right := r.reading(7.25, 7.25)
	behind := right.wall.Sub(r.clock.advance(right, 2))
	knownbug.Expect(t, behind > 0, "it is %v behind", behind)
}
