package docket

import (
	"iter"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// MaxAdmitted is how many copies the whole mesh may carry admissions of in an
	// epoch. Each costs a look-up in the catalog and a row of the verdict.
	MaxAdmitted = 1 << 16
	// leastAdmitted is what a shorter admission counts as, for its signature.
	leastAdmitted = 16
)

// Account is what one auditor has used of its caps in one epoch. Every auditor
// has the same share of each, and cannot pass it on, so liars use up only their own.
type Account struct {
	turns    int // batches that may still make claims
	admitted int // copies that it may still carry admissions of
	share    int // AdmissionShare
	claims   map[quota]int
}

// A quota is what the cap on an accuser's claims applies to: a kind of claim and a provider.
// They are in one word, because a map hashes that several times as fast as a struct.
type quota uint64

func quotaOf(c *batch.Claim) quota { return quota(c.Kind)<<32 | quota(c.Provider) }

// NewAccount returns an unused account on a roster of that many auditors.
func NewAccount(auditors int) *Account {
	a := &Account{claims: map[quota]int{}}
	a.reset(auditors)
	return a
}

// reset makes the account unused again, and keeps its memory.
func (a *Account) reset(auditors int) {
	a.turns, a.share = MaxFilings/auditors, AdmissionShare(auditors)
	a.admitted = a.share
	clear(a.claims)
}

// Turns returns how many more of the auditor's batches may make claims.
func (a *Account) Turns() int { return a.turns }

// Left returns how many more claims of c's kind the auditor may make about c's
// provider. A run ends at its first failure, so an honest auditor needs one for
// each run, and one for a failure late in the epoch before or found by a sweep.
//
// Where many copies are gone its controls meet more, so the revised rules allow two for each run.
func (a *Account) Left(plan *challenge.Plan, c *batch.Claim) int {
	runs, more := plan.RunsOf(c.Provider), 1
	if !c.Kind.OfJob() && plan.Catalog.Charter().Rules().DoublesCopyClaims {
		more = max(runs, 1)
	}
	return runs + more - a.claims[quotaOf(c)]
}

// File returns the claims of the auditor's next batch, with those open that are
// within its caps. It reports false if b has none, or the auditor has no turn left.
func (a *Account) File(plan *challenge.Plan, b *batch.Batch) (Filing, bool) {
	if len(b.Claims) == 0 || a.turns == 0 {
		return Filing{}, false
	}
	a.turns--
	f := Filing{Origin: b.Origin(), Batch: b.ID(), Claims: b.Claims}
	for i := range b.Claims {
		c := &b.Claims[i]
		if a.Left(plan, c) > 0 {
			f.Open |= 1 << i
		}
		a.claims[quotaOf(c)]++
	}
	return f, true
}

// AdmissionShare returns each auditor's share of MaxAdmitted. From rules 6 on it has that in every
// batch, so that no providers can use it up, and the verdict divides MaxAdmitted among the providers.
func AdmissionShare(auditors int) int { return max(batch.MaxAdmitted, MaxAdmitted/auditors) }

// Weight returns how much of a share an admission takes.
func Weight(a *batch.Admission) int { return max(leastAdmitted, len(a.Items)) }

// RoomToAdmit returns the weight of the admissions that the auditor's next batch may carry.
func (a *Account) RoomToAdmit(params *mesh.Params) int {
	if params.Row().ConfirmsAdmissions {
		return a.share
	}
	return a.admitted
}

// Admitted yields the admissions in the auditor's next batch that count: those
// within its share that their providers signed for the batch's epoch. The parameters
// are that epoch's, the plan is the one that b names, and vouchers may be nil.
func (a *Account) Admitted(meshID mesh.Hash, params *mesh.Params, plan *challenge.Plan, b *batch.Batch, vouchers *Vouchers) iter.Seq[batch.Admission] {
	return func(yield func(batch.Admission) bool) {
		if params.Row().TakesStatements {
			return
		}
		a.admitted = a.RoomToAdmit(params)
		for admission := range b.Admissions.All() {
			if params.Row().ConfirmsAdmissions && admission.Catalog == batch.Confirmation {
				continue
			}
			if a.admitted -= Weight(&admission); a.admitted < 0 {
				return
			}
			if admission.Epoch == b.Epoch && vouchers.Signed(meshID, plan.Catalog, &admission) && !yield(admission) {
				return
			}
		}
	}
}

// Signed reports whether an admission bears its provider's signature. A stock
// server has no key, and anyone could sign for the zero that stands in for one.
func (v *Vouchers) Signed(meshID mesh.Hash, catalog challenge.Catalog, a *batch.Admission) bool {
	providers := catalog.Providers()
	return int(a.Provider) < len(providers) && providers[a.Provider].Key != keys.SignKey{} &&
		v.verify(keys.Check{Key: providers[a.Provider].Key, Digest: a.Digest(meshID), Signature: a.Signature})
}
