package exam

import (
	"encoding/binary"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// controlTries is how many other copies must fail before none is "served".
	controlTries = 4
	// controlDraws is how many are drawn to find one that suits.
	controlDraws = 16
	// longPatience is how many times the time to answer a recheck waits for its
	// last read. A copy that is served by then is slow, and not lost.
	longPatience = 3
	// A read is prompt if it takes a fifth of the time to answer. A test mesh with
	// very little time gets leastPrompt, or half of that time.
	promptShare = 5
	leastPrompt = 250 * time.Millisecond
)

// finding is what testing a copy shows.
type finding int

const (
	nothing finding = iota
	served
	lost
	shutOut // no other copy is served either
)

// control is what asking for a provider's other copies shows.
type control int

const (
	uncontrolled control = iota
	noneServed
	anyServed
	// comparableServed means promptly, and with no smaller an answer. Otherwise a silence
	// may be owed to the provider's load, or to a path that drops large packets.
	comparableServed
)

// test asks for the exam's range until that is served or proved lost. It has
// already failed so many times, and since is the control after that: another copy
// is served after the first failure, and between any two. A provider may stay silent
// on what it has lost, so silence earns the same range again, never an easier one.
func (e *Exam) test(need standard, failed int, since control, done func(finding)) {
	if e.moot != nil && e.moot() {
		done(nothing)
		return
	}
	enough := func(last mesh.Outcome, controlsToCome float64) bool {
		meets := func(s sample) bool { return need.metBy(failed+1, last, sample{s.served + controlsToCome, s.failed}) }
		// A control that fails may mean that the provider's conduct has changed just now. Ruling that out
		// takes slots, so near an epoch's end a claim leaves it to the voters.
		lately, losing := e.x.conduct.beside(e.target, e.x.Agenda)
		witnessed, known := e.x.conduct.witnessed(e.target.Provider)
		hurried := need.claim && e.x.occasion(e.x.now).Urgent()
		return (meets(lately) || known && meets(witnessed)) && (!need.unaided && (losing || hurried || e.controls.failed == 0) || meets(e.controls))
	}
	patience := e.x.answerTime()
	lastSilence := !need.patient || enough(mesh.NoAnswer, 1)
	if need.patient && lastSilence {
		patience *= longPatience
	}
	e.Ask(e.target, patience, func(a Answer) {
		if a.Outcome == mesh.Pass {
			e.x.conduct.noteCure(e.target)
			done(served)
			return
		} else if !a.Outcome.Failed() {
			done(nothing)
			return
		}
		wanted := anyServed
		if e.noteFailure(a); e.silent {
			wanted = comparableServed
		}
		proved := func() bool { return (lastSilence || a.Outcome == mesh.BadData) && enough(a.Outcome, 0) }
		if since >= wanted && proved() || a.Outcome == mesh.BadData && e.x.onlyCopyRefused(e.target.Provider) {
			e.x.conduct.noteLoss(e.target)
			done(lost)
			return
		}
		e.control(controlTries, func(c control, atOnce bool) {
			switch {
			case c == noneServed:
				done(shutOut)
			case c < wanted || failed+1 >= maxFailures:
				done(nothing)
			case atOnce && proved(): // or an outage may have ended in between
				e.x.conduct.noteLoss(e.target)
				done(lost)
			default:
				e.test(need, failed+1, c, done)
			}
		})
	})
}

// onlyCopyRefused reports whether p has one copy left, and has given only bad data for
// a whole epoch. There is no control for that copy, so time must tell loss from an outage.
func (x *Examiner) onlyCopyRefused(p mesh.ProviderID) bool {
	return x.conduct.refusedFor(p, x.slotNow()) >= x.Schedule.Slots && x.Agenda.Remaining(x.now.Plan, p) == 1
}

// control asks for other copies than the exam's until one is served, or if there are none,
// for another range of it. It also tells whether that was the first, asked straight after the exam's last read.
func (e *Exam) control(tries int, done func(c control, atOnce bool)) {
	other, isWitness := e.witness()
	ok := isWitness
	if !ok {
		other, ok = e.otherCopy()
	}
	if !ok && e.reads > 0 { // the range in doubt has failed
		other, ok = e.otherRange()
	}
	if !ok {
		done(uncontrolled, false)
		return
	}
	answer := e.x.answerTime()
	prompt := max(answer/promptShare, min(leastPrompt, answer/2))
	e.Ask(other, answer, func(a Answer) {
		if isWitness {
			e.x.conduct.noteWitnessed(other, a.Outcome)
		}
		if a.Outcome == mesh.Pass {
			e.controls.served++
		} else if a.Outcome.Failed() {
			e.controls.failed++
		}
		switch atOnce := tries == controlTries && !e.waited; {
		case a.Outcome == mesh.Pass && a.Took <= prompt && answerBytes(other) >= answerBytes(e.target):
			done(comparableServed, atOnce)
		case a.Outcome == mesh.Pass:
			done(anyServed, atOnce)
		case !a.Outcome.Failed(), other.Item == e.target.Item: // all of that copy may be gone
			done(uncontrolled, false)
		case tries > 1:
			e.control(tries-1, done)
		default:
			done(noneServed, false)
		}
	})
}

// answerBytes returns the length of the answer to an ordinary read of t.
func answerBytes(t batch.Target) uint64 {
	return content.SliceSize(t.Size, content.Range{Offset: t.Offset, Length: t.Length})
}

// otherCopy draws a fresh range of another copy that the provider should serve,
// and if it can, one whose answer is as long as that for the exam's range.
func (e *Exam) otherCopy() (best batch.Target, ok bool) {
	if e.x.now.Plan.RunsOf(e.target.Provider) == 0 {
		return best, false
	}
	want := answerBytes(e.target)
	for range controlDraws {
		t, err := e.x.now.Plan.Draw(e.target.Provider, e.x.randomLot())
		if e.x.Note(err); err != nil {
			break
		}
		if t.Item == e.target.Item || e.x.gone(t) {
			continue
		}
		if t = e.asLong(t); answerBytes(t) >= want && !e.x.Agenda.Claimed(t) {
			return t, true
		}
		if !ok || answerBytes(t) > answerBytes(best) {
			best, ok = t, true
		}
	}
	return best, ok
}

// otherRange draws a range of the exam's own copy that does not overlap the one in doubt.
func (e *Exam) otherRange() (batch.Target, bool) {
	doubted := e.target
	for range controlDraws {
		if t := e.asLong(e.x.randomLot().Within(doubted)); t.Offset >= doubted.Offset+doubted.Length || t.Offset+t.Length <= doubted.Offset {
			return t, true
		}
	}
	return batch.Target{}, false
}

// asLong widens a range until its answer is as long as that for the exam's, if it can.
func (e *Exam) asLong(t batch.Target) batch.Target {
	for chunks := uint64(1); chunks <= batch.MaxChunks && answerBytes(t) < answerBytes(e.target); chunks++ {
		t = t.Around(min(t.Offset, t.Size-min(t.Size, chunks*batch.ChunkBytes)), chunks)
	}
	return t
}

func (x *Examiner) randomLot() (lot challenge.Lot) {
	for i := 0; i < len(lot); i += 8 {
		binary.LittleEndian.PutUint64(lot[i:], x.now.Rand.Uint64())
	}
	return lot
}
