package audit

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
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
	// manyAuditors is the least roster on which liars need eight unlucky rechecks.
	manyAuditors = 100
	// proofBytesPerLevel is what each level of an item's tree adds to an answer.
	proofBytesPerLevel = 64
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
	// comparableServed means promptly, with no smaller an answer, and after no other
	// copy's silence. Otherwise a silence may be owed to the provider's load, to its
	// dropping requests at random, or to a path that drops large packets.
	comparableServed
)

// proof is how many reads of a range must fail to show that its copy is lost.
// Another copy is served after the first, and between any two.
type proof struct {
	refusals, silences int
	patient            bool // the last silence lasts for longPatience
}

// test asks for the exam's range until that is served or proved lost. It has
// already failed so many times, and since is the control after that. A provider
// may stay silent on what it has lost, so silence earns the same range again, never an easier one.
func (e *exam) test(need proof, failed int, since control, done func(finding)) {
	patience := e.term.Charter.Params.AnswerTime()
	if need.patient && failed+1 >= need.silences {
		patience *= longPatience
	}
	e.ask(e.target, patience, func(a Answer) {
		failures, wanted := need.refusals, anyServed
		if a.Outcome == mesh.NoAnswer {
			failures, wanted = need.silences, comparableServed
		}
		switch enough := failed+1 >= failures; {
		case a.Outcome == mesh.Pass:
			done(served)
		case !a.Outcome.Failed():
			done(nothing)
		case enough && since >= wanted:
			done(lost)
		default:
			e.control(controlTries, func(c control, atOnce bool) {
				switch {
				case c == noneServed:
					done(shutOut)
				case c < wanted:
					done(nothing)
				case enough && atOnce: // or an outage may have ended in between
					done(lost)
				default:
					e.test(need, failed+1, c, done)
				}
			})
		}
	})
}

// control asks for other copies than the exam's until one is served. It also
// tells whether that was the first, asked straight after the exam's last read.
func (e *exam) control(tries int, done func(c control, atOnce bool)) {
	other, ok := e.otherCopy()
	if !ok {
		done(uncontrolled, false)
		return
	}
	answer := e.term.Charter.Params.AnswerTime()
	prompt := max(answer/promptShare, min(leastPrompt, answer/2))
	e.ask(other, answer, func(a Answer) {
		switch atOnce := tries == controlTries && !e.waited; {
		case a.Outcome == mesh.Pass && !e.silentControl && a.Took <= prompt && answerBytes(other) >= answerBytes(e.target):
			done(comparableServed, atOnce)
		case a.Outcome == mesh.Pass:
			done(anyServed, atOnce)
		case !a.Outcome.Failed():
			done(uncontrolled, false)
		case tries > 1:
			e.silentControl = e.silentControl || a.Outcome == mesh.NoAnswer
			e.control(tries-1, done)
		default:
			done(noneServed, false)
		}
	})
}

// answerBytes returns about how long the answer to a read is.
func answerBytes(t batch.Target) uint64 {
	return t.Length + proofBytesPerLevel*uint64(bits.Len64((t.Size-1)/batch.ChunkBytes))
}

// otherCopy draws a fresh range of another copy that the provider should serve,
// and if it can, one whose answer is as long as that for the exam's range.
func (e *exam) otherCopy() (best batch.Target, ok bool) {
	want := answerBytes(e.target)
	for range controlDraws {
		t, err := e.term.plan.Draw(e.target.Provider, e.randomLot())
		if e.note(err); err != nil {
			break
		}
		if t.Item == e.target.Item || e.gone(t) {
			continue
		}
		for chunks := uint64(1); chunks <= batch.MaxChunks && answerBytes(t) < want; chunks++ {
			t = t.Around(min(t.Offset, t.Size-min(t.Size, chunks*batch.ChunkBytes)), chunks)
		}
		if answerBytes(t) >= want && !e.agenda.Claimed(t) {
			return t, true
		}
		if !ok || answerBytes(t) > answerBytes(best) {
			best, ok = t, true
		}
	}
	return best, ok
}

func (d *Desk) randomLot() (lot challenge.Lot) {
	for i := 0; i < len(lot); i += 8 {
		binary.LittleEndian.PutUint64(lot[i:], d.rand.Uint64())
	}
	return lot
}

// thorough reports whether so few rechecks decide a claim that each should make
// more reads, and the cap on the provider's load has room for them.
func (e *exam) thorough() bool {
	return len(e.term.Charter.Roster) < manyAuditors && e.term.plan.RunsOf(e.target.Provider) > 1
}

// confirmation returns what a recheck must see. With f liars ready to agree, a few
// unlucky honest rechecks can make a claim stand that few others have seen. The
// smaller the roster, the fewer it takes, so the more failures each must meet.
func (e *exam) confirmation() proof {
	switch {
	case e.thorough():
		return proof{refusals: 2, silences: 3, patient: true}
	case len(e.term.Charter.Roster) < manyAuditors:
		return proof{refusals: 1, silences: 2, patient: true}
	}
	return proof{refusals: 1, silences: 1, patient: true}
}

// testRepair asks for the range that was lost, and for others that the provider
// could not have known to fetch.
func (e *exam) testRepair(done func(finding)) {
	t := e.target
	ranges := []batch.Target{t, e.randomLot().Within(t)}
	if e.thorough() {
		ranges = append(ranges, e.randomLot().Within(t), t.Around(t.Size-1, 1))
	}
	e.askAll(ranges, done)
}

func (e *exam) askAll(ranges []batch.Target, done func(finding)) {
	e.ask(ranges[0], e.term.Charter.Params.AnswerTime(), func(a Answer) {
		switch {
		case a.Outcome.Failed():
			done(lost)
		case a.Outcome != mesh.Pass:
			done(nothing)
		case len(ranges) > 1:
			e.askAll(ranges[1:], done)
		default:
			done(served)
		}
	})
}
