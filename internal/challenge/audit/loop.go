package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// startsPerTurn is how many challenges begin before dispatch yields. Each runs
// about four times, and the scheduler brings dispatch back within 61 runs.
const startsPerTurn = 8

// longestPause is the most time between two steps.
const longestPause = 250 * time.Millisecond

// loop is the state of Runner.Run. One goroutine owns it and the desk; each
// read has its own, and sends back what to do with the outcome.
type loop struct {
	Config
	desk    *Desk
	world   world
	workers sync.WaitGroup
	done    chan func()
	outbox  chan *batch.Batch

	open     []*openSlot  // oldest first; two while the older one's answers come in
	tried    batch.Origin // the slot that was last opened, or given up on
	refused  batch.Origin // the slot that last could not be opened
	retry    time.Time
	inFlight int
	roll     roll
}

// openSlot is a sheet with its deadlines.
type openSlot struct {
	*Sheet
	start, end time.Time
	// latest is when it is signed at the latest. That leaves three quarters of
	// the grace beyond the time to answer for acknowledgements.
	latest    time.Time
	lastStart time.Time // for a challenge that is to be answered by then
	inFlight  int
	heard     time.Time // a quorum has been heard since
	gaps      gaps
	call      int // the number of the roll call that is to vouch for it, if it needs one
}

func (s *openSlot) lapsed() bool {
	return s.gaps.lapsed(s.Charter.Params.AnswerTime(), s.end.Sub(s.start))
}

func (l *loop) step(now time.Time) {
	l.drain()
	for _, s := range l.open {
		l.listen(s, now)
	}
	for len(l.open) > 0 && l.ripe(l.open[0], now) {
		l.close(l.open[0])
		l.open = slices.Delete(l.open, 0, 1)
	}
	l.begin(now)
	for _, s := range l.open {
		l.dispatch(s, now)
	}
	if l.hushed(now) {
		return
	}
	for q := l.desk.NextInquiry(now); q != nil; q = l.desk.NextInquiry(now) {
		l.workers.Go(func() {
			q.Run(l.world)
			l.report(func() { l.desk.Finish(q) })
		})
	}
}

// listen calls the roll if that is due, and notes in a slot whether a quorum is in reach.
func (l *loop) listen(s *openSlot, now time.Time) {
	roster, answer := s.Charter.Roster, s.Charter.Params.AnswerTime()
	if l.roll.outstanding() && l.Quorum.Answered(roster) {
		l.roll.answered = l.roll.calls
	}
	if l.roll.due(now, answer) {
		l.call(now)
	}
	s.heard = l.Quorum.Heard(roster)
	s.gaps.note(now, l.roll.bound(s.heard, answer), answer)
}

func (l *loop) call(now time.Time) (number int) {
	l.Quorum.Call()
	return l.roll.call(now)
}

// pause returns the time until the next step. With no challenge to start or to
// wait for, only inquiries and the next slot need one.
func (l *loop) pause(now time.Time) time.Duration {
	schedule := l.Genesis.Schedule
	// Challenges cost less in bursts, so a long slot has a longer tick.
	tick := min(max(schedule.SlotLength()/50, time.Millisecond), max(schedule.SlotLength()/300, 20*time.Millisecond), 100*time.Millisecond)
	if slices.ContainsFunc(l.open, func(s *openSlot) bool { return s.Left() > 0 || s.inFlight > 0 }) {
		pause := tick/2 + rand.N(tick) // or all auditors' bursts would reach a provider together
		epoch, _, _ := schedule.At(now)
		if hush, _ := challenge.Hush(schedule, epoch); hush.After(now) {
			return min(pause, hush.Sub(now)) // what is due before it must not begin in it
		}
		return pause
	}
	pause := max(tick, min(schedule.SlotLength()/25, longestPause))
	if epoch, slot, begun := schedule.At(now); begun {
		return min(pause, schedule.SlotStart(epoch, slot+1).Sub(now))
	}
	return pause
}

// drain takes the outcomes that have arrived, so that no slot closes without them.
func (l *loop) drain() {
	for range len(l.done) {
		(<-l.done)()
	}
}

func (l *loop) report(apply func()) {
	select {
	case l.done <- apply:
	case <-l.world.ctx.Done():
	}
}

// hushLeft returns for how much longer the processor is left to agreement.
func hushLeft(s mesh.Schedule, now time.Time) time.Duration {
	epoch, _, begun := s.At(now)
	if from, to := challenge.Hush(s, epoch); begun && !now.Before(from) {
		return max(0, to.Sub(now))
	}
	return 0
}

func (l *loop) hushed(now time.Time) bool { return hushLeft(l.Genesis.Schedule, now) > 0 }

// begin opens the slot that the clock shows. Slots that it has skipped are
// never signed. One joined midway is run from there: no earlier process can
// have signed it, since a batch is signed only after its slot.
func (l *loop) begin(now time.Time) {
	schedule := l.Genesis.Schedule
	epoch, slot, begun := schedule.At(now)
	at := batch.Origin{Epoch: epoch, Slot: slot}
	if !begun || at == l.tried || at == l.refused && now.Before(l.retry) ||
		slices.ContainsFunc(l.open, func(s *openSlot) bool { return s.Epoch == epoch && s.Slot >= slot }) {
		return
	}
	sheet, err := l.desk.Open(epoch, slot)
	if err != nil {
		if at != l.refused && (slot == 0 || !errors.Is(err, ErrNoSeat)) {
			l.Log.Warn("not auditing this slot", "epoch", epoch, "slot", slot, "error", err)
		}
		l.refused, l.retry = at, now.Add(schedule.SlotLength()/10)
		return
	}
	l.tried = at
	s := &openSlot{Sheet: sheet, start: schedule.SlotStart(epoch, slot), end: schedule.SlotStart(epoch, slot+1)}
	answer := sheet.Charter.Params.AnswerTime()
	s.lastStart = s.end.Add((schedule.Grace() - answer) / 4)
	s.latest = s.lastStart.Add(answer)
	l.open = append(l.open, s)
}

