package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// A disk is what a process has synced.
type disk struct {
	published replica.Verdict
	log       []replica.Record
}

func (d *disk) publish(v replica.Verdict) {
	d.published = v
	d.log = slices.DeleteFunc(d.log, func(r replica.Record) bool { return r.Epoch <= v.Epoch })
}

// holds reports whether the disk has a batch, or no longer needs to.
func (d *disk) holds(b *batch.Batch) bool {
	return b.Epoch <= d.published.Epoch ||
		slices.ContainsFunc(d.log, func(r replica.Record) bool { return bytes.HasSuffix(r.Data, b.Bytes()) })
}

// flush acts on queued effects in order, each once its writes are durable.
func (p *process) flush() {
	for life := p.life; p.life == life && len(life.queue) > 0 && !life.syncing; {
		fx := life.queue[0]
		if fx.Final != nil || len(fx.Save) > 0 {
			life.syncing = true
			p.later(p.syncTime(), p.finishSync)
			return
		}
		life.queue = life.queue[1:]
		p.act(fx)
	}
}

func (p *process) syncTime() time.Duration {
	if p.w.stormy() && p.w.chance(0.05) {
		return p.w.upTo(500 * time.Millisecond)
	}
	return p.w.upTo(3 * time.Millisecond)
}

// finishSync ends a write. The process may die just before or just after.
func (p *process) finishSync() {
	w, life := p.w, p.life
	if w.stormy() && !p.liar && w.chance(w.CrashOnWrite) {
		w.note(p, "crash on write", "")
		p.crash(w.outage() / 4)
		return
	}
	fx := life.queue[0]
	life.queue, life.syncing = life.queue[1:], false
	p.write(fx, len(fx.Save))
	p.act(fx)
	p.flush()
}

// write makes the verdict and the first few records of fx durable.
func (p *process) write(fx replica.Effects, records int) {
	if fx.Final != nil {
		p.publish(*fx.Final)
	}
	p.disk.log = append(p.disk.log, fx.Save[:records]...)
}

func (p *process) publish(v replica.Verdict) {
	p.disk.publish(v)
	p.w.monitor.review()
}

// tearWrite leaves none, some or all of the write that a crash interrupts.
func (p *process) tearWrite() {
	if p.life.syncing && p.w.chance(0.6) {
		fx := p.life.queue[0]
		p.write(fx, min(p.w.rng.IntN(len(fx.Save)+2), len(fx.Save)))
	}
}

func (p *process) backUp() { p.backup = disk{p.disk.published, slices.Clone(p.disk.log)} }

// forget spoils the disk, and reports whether the store could tell.
func (p *process) forget() (damaged bool) {
	w := p.w
	p.forgot = true
	switch w.rng.IntN(3) {
	case 0:
		w.note(p, "empty disk", "")
		p.disk = disk{published: replica.Origin(w.genesis)}
	case 1:
		w.note(p, "old disk", "")
		p.disk = disk{p.backup.published, slices.Clone(p.backup.log)}
	default:
		w.note(p, "damaged disk", "")
		p.disk.log = slices.DeleteFunc(p.disk.log, func(replica.Record) bool { return w.chance(0.2) })
		return true
	}
	return false
}
