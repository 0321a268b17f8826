package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A process hosts one replica.Machine, as the auditor daemon does.
type process struct {
	w     *world
	index int
	id    mesh.AuditorID

	life   *life // nil while down
	lives  uint64
	disk   disk
	backup disk

	skew, jump  time.Duration
	pausedUntil time.Duration
	importsAt   time.Duration // when it has the archive's change
	holds       holding
	signed      uint64 // batches so far

	forgetful bool // it may lose its disk
	forgot    bool
	restored  bool // as a founder that has retired
	jumped    bool
	liar      bool
	conduct
}

// A life is all that a crash takes away.
type life struct {
	machine *replica.Machine
	began   time.Duration
	peers   []bool // by ID: reported up
	// final is the machine's last final verdict, which may not be on disk yet.
	final    replica.Verdict
	fetching bool

	queue   []replica.Effects // waiting for a write, or behind one
	syncing bool

	wake, alarm time.Duration // as the machine asks, and as scheduled
	spins       int
	slotTimer   int
}

func (w *world) spawn(id mesh.AuditorID) *process {
	p := &process{w: w, index: len(w.processes), id: id, disk: w.emptyDisk(), backup: w.emptyDisk()}
	p.conduct = honesty(p)
	w.processes, w.byID[id] = append(w.processes, p), append(w.byID[id], p)
	return p
}

func (p *process) String() string {
	switch {
	case p == nil:
		return "mesh"
	case p.index != int(p.id):
		return fmt.Sprintf("a%d'", p.id)
	}
	return fmt.Sprintf("a%d", p.id)
}

// intact reports whether every promise about honest auditors applies to p.
func (p *process) intact() bool { return !p.liar && !p.forgot }

func (p *process) secret() *keys.Secret { return p.w.secrets[p.id] }

func (p *process) clock() replica.Now {
	start := p.w.genesis.Schedule.Start(1)
	return replica.Now{Wall: start.Add(p.w.now + p.skew + p.jump), Mono: p.w.now - p.life.began}
}

func (p *process) setClock(jump time.Duration) {
	if p.jump == jump {
		return
	}
	p.jump = jump
	p.w.note(p, "clock jump", jump)
	if p.life != nil {
		p.awaitSlot()
	}
}

func (p *process) boot() {
	w := p.w
	if p.forgetful && p.lives > 0 && w.stormy() && w.chance(0.8) {
		p.forget()
	}
	p.lives++
	cfg := replica.Config{Genesis: w.genesis, Secrets: []*keys.Secret{p.secret()}, Adoptable: p.adoptable}
	binary.BigEndian.PutUint64(cfg.Nonce[:], w.rng.Uint64())
	p.life = &life{
		machine: replica.New(cfg, p.disk.published, p.disk.kept()),
		began:   w.now,
		peers:   make([]bool, len(w.byID)),
		final:   p.disk.published,
		alarm:   never,
	}
	w.note(p, "start", p.disk.published.Epoch)
	p.handle(p.life.machine.Tick(p.clock()))
	p.awaitSlot()
	p.search()
	w.reconnect()
}

// crash kills an honest process, and starts it again later.
func (p *process) crash(down time.Duration) {
	if p.life == nil || p.liar {
		return
	}
	p.w.note(p, "crash", down)
	p.tearWrite()
	p.life = nil
	p.w.reconnect()
	p.w.after(down, p.boot)
}

// later runs do after d, unless the process has crashed by then.
func (p *process) later(d time.Duration, do func()) {
	life := p.life
	p.w.after(d, func() {
		if p.life == life {
			p.run(do)
		}
	})
}

// run runs do now, or when a pause is over, if the process is up.
func (p *process) run(do func()) {
	if wait := p.pausedUntil - p.w.now; p.life != nil && wait > 0 {
		p.later(wait, do)
	} else if p.life != nil {
		do()
	}
}

// handle takes over what one event left to the host.
func (p *process) handle(fx replica.Effects) {
	life := p.life
	if fx.Final != nil {
		p.w.monitor.finalized(p, life.final, *fx.Final)
		life.final = *fx.Final
	}
	if fx.Favoured.Seq > 0 && p.w.Chains != NoChain {
		p.join(fx.Favoured)
	}
	if fx.Compute != nil {
		p.compute(fx.Compute)
	}
	life.wake = life.began + fx.Wake
	p.setAlarm()
	if fx.Writes() || len(fx.Send)+len(fx.Receipts)+len(fx.Events)+len(fx.CatchUp) > 0 {
		life.queue = append(life.queue, fx)
		p.flush()
	}
}

// act carries out effects whose writes are durable.
func (p *process) act(fx replica.Effects) {
	for _, e := range fx.Send {
		packet := p.w.monitor.sent(p, e)
		for _, to := range e.To {
			p.say(to, packet, e.Data)
		}
	}
	for _, receipt := range fx.Receipts {
		p.w.monitor.receipt(p, receipt)
	}
	for _, event := range fx.Events {
		p.w.monitor.event(p, event)
	}
	if len(fx.CatchUp) > 0 && !p.life.fetching {
		p.life.fetching = true
		p.catchUp(slices.Concat(fx.CatchUp, p.newestRoster()))
	}
}

// setAlarm ticks the machine exactly when it asks, so that a wake-up that it
// forgets to ask for shows as a stall.
func (p *process) setAlarm() {
	life, w := p.life, p.w
	if life.alarm <= life.wake {
		return
	}
	at := life.wake
	life.alarm = at
	p.later(at-w.now, func() {
		if life.alarm != at {
			return
		}
		if life.alarm = never; life.wake > w.now {
			p.setAlarm()
			return
		}
		fx := life.machine.Tick(p.clock())
		if life.spins++; life.began+fx.Wake > w.now {
			life.spins = 0
		} else if life.spins > 100 {
			w.failf("%v keeps asking to be woken at once", p)
		}
		p.handle(fx)
	})
}
