package docket

import (
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	vouchersKept  = 1 << 15 // in each of two generations
	checkedAtOnce = 32      // signatures
)

// Vouchers remembers the signatures on job records and admissions that have
// verified. An auditor checks them as batches arrive, and none is left for cutoff.
// The zero value is ready, nil remembers nothing, and it is safe for concurrent use.
type Vouchers struct {
	mu         sync.Mutex
	young, old map[mesh.Hash]struct{}
}

// Check returns the records in b that count in its epoch: those due then and
// countersigned by one of clients. It reports false if any such is forged.
func (v *Vouchers) Check(meshID mesh.Hash, clients job.Clients, b *batch.Batch) (records []*job.Record, ok bool) {
	var unchecked []keys.Claim
	carried := b.Jobs.Records()
	for i := range carried {
		rec := &carried[i]
		if claim, known := rec.ClientClaim(meshID, clients); known && rec.Due == b.Epoch {
			records = append(records, rec)
			if !v.has(claim) {
				unchecked = append(unchecked, claim)
			}
		}
	}
	for claims := range slices.Chunk(unchecked, checkedAtOnce) {
		if all, _ := keys.VerifyAll(claims); !all {
			return nil, false
		}
		v.add(claims)
	}
	return records, true
}

// verify checks one signature.
func (v *Vouchers) verify(c keys.Claim) bool {
	if v.has(c) {
		return true
	}
	valid := c.Key.Verify(c.Digest, c.Signature)
	if valid {
		v.add([]keys.Claim{c})
	}
	return valid
}

func voucherKey(c keys.Claim) mesh.Hash {
	return mesh.Sum("voucher", c.Key[:], c.Digest[:], c.Signature[:])
}

func (v *Vouchers) has(c keys.Claim) bool {
	if v == nil {
		return false
	}
	key := voucherKey(c)
	v.mu.Lock()
	defer v.mu.Unlock()
	_, young := v.young[key]
	_, old := v.old[key]
	return young || old
}

func (v *Vouchers) add(claims []keys.Claim) {
	if v == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.young == nil || len(v.young) >= vouchersKept {
		v.young, v.old = map[mesh.Hash]struct{}{}, v.young
	}
	for _, c := range claims {
		v.young[voucherKey(c)] = struct{}{}
	}
}
