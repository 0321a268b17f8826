package reward

import (
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

// An Epoch is what one verdict says about pay.
type Epoch struct {
	Number      mesh.Epoch
	Charter     *mesh.Charter
	Rows        []verdict.ProviderRow // by provider ID
	Unallocated uint64

	// These are parts of Unallocated until a later verdict settles them.
	Held   []uint64 // by provider ID; only before rules 7
	JobPay verdict.JobPays

	// These are nil before rules 7.
	Seen         *verdict.Seen
	Earned       verdict.Earnings
	FormerPayees verdict.FormerPayees
}

// EpochOf reads a whole verdict, whose epoch has the given charter.
func EpochOf(t *verdict.Table, charter *mesh.Charter) (*Epoch, error) {
	rows, errRows := t.ProviderRows()
	held, errHeld := t.HeldShares()
	jobPay, errJobPay := t.JobPays()
	seen, errSeen := verdict.FindSeen(t)
	earned, errEarned := t.Earnings()
	e := &Epoch{Number: t.Epoch, Charter: charter, Rows: rows, Unallocated: t.Unallocated, Held: held, JobPay: jobPay, Seen: seen, Earned: earned}
	var errFormer error
	e.FormerPayees, errFormer = t.FormerPayees()
	return e, errors.Join(errRows, errHeld, errJobPay, errSeen, errEarned, errFormer)
}

// storageShare returns what a provider earned for storage, from rules 7 on.
func (e *Epoch) storageShare(id int) uint64 {
	return e.Earned[mesh.ProviderID(id)].Storage(e.Rows[id].Share)
}

// sliceBytes returns the bytes by which a provider has its slice of the storage budget, from rules 7 on.
func (e *Epoch) sliceBytes(id int) uint64 {
	return e.Earned[mesh.ProviderID(id)].SliceBytes(&e.Rows[id])
}

// slice returns a provider's part of a budget for storage, rounded down.
func (e *Epoch) slice(id int, budget uint64) uint64 {
	if budget == 0 || e.Seen.Bytes == 0 {
		return 0
	}
	return arith.MulDiv(budget, min(e.sliceBytes(id), e.Seen.Bytes), e.Seen.Bytes)
}

// checkSlices refuses rows that have more bytes together than the budget is divided by.
func (e *Epoch) checkSlices() error {
	left := e.Seen.Bytes
	for i := range e.Rows {
		bytes := e.sliceBytes(i)
		if bytes > left {
			return fmt.Errorf("the providers of epoch %d have over the %d bytes that it pays for", e.Number, e.Seen.Bytes)
		}
		left -= bytes
	}
	return nil
}

// check refuses shares that do not sum to one whole. No sum in it can overflow.
func (e *Epoch) check() error {
	bounded := func(share uint64) uint64 { return min(share, verdict.Whole+1) }
	total, storage, waiting := bounded(e.Unallocated), uint64(0), uint64(0)
	for i := range e.Rows {
		total, storage = total+bounded(e.Rows[i].Share), storage+bounded(e.storageShare(i))
		forfeit := bounded(e.Rows[i].Inspection.Forfeit)
		storage, waiting = storage+forfeit, waiting+forfeit
	}
	for _, share := range e.Held {
		waiting += bounded(share)
	}
	for id, pay := range e.JobPay {
		if int(id) >= len(e.Rows) {
			return fmt.Errorf("epoch %d holds job pay for provider %d, which has no row", e.Number, id)
		}
		waiting += bounded(pay.Share)
	}
	if e.Seen != nil {
		waiting += bounded(e.Seen.Unseen)
	}
	overBudget := e.Seen != nil && (storage > e.Seen.Budget || e.Seen.Budget > verdict.Whole)
	if total != verdict.Whole || waiting > e.Unallocated || len(e.Held) > len(e.Rows) || overBudget {
		return fmt.Errorf("the shares of epoch %d do not sum to one whole", e.Number)
	}
	if e.Seen != nil {
		if err := e.checkSlices(); err != nil {
			return err
		}
	}
	return e.checkFormerPayees()
}
