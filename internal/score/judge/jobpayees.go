package judge

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

// payFormerPayees gives the pay for each job to the payee that its provider had in the verdict of the job's own epoch.
// The provider and the client have both signed that epoch. So whoever names a new payee gains nothing by a late record.
func (e *scoring) payFormerPayees() error {
	payees, err := e.formerPayees()
	if err != nil {
		return err
	}
	jobs := make([]uint64, len(payees))
	for i := 0; len(payees) > 0 && i < len(e.settled.Counted); i++ {
		j := &e.settled.Counted[i]
		at, _ := slices.BinarySearchFunc(payees, verdict.FormerPayee{Provider: j.Provider, Until: j.Ran}, compareFormerPayees)
		if at < len(payees) && payees[at].Provider == j.Provider {
			jobs[at]++
		}
	}
	for i := range payees {
		former := &payees[i]
		former.Share = 0
		if jobs[i] > 0 {
			share := e.rows.JobShares[former.Provider] + e.rows.JobPays[former.Provider].Share // one of which is 0
			former.Share = arith.MulDiv(share, jobs[i], uint64(e.rows.Providers[former.Provider].Jobs))
		}
	}
	e.sections[verdict.FormerPayeesSection] = payees.Section()
	return nil
}

// formerPayees returns those of the last verdict whose jobs can still count, and those that this verdict replaces.
func (e *scoring) formerPayees() (verdict.FormerPayees, error) {
	payees, err := e.Prev.FormerPayees()
	if err != nil {
		return nil, err
	}
	payees = slices.DeleteFunc(payees, func(former verdict.FormerPayee) bool { return former.Until+job.CountedWithin < e.Header.Epoch })
	before, now := e.AdoptedBefore.Providers(), e.Newest.Catalog.Providers()
	for p := range before {
		if was := payeeOf(&before[p]); was != payeeOf(&now[p]) {
			payees = append(payees, verdict.FormerPayee{Provider: mesh.ProviderID(p), Until: e.Header.Epoch - 1, Payee: was})
		}
	}
	slices.SortFunc(payees, compareFormerPayees)
	return payees, nil
}

func payeeOf(p *catalog.Provider) string { return cmp.Or(p.Payee, p.Name) }

func compareFormerPayees(a, b verdict.FormerPayee) int {
	return cmp.Or(cmp.Compare(a.Provider, b.Provider), cmp.Compare(a.Until, b.Until))
}
