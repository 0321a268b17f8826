package docket

import (
	"crypto/rand"
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	vouchersKept  = 1 << 15 // in each of two generations
	checkedAtOnce = 32      // signatures, of one batch
	// lotSize is how many an outsider checks at once, which takes a third less time for each.
	lotSize    = 1024
	epochsKept = 2
)

// Vouchers remembers the signatures on job records and admissions that have
// verified. An auditor checks them as batches arrive, and none is left for cutoff.
// The zero value is ready, nil remembers nothing, and it is safe for concurrent use.
type Vouchers struct {
	mu         sync.Mutex
	young, old map[voucher]struct{}
	batches    map[mesh.Epoch]map[mesh.Hash]*carried // of the newest epochsKept, by ID
}

// carried is what Check found in one batch, in a fifth of the records' own bytes.
type carried struct {
	clients []lookup
	jobs    []paidJob
	former  []paidJob // that need other Carriers, and are not among jobs
	forged  bool
	// What the batch's late records come to, if it has any, depends on the verdict of this epoch, and on the rules.
	late  bool
	asOf  mesh.Epoch
	rules uint64
}

// lookup is what a list of clients had for a record's tag.
type lookup struct {
	tag   job.ClientTag
	key   keys.SignKey
	known bool
}

func lookUp(clients job.Clients, tag job.ClientTag) lookup {
	key, known := clients[tag]
	return lookup{tag, key, known}
}

type paidJob struct {
	id       mesh.Hash
	provider mesh.ProviderID
	index    int32      // in its batch
	ran      mesh.Epoch // no earlier verdict can have counted it
}

// Counting is what decides which records count in an epoch.
type Counting struct {
	Charter *mesh.Charter
	Clients job.Clients   // of Charter
	Paid    Paid          // by the verdict before
	Former  FormerClients // likewise
}

// Check returns the records in b that count in its epoch: those that a client
// countersigned, and that are due then or that the last verdict shows to be owed. It reports false if any such is forged.
// Under rules 6 a former client's needs other Carriers too.
func (v *Vouchers) Check(meshID mesh.Hash, by Counting, b *batch.Batch) (records []*job.Record, ok bool) {
	records, found := v.check(meshID, by, b)
	return records, !found.forged
}

// jobsIn is Check for a caller that needs only the jobs. It costs nothing after Check.
func (v *Vouchers) jobsIn(meshID mesh.Hash, by Counting, b *batch.Batch) *carried {
	v.mu.Lock()
	found := v.batches[b.Epoch][b.ID()]
	v.mu.Unlock()
	if found == nil || !found.checkedUnder(by.Clients) || found.late && (found.asOf != by.Paid.last() || found.rules != by.Charter.Params.Rules) {
		_, found = v.check(meshID, by, b)
	}
	return found
}

// checkedUnder reports whether clients has the same keys for the batch's records.
func (c *carried) checkedUnder(clients job.Clients) bool {
	return !slices.ContainsFunc(c.clients, func(l lookup) bool { return lookUp(clients, l.tag) != l })
}

// gather is check without the signatures. It returns those that have yet to verify.
func (v *Vouchers) gather(meshID mesh.Hash, by Counting, b *batch.Batch) (records []*job.Record, found *carried, unchecked []keys.Check) {
	all := b.Jobs.Records()
	found = &carried{jobs: make([]paidJob, 0, len(all)), asOf: by.Paid.last(), rules: by.Charter.Params.Rules}
	records, unchecked = make([]*job.Record, 0, len(all)), make([]keys.Check, 0, len(all))
	former, needsCarriers := by.Former.In(b.Epoch, by.Charter), !by.Charter.Rules().EndsFormerClients
	for i := range all {
		rec := &all[i]
		late := rec.Due < b.Epoch
		if found.late = found.late || late; !b.MayCount(by.Charter, rec) {
			continue
		}
		id := rec.ID()
		if late && !by.Paid.Owes(id, rec.Due) {
			continue
		}
		l := lookUp(by.Clients, rec.Client)
		if !slices.Contains(found.clients, l) {
			found.clients = append(found.clients, l)
		}
		if claim, known := rec.ClientClaim(meshID, former.ClientsFor(rec, by.Clients)); known {
			list := &found.jobs
			if !l.known && needsCarriers {
				list = &found.former
			}
			records, *list = append(records, rec), append(*list, paidJob{id, rec.Provider, int32(i), rec.Epoch})
			if !v.has(claim) {
				unchecked = append(unchecked, claim)
			}
		}
	}
	return records, found, unchecked
}

