package format

import (
	"crypto/ed25519"
)

// Signed is a batch header whose signature has been verified.
type Signed struct {
	ID                Hash
	Epoch, Slot, Seat int // the seat is on the roster of that epoch
	Catalog           int

	body Hash
}

// Batch is one auditor's report for one slot.
type Batch struct {
	Signed

	Encoded []byte // its results, without the evidence; nil in most batches of an abstract
	Later   []byte // from rules 7 on, its later results; likewise
	Undrawn int    // from rules 6 on, the runs that had nothing to ask for
}

// Receipt is a batch header that a quorum has acknowledged.
type Receipt struct {
	Signed
	Signers int
}

// OpenReceipt verifies a receipt against the roster of its epoch.
func (g *Genesis) OpenReceipt(c *Charter, file []byte) (*Receipt, error) {
	r := &reader{data: file}
	r.version()
	receipt := &Receipt{Signed: g.signed(c, r)}
	message := Sum("1/ack", receipt.ID[:])
	last := -1
	receipt.Signers = r.upTo(c.N())
	for range receipt.Signers {
		seat := r.upTo(c.N() - 1)
		if seat <= last || !ed25519.Verify([]byte(c.Roster[seat].Keys.Sign), message[:], r.take(64)) {
			r.refuse("the acknowledgement of seat %d is false or out of order", seat)
		}
		last = seat
	}
	if receipt.Signers < c.Quorum() {
		r.refuse("%d acknowledgements are no quorum", receipt.Signers)
	}
	return receipt, r.end()
}

// newestBatch returns the highest version of a batch that is valid under the charter.
func (c *Charter) newestBatch() int {
	return []int{1, 1, 1, 2, 3, 4, 4, 5}[min(c.Params["rules"], firstTaggedRules)]
}

func (g *Genesis) signed(c *Charter, r *reader) (s Signed) {
	start := r.at
	if version := r.int(); version < 1 || version > c.newestBatch() {
		r.refuse("a batch of version %d", version)
	}
	s.Epoch, s.Slot, s.Seat, s.Catalog = r.int(), r.upTo(g.Schedule.Slots-1), c.Seat(r.int()), r.int()
	r.take(80)
	s.body = r.hash()
	s.ID = Sum("batch", g.mesh[:], r.data[start:r.at])
	if s.Seat < 0 || !ed25519.Verify([]byte(c.Roster[s.Seat].Keys.Sign), s.ID[:], r.take(64)) {
		r.refuse("a batch header is not signed by its author")
	}
	return s
}

func (g *Genesis) openBatch(c *Charter, file []byte) (*Batch, error) {
	r := &reader{data: file}
	b := &Batch{Signed: g.signed(c, r)}
	if Sum("batch body", file[r.at:]) != b.body {
		r.refuse("a batch has another body than its header names")
	}
	start := r.at
	r.results()
	b.Encoded = file[start:r.at]
	switch version := file[0]; {
	case version >= 5:
		r.skipEvidence()
		all := r.fields(knownInBatch)
		b.Undrawn, b.Later = r.numberField(all, undrawnField), all[2*laterField]
	case version > 1 && c.Sixth():
		r.skipEvidence()
		if suspects := r.numbers(setLimit); len(suspects) > 0 {
			b.Undrawn = suspects[0] + 1
		}
	}
	return b, r.err
}

const setLimit = 1 << 22

// skipEvidence skips what follows a batch's results, up to and with its admissions.
func (r *reader) skipEvidence() {
	const wrongJob = 2
	for range r.count() { // claims
		if r.uint() >= wrongJob {
			r.skipJobs()
			continue
		}
		r.uint()
		r.hash()
		r.uint()
	}
	r.bytes()           // votes
	r.numbers(setLimit) // shut out
	r.skipJobs()
	r.numbers(setLimit) // tickets
	r.numbers(setLimit) // idle
	r.uint()            // newest
	r.bytes()           // redraws
	r.bytes()           // admissions
}

// skipJobs returns the epoch of the last record.
func (r *reader) skipJobs() (epoch uint64) {
	var tagged []bool // by program
	for range r.count() {
		number := r.upTo(len(tagged) + 1)
		program, isNew := min(number, len(tagged)), number >= len(tagged)
		if isNew {
			tagged = append(tagged, number > program)
		}
		skipFields := func() {
			if tagged[program] {
				r.anyFields()
			}
		}
		if isNew {
			r.take(8 + 32) // client and module
			r.uint()
			r.uint()
			skipFields()
		}
		epoch = r.uint()
		r.uint() // provider
		r.hash() // input
		r.uint() // its size
		for range r.count() {
			r.text()
		}
		r.take(4) // nonce
		skipFields()
		r.take(16) // result
		skipFields()
		r.take(64) // the provider's signature
		r.uint()   // delay
		r.take(64)
	}
	return epoch
}
