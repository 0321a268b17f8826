// Package bulletinsim runs a whole mesh of suspend.Machines in virtual time, among liars.
//
// The machines and their messages are real. Findings are given by the caller, and
// signatures are suspendtest's. Each auditor has one core and a line of 100 Mbit/s,
// on which it is charged fixed amounts, so a run follows from its seed.
package bulletinsim

import (
	"cmp"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/agree/suspend/suspendtest"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// messageTime is charged at each end for sockets and TLS, as in replica's BenchmarkClose.
	messageTime = 40 * time.Microsecond
	// byteTime is charged to the receiver, for decoding and counting.
	byteTime = 40 * time.Nanosecond
	// lineTime is what a byte takes at 100 Mbit/s.
	lineTime = 80 * time.Nanosecond
	// overhead is the bytes of a frame, a TLS record, a TCP packet and its acknowledgement.
	overhead = 3 + 22 + 52 + 52
)

// Config describes a mesh.
type Config struct {
	Seed                uint64
	Auditors, Providers int
	// Spare is how many more auditors run, for later rosters.
	Spare int
	// Liars is how many auditors, from ID 0 up, follow Attack and run no machine.
	Liars  int
	Attack Attack
	// OneWay is the delay between any two auditors. If it is zero, each pair has its own, of up to 100 ms.
	OneWay time.Duration
}

// World is a running mesh. All its auditors have started, and none has a finding.
type World struct {
	Config
	// Loss is the share of messages that are lost.
	Loss float64
	// Certified, if not nil, is told of each bulletin that an auditor accepts.
	// The auditor is nil for one that only liars have, and could show to clients.
	Certified func(*Auditor, *bulletin.Bulletin)
	// Honest has the auditors that run a machine.
	Honest []*Auditor
	// Err is set if an honest auditor refuses another's message, or finds it over its share.
	Err error

	rand   *rand.Rand
	began  time.Time
	now    time.Duration
	events events
	serial int
	epoch  mesh.Epoch
	roster []mesh.AuditorID
	liars  *liars
}

// Auditor is an honest one.
type Auditor struct {
	ID mesh.AuditorID
	// Skew is the error of its clock.
	Skew time.Duration
	// Machine is nil while it is stopped.
	Machine *suspend.Machine
	Newest  *bulletin.Bulletin
	// Processor is the time charged to it. Sent and Received are bytes on its line.
	Processor      time.Duration
	Sent, Received int

	panel            *suspendtest.Panel
	side, life       int // a connection ends when either changes at one of its ends
	busy, line, wake time.Duration
	restUntil        map[mesh.AuditorID]time.Duration
}

// New starts a mesh.
func New(cfg Config) *World {
	w := &World{Config: cfg, rand: rand.New(rand.NewPCG(cfg.Seed, 0)), epoch: 1}
	w.began = time.Unix(1_800_000_000+w.rand.Int64N(1e6), 0)
	for id := range mesh.AuditorID(cfg.Auditors + cfg.Spare) {
		if int(id) < cfg.Auditors {
			w.roster = append(w.roster, id)
		}
		if !w.lies(id) {
			w.Honest = append(w.Honest, &Auditor{ID: id})
		}
	}
	w.liars = newLiars(w)
	for _, a := range w.Honest {
		w.Start(a)
	}
	return w
}

// Now returns the time since the start.
func (w *World) Now() time.Duration { return w.now }

// Wall returns the true time.
func (w *World) Wall() time.Time { return w.began.Add(w.now) }

// At has do called at a time since the start.
func (w *World) At(at time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, &event{max(at, w.now), w.serial, do})
}

// Run lets time pass.
func (w *World) Run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// Find changes an auditor's findings.
func (w *World) Find(a *Auditor, changes ...bulletin.Entry) {
	if a.Machine != nil {
		w.apply(a, a.Machine.Find(w.clocks(a), changes))
	}
}

// Start runs a stopped auditor, which remembers nothing.
func (w *World) Start(a *Auditor) {
	a.Machine, a.Newest, a.wake = suspend.New(w.clocks(a), w.termsOf(a)), nil, -1
	a.restUntil = map[mesh.AuditorID]time.Duration{}
	w.apply(a, a.Machine.Tick(w.clocks(a)))
	w.announce(a, (*suspend.Machine).PeerUp)
	w.liars.greet(a)
}

// Restore gives a running auditor a bulletin from its disk.
func (w *World) Restore(a *Auditor, b *bulletin.Bulletin) error {
	effects, err := a.Machine.Restore(w.clocks(a), b.Encode())
	w.apply(a, effects)
	return err
}

// Stop kills an auditor.
func (w *World) Stop(a *Auditor) {
	w.announce(a, (*suspend.Machine).PeerDown)
	a.Machine = nil
	a.life++
}

// Move puts auditors on one side of a split. All begin on side 0. Liars reach every side.
func (w *World) Move(side int, auditors ...*Auditor) {
	for _, a := range auditors {
		w.announce(a, (*suspend.Machine).PeerDown)
		a.side, a.life = side, a.life+1
		w.announce(a, (*suspend.Machine).PeerUp)
	}
}

