package provider

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// scanRest is how many times as long as a check of the whole store took, the daemon
	// waits before the next one that no new loss calls for.
	scanRest = 20
	// relistAfter is how long a list of what the provider should hold is used, if
	// the catalog has changed but nothing shows that the list has.
	relistAfter = 24 * time.Hour
	// An admission is handed over this often in an epoch, some slots apart, since
	// an auditor may drop it. One that has been carried is not carried again.
	admitTries = 4
	admitSlots = 2
	// looksPerSlot is how often the daemon asks itself what reads have found wrong.
	looksPerSlot = 8
)

// Verdicts is a daemon's view of the mesh. Its methods are called on one goroutine.
type Verdicts interface {
	// Latest returns what the newest verdict says, and fixes that verdict for the
	// other methods. It reports false if the provider has nobody to own up to.
	Latest(ctx context.Context) (Duty, bool)
	// Placements returns all that the provider should hold.
	Placements(ctx context.Context) ([]catalog.Placement, error)
	// Marked returns the provider's copies that are listed as lost, and those of them that no auditor confirmed.
	Marked(ctx context.Context) (lost, admitted []mesh.ItemID, err error)
	// Admit hands auditors the provider's signed word that it has lost copies. It signs
	// them in the order given, in parts of batch.MaxAdmitted.
	Admit(ctx context.Context, items []mesh.ItemID) error
	// Withdraw hands them its word that it has copies again.
	Withdraw(ctx context.Context, items []mesh.ItemID) error
	// Report asks auditors to read a copy at an offset, and to judge it themselves.
	Report(ctx context.Context, item mesh.ItemID, offset uint64) error
	// ReadAtAddress asks the provider's address in the catalog for an item, as a client would.
	ReadAtAddress(ctx context.Context, item mesh.ItemID) error
}

// Duty sums up what a verdict expects of a provider.
type Duty struct {
	Epoch   mesh.Epoch // of the verdict, or 0 before the first
	Catalog uint64     // the newest version that it adopts
	Copies  uint64     // placed on the provider
	Lost    uint32     // of those, listed as lost
	// Withdrawals is whether the mesh's rules take them.
	Withdrawals bool
	// Postponed is the latest epoch to which the verdict puts off any provider's assigned copies.
	Postponed mesh.Epoch
}

// admitter finds the daemon's lost copies and owns up to them.
type admitter struct {
	server   *Server
	verdicts Verdicts
	schedule mesh.Schedule
	log      *slog.Logger

	placed   map[mesh.ItemID]catalog.Placement
	listed   Duty // under which placed was got
	listedAt time.Time
	lastDue  mesh.Epoch // of placed; until then the archive may bring a copy's date forward
	nextScan time.Time
	lost     map[mesh.ItemID]bool
	marked   map[mesh.ItemID]bool
	markedIn mesh.Epoch // the verdict that marked is from
	tries    map[mesh.ItemID]try

	nextReport time.Time

	nextLook    time.Time                  // for lost copies that are back
	ownWord     map[mesh.ItemID]bool       // of marked, those that no auditor confirmed
	withdrawnIn map[mesh.ItemID]mesh.Epoch // the epoch of the last withdrawal
	proved      map[mesh.ItemID]uint64     // how much of a withheld copy has been found right so far
	retryAt     map[mesh.ItemID]time.Time  // for a withheld copy whose reading failed
}

// try is the latest handing over of a copy's admission.
type try struct {
	epoch mesh.Epoch
	count int // in that epoch
	at    time.Time
}

// OwnUp checks the store against what it should hold until ctx ends, and admits
// what is lost. Auditors then stop asking for those copies, and the provider is
// judged on the rest. It checks once an epoch, and at once if a read finds a loss.
// A copy on a disk that is missing or hung is never admitted: see Lost.
// Nor does a daemon admit anything while another answers at its address: see checkAddress.
func (s *Server) OwnUp(ctx context.Context, verdicts Verdicts, schedule mesh.Schedule, log *slog.Logger) {
	a := s.newAdmitter(verdicts, schedule, log)
	for ctx.Err() == nil {
		pause := a.pause()
		if err := a.step(ctx); err != nil && ctx.Err() == nil {
			log.Warn("cannot check for lost copies, or own up to them", "error", err)
			pause = schedule.SlotLength()
		}
		wait.For(ctx, pause)
	}
}

