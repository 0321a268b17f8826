package audit

import (
	"encoding/binary"
	"errors"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// redrawBytes bounds what a redraw takes in a batch, on average.
const redrawBytes = 6

// draws is how a slot's challenges pass over the copies that are released, lost or skipped.
type draws struct {
	desk    *Desk
	drawing *challenge.Drawing
	turns   batch.Turns
	gone    func(batch.Target) bool
	redraws map[[2]int]int // by run and attempt
	// laterRedraws has, by run, those of the challenges that are only for pay. No batch states them.
	laterRedraws map[int]int

	hand challenge.Hand // the first draws of the next few challenges
	held []Ask          // those challenges; the ones before next are spent
	next int
}

func (d *Desk) newDraws(t *term, slot mesh.Slot, seed challenge.Seed) draws {
	// This VRF output is never revealed, and is the same after a restart.
	secret, _ := t.first.Prove(mesh.Sum("private turns", d.mesh[:], binary.AppendUvarint(nil, uint64(t.plan.Epoch))))
	turns := challenge.ShuffleTurns(secret, slot)
	drawing, newest := t.plan.NewDrawing(seed, d.newest).Dealt(t.self, turns), d.newest
	return draws{desk: d, drawing: drawing, turns: turns, redraws: map[[2]int]int{}, laterRedraws: map[int]int{}, gone: func(t batch.Target) bool {
		// A verdict in the middle of the slot may release more than the drawing knows of.
		return d.agenda.Gone(t) || d.postponed(t) || d.newest != newest && d.released(t) && d.keepsAny(t.Provider)
	}}
}

// draw returns what a challenge should ask for now, or challenge.ErrNothingToAsk.
func (s *Sheet) draw(a Ask, lot challenge.Lot) (batch.Target, error) {
	target, err := s.drawPresent(a, lot)
	if a.Attempt == 0 && errors.Is(err, challenge.ErrNothingToAsk) {
		s.marks[a.Run].undrawn = true
	}
	return target, err
}

// undrawn returns the count for batch.Body.SetUndrawn.
func (s *Sheet) undrawn() (runs int) {
	for run := range s.marks {
		if s.marks[run].undrawn && s.runs.state[run] == clean && s.Charter.Rules().CountsUndrawnRuns {
			runs++
		}
	}
	return runs
}

func (s *Sheet) drawPresent(a Ask, lot challenge.Lot) (batch.Target, error) {
	if s.drawing.First(a.Run, a.Attempt) && s.inHand(a) {
		if first := s.plan.Drawn(&s.hand, s.next); s.plan.Version() == batch.V1 || !s.gone(first) {
			return first, nil
		}
	}
	if s.plan.Version() >= batch.V2 && s.desk.agenda.Remaining(s.plan, a.Provider) == 0 {
		return batch.Target{}, challenge.ErrNothingToAsk
	}
	target, redraw, err := s.drawing.Draw(a.Provider, lot, s.gone)
	if s.asksOnlyForPay(a.Run) {
		s.laterRedraws[a.Run] = redraw
		return target, err
	}
	if redraw > 0 && redrawBytes*len(s.redraws) >= resultBytes(s.Charter)/2 {
		return batch.Target{}, challenge.ErrNothingToAsk
	} else if redraw > 0 {
		s.redraws[[2]int{a.Run, a.Attempt}] = redraw
	}
	return target, err
}

// inHand reports whether a challenge is in the hand, and makes it the next there.
func (s *Sheet) inHand(a Ask) bool {
	for i := s.next; i < len(s.held); i++ {
		if s.held[i].Run == a.Run && s.held[i].Attempt == a.Attempt {
			s.next = i
			return true
		}
	}
	return false
}

// deal makes the first draws of the challenges that are about to begin, together.
// If that fails they are drawn one by one, so that a damaged node costs only its own.
func (s *Sheet) deal(asks []Ask) {
	s.hand.Clear()
	for _, a := range asks {
		s.plan.Add(&s.hand, a.Provider, s.Lot(a))
	}
	if s.held, s.next = append(s.held[:0], asks...), 0; s.plan.DrawAll(&s.hand) != nil {
		s.held = s.held[:0]
	}
}

// asked returns what a challenge asked for.
func (s *Sheet) asked(a Ask) (batch.Target, error) {
	redraw, later := s.laterRedraws[a.Run]
	if !later || a.Attempt > 0 {
		redraw = s.redraws[[2]int{a.Run, a.Attempt}]
	}
	return s.drawing.From(a.Provider, s.Lot(a), redraw)
}

// redrawn returns the redraws of the challenges that results report.
func (s *Sheet) redrawn(results []batch.Result) batch.RedrawList {
	var list []batch.Redraw
	for at, draw := range s.redraws {
		if run, attempt := at[0], at[1]; attempt < results[run].Challenges() {
			list = append(list, batch.Redraw{Run: run, Attempt: attempt, Draw: draw})
		}
	}
	return batch.NewRedrawList(list)
}

// released reports whether the newest adopted catalog version no longer has a
// copy that the epoch's plan has.
func (d *Desk) released(t batch.Target) bool {
	released, err := d.now.plan.Released(d.newest, t)
	d.note(err)
	return released
}

// postponed reports whether a copy in the plan has more time for copying. While verdicts are
// late that goes for all that fall due meanwhile, since the missing ones may postpone them.
func (d *Desk) postponed(t batch.Target) bool {
	plan, postponed := d.now.plan, d.agenda.State().Postponed
	dueBy := min(plan.Epoch, d.verdict.Epoch+adoptionLag)
	if len(postponed) == 0 && dueBy == plan.Epoch || !d.now.Charter.Rules().PostponesCopies {
		return false
	}
	sure := dueBy // most providers have no copy that is due later
	for listed := range postponed {
		sure = min(sure, listed-1)
	}
	if held, err := plan.Catalog.Holdings(t.Provider, sure); err != nil || held == plan.Holdings(t.Provider) {
		d.note(err)
		return false
	}
	item, _, err := plan.Catalog.Item(t.Item)
	d.note(err)
	holder, _ := item.Holder(t.Provider)
	return postponed.Due(holder.Due) > dueBy
}

// spared reports whether a provider need not serve a copy that the plan has.
func (d *Desk) spared(t batch.Target) bool { return d.released(t) || d.postponed(t) }

func (d *Desk) keepsAny(p mesh.ProviderID) bool {
	held, err := d.newest.Holdings(p, d.now.plan.Epoch)
	d.note(err)
	return held.Placements > 0
}

// learnLosses takes what a verdict says of copies. Adopted is its newest catalog version.
func (d *Desk) learnLosses(epoch mesh.Epoch, adopted mesh.CatalogRef, state *docket.State) {
	d.adopted = adopted
	d.openNewest(epoch + 1)
	d.agenda.Learn(epoch, state, func(t batch.Target) bool { return d.knowsReleases() && !d.spared(t) })
	d.exams.Learn(epoch, state)
	if d.now != nil && d.recalled+1 == epoch {
		d.recalled = epoch
	}
}

// knowsReleases reports whether the desk can tell which copies the latest verdict releases.
// Until it can, a loss that the verdict no longer lists counts as released and not as restored,
// so the copy is not read. The next verdict corrects that for a copy that was restored.
func (d *Desk) knowsReleases() bool { return d.now != nil && (d.adopted.Seq == 0 || d.hasNewest()) }

// recallReleased finds the lost copies that were released while the desk was not
// following the verdicts. The latest no longer lists them, but the plan may have them.
func (d *Desk) recallReleased() {
	if d.Verdict == nil {
		return
	}
	for epoch := max(1, d.recalled, d.final-min(d.final, agenda.ReleaseEpochs)); epoch < d.final; epoch++ {
		table, err := d.Verdict(epoch)
		if err != nil { // an auditor that has just joined has no earlier verdicts
			continue
		}
		state, err := docket.Load(table)
		if d.note(err); err == nil {
			d.agenda.Recall(epoch, state, func(t batch.Target) bool { return d.knowsReleases() && !d.released(t) })
		}
	}
	d.recalled = d.final
}

// adoptionLag is how many epochs after its verdict's an adopted version comes into force.
const adoptionLag = 2

// mayBeNewer reports whether a claim of an epoch may be about a copy that the plan lacks
// only because it is older than the accuser's. The auditor can then neither confirm nor refute it.
func (d *Desk) mayBeNewer(c *batch.Claim, epoch mesh.Epoch) bool {
	if epoch > d.final+adoptionLag {
		return true
	} else if d.adopted.Seq <= d.now.Catalog.Ref().Seq {
		return false
	} else if !d.hasNewest() {
		return true
	}
	item, _, err := d.newest.Item(c.Item)
	d.note(err)
	holder, held := item.Holder(c.Provider)
	return err != nil || held && holder.Due <= epoch
}

func (d *Desk) hasNewest() bool { return d.newest != nil && d.newest.Ref() == d.adopted }

// openNewest gets the newest adopted catalog version. While it is not at hand, or a
// rival with its number is, the last one serves.
func (d *Desk) openNewest(epoch mesh.Epoch) {
	if d.adopted.Seq == 0 || d.hasNewest() {
		return
	}
	if view, err := d.View(epoch, d.adopted.Seq); err == nil && view.Catalog.Ref() == d.adopted {
		d.newest = view.Catalog
	}
}
