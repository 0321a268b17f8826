// Package trialsim runs a mesh of trial.Machines in virtual time, at the hourly rate of challenges.
//
// The machines are real. Providers, the patrol, the link's proof and the liars are models. Bulletins
// come from a plain count, or from the real machines of bulletinsim. A run follows from its seed.
package trialsim

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	tick   = 100 * time.Millisecond // between steps; also an alarm's time on the way
	answer = 5 * time.Second
	grace  = 6 * time.Second // from an epoch's end to its cutoff
	slots  = 10
	slot   = time.Hour / slots
	// lineBytesPerSecond is a home's uplink: 2 Mbit/s.
	lineBytesPerSecond = 250_000
)

// Config describes a mesh.
type Config struct {
	Seed            uint64
	Auditors, Liars int // the liars have the lowest IDs
	Providers       []Provider
	Machines        []Machine
	Attack          Attack
	// Agree has the real machines of bulletinsim agree on the bulletins, which is much slower.
	Agree bool
	// NextEpoch, if set, is when a new epoch begins by each auditor's clock.
	NextEpoch time.Duration
	// Hush is for how long the auditors start no reads and hear no alarms, from the cutoff that follows NextEpoch.
	Hush time.Duration
	// Skewed is how many honest auditors have a wrong clock. Each is off by up to Skew, either way.
	Skewed int
	Skew   time.Duration
}

// World is a running mesh.
type World struct {
	Config
	Now time.Duration
	// Changes has the times at which each provider was suspended and lifted, in turn.
	Changes [][]time.Duration
	// Reads counts those that the honest machines asked for.
	Reads int
	// Messages counts the honest auditors' messages of alarms, each of which goes to every peer.
	Messages int
	// Loads is by provider.
	Loads []Load
	// MachineLoads is by machine.
	MachineLoads []MachineLoad
	// LongestQueue is the most that one of them waited behind others on its home's uplink.
	LongestQueue time.Duration

	rand   *rand.Rand
	next   trial.Terms // from NextEpoch on
	honest []*auditor
	board  board
	deaths map[time.Duration][]mesh.ProviderID // by tick
	busy   map[uint64]time.Duration            // until when, by home
}

// Load is what honest auditors have asked of one provider.
type Load struct {
	TrialReads int
	// FailedChallenges is counted only for a provider with a Room.
	FailedChallenges int

	busy time.Duration // until when
}

// New returns a mesh at time zero.
func New(c Config) *World {
	w := &World{Config: c, Changes: make([][]time.Duration, len(c.Providers)), rand: rand.New(rand.NewPCG(c.Seed, 0)), busy: map[uint64]time.Duration{}}
	w.Loads, w.MachineLoads = make([]Load, len(c.Providers)), make([]MachineLoad, len(c.Machines))
	terms := trial.Terms{Answer: answer, Epoch: time.Hour, Orders: trial.NewOrders(c.Seed, c.Auditors), Planned: slots * len(c.Providers) * w.runs()}
	for id := range mesh.AuditorID(c.Auditors) {
		terms.Roster = append(terms.Roster, id)
	}
	var failed []bool
	w.deaths = map[time.Duration][]mesh.ProviderID{}
	for id := range c.Providers {
		terms.Providers = append(terms.Providers, w.listing(mesh.ProviderID(id)))
		failed = append(failed, c.Providers[id].Failed)
		if p := &c.Providers[id]; p.Drop == 1 && !p.Failed {
			w.deaths[p.From/tick] = append(w.deaths[p.From/tick], mesh.ProviderID(id))
		}
	}
	for _, terms.Self = range terms.Roster[c.Liars:] {
		a := newAuditor(w, terms)
		a.LearnVerdict(failed)
		w.honest = append(w.honest, a)
	}
	w.next = terms
	w.next.Orders = trial.NewOrders(c.Seed+1, c.Auditors)
	if w.board = newCount(w); c.Agree {
		w.board = newAgreement(w)
	}
	return w
}

// runs returns how many each auditor makes to each provider.
func (w *World) runs() int { return (int(mesh.DefaultParams().MinRuns) + w.Auditors - 1) / w.Auditors }

// Run lets time pass. It returns the machines' reads in that time, as a share of the plan.
func (w *World) Run(d time.Duration) float64 {
	before := w.Reads
	for range d / tick {
		w.step()
	}
	return float64(w.Reads-before) / w.planned(d)
}

// planned returns how many challenges the honest auditors make in some time.
func (w *World) planned(d time.Duration) float64 {
	return float64(len(w.honest)*len(w.Providers)*w.runs()) * d.Seconds() / slot.Seconds()
}

// message is alarms for the first so many honest auditors.
type message struct {
	from   mesh.AuditorID
	alarms []trial.Alarm
	reach  int
}

func (w *World) step() {
	w.Now += tick
	messages := w.lies()
	for _, a := range w.honest {
		if len(a.effects.Alarms) > 0 {
			w.Messages++
			messages = append(messages, message{a.id, a.effects.Alarms, len(w.honest)})
		}
	}
	entries, changed := w.board.newest()
	if changed {
		w.record(entries)
	}
	var workers sync.WaitGroup
	for some := range slices.Chunk(w.honest, max(32, len(w.honest)/runtime.GOMAXPROCS(0)+1)) {
		workers.Go(func() {
			for _, a := range some {
				if changed {
					a.LearnBulletin(entries)
				}
				a.step(messages)
			}
		})
	}
	workers.Wait()
	for i, a := range w.honest {
		if len(a.effects.Findings) > 0 {
			w.board.find(i, a.effects.Findings)
		}
		for _, r := range a.effects.Reads {
			w.charge(r)
		}
		a.joinQueues()
		a.placeCalls()
	}
	for i := range w.Machines {
		w.serve(&w.Machines[i], &w.MachineLoads[i])
	}
}

// charge counts a read, and queues it on its home's uplink unless the provider is dead.
func (w *World) charge(r trial.Read) {
	id := r.Provider
	w.Reads++
	w.Loads[id].TrialReads++
	if p := &w.Providers[id]; p.Drop == 1 && p.faulty(w.Now) {
		return
	}
	p := w.listing(id)
	w.busy[p.Home] = max(w.busy[p.Home], w.Now) + time.Duration(float64(p.Bytes)*share(r))*time.Second/lineBytesPerSecond
	w.LongestQueue = max(w.LongestQueue, w.busy[p.Home]-w.Now)
}

func (w *World) record(entries []bulletin.Entry) {
	suspended := make([]bool, len(w.Providers))
	for _, e := range entries {
		suspended[e.Provider] = e.Reason != bulletin.Answering
	}
	for id, changes := range w.Changes {
		if suspended[id] != (len(changes)%2 == 1) {
			w.Changes[id] = append(changes, w.Now)
		}
	}
}

// Until returns how long after a time a provider was first suspended, or first not
// suspended. If that has not happened, it returns the time until now.
func (w *World) Until(p int, from time.Duration, suspended bool) time.Duration {
	past, _ := slices.BinarySearch(w.Changes[p], from+1)
	switch {
	case (past%2 == 1) == suspended:
		return 0
	case past < len(w.Changes[p]):
		return w.Changes[p][past] - from
	}
	return w.Now - from
}

// Suspended returns for how long a provider has been suspended in all.
func (w *World) Suspended(p int) (total time.Duration) {
	for i := 0; i < len(w.Changes[p]); i += 2 {
		total += w.Until(p, w.Changes[p][i], false)
	}
	return total
}