// dispatch starts the challenges whose moment has come. Those that it could not
// start near their moment stay not asked: catching up in a burst would only
// bring timeouts. Under pressure, extra challenges give way to planned ones.
//
// After every few it waits its turn behind the other goroutines. So a process
// that is short of processor time starts only what it can finish, and peers'
// messages never queue behind thousands of challenges.
func (l *loop) dispatch(s *openSlot, due time.Time) {
	patience := min(l.Genesis.Schedule.SlotLength()/2, time.Second)
	for now, started := due, 0; l.inFlight < l.MaxInFlight && !now.After(s.lastStart); {
		ask, ok := s.Next(due)
		if !ok {
			return
		}
		if now.Sub(ask.Moment) > patience || ask.Attempt > 0 && l.inFlight > l.MaxInFlight*3/4 {
			continue
		}
		l.inFlight++
		s.inFlight++
		together := l.roll.begin(ask.Provider, l.desk.silence.health(ask.Provider), due)
		l.workers.Go(func() { l.ask(s, ask, together) })
		if started++; started%startsPerTurn == 0 {
			runtime.Gosched()
			l.drain()
			now = l.Now()
		}
	}
}

// ask makes one challenge, on its own goroutine.
func (l *loop) ask(s *openSlot, a Ask, together *burst) {
	outcome, ticket := mesh.NotAsked, challenge.Ticket(0)
	target, err := s.Target(a)
	if err == nil {
		var data []byte
		if data, outcome = l.world.probe(s.View, target); outcome == mesh.Pass && a.Attempt == 0 {
			ticket = challenge.NewTicket(s.Lot(a), data)
		}
		if l.Observe != nil {
			l.Observe(challenge.Observation{
				Auditor: s.Author, Epoch: s.Epoch, Slot: s.Slot, Run: a.Run, Attempt: a.Attempt,
				Target: target, Moment: a.Moment, Outcome: outcome,
			})
		}
	}
	l.report(func() {
		l.inFlight--
		s.inFlight--
		l.roll.end(together, a.Provider, outcome)
		l.desk.note(err)
		s.Record(a, outcome, ticket)
	})
}

// ripe reports whether a slot should be closed now. One with unusual silence
// first calls the roll, and waits for a quorum's answers as long as it can.
func (l *loop) ripe(s *openSlot, now time.Time) bool {
	switch {
	case now.After(s.latest), now.Before(s.start.Add(-l.Genesis.Schedule.SlotLength())): // or the clock went back
		return true
	case now.Before(s.end):
		return false
	}
	complete := s.inFlight == 0 && (s.Left() == 0 || now.After(s.lastStart))
	if s.lapsed() {
		return complete
	}
	// A call must follow the silences that it vouches for. One that waited for the
	// very last would leave peers little time, and by now providers have had most of theirs.
	due := complete || now.Sub(s.end) >= s.Charter.Params.AnswerTime()*3/4
	if s.call == 0 && due && l.desk.Doubtful(s.Sheet) {
		s.call = l.call(now)
	}
	return complete && s.call <= l.roll.answered
}

func (l *loop) close(s *openSlot) {
	discarded := l.desk.stats.DiscardedSlots
	body := l.desk.Close(s.Sheet, Link{Heard: s.heard, Lapsed: s.lapsed(), Unanswered: s.call == 0 || s.call > l.roll.answered})
	l.roll.closed(s.lapsed())
	if l.desk.stats.DiscardedSlots > discarded {
		l.Log.Warn("this auditor seems to be cut off; the slot's challenges count as not asked", "epoch", s.Epoch, "slot", s.Slot)
	}
	if l.Edit != nil {
		l.Edit(s.Origin, s.plan, &body)
	}
	b, err := l.desk.Sign(s.Sheet, body)
	if err != nil {
		l.Log.Warn("not signing", "error", err)
		return
	}
	select {
	case l.outbox <- b:
	default:
		l.Log.Error("dropping a batch: earlier ones are still not stored", "epoch", b.Epoch, "slot", b.Slot)
	}
}

// publish keeps a slow disk from delaying challenges.
func (l *loop) publish(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case b := <-l.outbox:
			if err := l.Publish(b); err == nil {
				l.report(func() { l.desk.Hear(b) })
			} else if ctx.Err() == nil {
				l.Log.Error("could not publish a batch", "epoch", b.Epoch, "slot", b.Slot, "error", err)
			}
		}
	}
}

// world is the World of a Runner.
type world struct {
	ctx    context.Context // that of Run
	config *Config
}

func (w world) probe(view View, t batch.Target) ([]byte, mesh.Outcome) {
	data, outcome, err := w.config.Probe(w.ctx, view, t)
	if err != nil {
		w.config.Log.Debug("a read did not pass", "provider", t.Provider, "item", t.Item, "outcome", outcome, "error", err)
	}
	return data, outcome
}

func (w world) Read(view View, t batch.Target) ([]byte, mesh.Outcome) {
	time.Sleep(hushLeft(w.config.Genesis.Schedule, w.config.Now()))
	if generate := w.config.Generate; generate != nil {
		if outcome, generated := generate(t.Provider, w.config.Now()); generated {
			return nil, outcome
		}
	}
	return w.probe(view, t)
}

func (w world) Rerun(view View, rec *job.Record) (job.Digest, error) {
	return w.config.Rerun(w.ctx, view, rec)
}