// NextVerdict moves to the next epoch with the given roster, which must begin with the liars.
// Each auditor learns of it within spread.
func (w *World) NextVerdict(roster []mesh.AuditorID, spread time.Duration) {
	w.epoch, w.roster = w.epoch+1, roster
	for _, a := range w.Honest {
		w.At(w.now+time.Duration(w.rand.Int64N(int64(spread)+1)), func() {
			if a.Machine != nil {
				w.apply(a, a.Machine.SetTerms(w.clocks(a), w.termsOf(a)))
			}
		})
	}
}

// Roster returns the present one.
func (w *World) Roster() []mesh.AuditorID { return slices.Clone(w.roster) }

func (w *World) lies(id mesh.AuditorID) bool { return int(id) < w.Liars }

func (w *World) termsOf(a *Auditor) suspend.Terms {
	terms := suspendtest.Terms(w.epoch, w.roster, slices.Index(w.roster, a.ID), w.Providers)
	a.panel = terms.Panel.(*suspendtest.Panel)
	return terms
}

// clocks returns the moment at which an auditor gets to the present event.
func (w *World) clocks(a *Auditor) suspend.Now {
	a.busy = max(a.busy, w.now)
	return suspend.Now{Wall: w.began.Add(a.busy + a.Skew), Mono: a.busy}
}

func connected(a, b *Auditor) bool {
	return a != b && a.Machine != nil && b.Machine != nil && a.side == b.side
}

// announce tells both ends of each of an auditor's connections that it has begun or ended.
func (w *World) announce(a *Auditor, event func(*suspend.Machine, suspend.Now, mesh.AuditorID) suspend.Effects) {
	for _, b := range w.Honest {
		if connected(a, b) {
			w.apply(a, event(a.Machine, w.clocks(a), b.ID))
			w.apply(b, event(b.Machine, w.clocks(b), a.ID))
		}
	}
}

func (a *Auditor) spend(d time.Duration) { a.busy, a.Processor = a.busy+d, a.Processor+d }

func (w *World) apply(a *Auditor, effects suspend.Effects) {
	a.spend(a.panel.Spent)
	a.panel.Spent = 0
	for _, e := range effects.Send {
		for _, to := range e.To {
			w.send(a, to, e.Data)
		}
	}
	if b := effects.Certified; b != nil {
		if a.Newest != nil && b.Head.Compare(a.Newest.Head.Serial) <= 0 {
			w.Err = cmp.Or(w.Err, fmt.Errorf("auditor %d went back to an older bulletin", a.ID))
		}
		a.Newest = b
		w.At(a.busy, func() { w.certified(a, b) })
	}
	if at := effects.Wake; a.wake < 0 || at < a.wake {
		a.wake = at
		w.At(at, func() {
			if a.Machine != nil && a.wake == at {
				a.wake = -1
				w.apply(a, a.Machine.Tick(w.clocks(a)))
			}
		})
	}
}

func (w *World) certified(a *Auditor, b *bulletin.Bulletin) {
	if w.Certified != nil {
		w.Certified(a, b)
	}
}

func (w *World) delay(a, b mesh.AuditorID) time.Duration {
	pair := uint64(min(a, b))<<32 | uint64(max(a, b))
	return cmp.Or(w.OneWay, time.Duration(rand.NewPCG(w.Seed, pair).Uint64()%uint64(100*time.Millisecond)))
}

func (w *World) send(from *Auditor, id mesh.AuditorID, data []byte) {
	var to *Auditor
	if !w.lies(id) {
		if to = w.Honest[int(id)-w.Liars]; !connected(from, to) {
			return
		}
	}
	from.spend(messageTime)
	from.Sent += len(data) + overhead
	from.line = max(from.line, from.busy) + time.Duration(len(data)+overhead)*lineTime
	arrival := from.line + w.delay(from.ID, id)
	if to == nil {
		w.liars.hear(arrival, from, id, data)
		return
	}
	if lives := from.life + to.life; w.Loss == 0 || w.rand.Float64() >= w.Loss {
		w.At(arrival, func() {
			if from.life+to.life == lives {
				w.deliver(from.ID, to, data)
			}
		})
	}
}

// deliver drops the messages of a peer that is being left unread, as a full queue does.
func (w *World) deliver(from mesh.AuditorID, to *Auditor, data []byte) {
	if to.Machine == nil {
		return
	}
	to.busy = max(to.busy, w.now)
	to.spend(messageTime)
	if to.Received += len(data) + overhead; w.now < to.restUntil[from] {
		return
	}
	to.spend(time.Duration(len(data)) * byteTime)
	effects, err := to.Machine.Receive(w.clocks(to), from, data)
	if effects.Rest > 0 {
		to.restUntil[from] = w.now + effects.Rest
		err = cmp.Or(err, fmt.Errorf("auditor %d is over its share", from))
	}
	if err != nil && !w.lies(from) {
		w.Err = cmp.Or(w.Err, fmt.Errorf("at %v, auditor %d: %w", w.now, to.ID, err))
	}
	w.apply(to, effects)
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []*event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *events) Push(x any)   { *h = append(*h, x.(*event)) }

func (h events) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h *events) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
