package rule

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These are in gaps.
const (
	longestStop    = 540  // three days, after which the provider is convicted
	longestFirst   = 180  // a day, for one that has never passed
	firstRelapse   = 15   // two hours, the least that a second stop lasts; each further one doubles that
	longestRelapse = 180  // up to a day
	relapsesEnd    = 1260 // a week with no stop, after which the next is a first one
)

const (
	// failuresToConvict must have been counted during a stop. So a stop does not run out while the service is down.
	failuresToConvict = 150
	// mostPending bounds the evidence that waits for verdicts.
	mostPending = 1024
)

// A Record is all that the rule remembers of one provider. It can be saved as JSON.
type Record struct {
	// Settled has the evidence before Pending.
	Settled [Questions]Tally `json:"settled"`
	// Pending begins with a failure that waits for its verdict, and has all evidence since in order.
	Pending []evidence `json:"pending,omitzero"`
	// Silences counts the latest tests in a row at which it did not answer.
	Silences int   `json:"silences,omitzero"`
	Speed    Speed `json:"speed,omitzero"`
	// PaidBy is when the traffic of its tests so far will be within their budget.
	PaidBy time.Time `json:"paid_by,omitzero"`
	// Stop is nil unless its copies neither count nor earn for now.
	Stop *Stop `json:"stop,omitzero"`
	// Freed is when its last stop ended, and Relapses how many had come shortly before that one.
	Freed    time.Time `json:"freed,omitzero"`
	Relapses int       `json:"relapses,omitzero"`
	// Conviction is nil unless it is convicted. It is then tested no more.
	Conviction *Conviction `json:"conviction,omitzero"`

	// folded spares going through Pending for each test. Whoever changes Settled, or does not append to Pending, must clear it.
	folded *folded
}

// folded has the tallies after so many of Pending.
type folded struct {
	pending            int
	counted, suspected [Questions]Tally
}

// A Stop is the penalty for failures that need not be the provider's fault.
type Stop struct {
	Question Question  `json:"question"`
	Since    time.Time `json:"since"`
	// Failures counts those on the question since, and Silences the tests at which it did not answer.
	Failures int `json:"failures"`
	Silences int `json:"silences"`
}

// A Conviction says what a provider has failed, and the last epoch for which it is paid.
type Conviction struct {
	Failed     mesh.InspectionKind `json:"failed"`
	LastPassed mesh.Epoch          `json:"last_passed"`
}

// NewRecord returns the record of a provider whose pay is safe up to an epoch.
func NewRecord(paidThrough mesh.Epoch) (rec Record) {
	for q := range rec.Settled {
		rec.Settled[q].LastPassed = paidThrough
	}
	return rec
}

// Counted returns the tallies without the failures that wait for a verdict.
func (rec *Record) Counted() [Questions]Tally {
	counted, _ := rec.tallies()
	return *counted
}

// Suspected returns the tallies as they will be if those count.
func (rec *Record) Suspected() [Questions]Tally { return *rec.suspected() }

func (rec *Record) suspected() *[Questions]Tally {
	_, suspected := rec.tallies()
	return suspected
}

func (rec *Record) tallies() (counted, suspected *[Questions]Tally) {
	if len(rec.Pending) == 0 {
		return &rec.Settled, &rec.Settled
	}
	if rec.folded == nil {
		rec.folded = &folded{counted: rec.Settled, suspected: rec.Settled}
	}
	f := rec.folded
	for ; f.pending < len(rec.Pending); f.pending++ {
		e := rec.Pending[f.pending]
		if f.suspected[e.Question] = f.suspected[e.Question].with(e); !e.Waits {
			f.counted[e.Question] = f.counted[e.Question].with(e)
		}
	}
	return &f.counted, &f.suspected
}

// OnTrial reports whether anything is held against the provider, or may be.
func (rec *Record) OnTrial() bool {
	return slices.ContainsFunc(rec.suspected()[:], func(t Tally) bool { return t.Score > 0 || t.Dodged > 0 })
}

// Worst returns the question on which the provider is nearest to a penalty, and how near, if the failures that wait count.
func (rec *Record) Worst() (worst Question, percent int) {
	for q, t := range rec.suspected() {
		if near := t.Percent(Question(q)); near > percent {
			worst, percent = Question(q), near
		}
	}
	return worst, percent
}

// hurries reports whether a test is to be repeated soon.
func (rec *Record) hurries(test Test, down bool) bool {
	if down && rec.Silences > 0 {
		return false // it is away, and none of that will count
	}
	for q, t := range rec.suspected() {
		if questions[q].test != test || t.Score == 0 && t.Dodged == 0 {
			continue
		}
		full := t.overLine(Question(q)) && t.Run == 0 && t.Score == t.most(Question(q))
		if !full || 0 < t.Proof && t.Proof < t.Score {
			return true
		}
	}
	return false
}

// isWatched reports whether the provider keeps failing the screenings of a download, although it passes their trials.
func (rec *Record) isWatched(test Test) bool {
	for q, t := range rec.suspected() {
		if questions[q].test == test && test != Pause && t.isWatched() {
			return rec.Stop == nil
		}
	}
	return false
}

// Urgency returns that of the provider's next pause.
func (rec *Record) Urgency(now Conditions) Urgency {
	switch {
	case !rec.hurries(Pause, now.Down):
		return Routine
	case rec.Stop != nil:
		return Review
	}
	return Trial
}

