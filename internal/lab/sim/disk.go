package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// A disk is what a process has synced.
type disk struct {
	published replica.Verdict
	log       []replica.Record
	// certificates also has that of a verdict whose table was lost.
	certificates []*verdict.Certificate
	stamp        replica.Stamp
	custody      replica.Custody
	damaged      bool // the log is, and no record has been written since
}

func (w *world) emptyDisk() disk {
	return disk{published: replica.Origin(w.genesis), custody: replica.Unknown}
}

// snapshot returns the disk as a rollback of the whole of it would bring it back.
func (d *disk) snapshot() disk {
	s := *d
	s.log, s.certificates = slices.Clone(d.log), slices.Clone(d.certificates)
	return s
}

// copied returns the disk as a restore of its files would bring it back.
func (d *disk) copied() disk {
	c := d.snapshot()
	if c.custody == replica.Kept {
		c.custody = replica.Copied
	}
	return c
}

func (d *disk) kept() replica.Log {
	return replica.Log{Records: d.log, Damaged: d.damaged, Certificates: d.certificates, Stamp: d.stamp, Custody: d.custody}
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
		if fx.Writes() {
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
	p.write(fx, len(fx.Save)+laterWrites)
	p.act(fx)
	p.flush()
}

// laterWrites follow the records: the certificates, and then the stamp.
const laterWrites = 2

// write makes the verdict and the first few other writes of fx durable.
func (p *process) write(fx replica.Effects, writes int) {
	if fx.Final != nil {
		p.publish(*fx.Final)
	}
	d, records := &p.disk, fx.Save[:min(writes, len(fx.Save))]
	d.log, d.damaged = append(d.log, records...), d.damaged && len(records) == 0
	if writes > len(fx.Save) {
		d.certificates = append(d.certificates, fx.Certificates...)
	}
	if writes == len(fx.Save)+laterWrites && fx.Stamp != nil {
		d.stamp, d.custody = *fx.Stamp, replica.Kept
	}
}

func (p *process) publish(v replica.Verdict) {
	p.disk.publish(v)
	p.w.monitor.certifiable(signing{v.Epoch, v.Root})
	if react := p.w.onFirstPublished[v.Epoch]; react != nil {
		delete(p.w.onFirstPublished, v.Epoch)
		react(p)
	}
	p.w.monitor.review()
}

// tearWrite leaves none, some or all of the write that a crash interrupts.
func (p *process) tearWrite() {
	if p.life.syncing && p.w.chance(0.6) {
		fx := p.life.queue[0]
		p.write(fx, p.w.rng.IntN(len(fx.Save)+laterWrites+1))
	}
}

func (p *process) backUp() { p.backup = p.disk.snapshot() }

// forget spoils the disk. An old one is rolled back whole, which its auditor cannot tell.
func (p *process) forget() {
	w := p.w
	p.forgot = true
	switch w.rng.IntN(3) {
	case 0:
		p.empty()
	case 1:
		w.note(p, "old disk", "")
		p.disk = p.backup.snapshot()
	default:
		p.damageLog(0.2)
	}
}

// damageLog loses a share of the records.
func (p *process) damageLog(share float64) {
	p.w.note(p, "damaged disk", "")
	p.disk.log, p.disk.damaged = slices.DeleteFunc(p.disk.log, func(replica.Record) bool { return p.w.chance(share) }), true
}
