package format

import (
	"errors"
	"fmt"
	"slices"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

// Ref names a version of the catalog.
type Ref struct {
	Seq  int
	Root Hash
}

// Terms are what an epoch runs under.
type Terms struct {
	Catalog Ref
	Charter Hash
	Since   int // the epoch in which that charter took force
}

// Head is a verdict's header, with the seats that certified it.
type Head struct {
	*Charter           // of its epoch
	Epoch              int
	Root, Prev, Inputs Hash
	Terms, Next, After Terms // of its epoch and the next two; items are proved under the last
	Plan               int   // the catalog version that numbers the runs
	Unallocated        int
	Signers            []int

	mesh     Hash
	sections []section
}

type section struct {
	name string
	commitment
}

func (r *reader) catalogRef() Ref { return Ref{r.int(), r.hash()} }

func (r *reader) terms() Terms { return Terms{r.catalogRef(), r.hash(), r.int()} }

func (r *reader) header() *Head {
	r.version()
	h := &Head{mesh: r.hash(), Epoch: r.int(), Prev: r.hash(), Inputs: r.hash()}
	h.Terms, h.Next, h.After = r.terms(), r.terms(), r.terms()
	for range r.upTo(3) {
		r.catalogRef()
	}
	h.Plan, h.Unallocated = r.int(), r.int()
	for range r.upTo(32) {
		h.sections = append(h.sections, section{r.text(), r.commitment()})
	}
	h.Root = Sum("verdict", r.data[:r.at])
	return h
}

// Unknown returns the hashes of the charters that a head names, and that are still to be learnt.
func (g *Genesis) Unknown(head []byte) (hashes []Hash) {
	r := &reader{data: head}
	h := r.header()
	for _, terms := range []Terms{h.Terms, h.Next, h.After} {
		if r.err == nil && g.Known(terms.Charter) == nil {
			hashes = append(hashes, terms.Charter)
		}
	}
	return slices.Compact(hashes)
}

// OpenHead returns a head that a quorum of the roster that it names has signed.
func (g *Genesis) OpenHead(file []byte) (*Head, error) {
	r := &reader{data: file}
	h := r.header()
	r.version()
	epoch, root, signers, signature := r.int(), r.hash(), r.bytes(), r.take(48)
	if err := r.end(); err != nil {
		return nil, err
	}
	h.Signers = seatsOf(signers)
	switch h.Charter = g.Known(h.Terms.Charter); {
	case h.mesh != g.mesh || h.Charter == nil:
		return nil, errors.New("the head is of another mesh, or nobody served its charter")
	case epoch != h.Epoch || root != h.Root:
		return nil, errors.New("the certificate is of another header")
	}
	return h, h.verifyQuorum(signers, g.certifies(root, epoch), signature)
}

func seatsOf(signers []byte) (seats []int) {
	for seat := range 8 * len(signers) {
		if signers[seat/8]>>(seat%8)&1 == 1 {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (c *Charter) verifyQuorum(signers []byte, message Hash, signature []byte) error {
	seats := seatsOf(signers)
	switch {
	case len(seats) < c.Quorum():
		return fmt.Errorf("%d signers are no quorum", len(seats))
	case len(signers) != (c.N()+7)/8 || seats[len(seats)-1] >= c.N():
		return errors.New("the signers are not of this roster")
	}
	return c.verifyAggregate(seats, message, signature)
}

func (c *Charter) verifyAggregate(seats []int, message Hash, signature []byte) error {
	var sum bls.G2
	sum.SetIdentity()
	for _, seat := range seats {
		sum.Add(&sum, &c.keys[seat])
	}
	var signed bls.G1
	if signed.SetBytes(signature) != nil || sum.IsIdentity() ||
		!bls.Pair(&signed, bls.G2Generator()).IsEqual(bls.Pair(toCurve(message), &sum)) {
		return errors.New("the certificate's signature is false")
	}
	return nil
}

func (g *Genesis) certifies(root Hash, epoch int) Hash {
	return Sum("certificate", g.mesh[:], root[:], number(epoch))
}

func toCurve(message Hash) *bls.G1 {
	point := new(bls.G1)
	point.Hash(message[:], []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"))
	return point
}
