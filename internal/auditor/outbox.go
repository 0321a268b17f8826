package auditor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// maxHeldBack is how many bytes of effects may wait for the disk before
	// peers are made to wait too.
	maxHeldBack = 16 << 20
	stepBytes   = 256
	// longestGather is how long peers' batches may wait for others to share their
	// sync, and at most a twentieth of a slot. From calmUntil before cutoff, none waits.
	longestGather = 200 * time.Millisecond
	calmUntil     = 1500 * time.Millisecond
	// hungAfter is how long a write may run before the disk counts as failing.
	hungAfter = 30 * time.Second
)

// outbox holds effects back until the records before them are on disk. This is
// the one place that keeps "sync, then acknowledge" and "record a vote, then
// send it". The machine runs on while a write is in progress, and all that it
// saves meanwhile shares the next sync.
//
// A crash at any point loses only effects that nobody has seen.
type outbox struct {
	steps   []step
	bytes   int
	writing int // how many of the first steps the write in progress covers
	written chan error
	// gathered fires when the steps may wait no longer. It is nil unless they are waiting.
	gathered <-chan time.Time
}

// step is the effects of one event.
type step struct {
	replica.Effects
	hurried bool  // it may not wait for others to share its sync
	final   *held // the verdict to publish, if Final is set
	base    *held // the last final verdict, which Compute follows
}

func (st *step) idle() bool {
	return !st.Writes() && st.Compute == nil && len(st.Send)+len(st.Receipts)+len(st.Accepted)+len(st.Events)+len(st.CatchUp) == 0
}

func (st *step) size() int {
	size := stepBytes
	for _, r := range st.Save {
		size += len(r.Data)
	}
	for _, e := range st.Send {
		size += len(e.Data)
	}
	return size
}

func (o *outbox) full() bool { return o.bytes > maxHeldBack }

// apply takes on the effects of one call to the machine.
func (s *session) apply(effects replica.Effects) {
	// The machine sets its wake-up a second ahead on every call. An early tick
	// is harmless, so the timer is only ever brought forward.
	if s.wakeAt < 0 || effects.Wake < s.wakeAt {
		s.wakeAt = effects.Wake
		s.wake.Reset(effects.Wake - time.Since(s.began))
	}
	s.proofs.Store(s.machine.Proofs())
	if effects.LacksChange {
		wait.Signal(s.pullDue)
	}
	st := step{Effects: effects}
	if effects.Final != nil {
		st.final = s.computed.certified(effects.Final.Certificate)
		s.final, s.computed, s.requested = st.final.resting(), nil, nil
		s.endScoring()
		if s.findings != nil { // The verdict may name the signers of a head that the search could not check.
			s.heads.offerAgain(s.final.table.Epoch)
		}
	}
	s.requested = cmp.Or(effects.Compute, s.requested)
	st.base = s.final
	switch o := &s.outbox; {
	case st.idle():
	case len(o.steps) == 0 && !st.Writes():
		s.release(&st)
	default:
		st.hurried = st.Writes() && len(st.Accepted) == 0 || st.Compute != nil ||
			s.now().Wall.After(s.schedule.Cutoff(s.final.table.Epoch+1).Add(-calmUntil))
		o.steps, o.bytes = append(o.steps, st), o.bytes+st.size()
		s.scheduleWrite(st.hurried)
	}
}

// gathersPerSlot shortens longestGather where slots are short.
const gathersPerSlot = 20

// scheduleWrite starts a write now, or makes sure that one starts soon.
func (s *session) scheduleWrite(hurried bool) {
	if o := &s.outbox; hurried || o.full() {
		s.startWrite()
	} else if o.gathered == nil && len(o.steps) > o.writing {
		o.gathered = time.After(min(longestGather, s.schedule.SlotLength()/gathersPerSlot))
	}
}

// endGathering hurries the steps that have waited long enough.
func (s *session) endGathering() {
	o := &s.outbox
	if o.gathered = nil; len(o.steps) > o.writing {
		o.steps[len(o.steps)-1].hurried = true
		s.startWrite()
	}
}

// startWrite begins the next write, if one is needed and none is in progress.
func (s *session) startWrite() {
	o := &s.outbox
	if o.writing > 0 || len(o.steps) == 0 {
		return
	}
	// A verdict starts a new group, so that publishing it delays no earlier vote.
	final := o.steps[0].final
	var all replica.Effects
	for i := range o.steps {
		if i > 0 && o.steps[i].final != nil {
			break
		}
		st := &o.steps[i]
		all.Save, all.Certificates, all.Stamp = append(all.Save, st.Save...), append(all.Certificates, st.Certificates...), cmp.Or(st.Stamp, all.Stamp)
		o.writing++
	}
	// Only a verdict that is already on the shelf lets its records go.
	floor := s.latest.Load().table.Epoch + 1
	s.tasks.Go(func() { o.written <- s.write(final, &all, floor) })
}