func (a *admitter) pause() time.Duration {
	return min(a.schedule.SlotLength()/looksPerSlot, 5*time.Second)
}

func (s *Server) newAdmitter(verdicts Verdicts, schedule mesh.Schedule, log *slog.Logger) *admitter {
	s.recallStatements()
	return &admitter{
		server: s, verdicts: verdicts, schedule: schedule, log: log, lost: map[mesh.ItemID]bool{}, tries: map[mesh.ItemID]try{},
		withdrawnIn: map[mesh.ItemID]mesh.Epoch{}, proved: map[mesh.ItemID]uint64{}, retryAt: map[mesh.ItemID]time.Time{},
	}
}

func (a *admitter) step(ctx context.Context) error {
	unread := a.readReturns(ctx) // this needs no auditor
	epoch, _, begun := a.schedule.At(time.Now())
	duty, ok := a.verdicts.Latest(ctx)
	if !begun && duty.Epoch == 0 || !ok {
		return nil
	}
	epoch = max(epoch, duty.Epoch+1) // in case the clock is slow
	suspects := slices.DeleteFunc(a.server.Suspects(), func(id mesh.ItemID) bool { return a.lost[id] })
	unknown := slices.ContainsFunc(suspects, func(id mesh.ItemID) bool { _, placed := a.placed[id]; return !placed })
	if a.placed == nil && duty.Epoch == 0 && !unknown {
		return nil // before the first verdict a list takes the whole catalog
	}
	// Only a verdict shows that a copy is due. The clock may be fast, and a late verdict postpones it.
	dueBy := max(duty.Epoch+1, a.schedule.First)
	if a.placed == nil || a.lastDue > 0 && duty.Postponed > a.listed.Postponed || duty.Catalog != a.listed.Catalog &&
		(unknown || len(a.lost) > 0 || duty.Lost > 0 || len(a.server.suspects.unservedRanges()) > 0 || a.lastDue > dueBy || duty.Copies != a.listed.Copies || time.Since(a.listedAt) > relistAfter) {
		if err := a.list(ctx, duty); err != nil {
			return err
		}
	}
	if own := &a.server.own; own.missedAt.Load() != nil && a.holdsAll(ctx, dueBy) {
		own.missedAt.Store(nil) // a store that was begun here has been filled, as on a new machine
	}
	if a.acceptLosses(ctx, dueBy) {
		a.nextScan = time.Time{}
	}
	if fresh := a.check(ctx, slices.Values(suspects), dueBy); fresh || !time.Now().Before(a.nextScan) {
		began := time.Now()
		a.check(ctx, maps.Keys(a.placed), dueBy)
		a.nextScan = began.Add(max(a.schedule.EpochLength(), scanRest*time.Since(began)))
	}
	a.lookForReturns(ctx, dueBy)
	if duty.Catalog != a.listed.Catalog { // a copy may have been released; a step that finds a loss lists anew
		return nil
	}
	if err := a.learnMarked(ctx, duty); err != nil {
		return err
	}
	err := errors.Join(a.admit(ctx, epoch, dueBy), a.reportUnserved(ctx, dueBy))
	if duty.Withdrawals {
		err = errors.Join(err, a.withdraw(ctx, epoch, unread))
	}
	return err
}

func (a *admitter) list(ctx context.Context, duty Duty) error {
	placements, err := a.verdicts.Placements(ctx)
	if err != nil {
		return err
	}
	a.placed, a.listed, a.listedAt = make(map[mesh.ItemID]catalog.Placement, len(placements)), duty, time.Now()
	a.lastDue = 0
	for _, p := range placements {
		a.placed[p.Item], a.lastDue = p, max(a.lastDue, p.Due)
	}
	placed := func(id mesh.ItemID) bool { _, listed := a.placed[id]; return listed }
	a.server.forgetUnplaced(ctx, placed)
	a.server.withheld.forget(func(id mesh.ItemID, _ bool) bool { return !placed(id) })
	maps.DeleteFunc(a.lost, func(id mesh.ItemID, _ bool) bool { return !placed(id) })
	maps.DeleteFunc(a.tries, func(id mesh.ItemID, _ try) bool { return !a.lost[id] })
	return nil
}

