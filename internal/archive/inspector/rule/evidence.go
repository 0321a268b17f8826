package rule

import (
	"encoding/binary"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Question is one thing that the tests ask of a provider. Each has a score of its own, so that passing one makes up for no other.
type Question uint8

// The questions.
const (
	HasCopies       Question = iota // it serves something of a copy while nobody can lend it
	HasAllParts                     // and every part
	ServesStrangers                 // other volunteers can download from it
	ServesArchive                   // and the archive can
	Questions       = iota          // how many there are
)

// questions has the weights of each. They are about ten times the logarithm of how much likelier an outcome is from
// a cheat that fails half of its tests than from the worst honest provider that auditors pass. That one fails 5% of
// pauses for a reason that looks clear, seems to have a hole in 2%, and fails 15% of downloads, lying witnesses included.
var questions = [Questions]struct {
	name                 string
	kind                 mesh.InspectionKind
	test                 Test
	clear, unclear, pass int
	line                 int // at which a score leads to a penalty
}{
	HasCopies:       {"has its copies", mesh.Keeping, Pause, 23, 8, 6, 240},
	HasAllParts:     {"has all parts", mesh.Whole, Pause, 30, 0, 6, 240},
	ServesStrangers: {"serves strangers", mesh.Serving, Witness, 0, 11, 4, 140},
	ServesArchive:   {"serves the archive", mesh.Serving, Download, 0, 11, 4, 140},
}

func (q Question) String() string { return questions[q].name }

// screened returns what a weight counts for in the score of the screenings. Those of downloads lie minutes
// apart, so one spell of a full line spoils few of them, and fewer are needed than of a trial's.
func (q Question) screened(weight int) int {
	if questions[q].test == Pause {
		return weight
	}
	return (3*weight + 1) / 2
}

// Kind returns what a conviction on the question is for.
func (q Question) Kind() mesh.InspectionKind { return questions[q].kind }

const (
	// LeastWitnesses is how many must have seen a provider fail, before their word stops it.
	LeastWitnesses = 3
	// leastHoled is how many of its copies must have holes before each counts more than once. A few damaged ones are no case against it.
	leastHoled = 4
	// leastRate, in bytes a second, tells a slow download from one that is withheld. It is what is left for
	// one of 60 equal flows on a line of 2 Mbit/s.
	leastRate = 4000
	// leastChunks is how many a pause leaves time for, at the slowest pace that passes a challenge.
	leastChunks = 3
	// clearingRun is how many passes in a row show that a provider did not cheat, so that its pay up to then is safe.
	clearingRun = 8
	// dodgesToStop is how many pauses in a row a provider may answer just before and not during, even in epochs that
	// auditors fail. It could otherwise go dark whenever it is tested, and be paid for the epochs in which it is not.
	dodgesToStop = 11
	// firstDodges takes its place until the provider has had a clearing run. A newcomer has few copies, and each can be paused only so often.
	firstDodges = 6
)

// A weight says what a test's outcome means for one question.
type weight uint8

const (
	pass     weight = iota
	unclear         // a failure that a line or a route could cause
	reported        // one that no test saw, which only starts a trial
	lacking         // one that an unplugged disk could, which weighs as a clear one and proves nothing
	clear           // one that none of those could
	excused         // a dodged pause of an epoch that auditors failed
)

// Evidence is one outcome's bearing on one question.
type evidence struct {
	Question Question   `json:"question"`
	Weight   weight     `json:"weight,omitzero"`
	Epoch    mesh.Epoch `json:"epoch"`
	// Waits means that it counts only if the verdict of its epoch pays the provider.
	Waits bool `json:"waits,omitzero"`
	// Dodged says that the provider answered just before a pause, and served nothing in it.
	Dodged bool `json:"dodged,omitzero"`
	// Unproved marks a pass that a borrower could have had too. It lowers a score, and makes no pay safe.
	Unproved bool `json:"unproved,omitzero"`
	// FailedAt is as in Tally.
	FailedAt uint64 `json:"failed_at,omitzero"`
	// Source stands for the witness, or for the item with a hole. It is 0 if there is neither.
	Source uint64 `json:"source,omitzero"`
}

// Failed reports whether an observation weighs against its provider.
func (o Observation) Failed() bool {
	return slices.ContainsFunc(o.weigh(), func(e evidence) bool { return e.Weight != pass })
}

// Passed reports whether an observation weighs for its provider, and not against it.
func (o Observation) Passed() bool { return len(o.weigh()) > 0 && !o.Failed() }

// CastsDoubt reports whether a pause's copy is worth testing again. One that the provider says it lacks is not.
func (o Observation) CastsDoubt() bool {
	return o.Outcome != inspection.Missing && o.Outcome != inspection.Absent &&
		slices.ContainsFunc(o.weigh(), func(e evidence) bool { return e.Question == HasCopies && e.Weight != pass })
}

// foreseen leaves only the failures, and lets none convict. So such tests add nothing to an honest provider's risk of that.
func foreseen(all []evidence) (failures []evidence) {
	for _, e := range all {
		if e.Weight != pass {
			e.Weight = min(e.Weight, lacking)
			failures = append(failures, e)
		}
	}
	return failures
}

func (o Observation) weigh() []evidence {
	if o.Foreseen {
		o.Foreseen = false
		return foreseen(o.weigh())
	}
	switch o.Test {
	case Pause:
		return o.weighPause()
	case Hash:
		// A slow disk misses the deadline as a borrower does, and a small item can be borrowed in time.
		if o.Outcome == inspection.Wrong {
			return []evidence{o.failure(HasCopies, clear)}
		}
		return nil
	}
	return o.weighDownload()
}

func (o Observation) failure(q Question, w weight) evidence {
	return evidence{Question: q, Weight: w, Epoch: o.Epoch, Waits: true, Dodged: o.Test == Pause && o.Awake && o.Served == 0}
}

func (o Observation) weighPause() []evidence {
	has, whole := evidence{Question: HasCopies, Epoch: o.Epoch}, evidence{Question: HasAllParts, Epoch: o.Epoch}
	switch {
	case o.Outcome == inspection.Holes, o.Outcome == inspection.Borrowed && o.Served > 0:
		hole := o.failure(HasAllParts, clear)
		hole.Source = binary.LittleEndian.Uint64(o.Item[:]) | 1
		return []evidence{has, hole}
	case o.Outcome == inspection.Borrowed, o.Outcome == inspection.WentDark:
		return []evidence{o.failure(HasCopies, clear)}
	// Disowning the copy afterwards excuses nothing, or a borrower would. An unplugged disk leads at most to a short stop.
	case o.Outcome == inspection.Missing, o.Outcome == inspection.Slow && (o.Skipped || o.Stalled):
		return []evidence{o.failure(HasCopies, lacking)}
	case o.Outcome == inspection.Absent, o.Outcome == inspection.Slow && o.Served < leastChunks:
		return []evidence{o.failure(HasCopies, unclear)}
	// A full answer lowers the scores even if there was somebody to borrow from. Otherwise
	// holders that refuse to pause could leave an honest provider nothing but its failures.
	case o.Served > 0 && (o.Outcome != inspection.Void || o.Served == o.Asked):
		has.Unproved, whole.Unproved = o.Outcome == inspection.Void, o.Outcome == inspection.Void
		return []evidence{has, whole}
	}
	return nil
}

func (o Observation) weighDownload() []evidence {
	q := ServesArchive
	if o.Test == Witness {
		q = ServesStrangers
	}
	passes := []evidence{{Question: q, Epoch: o.Epoch}}
	if o.Test == Download && o.NoWitnesses { // or a score from the time when there were some would stay for good
		passes = append(passes, evidence{Question: ServesStrangers, Epoch: o.Epoch, Unproved: true})
	}
	e := o.failure(q, unclear)
	e.FailedAt = o.Served + 1
	switch o.Outcome {
	case inspection.Void:
		return nil
	case inspection.Passed:
		return passes
	case inspection.Slow:
		if float64(o.Served) >= leastRate*o.Took.Seconds() {
			return passes
		}
		e.Waits = false
	case inspection.Refused, inspection.Capped: // it was awake, since it served a short read next
		e.Waits = false
	}
	if o.Test == Witness {
		e.Source = uint64(o.Witness) + 1
	}
	return []evidence{e}
}

// A Tally sums up the evidence on one question.
type Tally struct {
	// Score has all failures, and Proof the clear ones alone.
	Score int `json:"score,omitzero"`
	Proof int `json:"proof,omitzero"`
	// Screenings is a score of the tests that came while Score was 0. The pace gives a trial away, so
	// a cheat could fail each screening and pass its trial. An honest provider's spell adds only one to this.
	Screenings int `json:"screenings,omitzero"`
	// Dodged counts the dodged pauses since the last pass, excused or not.
	Dodged int `json:"dodged,omitzero"`
	// FailedAt is the number of the furthest byte at which a download of this trial has failed, from 1. It is 0 if none has.
	FailedAt uint64 `json:"failed_at,omitzero"`
	// Run counts the passes since the last failure, up to clearingRun.
	Run int `json:"run,omitzero"`
	// Sources are those of the failures since both scores were last 0.
	Sources []uint64 `json:"sources,omitzero"`
	// LastPassed is the last epoch that ended such a run with no score left, or else the one before the first test.
	LastPassed mesh.Epoch `json:"last_passed"`
	// Cleared says that there has been one.
	Cleared bool `json:"cleared,omitzero"`
}

// with returns the tally after some more evidence.
func (t Tally) with(e evidence) Tally {
	q := &questions[e.Question]
	if e.Weight == pass {
		if t.Score == 0 {
			t.Screenings = max(t.Screenings-e.Question.screened(q.pass), 0)
		}
		t.Score, t.Proof = max(t.Score-q.pass, 0), max(t.Proof-q.pass, 0)
		if t.Dodged = 0; t.Score == 0 {
			t.FailedAt = 0
		}
		if t.worst() == 0 {
			t.Sources = nil
		}
		if e.Unproved {
			return t
		}
		if t.Run = min(t.Run+1, clearingRun); t.worst() == 0 && t.Run == clearingRun {
			t.LastPassed, t.Cleared = max(t.LastPassed, e.Epoch), true
		}
		return t
	}
	if e.Dodged && e.Question == HasCopies {
		if t.Dodged = min(t.Dodged+1, dodgesToStop); t.Dodged == dodgesToStop || t.Dodged >= firstDodges && !t.Cleared {
			t.Score = t.most(e.Question)
		}
	}
	if e.Weight == excused {
		t.Run = 0
		return t
	}
	t.FailedAt = max(t.FailedAt, e.FailedAt)
	known := slices.Contains(t.Sources, e.Source)
	if known && e.Question == HasAllParts {
		if len(t.Sources) < leastHoled {
			return t
		}
		e.Weight = lacking // or passes would outweigh the holes of a provider with few copies
	}
	const mostSources = 32
	if e.Source != 0 && !known && len(t.Sources) < mostSources {
		t.Sources = append(slices.Clip(t.Sources), e.Source)
	}
	added := q.clear
	switch e.Weight {
	case unclear, reported:
		added = q.unclear
	case clear:
		t.Proof = min(t.Proof+added, t.most(e.Question))
	default:
	}
	if t.Score == 0 && e.Weight != reported {
		t.Screenings = min(t.Screenings+e.Question.screened(added), t.most(e.Question))
	}
	t.Score, t.Run = min(t.Score+added, t.most(e.Question)), 0
	return t
}

// isWatched reports whether the screenings of a download have the score of two failures close together.
func (t Tally) isWatched() bool {
	return t.Screenings > ServesStrangers.screened(questions[ServesStrangers].unclear)*3/2
}

func (t Tally) worst() int { return max(t.Score, t.Screenings) }

// most bounds a score, so that the way back from a long spell is no longer than from a short one.
func (Tally) most(q Question) int { return questions[q].line * 5 / 4 }

// overLine reports whether the score calls for a stop.
func (t Tally) overLine(q Question) bool {
	return t.worst() >= questions[q].line && (q != ServesStrangers || len(t.Sources) >= LeastWitnesses)
}

// Percent says how far the score is on the way to a penalty.
func (t Tally) Percent(q Question) int {
	return min(100*t.worst()/questions[q].line, 100)
}
