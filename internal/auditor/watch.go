package auditor

import (
	"log/slog"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// LateAfter is how long after its cutoff a verdict counts as late.
	LateAfter = 10 * time.Second
	// watchEvery is how often status, warnings and the brake are brought up to date.
	watchEvery = 250 * time.Millisecond
)

// snapshot is the machine's status, for the goroutines that may not call it.
type snapshot struct {
	replica.Status
	at           replica.Now
	clockOffsets []time.Duration // from each peer
}

// watcher remembers what has been logged, so that each change is logged once.
type watcher struct {
	hadQuorum, clockOff, seatless, waits bool
	lateEpoch                            mesh.Epoch
}

// watch takes a snapshot, and tells the operator what has changed.
func (s *session) watch() {
	now := s.now()
	status := s.machine.Status(now)
	s.snapshot.Store(&snapshot{status, now, s.machine.ClockOffsets(now)})
	s.clock.steady.Store(new(s.machine.Steady()))
	// The brake goes on early, so that the flood has drained by cutoff.
	late := s.steadyTime().Sub(s.schedule.Cutoff(status.Final + 1))
	s.brake.Set(s.signs() && late > -min(2*watchEvery, s.schedule.Grace()) && late < closingWindow)

	if quorum := status.Connected >= status.Quorum; quorum != s.hadQuorum {
		s.hadQuorum = quorum
		s.change(quorum, "a quorum is connected", "no quorum is connected", "connected", status.Connected, "needed", status.Quorum)
	}
	if seatless := s.name() == ""; seatless != s.seatless {
		s.seatless = seatless
		s.change(!seatless, "this key is on the roster", "this key is not on the roster; only following the verdicts", "epoch", status.Final+1)
	}
	if waits := status.Phase == replica.Waiting; waits != s.waits {
		s.waits = waits
		s.change(!waits, "no longer waiting for the archive", "waiting for the archive", "why", status.Why)
	}
	if status.ClockOff != s.clockOff {
		s.clockOff = status.ClockOff
		s.change(!status.ClockOff, "the clock agrees with the peers' again", "the clock differs from the peers'", "offset", status.ClockOffset.Round(time.Millisecond))
	}
	if status.Recovered && status.Late > LateAfter && s.lateEpoch <= status.Final {
		s.lateEpoch = status.Final + 1
		s.log.Warn("verdict is late", "epoch", s.lateEpoch, "why", status.Why)
	}
}

// signs reports whether this auditor has a seat in the epoch that closes next.
func (s *session) signs() bool { return slices.ContainsFunc(s.final.next.Roster, s.isSelf) }

func (s *session) change(good bool, goodNews, badNews string, args ...any) {
	if good {
		s.log.Info(goodNews, args...)
	} else {
		s.log.Warn(badNews, args...)
	}
}

var observedSteps = map[replica.EventKind]Step{
	replica.Recovered: Recovered, replica.Sealed: Sealed, replica.Offered: Offered, replica.NewRound: NewRound,
	replica.Prevoted: Prevoted, replica.Decided: Decided, replica.Signed: RootSigned,
}

// note logs and counts one of the machine's events.
func (s *session) note(e replica.Event) {
	level, args := slog.LevelDebug, []any{"epoch", e.Epoch}
	switch {
	case e.Kind.Trouble():
		level = slog.LevelWarn
	case e.Kind == replica.Decided:
		s.decided.Store(&e.Hash)
	case e.Kind == replica.Recovered:
		level = slog.LevelInfo
		s.watch()
	}
	if e.Hash != (mesh.Hash{}) {
		args = append(args, "root", e.Hash.Short())
	}
	if e.Kind == replica.Forked || e.Kind == replica.BadShare {
		args = append(args, "auditor", e.Auditor)
	}
	s.log.Log(s.ctx, level, string(e.Kind), args...)
	s.metrics.events.WithLabelValues(string(e.Kind)).Inc()
	if step, ok := observedSteps[e.Kind]; ok {
		s.observe(Event{Step: step, Epoch: e.Epoch, Hash: e.Hash})
	}
}
