// Package batch is the signed report of one auditor for one slot.
//
// Whether a batch is valid depends only on its bytes, the mesh and the charter
// of its epoch. What its entries mean is left to scoring.
package batch

import (
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Version is a layout of the batch. All stay readable for good.
type Version uint8

// The versions. Each is written as one more than its value.
const (
	V1 Version = iota
	V2
	// V3 is V2 with the claims that hold and free job pay, and with silent votes. Only a batch
	// that has one is written as V3, so that older readers open the rest.
	V3
	// V4 is V3 with turns: half of its planned challenges ask for the copies that were dealt to its author.
	V4
	// V5 is V3 with tagged fields in place of Suspects. It alone may carry tagged jobs.
	V5
)

// VersionUnder returns the newest version that is valid under a charter. The rules
// change only once a quorum knows them, so auditors can upgrade in turn.
func VersionUnder(c *mesh.Charter) Version { return Version(c.Rules().NewestBatch - 1) }

// LastEpoch returns the last in which a job's record may count, under a charter's rules.
func LastEpoch(c *mesh.Charter, rec *job.Record) mesh.Epoch {
	switch VersionUnder(c) {
	case V1:
		return rec.Due
	case V2:
		return rec.Due + job.LateEpochs
	}
	return rec.Epoch + job.CountedWithin
}

// MayCount reports whether the batch, of an epoch with charter c, is in time for a job's record.
func (h *Header) MayCount(c *mesh.Charter, rec *job.Record) bool {
	if rec.Tagged && h.Version < V5 {
		return false
	}
	return rec.Due == h.Epoch || h.Version > V1 && rec.Due < h.Epoch && h.Epoch <= LastEpoch(c, rec)
}

// ErrInvalid is wrapped by errors for a well-formed batch that does not verify.
var ErrInvalid = errors.New("invalid batch")

// Header is the signed part of a batch. It stands for the body by its hash, so
// two headers alone prove that an author signed two versions of a slot.
type Header struct {
	Version   Version
	Epoch     mesh.Epoch
	Slot      mesh.Slot
	Author    mesh.AuditorID
	Catalog   uint64 // the catalog version that the challenges were drawn from
	SeedProof keys.VRFProof
	BodyHash  mesh.Hash
}

// ID returns the hash that names the batch, and that its author signs.
func (h *Header) ID(meshID mesh.Hash) mesh.Hash {
	var w wire.Writer
	h.write(&w)
	return mesh.Sum("batch", meshID[:], w.Buf)
}

func (h *Header) write(w *wire.Writer) {
	w.Uint(uint64(h.Version) + 1)
	w.Uint(uint64(h.Epoch))
	w.Uint(uint64(h.Slot))
	w.Uint(uint64(h.Author))
	w.Uint(h.Catalog)
	w.Fixed(h.SeedProof[:])
	w.Fixed(h.BodyHash[:])
}

// Signed is a header with its author's signature, not yet verified.
type Signed struct {
	Header
	Signature keys.Signature
}

// Write appends the signed header to w.
func (s *Signed) Write(w *wire.Writer) {
	s.write(w)
	w.Fixed(s.Signature[:])
}

// ReadSigned is the inverse of Signed.Write.
func ReadSigned(r *wire.Reader) (s Signed) {
	s.Version = Version(r.VersionUpTo(uint64(V5)+1) - 1)
	s.Epoch = mesh.Epoch(r.Uint())
	s.Slot = mesh.Slot(r.UintUpTo(mesh.MaxSlots - 1))
	s.Author = mesh.AuditorID(r.Uint32())
	s.Catalog = r.Uint()
	r.Fixed(s.SeedProof[:])
	r.Fixed(s.BodyHash[:])
	r.Fixed(s.Signature[:])
	return s
}

// Peek returns the unverified header of an encoded batch, so that the caller
// can find the charter to open it under.
func Peek(raw []byte) (Signed, error) {
	r := wire.NewReader("batch", raw)
	s := ReadSigned(r)
	return s, r.Err()
}

// Scope is everything outside a batch that its validity depends on.
type Scope struct {
	Mesh    mesh.Hash
	Slots   int
	Charter *mesh.Charter // of the batch's epoch
}

// Verify checks the author, slot, version and signature of s, and returns its ID.
func (sc Scope) Verify(s *Signed) (mesh.Hash, error) {
	seat, ok := sc.Charter.Roster.Seat(s.Author)
	if !ok {
		return mesh.Hash{}, s.invalid("the author is not on the roster")
	}
	if int(s.Slot) >= sc.Slots {
		return mesh.Hash{}, s.invalid("an epoch has no such slot")
	}
	if s.Version > VersionUnder(sc.Charter) {
		return mesh.Hash{}, s.invalid("the epoch's rules do not read this version")
	}
	id := s.ID(sc.Mesh)
	if !sc.Charter.Roster[seat].Keys.Sign.Verify(id, s.Signature) {
		return mesh.Hash{}, s.invalid("the signature is not the author's")
	}
	return id, nil
}

func (h *Header) invalid(why string) error {
	return fmt.Errorf("%w (auditor %d, epoch %d, slot %d): %s", ErrInvalid, h.Author, h.Epoch, h.Slot, why)
}

// Body is what the author saw in the slot.
type Body struct {
	Results Results
	Evidence

	// The rest is left out of a V1 batch.

	// Newest is the latest catalog version that the author knew to be adopted.
	// It drew no copy that had been released by then.
	Newest     uint64
	Redraws    RedrawList    // challenges whose first draw was known to be lost
	Admissions AdmissionList // carried for providers
	Suspects   Set           // from V2 to V4: providers that seemed to refuse connections, and from rules 6 on what Undrawn reads

	Turns  Turns       // in V4 alone
	Fields wire.Fields // from V5 on
}

var bodyFields = wire.NewSchema("batch")

// MaxSuspects bounds Body.Suspects.
const MaxSuspects = 64

// Encode returns the body's bytes as V2.
func (b *Body) Encode() []byte { return b.EncodeAs(V2) }

// EncodeAs returns the body's bytes in a version.
func (b *Body) EncodeAs(v Version) []byte {
	var w wire.Writer
	b.Results.write(&w)
	b.Evidence.write(&w, v)
	if v >= V2 {
		w.Uint(b.Newest)
		w.Bytes(b.Redraws.data)
		w.Bytes(b.Admissions.data)
	}
	if v >= V2 && v < V5 {
		suspects := b.withoutFields().Suspects
		suspects.Write(&w)
	}
	if v == V4 {
		w.Fixed(b.Turns[:])
	}
	if v >= V5 {
		b.Fields.Write(&w)
	}
	return w.Buf
}

func readBody(r *wire.Reader, v Version) Body {
	b := Body{Results: readResults(r), Evidence: readEvidence(r, v)}
	if v >= V2 {
		b.Newest, b.Redraws, b.Admissions = r.Uint(), readRedraws(r), readAdmissions(r)
	}
	if v >= V2 && v < V5 {
		b.Suspects = ReadSet(r, MaxRuns)
	}
	if v == V4 {
		b.Turns = readTurns(r)
	}
	if v >= V5 {
		b.Fields = bodyFields.ReadInPlace(r)
	}
	if b.Suspects.Len() > MaxSuspects {
		r.Failf("%d suspects; the limit is %d", b.Suspects.Len(), MaxSuspects)
	}
	return b
}

// readNested reads a byte string, which check must read to its end. An empty one is nil.
func readNested(r *wire.Reader, what string, check func(*wire.Reader)) []byte {
	data := r.Bytes(MaxBytes)
	if len(data) == 0 {
		return nil
	}
	inner := wire.NewReader(what, data)
	check(inner)
	if err := inner.Close(); err != nil {
		r.Failf("%v", err)
		return nil
	}
	return data
}

// Batch is a verified, immutable batch.
type Batch struct {
	Signed
	Body
	id   mesh.Hash
	seed [32]byte
	raw  []byte
}

// ID returns the hash that names the batch.
func (b *Batch) ID() mesh.Hash { return b.id }

// Seed returns the VRF output that the slot's challenges were drawn from.
func (b *Batch) Seed() [32]byte { return b.seed }

// Bytes returns the encoding: the signed header, then the body.
func (b *Batch) Bytes() []byte { return b.raw }

// Seed returns an auditor's secret seed for a slot.
func Seed(secret *keys.Secret, meshID mesh.Hash, epoch mesh.Epoch, slot mesh.Slot) [32]byte {
	seed, _ := secret.Prove(seedInput(meshID, epoch, slot))
	return seed
}

func seedInput(meshID mesh.Hash, epoch mesh.Epoch, slot mesh.Slot) mesh.Hash {
	var w wire.Writer
	w.Uint(uint64(epoch))
	w.Uint(uint64(slot))
	return mesh.Sum("seed", meshID[:], w.Buf)
}

// Sign returns the batch for body, filling in h.SeedProof and h.BodyHash. It
// reveals the slot's seed, and raises h.Version if the claims or votes need V3. The caller keeps the size under Limit.
func Sign(secret *keys.Secret, meshID mesh.Hash, h Header, body Body) *Batch {
	if body.Votes.silent || slices.ContainsFunc(body.Claims, func(c Claim) bool { return c.Kind.OfHold() }) {
		h.Version = max(h.Version, V3)
	}
	if h.Version == V1 {
		body = Body{Results: body.Results, Evidence: body.Evidence}
	}
	if h.Version != V4 {
		body.Turns = Turns{}
	}
	if h.Version < V5 {
		body = body.withoutFields()
	} else {
		body.Suspects = Set{}
	}
	b := &Batch{Body: body}
	encoded := body.EncodeAs(h.Version)
	b.seed, h.SeedProof = secret.Prove(seedInput(meshID, h.Epoch, h.Slot))
	h.BodyHash = mesh.Sum("batch body", encoded)
	b.id = h.ID(meshID)
	b.Signed = Signed{h, secret.Sign(b.id)}
	var w wire.Writer
	b.Signed.Write(&w)
	b.raw = append(w.Buf, encoded...)
	return b
}

// Open decodes and verifies a batch, which keeps raw. It costs about 0.2 ms.
func (sc Scope) Open(raw []byte) (*Batch, error) {
	if limit := Limit(sc.Charter); len(raw) > limit {
		return nil, fmt.Errorf("%w: %d bytes are over the limit of %d", ErrInvalid, len(raw), limit)
	}
	b, err := decode(raw)
	if err != nil {
		return nil, err
	}
	if limit := JobLimit(sc.Charter); b.Jobs.Len() > limit {
		return nil, fmt.Errorf("%w: %d job records are over the limit of %d", ErrInvalid, b.Jobs.Len(), limit)
	}
	if b.id, err = sc.Verify(&b.Signed); err != nil {
		return nil, err
	}
	seat, _ := sc.Charter.Roster.Seat(b.Author)
	var ok bool
	if b.seed, ok = sc.Charter.Roster[seat].Keys.VRF.Verify(seedInput(sc.Mesh, b.Epoch, b.Slot), b.SeedProof); !ok {
		return nil, b.invalid("the seed is not the author's for this slot")
	}
	return b, nil
}

// Reopen decodes a batch that is known to have passed Open: one from the
// auditor's own disk, or one proved to be under a certified root.
func Reopen(meshID mesh.Hash, raw []byte) (*Batch, error) {
	b, err := decode(raw)
	if err != nil {
		return nil, err
	}
	b.id = b.Header.ID(meshID)
	var ok bool
	if b.seed, ok = b.SeedProof.Output(); !ok {
		return nil, b.invalid("the seed's proof is damaged")
	}
	return b, nil
}

func decode(raw []byte) (*Batch, error) {
	r := wire.NewReader("batch", raw)
	b := &Batch{Signed: ReadSigned(r), raw: raw}
	if r.Err() == nil && mesh.Sum("batch body", raw[len(raw)-r.Left():]) != b.BodyHash {
		return nil, b.invalid("the body does not match its hash")
	}
	b.Body = readBody(r, b.Version)
	if err := r.Close(); err != nil {
		return nil, err
	}
	return b, nil
}