// holdsAll reports whether the store has every copy that is due, whichever store it is.
func (a *admitter) holdsAll(ctx context.Context, epoch mesh.Epoch) bool {
	for id, p := range a.placed {
		if p.Due <= epoch {
			_, release, err := a.server.config.Store.Open(ctx, id, content.Range{Length: min(p.Size, 1)})
			if err != nil {
				return false
			}
			release()
		}
	}
	return true
}

// check looks at those of the items that are due, and reports whether any is newly lost.
func (a *admitter) check(ctx context.Context, items iter.Seq[mesh.ItemID], epoch mesh.Epoch) (fresh bool) {
	for id := range items {
		p, placed := a.placed[id]
		if p.Due > epoch {
			delete(a.lost, id) // it has been postponed, or assigned anew
		}
		if !placed || p.Due > epoch || p.Size == 0 || ctx.Err() != nil {
			continue
		}
		lost, doubt := a.server.Lost(ctx, id, p.Size)
		if errors.Is(doubt, folderstore.ErrAbsentFromPool) { // so that auditors are told, and the daemon is not ready
			a.server.suspects.noteUnserved(id, content.Range{Length: 1})
		}
		if lost {
			fresh, a.lost[id] = fresh || !a.lost[id], true
			a.server.withheld.foundLost(id, p.Size)
			delete(a.proved, id)
			delete(a.retryAt, id)
		} else {
			delete(a.lost, id)
		}
	}
	return fresh
}

// learnMarked finds out which losses the verdict lists, and withholds those copies.
func (a *admitter) learnMarked(ctx context.Context, duty Duty) (err error) {
	if a.markedIn == duty.Epoch {
		return nil
	}
	var marked, admitted []mesh.ItemID
	if duty.Lost > 0 {
		if marked, admitted, err = a.verdicts.Marked(ctx); err != nil {
			return err
		}
	}
	a.marked, a.ownWord, a.markedIn = map[mesh.ItemID]bool{}, map[mesh.ItemID]bool{}, duty.Epoch
	for _, id := range admitted {
		a.ownWord[id] = true
	}
	foreign := 0
	for _, id := range marked {
		a.marked[id] = true
		if p, placed := a.placed[id]; placed && a.server.withheld.listedLost(id, p.Size) && a.ownWord[id] {
			foreign++
		}
	}
	if foreign > 0 {
		a.log.Warn("the verdict has admissions that this daemon does not recall; if an old machine still runs with this key, stop it", "copies", foreign)
	}
	a.server.withheld.forget(func(id mesh.ItemID, whole bool) bool { return whole && !a.marked[id] })
	maps.DeleteFunc(a.withdrawnIn, func(id mesh.ItemID, _ mesh.Epoch) bool { return !a.marked[id] })
	return nil
}

// admit hands over the losses that the verdict lacks. A damaged copy is admitted in
// every epoch, which overrules any vote that restored it before the damage was found.
func (a *admitter) admit(ctx context.Context, epoch, dueBy mesh.Epoch) error {
	var due []mesh.ItemID
	for id := range a.lost {
		_, damaged := a.server.suspects.damage(id)
		last := a.tries[id]
		if (damaged || !a.marked[id]) && time.Since(last.at) >= admitSlots*a.schedule.SlotLength() && (last.epoch != epoch || last.count < admitTries) {
			due = append(due, id)
		}
	}
	a.check(ctx, slices.Values(due), dueBy) // some may have been put back since they were found
	if due = slices.DeleteFunc(due, func(id mesh.ItemID) bool { return !a.lost[id] }); len(due) == 0 {
		return nil
	}
	first := 0
	for _, id := range due {
		last, tried := a.tries[id]
		if !tried {
			first++
		}
		if last.epoch != epoch {
			last.count = 0
		}
		a.tries[id] = try{epoch, last.count + 1, time.Now()}
	}
	a.server.saveDamage() // so that no crash takes an admission back
	a.server.saveWithheld()
	switch err := a.checkAddress(ctx); {
	case errors.Is(err, errAnotherDaemon):
		return err
	case err != nil:
		return errors.Join(err, a.reportLost(ctx, due))
	}
	if first > 0 {
		a.log.Warn("copies are lost; telling the auditors, so that only those are repaired", "copies", first, "epoch", epoch)
	}
	a.server.noteStatement(epoch, due, false)
	return a.verdicts.Admit(ctx, due)
}
