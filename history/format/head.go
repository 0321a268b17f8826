package format

import (
	"errors"
	"fmt"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

// Head is a verdict's header, with the seats that certified it.
type Head struct {
	Epoch              int
	Root, Prev, Inputs Hash
	Plan               int // the catalog version that numbers the runs
	After              int // the catalog version under which items are proved
	Unallocated        int
	Signers            []int

	mesh, charter Hash
	sections      []section
}

type section struct {
	name string
	commitment
}

func (r *reader) catalogRef() (seq int) {
	seq = r.int()
	r.hash()
	return seq
}

func (r *reader) terms() (catalog int, charter Hash) {
	catalog, charter = r.catalogRef(), r.hash()
	r.uint()
	return catalog, charter
}

func (r *reader) header() *Head {
	r.version()
	h := &Head{mesh: r.hash(), Epoch: r.int(), Prev: r.hash(), Inputs: r.hash()}
	_, h.charter = r.terms()
	r.terms()
	h.After, _ = r.terms()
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

// OpenHead returns a head that a quorum of the genesis roster has signed.
func (g *Genesis) OpenHead(file []byte) (*Head, error) {
	r := &reader{data: file}
	h := r.header()
	r.version()
	epoch, root, signers, signature := r.int(), r.hash(), r.bytes(), r.take(48)
	if err := r.end(); err != nil {
		return nil, err
	}
	for seat := range 8 * len(signers) {
		if signers[seat/8]>>(seat%8)&1 == 1 {
			h.Signers = append(h.Signers, seat)
		}
	}
	switch {
	case h.mesh != g.mesh || h.charter != g.charter:
		return nil, errors.New("the head is of another mesh or charter")
	case epoch != h.Epoch || root != h.Root:
		return nil, errors.New("the certificate is of another header")
	case len(h.Signers) < g.Quorum():
		return nil, fmt.Errorf("%d signers are no quorum", len(h.Signers))
	case len(signers) != (g.N()+7)/8 || h.Signers[len(h.Signers)-1] >= g.N():
		return nil, errors.New("the signers are not of this roster")
	}
	return h, g.verifyAggregate(h.Signers, g.certifies(root, epoch), signature)
}

func (g *Genesis) verifyAggregate(seats []int, message Hash, signature []byte) error {
	var sum bls.G2
	sum.SetIdentity()
	for _, seat := range seats {
		sum.Add(&sum, &g.keys[seat])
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