func (v *Vouchers) check(meshID mesh.Hash, by Counting, b *batch.Batch) ([]*job.Record, *carried) {
	records, found, unchecked := v.gather(meshID, by, b)
	defer v.remember(b, found)
	for claims := range slices.Chunk(unchecked, checkedAtOnce) {
		if valid, _ := keys.VerifyAll(claims); !valid {
			found.jobs, found.former, found.forged = nil, nil, true
			return nil, found
		}
		v.add(claims)
	}
	return records, found
}

// vouchInLots returns vouchers that have checked batches, many at a time. They stop at the
// first lot with a forgery, and leave the rest to check. So liars can waste only one lot.
func vouchInLots(meshID mesh.Hash, by Counting, batches []*batch.Batch) *Vouchers {
	v, lot, pending := new(Vouchers), map[keys.Check]struct{}{}, map[*batch.Batch]*carried{}
	for i, b := range batches {
		_, found, unchecked := v.gather(meshID, by, b)
		for _, c := range unchecked {
			lot[c] = struct{}{}
		}
		if pending[b] = found; len(lot) < lotSize && i < len(batches)-1 {
			continue
		}
		checks := slices.AppendSeq(make([]keys.Check, 0, len(lot)), maps.Keys(lot))
		if valid, _ := keys.VerifyAll(checks); !valid {
			break
		}
		v.add(checks)
		for b, found := range pending {
			v.remember(b, found)
		}
		clear(lot)
		clear(pending)
	}
	return v
}

// Forget drops what was found in the batches of epochs up to a final one.
func (v *Vouchers) Forget(final mesh.Epoch) {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.batches, func(e mesh.Epoch, _ map[mesh.Hash]*carried) bool { return e <= final })
}

func (v *Vouchers) remember(b *batch.Batch, found *carried) {
	if v == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.batches == nil {
		v.batches = map[mesh.Epoch]map[mesh.Hash]*carried{}
	}
	if v.batches[b.Epoch] == nil {
		maps.DeleteFunc(v.batches, func(e mesh.Epoch, _ map[mesh.Hash]*carried) bool { return e+epochsKept <= b.Epoch })
		v.batches[b.Epoch] = map[mesh.Hash]*carried{}
	}
	v.batches[b.Epoch][b.ID()] = found
}

// verify checks one signature.
func (v *Vouchers) verify(c keys.Check) bool {
	if v.has(c) {
		return true
	}
	valid := c.Key.Verify(c.Digest, c.Signature)
	if valid {
		v.add([]keys.Check{c})
	}
	return valid
}

// A voucher stands for a check that passed. Half a hash is enough, since the salt is secret.
type voucher [16]byte

var voucherSalt = []byte(rand.Text())

func voucherKey(c keys.Check) voucher {
	sum := mesh.Sum("voucher", voucherSalt, c.Key[:], c.Digest[:], c.Signature[:])
	return voucher(sum[:])
}

func (v *Vouchers) has(c keys.Check) bool {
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

func (v *Vouchers) add(claims []keys.Check) {
	if v == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.young == nil || len(v.young) >= vouchersKept {
		v.young, v.old = map[voucher]struct{}{}, v.young
	}
	for _, c := range claims {
		v.young[voucherKey(c)] = struct{}{}
	}
}
