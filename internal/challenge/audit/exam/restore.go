package exam

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A copy that comes back may come from a bad backup, and once it is restored repair forgets it.
// So it is read whole first: a small one by every voter, and a large one by its accuser. Since
// that may be a liar, others read a large one whole after the verdict that restores it.

const (
	// smallBytes is the most that a copy may take for the whole roster to read it.
	smallBytes = 32 << 20
	// maxReaders is how many auditors may begin to read a provider's large copies in an epoch.
	// Each reads one at a time, so a mass return costs the provider no more than a few clients do.
	maxReaders = 8
	// checkers is about how many of those read a copy that has been restored.
	checkers = 4
	// eagerness is how many times as often copies are tried at a provider that has lately put one back.
	eagerness = 4
	// maxLong bounds the long reads that an auditor has under way at one provider.
	maxLong = 4
)

// restorations is the state of reading large copies.
type restorations struct {
	listed    []verdict.PlacementRow         // by the latest verdict
	reading   map[mesh.ProviderID]bool       // one of whose copies is being read
	long      map[mesh.ProviderID]int        // reads under way
	returning map[mesh.ProviderID]mesh.Epoch // in which a lost copy was last served
	// read has the listed copies that have been read: a range that failed, or else an empty one.
	read map[batch.Target]batch.Target
}

func copyOf(t batch.Target) batch.Target { return batch.Target{Provider: t.Provider, Item: t.Item} }

func (x *Examiner) small(t batch.Target) bool { return t.Size <= smallBytes/uint64(x.auditors()) }

// isReader reports whether this auditor is one of those that read p's large copies in an epoch.
func (x *Examiner) isReader(p mesh.ProviderID, epoch mesh.Epoch) bool {
	seat, _ := x.now.Charter.Roster.Seat(x.now.Author)
	apart := uint64((x.auditors() + maxReaders - 1) / maxReaders)
	return uint64(seat)%apart == rand.NewPCG(uint64(p), uint64(epoch)).Uint64()%apart
}

// lookForRepairs tries a few lost copies in a slot. The whole mesh tries each
// about ten times an epoch, as far as the budget goes, and only one that is
// served is put to everyone.
func (x *Examiner) lookForRepairs(start time.Time) {
	rows, quorum := x.Agenda.State().Placements, x.now.Charter.Roster.Quorum()
	rows = slices.DeleteFunc(slices.Clone(rows), func(row verdict.PlacementRow) bool { return x.Agenda.Withdrawn(&row) })
	each := func(lookers int, suits func(batch.Target) bool) {
		stride := max(lookers, len(rows)*lookers/quorum/(x.budget/4))
		for i := x.now.Rand.IntN(stride); i < len(rows); i += 1 + x.now.Rand.IntN(2*stride-1) {
			if rows[i].Fails() && suits(rows[i].Target) {
				x.lookForRepair(rows[i].Target, start)
			}
		}
	}
	each(quorum, x.small)
	// Where one copy is back others are likely to be. The votes on those leave little room, so most tries come to nothing.
	if len(x.returning) > 0 {
		each(max(1, quorum/eagerness), func(t batch.Target) bool { return x.returning[t.Provider] != 0 && x.small(t) && !x.Agenda.Restoring(t) })
	}
	each(min(quorum, maxReaders), func(t batch.Target) bool { return !x.small(t) && x.isReader(t.Provider, x.now.Epoch) })
}

func (x *Examiner) lookForRepair(t batch.Target, start time.Time) {
	e := x.newExam(Sweep, spareLane, t, x.within(start, x.Schedule.SlotLength()/2))
	claim := func(found finding) {
		if found == served {
			x.Agenda.Suspect(docket.ClaimOn(batch.Restored, t), x.now.Epoch)
		}
	}
	e.expire = func() {}
	e.begin = func() {
		if x.unreachable(t.Provider) || x.Agenda.Restoring(t) || !x.Agenda.Restorable(t.Provider, t.Item) {
			return
		}
		e.testRepair(func(found finding) {
			if x.small(t) {
				claim(found)
			} else if found == served && !x.reading[t.Provider] {
				e.readWhole(func(found finding, failed batch.Target) {
					if found != nothing {
						x.read[copyOf(t)] = failed
					}
					claim(found)
				})
			}
		})
	}
	x.queue(e)
}