// write runs off the loop.
func (s *session) write(final *held, all *replica.Effects, floor mesh.Epoch) error {
	began := time.Now()
	s.writeBegan.Store(&began)
	defer s.writeBegan.Store(nil)
	if final != nil {
		if err := s.shelf.publish(final); err != nil {
			return err
		}
	}
	if err := s.commit(all.Save, floor); err != nil {
		return err
	}
	if err := s.certificates.Add(all.Certificates...); err != nil || all.Stamp == nil {
		return err
	}
	s.certificates.DropUpTo(floor - 1)
	if err := s.stamp.Save(*all.Stamp); err != nil {
		return err
	}
	s.stamped.Store(true)
	return nil
}

func (s *session) commit(saved []replica.Record, floor mesh.Epoch) error {
	if len(saved) == 0 {
		return nil
	}
	records := make([]store.Record, len(saved))
	for i, r := range saved {
		records[i] = store.Record(r)
	}
	defer timed(s.metrics.syncSeconds, time.Now())
	return s.store.Commit(records, floor)
}

// hung returns an error while a write is overdue. Nothing that follows it can be sent or published.
func (n *node) hung() error {
	if began := n.writeBegan.Load(); began != nil && time.Since(*began) > cmp.Or(n.seams.HungAfter, hungAfter) {
		return fmt.Errorf("a write has not ended after %v", time.Since(*began).Round(time.Second))
	}
	return nil
}

// releaseWritten acts on the steps that the finished write covered, and on
// those after them that need no write of their own.
func (s *session) releaseWritten() {
	o := &s.outbox
	done := 0
	for ; done < len(o.steps) && (done < o.writing || !o.steps[done].Writes()); done++ {
		o.bytes -= o.steps[done].size()
		s.release(&o.steps[done])
	}
	o.steps, o.writing = slices.Delete(o.steps, 0, done), 0
	s.scheduleWrite(slices.ContainsFunc(o.steps, func(st step) bool { return st.hurried }))
}

// release lets the world see a step. It never calls the machine's event methods.
func (s *session) release(st *step) {
	for _, envelope := range st.Send {
		s.send(envelope)
	}
	for _, event := range st.Events {
		s.note(event)
	}
	if st.final != nil {
		s.announce(st.base)
		s.searchAgain()
	}
	for _, receipt := range st.Receipts {
		s.keep(receipt)
	}
	for _, b := range st.Accepted {
		s.runner.Hear(b)
	}
	if len(st.Accepted) > 0 {
		s.drafter.hear(s.final.table, st.Accepted)
	}
	if st.Final != nil && st.base == s.final {
		s.startJoining(st.base, st.Favoured)
	}
	if st.Compute != nil && st.base == s.final {
		s.startCompute(st.base, st.Compute, st.Guess)
	}
	if len(st.CatchUp) > 0 {
		s.startCatchUp(st.CatchUp)
	}
}

func (s *session) send(e replica.Envelope) {
	e.To = s.renamed.connections(e.To)
	lane := peer.Urgent
	if e.Bulk {
		lane = peer.Bulk
	}
	if s.seams.Outgoing == nil {
		s.network.SendAll(e.To, lane, e.Data)
		return
	}
	for _, to := range e.To {
		if msg := s.seams.Outgoing(to, lane, e.Data); msg != nil {
			s.network.Send(to, lane, msg)
		}
	}
}

// announce moves the node on to a verdict that has been published.
func (s *session) announce(h *held) {
	s.shelf.announced(h.table.Epoch)
	if h.table.Epoch <= s.latest.Load().table.Epoch {
		return
	}
	s.giveNotice(h)
	s.advance(h)
	s.announcedAt = s.now().Mono
	s.connect()
	s.watch()
	late := s.now().Wall.Sub(s.schedule.Cutoff(h.table.Epoch))
	s.metrics.waitSeconds.Observe(late.Seconds())
	s.log.Info("verdict is final", "epoch", h.table.Epoch, "root", h.certificate.Root.String(), "after_cutoff", late.Round(time.Millisecond))
	s.observe(Event{Step: Final, Epoch: h.table.Epoch, Hash: h.certificate.Root, Traffic: s.Traffic()})
}
