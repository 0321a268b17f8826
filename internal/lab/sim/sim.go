// Package sim runs the real protocol code of a whole mesh in virtual time, with
// a virtual network and virtual disks, and checks the promises on what it sees.
//
// A run has two phases. During the storm, messages are lost, delayed, repeated
// and partitioned, auditors crash in the middle of writes, disks go back in
// time and clocks jump. In the calm that follows only the liars remain, and
// every epoch must become final. All of it follows from one seed.
//
// Only scoring is replaced: a verdict's root is a hash of the previous root
// and the input set's root.
package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Result describes a run that kept every promise.
type Result struct {
	Scenario Scenario
	// Epochs is how many became final.
	Epochs int
	// Recovery is the time from the end of the storm until every honest auditor
	// had each verdict that was due by then.
	Recovery time.Duration
	// Seen counts what happened, by name, to show what the seeds exercise.
	Seen map[string]int
	// Fingerprint covers every message and its time, so equal runs are equal in it.
	Fingerprint uint64
}

// Run plays a scenario, and returns an error for the first promise broken. If
// trace is not nil, it gets a line for each message, write, event and fault.
func Run(s Scenario, trace io.Writer) (result Result, err error) {
	w := newWorld(s, trace)
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v: at %v: panic: %v\n%s", s, w.now, p, debug.Stack())
		}
	}()
	w.begin()
	for w.failure == nil && !w.monitor.satisfied() {
		w.step()
	}
	if w.failure != nil {
		return Result{}, fmt.Errorf("%v: at %v: %w", s, w.now, w.failure)
	}
	return Result{s, len(w.monitor.finals), w.monitor.recovery, w.seen, w.fingerprint}, nil
}

// A world is one run.
type world struct {
	Scenario
	*charters
	agenda
	rng       *rand.Rand
	processes []*process
	byID      [][]*process // twins share an ID
	net       network
	archive   archive
	monitor   *monitor
	// onFirstPublished has what happens once somebody has stored the verdict of an epoch.
	onFirstPublished map[mesh.Epoch]func(*process)

	trace       io.Writer
	seen        map[string]int
	fingerprint uint64
	failure     error
}

func newWorld(s Scenario, trace io.Writer) *world {
	replaced := 1
	if s.Restores != NoRestores {
		replaced = s.Auditors
	}
	w := &world{
		Scenario: s,
		charters: chartersFor(s.Auditors, replaced),
		rng:      rand.New(rand.NewPCG(s.Seed, 1)),
		trace:    trace,
		seen:     map[string]int{},

		onFirstPublished: map[mesh.Epoch]func(*process){},
	}
	ids := s.Auditors
	if s.RosterChange {
		ids += replaced
	}
	w.byID = make([][]*process, ids)
	for id := range mesh.AuditorID(ids) {
		w.spawn(id)
	}
	w.monitor = newMonitor(w)
	return w
}

// begin casts the faulty auditors, starts everyone and plans the storm.
func (w *world) begin() {
	order := w.rng.Perm(w.Auditors)
	for i, name := range w.Liars {
		p := w.processes[order[i]]
		w.seen["liar: "+name]++
		p.liar = true
		adversaries[name](p)
	}
	for _, id := range order[len(w.Liars):][:w.Forgetters] {
		w.processes[id].forgetful = true
	}
	w.net.wire(w)
	for _, p := range w.processes {
		p.skew = w.between(-w.Skew, w.Skew)
		w.after(w.upTo(300*time.Millisecond), p.boot)
	}
	w.planStorm()
	if w.Chains != NoChain {
		w.planChanges()
	}
	if w.Restores != NoRestores {
		w.planRestores()
	}
	if w.Disasters {
		w.planDisasters()
	}
	w.after(archivePause, w.keepVouching)
	w.at(w.Storm+livenessLimit, w.monitor.giveUp)
}

func (w *world) stormy() bool { return w.now < w.Storm }

// errTwoRoots is the one failure that no disaster excuses.
var errTwoRoots = errors.New("two roots")

func (w *world) failf(format string, args ...any) {
	if err := fmt.Errorf(format, args...); w.failure == nil && (!w.Disasters || errors.Is(err, errTwoRoots)) {
		w.failure = err
	}
}

// note counts an occurrence and traces it.
func (w *world) note(p *process, what string, detail any) {
	w.seen[what]++
	if w.trace != nil {
		w.tracef("%v %s %v", p, what, detail)
	}
}

func (w *world) tracef(format string, args ...any) {
	fmt.Fprintf(w.trace, "%8.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
}

func (w *world) chance(p float64) bool { return w.rng.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d) + 1)) }

func (w *world) between(low, high time.Duration) time.Duration { return low + w.upTo(high-low) }

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }
