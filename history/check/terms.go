package check

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/history/format"
)

// What changes from epoch to epoch: the roster, the parameters and the catalog.

// charter returns an epoch's charter. Where no verdict has fixed that, it is the last that one has.
func (h *History) charter(epoch int) *format.Charter {
	for e := epoch; e >= h.g.Schedule.FirstEpoch; e-- {
		if v := h.verdicts[e]; v != nil {
			terms := []format.Terms{v.Terms, v.Next, v.After}[min(2, epoch-e)]
			return cmp.Or(h.g.Known(terms.Charter), v.Charter)
		}
	}
	return h.g.Charter
}

// machines returns the machine of each seat.
func (h *History) machines(c *format.Charter) []int {
	machines := make([]int, c.N())
	for seat, a := range c.Roster {
		if machines[seat] = slices.Index(h.run.Auditors, a.Name); machines[seat] < 0 {
			machines[seat] = a.ID
		}
	}
	return machines
}

// hosts counts the machines that run an auditor, with a seat or without.
func (h *History) hosts() int { return cmp.Or(len(h.run.Auditors), h.g.Charter.N()) }

// farm returns a provider's machine.
func (h *History) farm(provider int) int { return h.hosts() + provider%2 }

// releases reports whether a provider may have lost a copy to a change that scoring an epoch knew of.
func (h *History) releases(v *verdict, provider int) bool {
	planned, newest := h.catalogs[v.Terms.Catalog], h.catalogs[v.After.Catalog]
	for ref, c := range h.catalogs {
		if ref.Seq == v.Plan {
			planned = c
		}
	}
	if planned == nil || newest == nil {
		return v.Plan != v.After.Catalog.Seq
	}
	for item := range planned.Items {
		if held := (format.Copy{Item: item, Provider: provider}); planned.Holds(held) && !newest.Holds(held) {
			return true
		}
	}
	return false
}

// emptied reports whether the newest catalog that an epoch's verdict knows may leave a provider with no copy that is due.
func (h *History) emptied(v *verdict, provider int) bool {
	return h.emptiedBy(v.After.Catalog, v, provider)
}

// emptiedBy is emptied by a given version.
func (h *History) emptiedBy(version format.Ref, v *verdict, provider int) bool {
	newest := h.catalogs[version]
	if newest == nil {
		return true
	}
	for _, item := range newest.Items {
		if due, holds := item.Due[provider]; holds && due <= v.Epoch {
			return false
		}
	}
	return v.Plan != newest.Seq
}

// keeps reports whether a provider has any copy to be asked for throughout an epoch: one that is neither released nor lost.
func (h *History) keeps(v *verdict, provider int) bool {
	planned, newest := h.catalogs[v.Terms.Catalog], h.catalogs[v.After.Catalog]
	if planned == nil || newest == nil || len(h.pulses) == 0 { // the record has at most a sample of the items
		return v.Terms.Catalog == v.After.Catalog && v.table.Providers[provider].Lost == 0
	}
	for item := range newest.Items {
		if held := (format.Copy{Item: item, Provider: provider}); newest.Holds(held) && planned.Holds(held) && !v.table.Lost[held] {
			return true
		}
	}
	return false
}

// termsFollow wants each verdict to run under what the two before it fixed, and the catalog never to go back.
func termsFollow(h *History, r *Result) {
	next, after := h.g.FirstTerms(), h.g.FirstTerms()
	for epoch := h.g.Schedule.FirstEpoch; h.verdicts[epoch] != nil; epoch++ {
		v := h.verdicts[epoch]
		r.expect(v.Terms == next && v.Next == after && v.After.Catalog.Seq >= after.Catalog.Seq, "epoch %d has other terms than the verdict before fixed", epoch)
		next, after = v.Next, v.After
	}
}

// changesTakeForce wants the last verdict to have adopted the archive's last change,
// as the checker builds it. It relies on scenarios signing none in their last two epochs.
func changesTakeForce(h *History, r *Result) {
	signed := 0
	for _, e := range h.events {
		if e.Change != nil {
			signed = e.Change.Signed
		}
	}
	if v := h.verdicts[h.run.Epochs]; v != nil && signed > 0 {
		r.expect(v.After.Catalog.Seq == signed, "the archive signed change %d, and the last verdict has %d", signed, v.After.Catalog.Seq)
		r.expect(h.catalogs[v.After.Catalog] != nil, "the changes that were served do not lead to the last verdict's catalog")
	}
}