// Observe enters the result of a test.
func (rec *Record) Observe(o Observation) {
	if o.Outcome == inspection.Absent {
		rec.Silences++
		if rec.Stop != nil {
			rec.Stop.Silences++
		}
	} else if o.Outcome != inspection.Void {
		rec.Silences = 0
	}
	if (o.Test == Witness || o.Test == Download) && o.Passed() {
		rec.Speed = rec.Speed.with(o)
	}
	for _, e := range o.weigh() {
		if len(rec.Pending) < mostPending {
			rec.Pending = append(rec.Pending, e)
		}
	}
	rec.settleFront()
}

// Suspect starts a trial of the provider's downloads, as a failed read of the archive's own does. It adds nothing
// to one that has begun, since such reads are not spread over time, and those that succeed are not reported.
func (rec *Record) Suspect(epoch mesh.Epoch) {
	if rec.suspected()[ServesArchive].Score == 0 {
		rec.Pending = append(rec.Pending, evidence{Question: ServesArchive, Weight: reported, Epoch: epoch})
		rec.settleFront()
	}
}

// AssumeStop makes the record that of a provider which the catalog shows as stopped, so that it must pass before that ends.
func (rec *Record) AssumeStop(now time.Time) {
	rec.Stop, rec.folded = &Stop{Question: ServesArchive, Since: now}, nil
	for _, q := range []Question{HasCopies, ServesArchive} {
		rec.Settled[q].Score = max(rec.Settled[q].Score, questions[q].line/2)
	}
}

// Settle takes the verdict of an epoch. The failures of that epoch count if the auditors found the provider
// up for nearly all of it. Those of earlier epochs, whose verdicts were missed, are dropped.
func (rec *Record) Settle(epoch mesh.Epoch, up bool) {
	for i := range rec.Pending {
		if e := &rec.Pending[i]; e.Waits && e.Epoch == epoch && (up || e.Dodged) {
			if e.Waits = false; !up {
				e.Weight = excused
			}
		}
	}
	rec.Pending = slices.DeleteFunc(rec.Pending, func(e evidence) bool { return e.Waits && e.Epoch <= epoch })
	rec.folded = nil
	rec.settleFront()
}

func (rec *Record) settleFront() {
	n := 0
	for ; n < len(rec.Pending) && !rec.Pending[n].Waits; n++ {
		e := rec.Pending[n]
		rec.Settled[e.Question] = rec.Settled[e.Question].with(e)
		if rec.Stop != nil && e.Question == rec.Stop.Question && e.Weight != pass {
			rec.Stop.Failures++
		}
	}
	if n > 0 {
		rec.Pending, rec.folded = slices.Delete(rec.Pending, 0, n), nil
	}
}

// Circumstances are what a decision depends on, besides the record.
type Circumstances struct {
	Now time.Time
	// Limited says that the provider states a limit on downloads that explains failed ones.
	Limited bool
	Retired bool
	// Empty says that it holds nothing, and so can pass no test.
	Empty bool
}

// Decide stops, frees or convicts the provider, as its record calls for.
func (r Rule) Decide(rec *Record, c Circumstances) {
	if rec.Conviction != nil {
		return
	}
	counted, scored := rec.Counted(), false
	for i, t := range counted {
		switch q := Question(i); {
		case t.Proof >= questions[q].line:
			rec.convict(q, counted)
			return
		case t.overLine(q) && (rec.Stop == nil || counted[rec.Stop.Question].worst() == 0):
			r.stop(rec, q, c.Now)
		}
		// The failures that any provider has now and then must not keep it stopped.
		scored = scored || t.worst() > questions[i].line/4
	}
	stop := rec.Stop
	if stop == nil {
		return
	}
	t, lasted := counted[stop.Question], c.Now.Sub(stop.Since)
	switch {
	case t.Score == 0 && !scored && lasted >= r.leastStop(rec.Relapses):
		rec.Stop, rec.Freed = nil, c.Now
	case c.Empty && !c.Retired && lasted >= longestStop*r.Gap: // it gets new copies to be judged by
		for q, t := range counted {
			counted[q] = Tally{LastPassed: t.LastPassed, Cleared: t.Cleared}
		}
		rec.Settled, rec.Pending, rec.folded, rec.Stop = counted, nil, nil, nil
	case c.Limited && stop.Question.Kind() == mesh.Serving:
		*stop = Stop{Question: stop.Question, Since: c.Now}
	case !t.overLine(stop.Question):
	case lasted >= longestStop*r.Gap && stop.Failures >= failuresToConvict,
		// One that leaves before it has ever passed must not keep what it earned, or it could return under new keys.
		lasted >= longestFirst*r.Gap && !t.Cleared && (c.Retired || stop.Failures+stop.Silences >= failuresToConvict):
		rec.convict(stop.Question, counted)
	}
}

func (r Rule) stop(rec *Record, q Question, now time.Time) {
	switch {
	case rec.Stop != nil:
	case !rec.Freed.IsZero() && now.Sub(rec.Freed) < relapsesEnd*r.Gap:
		rec.Relapses++
	default:
		rec.Relapses = 0
	}
	rec.Stop = &Stop{Question: q, Since: now}
}

// leastStop keeps a provider that serves only while it is stopped from earning much, and from using up the day's penalties.
func (r Rule) leastStop(relapses int) time.Duration {
	if relapses == 0 {
		return 0
	}
	return time.Duration(min(firstRelapse<<min(relapses-1, 8), longestRelapse)) * r.Gap
}

func (rec *Record) convict(q Question, counted [Questions]Tally) {
	rec.Settled, rec.Pending, rec.folded = counted, nil, nil
	rec.Conviction = &Conviction{q.Kind(), counted[q].LastPassed}
}
