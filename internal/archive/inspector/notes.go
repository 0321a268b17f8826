package inspector

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/inspection/grounds"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// notesFile is in the archive's folder. Without it every trial starts afresh, and no pay from before is withheld.
const notesFile = "inspections.json"

// savePerProvider is how long each provider adds to the time between two saves. Its entry takes 500 bytes, so the disk gets 100 kB a second at most.
const savePerProvider = 5 * time.Millisecond

// shownFailures is how many of a provider's latest failures are kept for people to read.
const shownFailures = 4

// Notes are the inspector's state.
type Notes struct {
	Saved time.Time `json:"saved"`
	// Epoch is that of the last verdict that was entered.
	Epoch     mesh.Epoch `json:"epoch"`
	Providers []Entry    `json:"providers"` // by ID
}

// An Entry is what the inspector knows of one provider.
type Entry struct {
	rule.Record
	// Name tells the provider from one that has its ID since a rival change displaced the one that listed it.
	Name string `json:"name,omitzero"`
	// FormerKey is the last epoch whose verdict had another key for it than the newest catalog.
	FormerKey mesh.Epoch `json:"former_key,omitzero"`
	// Limits is what its daemon stated last, or nil.
	Limits     *inspection.Limits `json:"limits,omitzero"`
	Reputation rule.Reputation    `json:"reputation,omitzero"`
	// Listed is what the catalog held against it as of change ListedAt, whose root is ListedRoot. While the
	// chain has that change, only a pardon takes the sanction away behind the inspector's back.
	Listed     Sanction  `json:"listed,omitzero"`
	ListedAt   uint64    `json:"listed_at,omitzero"`
	ListedRoot mesh.Hash `json:"listed_root,omitzero"`

	// Latest has the latest of each test, and Failures the latest that failed, oldest first.
	Latest   [rule.Tests]Seen `json:"latest"`
	Failures []Seen           `json:"failures,omitzero"`
	// Grounds has the latest tests since the provider was last clear, for the catalog to show beside a penalty.
	Grounds []grounds.Test `json:"grounds,omitzero"`
	// LateHashes counts the keyed hashes in a row that it was up for and did not pass. That proves nothing, since a slow disk is late too.
	LateHashes int `json:"late_hashes,omitzero"`
}

// Seen is one test, for people to read.
type Seen struct {
	Test    string             `json:"test,omitzero"`
	Time    time.Time          `json:"time,omitzero"`
	Outcome inspection.Outcome `json:"outcome"`
	Failed  bool               `json:"failed,omitzero"`
	Item    mesh.ItemID        `json:"item,omitzero"`
	// Detail may quote the provider or a witness.
	Detail string `json:"detail,omitzero"`
}

func seenOf(o rule.Observation, detail string, now time.Time) Seen {
	return Seen{o.Test.String(), now.UTC().Truncate(time.Second), o.Outcome, o.Failed(), o.Item, detail}
}

// ReadNotes returns the notes in an archive's folder, which are empty if no service has inspected from it.
func ReadNotes(a *archive.Archive) (notes Notes, err error) {
	if _, err := a.ReadNote(notesFile, &notes); err != nil {
		return Notes{}, err
	}
	return notes, nil
}

// Observe is the record's. A provider that states no limits can still be held to its speed.
func (e *Entry) Observe(o rule.Observation) {
	if e.Record.Observe(o); e.Speed.Limit > 0 && e.Limits == nil {
		e.Limits = new(inspection.Limits)
	}
}

func (e *Entry) note(o rule.Observation, detail string, now time.Time) {
	seen := seenOf(o, detail, now)
	e.noteGround(o, seen)
	if seen.Failed && (o.Outcome != inspection.Absent || e.Silences == 0) {
		e.Failures = append(e.Failures[max(len(e.Failures)+1-shownFailures, 0):], seen)
	}
	if o.Outcome == inspection.Passed { // most are, and the notes stay small
		seen.Item, seen.Detail = mesh.ItemID{}, ""
	}
	e.Latest[o.Test] = seen
	switch {
	case o.Test != rule.Hash, o.Outcome == inspection.Void, o.Outcome == inspection.Absent:
	case o.Outcome == inspection.Passed:
		e.LateHashes = 0
	default:
		e.LateHashes++
	}
}

// noteGround keeps the tests that fail, and those of the same kinds that pass after them. It must come before Observe.
func (e *Entry) noteGround(o rule.Observation, seen Seen) {
	if _, percent := e.Worst(); percent == 0 && !e.OnTrial() && e.Stop == nil && e.Conviction == nil && !e.Speed.IsDoubted() {
		e.Grounds = nil
	}
	against := seen.Failed || o.Test != rule.Pause && o.Outcome == inspection.Slow && e.Speed.IsDoubted()
	follows := o.Passed() && slices.ContainsFunc(e.Grounds, func(t grounds.Test) bool { return t.Failed && t.Kind == seen.Test })
	if against || follows {
		test := grounds.Test{
			Time: seen.Time, Kind: seen.Test, Outcome: o.Outcome.String(), Failed: against,
			Item: o.Item, Asked: o.Asked, Served: o.Served, Millis: uint64(max(o.Took.Milliseconds(), 0)),
		}
		e.Grounds = append(e.Grounds[max(len(e.Grounds)+1-grounds.MostTests, 0):], test)
	}
}

// A Summary counts the providers by how they stand with the inspector.
type Summary struct {
	OnTrial, Stopped, Convicted int
	// Unsigned counts the penalties that wait for the daily limit, or for the auditors.
	Unsigned int
	// Troubled says that tests count for nothing, since too many providers that auditors pass do not answer the service, refuse its orders or fail one test.
	Troubled bool
}

// Summary returns the counts as of the last Show. It is safe for concurrent use.
func (in *Inspector) Summary() Summary {
	in.summaryLock.Lock()
	defer in.summaryLock.Unlock()
	return in.summary
}

func (in *Inspector) summarize() {
	s := Summary{Unsigned: len(in.notes.PenaltiesDue(in.view.Providers())), Troubled: in.controls.troubledSince(time.Now().Add(-8*in.Gap)) || slices.ContainsFunc(in.breakers[:], breaker.tripped)}
	for i := range in.view.Providers() {
		e := &in.notes.Providers[i]
		switch {
		case in.view.Providers()[i].Retired:
		case e.Conviction != nil:
			s.Convicted++
		case e.Stop != nil:
			s.Stopped++
		case e.OnTrial():
			s.OnTrial++
		}
	}
	in.summaryLock.Lock()
	defer in.summaryLock.Unlock()
	if s.Troubled && !in.summary.Troubled {
		in.Log.Warn("inspections count no failures for now, since too many providers fail them, refuse their orders or do not answer this machine; check its network, load and clock")
	}
	in.summary = s
}
