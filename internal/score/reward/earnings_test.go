package reward

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func anyEntry(r *rand.Rand, epoch mesh.Epoch, auditors int) *proof.Entry {
	row := &verdict.ProviderRow{
		Payee: fmt.Sprint(r.IntN(3)), Standing: verdict.Standing(r.IntN(6)), Unverified: r.IntN(3) > 0, Disputed: r.IntN(5) == 0,
		Runs: r.Uint32N(2), Reporters: r.Uint32N(2) * uint32(auditors), Challenges: 10, Silences: r.Uint64N(10),
	}
	row.Accusers = row.Reporters * r.Uint32N(2)
	e := &proof.Entry{Header: verdict.Header{Epoch: epoch}, Provider: row}
	if share := r.Uint64N(verdict.Whole / 10); row.Verified() {
		row.Share = share
	} else {
		e.Held = share * r.Uint64N(2)
	}
	if r.IntN(2) == 0 {
		e.JobPay = &verdict.JobPay{Share: r.Uint64N(verdict.Whole / 10), Forfeits: r.IntN(4) == 0}
	}
	return e
}

func TestTheProvidersBooksAddUpToTheLedger(t *testing.T) { underBothRules(t, booksAddUp) }

func booksAddUp(t *testing.T, charter *mesh.Charter) {
	const providers, to = 3, 6
	for seed := range uint64(500) {
		var ledger Ledger
		var books [providers]*Book
		for p := range books {
			books[p] = NewBook(mesh.ProviderID(p), 1, to)
		}
		r := rand.New(rand.NewPCG(seed, 5))
		for epoch := mesh.Epoch(1); epoch <= 2*to; epoch++ {
			var entries [providers]*proof.Entry
			rows, held, jobs, unallocated := make([]verdict.ProviderRow, providers), make([]uint64, providers), verdict.JobPays{}, uint64(verdict.Whole)
			for p := range entries {
				e := anyEntry(r, epoch, len(charter.Roster))
				entries[p], rows[p], held[p], unallocated = e, *e.Provider, e.Held, unallocated-e.Provider.Share
				if e.JobPay != nil {
					jobs[mesh.ProviderID(p)] = *e.JobPay
				}
			}
			if epoch > to {
				ledger.Settle(&Epoch{Charter: charter, Rows: rows, JobPay: jobs})
			} else if err := ledger.Add(&Epoch{Number: epoch, Charter: charter, Rows: rows, Held: held, JobPay: jobs, Unallocated: unallocated}); err != nil {
				t.Fatal(err)
			}
			sum := Earnings{Paid: map[string]uint64{}}
			for p, book := range books {
				if err := book.Enter(entries[p], charter, func() (bool, error) { return PlanUnknown(charter, rows), nil }); err != nil {
					t.Fatal(err)
				}
				sum.Held += book.Earnings().Held
				for payee, share := range book.Earnings().Paid {
					sum.Paid[payee] += share
				}
			}
			paid, _ := ledger.paid()
			if !maps.Equal(sum.Paid, paid) || sum.Held != ledger.unsettled() {
				t.Fatalf("seed %d, epoch %d: the books have %+v, and the ledger %v and %d", seed, epoch, sum, paid, ledger.unsettled())
			}
		}
	}
}
