package docket

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A signature shows who has a provider's key, and not which machine that is. So from rules 6 on an admission
// or a withdrawal counts only if more than f auditors say that the provider's listed address confirmed it.
// Its carriers are among them, since an honest one has asked the address too.

// countAdmissions returns the admissions and withdrawals that count, given each seat's batches.
func countAdmissions(in Input, authors [][]*batch.Batch) (carried []Carried) {
	confirmers := map[mesh.Hash]int{}
	for _, batches := range authors {
		account, confirmed := NewAccount(len(authors)), map[mesh.Hash]bool{}
		for _, b := range batches {
			plan := in.Drawn[b.Catalog]
			for a := range account.Admitted(in.Mesh, &in.Charter.Params, plan, b, in.Vouchers) {
				carried, confirmed[a.Digest(in.Mesh)] = append(carried, Carried{a, plan.Catalog}), true
			}
			for _, digest := range Confirmations(b) {
				confirmed[digest] = true
			}
		}
		for digest := range confirmed {
			confirmers[digest]++
		}
	}
	if !in.Charter.Rules().ConfirmsAdmissions {
		return carried
	}
	carried = slices.DeleteFunc(carried, func(c Carried) bool { return confirmers[c.Digest(in.Mesh)] <= in.Charter.Roster.Faulty() })
	return withinCap(in.Mesh, carried)
}

// Confirmations returns the digests of the admissions that a batch confirms without carrying them.
func Confirmations(b *batch.Batch) (digests []mesh.Hash) {
	for a := range b.Admissions.All() {
		if a.Catalog == batch.Confirmation {
			for _, digest := range a.Items {
				digests = append(digests, mesh.Hash(digest))
			}
		}
	}
	return digests
}

// withinCap divides MaxAdmitted equally among the providers, and drops the admissions beyond it.
// Each provider is sure of room for one full admission. One that was carried several times takes its weight once.
func withinCap(meshID mesh.Hash, carried []Carried) []Carried {
	var distinct []batch.Admission
	fits := map[mesh.Hash]bool{}
	for _, c := range carried {
		if digest := c.Digest(meshID); !fits[digest] {
			distinct, fits[digest] = append(distinct, c.Admission), true
		}
	}
	room, used := MaxAdmitted, map[mesh.ProviderID]int{}
	for _, a := range LeastUsedFirst(distinct, map[mesh.ProviderID]int{}) {
		room -= Weight(&a)
		used[a.Provider] += Weight(&a)
		fits[a.Digest(meshID)] = room >= 0 || used[a.Provider] <= batch.MaxAdmitted
	}
	return slices.DeleteFunc(carried, func(c Carried) bool { return !fits[c.Digest(meshID)] })
}

// LeastUsedFirst orders admissions by the weight that their providers will have used with them, and
// keeps the order of equals. Used has each provider's weight so far, and is added to.
func LeastUsedFirst(admissions []batch.Admission, used map[mesh.ProviderID]int) []batch.Admission {
	order, usedWith := make([]int, len(admissions)), make([]int, len(admissions))
	for i := range admissions {
		a := &admissions[i]
		used[a.Provider] += Weight(a)
		order[i], usedWith[i] = i, used[a.Provider]
	}
	slices.SortStableFunc(order, func(i, j int) int { return usedWith[i] - usedWith[j] })
	sorted := make([]batch.Admission, len(order))
	for place, i := range order {
		sorted[place] = admissions[i]
	}
	return sorted
}
