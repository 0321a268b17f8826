package check

import (
	"slices"

	"github.com/auditmesh/auditmesh/history/format"
)

// The rules on lost copies.

// owningUp is how many whole epochs a daemon may take to have its losses in a verdict.
const owningUp = 2

// leastLargeLoss is how many copies a provider must have lost before its others become suspect.
const leastLargeLoss = 8

// listed reports whether an epoch's verdict still lists a copy. A release clears a loss.
func (h *History) listed(v *verdict, held format.Copy) bool {
	catalog := h.catalogs[v.After.Catalog]
	return catalog != nil && catalog.Holds(held) && v.table.Postponed[catalog.Items[held.Item].Due[held.Provider]] == 0
}

// lostCopiesFail follows a copy that its provider lacked before an epoch, and still lacked
// after it. Once lost it must stay so. Once met it must be lost, if a quorum was sound.
func lostCopiesFail(h *History, r *Result) {
	for _, v := range h.whole() {
		last := h.verdicts[v.Epoch-1]
		if len(h.pulses) == 0 || last == nil || last.table == nil {
			continue
		}
		start, end := h.g.Start(last.Epoch), h.g.Start(v.Epoch+1)
		before, after := h.conducts(start, h.g.Start(v.Epoch)), h.conducts(end, h.g.Cutoff(h.run.Epochs))
		sound := h.sound(v.Charter, start, v.seen) >= v.Quorum()
		for _, was := range last.table.Providers {
			lacks := after(was.ID).missing
			for held := range h.neverBack() {
				if held.Provider == was.ID {
					lacks = append(lacks, held.Item)
				}
			}
			for _, item := range slices.Compact(slices.Sorted(slices.Values(lacks))) {
				held := format.Copy{Item: item, Provider: was.ID}
				met := sound && was.BadData > 0 && !was.Failed() && slices.Contains(before(was.ID).missing, item)
				if h.listed(v, held) && (last.table.Lost[held] || met && !v.table.Providers[was.ID].Failed()) {
					r.expect(v.table.Lost[held], "epoch %d passes item %.12s on provider %d, which still lacks it", v.Epoch, item, was.ID)
				}
			}
		}
	}
}

// neverBack returns the erased copies that were still gone at the end, with the epoch of their erasure.
func (h *History) neverBack() map[format.Copy]int {
	gone := map[format.Copy]int{}
	for _, e := range h.events {
		if s := e.Store; s != nil {
			for _, item := range s.Erased {
				gone[format.Copy{Item: item, Provider: s.Provider}] = h.g.EpochAt(e.Time)
			}
			for _, item := range s.Has {
				delete(gone, format.Copy{Item: item, Provider: s.Provider})
			}
		}
	}
	return gone
}

// lossesAreFound wants a daemon's erased copies lost in the verdict after two whole epochs with no trouble.
func lossesAreFound(h *History, r *Result) {
	gone := h.neverBack()
	for _, v := range h.whole() {
		first := v.Epoch - owningUp + 1
		from, to := h.g.Start(first), h.g.Cutoff(v.Epoch)
		if len(gone) == 0 || !h.charter(first).Verifies() || !h.calm(v.Charter, from, to) {
			continue
		}
		for held, epoch := range gone {
			if epoch < first && h.listed(v, held) {
				r.expect(v.table.Lost[held], "epoch %d passes item %.12s on provider %d, which lost it in epoch %d", v.Epoch, held.Item, held.Provider, epoch)
			}
		}
	}
}

// lossCostsOnce wants a provider to pass on the rest once its losses are known: those in
// a verdict that every auditor could have had for a whole epoch.
func lossCostsOnce(h *History, r *Result) {
	for _, v := range h.whole() {
		known := h.verdicts[v.Epoch-2]
		if len(h.pulses) == 0 || known == nil || known.table == nil || !known.Verifies() || !v.Verifies() ||
			h.sound(v.Charter, known.seen, v.seen) < v.N() || known.seen.After(h.g.Start(v.Epoch).Add(-gap)) {
			continue
		}
		of := h.conductsIn(v.Epoch)
		for _, was := range known.table.Providers {
			c, p := of(was.ID), v.table.Providers[was.ID]
			news := func(item string) bool { return !known.table.Lost[format.Copy{Item: item, Provider: p.ID}] }
			if was.Lost > 0 && !c.late && c.dropped() == 0 && !slices.ContainsFunc(c.missing, news) && p.Runs > 0 {
				r.expect(p.BadData == 0 && (!p.Failed() || h.staysFailed(v, p)), "epoch %d charges provider %d again for losses of epoch %d: %+v", v.Epoch, p.ID, known.Epoch, p)
			}
		}
	}
}

// staysFailed reports whether a row only repeats the last failure of a provider that has lost every copy.
// Nothing can be asked of it, so fewHarmNobody forbids it to pass.
func (h *History) staysFailed(v *verdict, p format.Provider) bool {
	was, _ := h.before(v, p.ID)
	return !h.keeps(v, p.ID) && p.Challenges == 0 && p.Unverified &&
		p.Standing == was.Standing && p.FailedEpochs == was.FailedEpochs && p.Score == was.Score
}

// intactItemsPass lets a copy be lost only if it was erased or refused. A simulated
// provider that refuses whatever it is asked does not log the items.
func intactItemsPass(h *History, r *Result) {
	erased := h.erased()
	for _, v := range h.accountable() {
		of := h.conducts(h.g.Start(h.g.Schedule.FirstEpoch), h.g.Cutoff(v.Epoch))
		losses := map[int]int{}
		for held, lost := range v.table.Lost {
			c, at := of(held.Provider), erased[held]
			r.expect(!lost || slices.Contains(c.missing, held.Item) || !at.IsZero() && at.Before(v.seen) || len(h.pulses) == 0 && c.dropped() > 0,
				"epoch %d has item %.12s lost on provider %d, which never refused it", v.Epoch, held.Item, held.Provider)
			if lost {
				losses[held.Provider]++
			}
		}
		for id, since := range v.table.LargeLosses {
			// From rules 7 on, true claims that are still open count too.
			claimed := v.Charter.Params["rules"] >= 7 && losses[id] > 0 && len(slices.Compact(slices.Sorted(slices.Values(of(id).missing)))) >= leastLargeLoss
			r.expect(since < v.Epoch || losses[id] >= leastLargeLoss || claimed, "epoch %d makes all copies of provider %d suspect, for %d losses", v.Epoch, id, losses[id])
		}
	}
}