// testRepair asks for all of a small copy. Of a large one it asks for the ranges that
// are known to have failed, and for others that the provider could not have known to fetch.
func (e *Exam) testRepair(done func(finding)) {
	t := e.target
	if e.x.long[t.Provider] >= maxLong {
		done(nothing)
		return
	}
	if e.x.small(t) {
		t.Offset, t.Length = 0, t.Size
		e.askAll([]batch.Target{t}, done)
		return
	}
	ranges := []batch.Target{t, e.x.randomLot().Within(t)}
	if failed := e.x.read[copyOf(t)]; failed.Length > 0 {
		ranges = append([]batch.Target{failed}, ranges...)
	}
	if e.x.thorough(t.Provider) {
		ranges = append(ranges, e.x.randomLot().Within(t), t.Around(t.Size-1, 1))
	}
	e.askAll(ranges, done)
}

func (e *Exam) askAll(ranges []batch.Target, done func(finding)) {
	e.Ask(ranges[0], e.x.answerTime(), func(a Answer) {
		switch {
		case a.Outcome.Failed():
			done(lost)
		case a.Outcome != mesh.Pass:
			done(nothing)
		case len(ranges) > 1:
			e.askAll(ranges[1:], done)
		default:
			e.x.returning[e.target.Provider] = e.x.now.Epoch
			done(served)
		}
	})
}

// readWhole reads the exam's copy, as much in each read as one request may ask for. If it
// finds lost, it gives a chunk to test: the first that fails, unless that was by chance.
func (e *Exam) readWhole(done func(found finding, failed batch.Target)) {
	t, x := e.target, e.x
	x.reading[t.Provider] = true
	end := func(found finding, failed batch.Target) {
		delete(x.reading, t.Provider)
		done(found, failed)
	}
	// All before at has been served. If failing, a read of the next so many chunks has failed.
	var from func(at, chunks uint64, failing bool)
	from = func(at, chunks uint64, failing bool) {
		if at >= t.Size {
			end(served, batch.Target{})
			return
		} else if failing && chunks == 1 {
			end(lost, t.Around(at, 1))
			return
		}
		asked := chunks
		if failing {
			asked /= 2
		}
		part := t.Around(at, asked)
		e.Ask(part, x.answerTime(), func(a Answer) {
			switch {
			case a.Outcome.Failed():
				from(at, (part.Length+batch.ChunkBytes-1)/batch.ChunkBytes, true)
			case a.Outcome != mesh.Pass || x.Released(t):
				end(nothing, batch.Target{})
			case failing:
				from(at+part.Length, chunks-asked, true)
			default:
				from(at+part.Length, chunks, false)
			}
		})
	}
	from(0, content.MaxRead/batch.ChunkBytes, false)
}

// learnRestorations takes an epoch's verdict, and checks the large copies that it has restored.
// A provider that owned up to a loss would own up to the damage too.
func (x *Examiner) learnRestorations(epoch mesh.Epoch, state *docket.State) {
	for i := range x.listed {
		row := &x.listed[i]
		if !row.Fails() || row.Confirmers == 0 || x.now.Plan == nil || x.small(row.Target) || state.Loss(row.Provider, row.Item) != nil {
			continue
		}
		if failed, read := x.read[copyOf(row.Target)]; failed.Length > 0 {
			x.queue(x.look(FollowUp, failed, x.slotEnd()))
		} else if !read && x.isReader(row.Provider, epoch+1) && x.now.Rand.IntN(min(maxReaders, x.auditors())) < checkers {
			x.checkRestored(row.Target)
		}
	}
	x.listed = state.Placements
	maps.DeleteFunc(x.returning, func(_ mesh.ProviderID, in mesh.Epoch) bool { return in < epoch })
	maps.DeleteFunc(x.read, func(c, _ batch.Target) bool { return state.Loss(c.Provider, c.Item) == nil })
}

func (x *Examiner) checkRestored(t batch.Target) {
	e := x.newExam(Sweep, spareLane, t, x.slotEnd())
	e.begin = func() {
		switch {
		case x.now.Epoch > e.epoch+1 || x.gone(t):
		case x.reading[t.Provider]:
			e.at = x.slotEnd().Add(x.Schedule.SlotLength() / 2)
			x.queue(e)
		default:
			e.readWhole(func(found finding, failed batch.Target) {
				if found == lost {
					e.target = failed
					e.test(toClaim, 0, uncontrolled, e.report)
				}
			})
		}
	}
	x.queue(e)
}
