// Package verdict is the result of an epoch: a table of sorted sections under
// one root, the certificate in which a quorum signs that root, and the rule
// by which a client follows certificates from the genesis.
package verdict

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const version = 1

// Limits on a header.
const (
	MaxReadable    = 3
	MaxSections    = 32
	maxSectionName = 32
	maxHeader      = 4 << 10
)

// Header is what a verdict's root is the hash of. It commits to everything
// that the verdict was computed from, and to every row.
type Header struct {
	Mesh   mesh.Hash  `json:"mesh"`
	Epoch  mesh.Epoch `json:"epoch"`
	Prev   mesh.Hash  `json:"prev"`   // root of the verdict before
	Inputs mesh.Hash  `json:"inputs"` // root of the input set

	Terms mesh.Terms `json:"terms"` // of this epoch
	Next  mesh.Terms `json:"next"`  // of Epoch+1
	After mesh.Terms `json:"after"` // of Epoch+2, which this verdict fixes
	// Readable lists the catalog versions that this epoch's batches may name,
	// oldest first. The last is Terms.Catalog.
	Readable []mesh.CatalogRef `json:"readable"`

	// Plan is the catalog version under which most auditors planned their runs.
	Plan uint64 `json:"plan"`
	// Unallocated is the part of the reward that no provider earned, or has
	// earned yet: it includes the shares that are held.
	Unallocated uint64 `json:"unallocated"`

	Sections []Section `json:"sections"` // by name; NewTable fills them in
}

// Section pins one of a table's maps. Empty maps are not listed.
type Section struct {
	Name SectionName `json:"name"`
	merkle.Commitment
}

// Successor returns the header of the next epoch, without Plan, Unallocated
// and Sections. That epoch adopts the given catalog version, whose charter has
// the given hash, unless a later one is adopted already.
func (h *Header) Successor(inputs mesh.Hash, adopt mesh.CatalogRef, charter mesh.Hash) Header {
	next := Header{
		Mesh: h.Mesh, Epoch: h.Epoch + 1, Prev: h.Root(), Inputs: inputs,
		Terms: h.Next, Next: h.After, After: h.After,
	}
	if adopt.Seq > h.After.Catalog.Seq {
		next.After.Catalog = adopt
		if charter != h.After.Charter {
			next.After.Charter, next.After.CharterSince = charter, next.Epoch+2
		}
	}
	readable := slices.Compact(append(slices.Clone(h.Readable), next.Terms.Catalog))
	next.Readable = readable[max(0, len(readable)-MaxReadable):]
	return next
}

// HandsOver reports whether the next epoch runs under another charter. Clients
// need every such verdict's head to follow the roster, so those are kept for good.
func (h *Header) HandsOver() bool { return h.Next.CharterSince != h.Terms.CharterSince }

// Root returns the hash that auditors sign.
func (h *Header) Root() mesh.Hash { return mesh.Sum("verdict", h.Encode()) }

// Commitment returns what pins a section, which may be empty.
func (h *Header) Commitment(name SectionName) merkle.Commitment {
	if i := h.sectionIndex(name); i >= 0 {
		return h.Sections[i].Commitment
	}
	return (*merkle.Map)(nil).Commitment()
}

func (h *Header) sectionIndex(name SectionName) int {
	return slices.IndexFunc(h.Sections, func(s Section) bool { return s.Name == name })
}

// Encode returns the header's canonical bytes.
func (h *Header) Encode() []byte {
	w := wire.Writer{Buf: make([]byte, 0, 1024)}
	w.Uint(version)
	w.Fixed(h.Mesh[:])
	w.Uint(uint64(h.Epoch))
	w.Fixed(h.Prev[:])
	w.Fixed(h.Inputs[:])
	h.Terms.Write(&w)
	h.Next.Write(&w)
	h.After.Write(&w)
	wire.WriteList(&w, h.Readable, mesh.CatalogRef.Write)
	w.Uint(h.Plan)
	w.Uint(h.Unallocated)
	w.Count(len(h.Sections))
	for _, s := range h.Sections {
		w.Text(string(s.Name))
		s.Write(&w)
	}
	return w.Buf
}

// DecodeHeader is the inverse of Encode.
func DecodeHeader(data []byte) (Header, error) {
	r := wire.NewReader("verdict header", data)
	h := readHeader(r)
	return h, r.Close()
}

func readHeader(r *wire.Reader) (h Header) {
	r.Version(version)
	r.Fixed(h.Mesh[:])
	h.Epoch = mesh.Epoch(r.UintUpTo(1 << 52)) // far from overflow, here and in a browser
	r.Fixed(h.Prev[:])
	r.Fixed(h.Inputs[:])
	h.Terms, h.Next, h.After = mesh.ReadTerms(r), mesh.ReadTerms(r), mesh.ReadTerms(r)
	h.Readable = wire.ReadList(r, MaxReadable, mesh.ReadCatalogRef)
	h.Plan, h.Unallocated = r.Uint(), r.Uint()
	for i := range r.Count(MaxSections) {
		s := Section{SectionName(r.Text(maxSectionName)), merkle.ReadCommitment(r)}
		if s.Count == 0 || i > 0 && s.Name <= h.Sections[i-1].Name {
			r.Failf("section %q is empty, repeated or out of order", s.Name)
		}
		h.Sections = append(h.Sections, s)
	}
	return h
}
