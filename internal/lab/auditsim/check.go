package auditsim

import (
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The checks restate the numbers that they need, so that a wrong one in the product is noticed.

// loadKey is one provider in one slot.
type loadKey struct {
	provider mesh.ProviderID
	epoch    mesh.Epoch
	slot     mesh.Slot
}

// count checks the load that one more read brings.
func (a *auditor) count(p mesh.ProviderID, epoch mesh.Epoch, slot mesh.Slot) {
	w, key := a.w, loadKey{p, epoch, slot}
	w.counts.Reads++
	if a.load[key]++; a.load[key] > 3*a.runs[epoch] {
		w.fail("load: auditor %d made %d reads of provider %d in slot %d of epoch %d, which has %d runs", a.id, a.load[key], p, slot, epoch, a.runs[epoch])
	}
}

// countInquiry checks the budget of the reads that are not challenges: a tenth of
// the plan, or what a tiny mesh is allowed.
func (a *auditor) countInquiry(epoch mesh.Epoch, slot mesh.Slot, auditors int) {
	key := loadKey{providerCount, epoch, slot}
	if a.load[key]++; a.load[key] > max(providerCount*a.runs[epoch]/10, 64+auditors) {
		a.w.fail("load: auditor %d made %d reads beside its challenges in slot %d of epoch %d", a.id, a.load[key], slot, epoch)
	}
}

// witness notes a provider that an honest auditor has met a failure from while its link held.
func (w *world) witness(r audit.Read, made read, outcome mesh.Outcome) {
	if p := &w.providers[r.Provider]; outcome == mesh.BadData && r.Kind.Challenge() && p.metIn == 0 {
		p.metIn, _, _ = w.schedule.At(w.wall(w.now))
	}
	if outcome == mesh.BadData || outcome == mesh.NoAnswer && !made.unlinked {
		w.blemished |= one(r.Provider)
	}
}

// evidence is what the honest auditors' batches of an epoch say of one provider.
type evidence struct {
	challenges, failures int
	reporters            set
	thorough             set      // those that made as many challenges as were planned
	served               []uint32 // each reporter's share of right answers to its planned challenges, of verdict.Unit
	mixed                bool     // some of them followed another plan than most
}

// gather reads the honest batches, and checks that each challenge in them may count.
func (w *world) gather(f *final, roster mesh.Roster, batches []*batch.Batch) (found [providerCount]evidence) {
	for _, seat := range roster {
		a, series := w.auditors[seat.ID], batch.Series{}
		var asked, planned, right [providerCount]int
		ended := map[[2]int]bool{}
		for _, b := range batches {
			if b.Author != a.id || w.liars.has(a.id) {
				continue
			}
			plan, err := challenge.NewPlan(w.version(b.Catalog), b.Epoch)
			if err != nil {
				w.fail("planning: %w", err)
				return found
			}
			later := laterResults(b, plan.Runs())
			for run, result := range series.Read(b, 0, plan.Runs()) {
				p := plan.Provider(run)
				w.checkCounted(a, b, run, result)
				w.checkCounted(a, b, run, later[run])
				e, nth := &found[p], [2]int{int(p), run - plan.First(p)}
				forPay := result
				if ended[nth] || result.Challenges() == 0 {
					forPay = later[run]
				}
				planned[p], right[p] = planned[p]+min(forPay.Challenges(), 1), right[p]+min(int(forPay.Passes), 1)
				if e.mixed = e.mixed || b.Catalog != f.Plan; ended[nth] || result.Challenges() == 0 {
					continue
				}
				e.challenges, asked[p], e.reporters = e.challenges+result.Challenges(), asked[p]+result.Challenges(), e.reporters|one(a.id)
				if ended[nth] = result.End.Failed(); ended[nth] {
					e.failures++
				}
			}
		}
		for p := range found {
			if planned[p] > 0 {
				found[p].served = append(found[p].served, uint32(verdict.Unit*right[p]/planned[p]))
			}
			if asked[p] >= w.schedule.Slots*int(f.rows[p].Runs) {
				found[p].thorough |= one(a.id)
			}
		}
	}
	return found
}

func laterResults(b *batch.Batch, runs int) []batch.Result {
	if later, present := b.Later(); present {
		return later.Range(0, runs)
	}
	return make([]batch.Result, runs)
}

// checkCounted checks the link rule, which holds for passes as for failures.
func (w *world) checkCounted(a *auditor, b *batch.Batch, run int, result batch.Result) {
	for attempt := range result.Challenges() {
		made, ok := a.made[position{b.Epoch, b.Slot, run, attempt}]
		if made.overloaded {
			w.counts.CountedOverloaded++
		}
		if !ok || made.unlinked {
			w.fail("link: auditor %d reports %v for a read of slot %d in epoch %d that it made %v: %+v",
				a.id, result.Outcome(attempt), b.Slot, b.Epoch, ok, made)
		}
	}
}

// check holds a verdict to the promises.
func (w *world) check(f *final, roster mesh.Roster, batches []*batch.Batch) {
	for p, e := range w.gather(f, roster, batches) {
		row := &f.rows[p]
		w.trace("verdict %d: provider %d is %v, disputed %v, unverified %v; %d reporters, %d accusers; honest auditors met %+v",
			f.Epoch, p, row.Standing, row.Disputed, row.Unverified, row.Reporters, row.Accusers, e)
		w.checkStanding(f, row, e, len(roster))
		w.tell(f.Epoch, row)
	}
	for _, row := range f.state.Placements {
		if row.Fails() && w.blemished&one(row.Provider) == 0 {
			w.fail("promise 6: verdict %d marks an intact copy of provider %d lost", f.Epoch, row.Provider)
		}
	}
	w.checkLosses(f)
	w.checkLines(f.Epoch)
	auditors, err := f.AuditorRows()
	if err != nil {
		w.fail("scoring: %w", err)
	}
	for _, row := range auditors {
		if row.Doubt == verdict.Idle && !w.liars.has(row.ID) {
			w.fail("trust: verdict %d finds honest auditor %d idle", f.Epoch, row.ID)
		}
	}
}

func (w *world) checkStanding(f *final, row *verdict.ProviderRow, e evidence, n int) {
	faulty, judged := (n-1)/3, row.Standing.Failed() && !row.Unverified
	switch last := w.verdicts[f.Epoch-1].rows; {
	case e.failures == 0 && judged && (!row.Disputed || n-e.thorough.size() <= faulty && !e.mixed):
		w.fail("promise 6: verdict %d fails provider %d, which answered every counted honest read", f.Epoch, row.ID)
	case e.failures > 0 && 10*e.failures >= e.challenges && !e.mixed && !judged && (e.reporters.size() > faulty || !row.Unverified):
		w.fail("promise 4: verdict %d does not fail provider %d, which failed %d of %d honest challenges", f.Epoch, row.ID, e.failures, e.challenges)
	case e.reporters == 0 && last != nil && (!row.Unverified || row.Standing != last[row.ID].Standing && !w.lapses(row, &last[row.ID])):
		w.fail("promise 6: in verdict %d liars alone decide on provider %d", f.Epoch, row.ID)
	case row.Share > 0 && (row.ProvenFailed() || int(row.Reporters) <= faulty || e.reporters == 0):
		w.fail("pay: verdict %d pays provider %d, on which %d honest auditors reported", f.Epoch, row.ID, e.reporters.size())
	case !row.Verified():
		w.checkServed(f, row, e, n)
	}
}

// checkServed bounds the pay of a row that is not verified by what the honest auditors really met, if more than f of them count.
// It may get no more than the best of them saw it serve, and no less than the worst.
func (w *world) checkServed(f *final, row *verdict.ProviderRow, e evidence, n int) {
	earned, errEarned := verdict.FindEarned(f.Table, row.ID)
	coverage, errCoverage := verdict.FindCoverage(f.Table)
	seen, errSeen := verdict.FindSeen(f.Table)
	if err := errors.Join(errEarned, errCoverage, errSeen); err != nil {
		w.fail("scoring: %w", err)
		return
	}
	counted := e.reporters
	for _, id := range coverage.CutOff {
		counted &^= one(id)
	}
	if row.Share > 0 && earned.Served == 0 {
		w.fail("pay: verdict %d pays provider %d, which served nothing", f.Epoch, row.ID)
	}
	// However few honest auditors report, liars cannot add to what the best of them saw, unless over half report in all.
	if e.reporters.size()+(n-1)/3 <= n/2 && earned.Served > slices.Max(append([]uint32{0}, e.served...)) {
		w.fail("pay: verdict %d says that provider %d served %d, and its few honest reporters saw %v", f.Epoch, row.ID, earned.Served, e.served)
	}
	if seen.Count() > 0 && counted.size() > (n-1)/3 && !e.mixed && row.PassingBytes > 0 && (earned.Served < slices.Min(e.served) || earned.Served > slices.Max(e.served)) {
		w.fail("pay: verdict %d says that provider %d served %d, and honest auditors saw %v", f.Epoch, row.ID, earned.Served, e.served)
	}
}

// tell counts how a provider that is plainly good or bad was judged. After a whole
// epoch without faults, that must be right.
func (w *world) tell(epoch mesh.Epoch, row *verdict.ProviderRow) {
	p, c := &w.providers[row.ID], &w.counts
	good, bad := p.good(), p.drops == 1 && p.from <= w.start(epoch) && p.to >= w.start(epoch+1)
	right := false
	switch {
	case good && row.Verified() && row.Standing.Passes():
		c.GoodVerified, right = c.GoodVerified+1, true
	case good && row.Verified():
		c.GoodFailed++
		if w.Lines {
			w.fail("promise 6: verdict %d fails provider %d for the auditors' own trouble", epoch, row.ID)
		}
	case good && row.Disputed:
		c.GoodDisputed++
	case bad && row.Verified() && row.Standing.Failed():
		c.BadFailed, right = c.BadFailed+1, true
	}
	if good {
		c.Good++
	} else if bad {
		c.Bad++
	}
	if (good || bad) && !right && epoch == epochs && w.steady() {
		w.fail("recovery: after a calm epoch provider %d is %v, disputed %v, unverified %v", row.ID, row.Standing, row.Disputed, row.Unverified)
	}
}

// steady reports whether every auditor knew the last epoch's terms as it began.
func (w *world) steady() bool { return w.verdicts[epochs-2].at < w.start(epochs)-answerTime }
