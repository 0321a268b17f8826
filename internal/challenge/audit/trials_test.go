package audit

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// withdraw hands an auditor provider 0's withdrawal, for the epoch after the latest verdict.
func (r *rig) withdraw(items ...mesh.ItemID) {
	a := batch.Admission{Epoch: r.table.Epoch + 1, Catalog: batch.Withdrawal, Items: items}
	a.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
	if err := r.runners[3].config.Tips.Admit(a, len(r.runners)); err != nil {
		r.t.Fatal(err)
	}
}

// The provider has so many copies that challenges alone would hardly meet the one that is not back.
func TestAFalseWithdrawalIsNeverPaidAndTrueOnesAre(t *testing.T) {
	withAdmissions(t, 1, 4000, 8, func(r *rig) {
		var items []mesh.ItemID
		for _, it := range r.items[:batch.MaxAdmitted] {
			items = append(items, it.ID)
		}
		missing, tips := items[7], new(exam.Tips)
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Item == missing || r.now().Before(r.at(3, 0)) && slices.Contains(items, t.Item), mesh.BadData)
		}
		r.adjust = func(seat int, c *Config) {
			if seat == 3 {
				c.Tips = tips
			}
		}
		hand := func(epoch mesh.Epoch, catalog uint64) {
			a := batch.Admission{Epoch: epoch, Catalog: catalog, Items: slices.Clone(items)}
			a.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
			if err := tips.Admit(a, 7); err != nil {
				r.t.Fatal(err)
			}
			r.verdict()
		}
		r.startAll()
		hand(1, 1)
		rest, back := r.rows[0].PassingBytes, uint64(0)
		for _, it := range r.items[:batch.MaxAdmitted] {
			if it.ID != missing {
				back += it.Size
			}
		}
		if hand(2, batch.Withdrawal); len(r.lostItems()) > 8 {
			r.t.Fatalf("%d copies are still lost", len(r.lostItems()))
		}
		for range 3 {
			if r.verdict(); r.state.Trial(0, missing) == nil && r.state.Loss(0, missing) == nil {
				r.t.Errorf("verdict %d pays for the missing copy", r.table.Epoch)
			}
		}
		if !slices.Contains(r.lostItems(), missing) {
			r.t.Error("the missing copy passes")
		}
		for range 4 { // The cap on the provider's load lets votes clear about 25 copies an epoch.
			r.verdict()
		}
		if got := r.rows[0].PassingBytes; got != rest+back {
			r.t.Errorf("%d bytes are paid, and %d are there", got, rest+back)
		}
	})
}

func TestWithdrawnCopiesLeaveTheVotesToConfirmedOnes(t *testing.T) {
	withAdmissions(t, 1, 4000, 8, func(r *rig) {
		var admitted []mesh.ItemID
		for _, it := range r.items[1:][:4*batch.MaxAdmitted] {
			admitted = append(admitted, it.ID)
		}
		confirmed, tips := r.items[0].ID, new(exam.Tips)
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			missing := t.Item == confirmed || r.now().After(r.at(2, 5)) && slices.Contains(admitted, t.Item)
			return outcomeIf(missing && r.now().Before(r.at(3, 2)), mesh.BadData)
		}
		r.adjust = func(seat int, c *Config) {
			if seat == 3 {
				c.Tips = tips
			}
		}
		hand := func(epoch mesh.Epoch, catalog uint64) {
			for some := range slices.Chunk(slices.Clone(admitted), batch.MaxAdmitted) {
				a := batch.Admission{Epoch: epoch, Catalog: catalog, Items: some}
				a.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
				if err := tips.Admit(a, 7); err != nil {
					r.t.Fatal(err)
				}
			}
		}
		if err := tips.Damaged(batch.Claim{Item: confirmed, Chunks: 1}); err != nil {
			r.t.Fatal(err)
		}
		hand(2, 1)
		hand(3, batch.Withdrawal)
		own := batch.Admission{Epoch: 3, Catalog: batch.Withdrawal, Items: []mesh.ItemID{confirmed}}
		own.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
		if err := tips.Admit(own, 7); err != nil {
			r.t.Fatal(err)
		}
		r.startAll()
		r.verdict()
		if r.verdict(); len(r.lostItems()) != 1+len(admitted) {
			r.t.Fatalf("%d copies are lost", len(r.lostItems()))
		}
		if r.verdict(); len(r.lostItems()) != 0 || len(r.state.Trials) != len(admitted) {
			r.t.Errorf("%d copies are still lost, and %d went by votes", len(r.lostItems()), len(admitted)-len(r.state.Trials))
		}
	})
}
