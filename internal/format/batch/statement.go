package batch

import (
	"encoding/binary"
	"iter"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// WindowCopies is how many of a provider's copies one StatementPart spans. It keeps each under 700 bytes.
const WindowCopies = 4096

// StatementPart is one part of a daemon's statement that it does not serve some copies now. It names
// them by their places among all of the provider's copies in a version of the catalog, which are
// ordered by due epoch and then by item.
type StatementPart struct {
	Provider mesh.ProviderID
	Catalog  uint64
	Window   uint32 // the part spans the places from Window × WindowCopies on
	Copies   Set    // counted from the start of the window; never empty
}

// NewStatementParts returns the parts that name some places, which must rise strictly.
func NewStatementParts(p mesh.ProviderID, catalog uint64, places []uint64) (parts []StatementPart) {
	for len(places) > 0 {
		window := places[0] / WindowCopies
		var copies []int
		for ; len(places) > 0 && places[0]/WindowCopies == window; places = places[1:] {
			copies = append(copies, int(places[0]%WindowCopies))
		}
		parts = append(parts, StatementPart{p, catalog, uint32(window), NewSet(copies)})
	}
	return parts
}

// Places yields the places of the copies in rising order. The provider may have fewer copies.
func (u StatementPart) Places() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for place := range u.Copies.All() {
			if !yield(uint64(u.Window)*WindowCopies + uint64(place)) {
				return
			}
		}
	}
}

// Key returns the part's encoding. Two auditors agree on a part only if they have the same bytes.
func (u StatementPart) Key() string {
	var w wire.Writer
	u.Write(&w)
	return string(w.Buf)
}

// Write appends the part to w.
func (u StatementPart) Write(w *wire.Writer) {
	w.Uint(uint64(u.Provider))
	w.Uint(u.Catalog)
	w.Uint(uint64(u.Window))
	u.Copies.Write(w)
}

// ReadStatementPart is the inverse of StatementPart.Write.
func ReadStatementPart(r *wire.Reader) StatementPart { return readPart(r, ReadSet) }

func readPart(r *wire.Reader, readSet func(*wire.Reader, int) Set) StatementPart {
	u := StatementPart{mesh.ProviderID(r.Uint32()), r.Uint(), r.Uint32(), readSet(r, WindowCopies)}
	if u.Copies.Len() == 0 {
		r.Failf("it names no copy")
	}
	return u
}

// maxStatementParts bounds those of one batch, as its size does already.
const maxStatementParts = MaxBytes / 8

// statementsField keeps the list encoded. Liars can fill their batches with parts, and each takes ten times its bytes once decoded.
var statementsField = wire.Required(bodyFields, 25, "statements",
	func(list []byte, w *wire.Writer) { w.Fixed(list) },
	func(r *wire.Reader) []byte {
		list, parts := r.Take(r.Left()), 0
		each := wire.NewReader("statements", list)
		for range eachPart(each, list, ReadSet) {
			parts++
		}
		if err := each.Close(); err != nil {
			r.Fail(err)
		} else if parts == 0 {
			r.Failf("the list of statements is empty")
		}
		return list
	})

// eachPart yields the encoding and the value of each part that r reads from the start of a list. Both alias the list.
func eachPart(r *wire.Reader, list []byte, readSet func(*wire.Reader, int) Set) iter.Seq2[[]byte, StatementPart] {
	return func(yield func([]byte, StatementPart) bool) {
		for range r.Count(maxStatementParts) {
			from := len(list) - r.Left()
			if part := readPart(r, readSet); r.Err() != nil || !yield(list[from:len(list)-r.Left()], part) {
				return
			}
		}
	}
}

// SetStatements says that the author has got these parts from their providers' listed addresses, in the batch's epoch.
// They carry no signature: a part counts only if more than f auditors say so, and one of those has checked it.
func (b *Body) SetStatements(parts []StatementPart) {
	statementsField.Clear(&b.Fields)
	if len(parts) > 0 {
		var w wire.Writer
		wire.WriteList(&w, parts, StatementPart.Write)
		statementsField.Set(&b.Fields, w.Buf)
	}
}

// Statements yields those parts, each with the bytes of its Key, which must not be changed.
// It does not walk their sets again, since the field is required and so was checked when the batch was opened.
func (b *Body) Statements() iter.Seq2[[]byte, StatementPart] {
	list, _ := statementsField.Encoded(b.Fields)
	if len(list) == 0 {
		return func(func([]byte, StatementPart) bool) {}
	}
	return eachPart(wire.NewReader("statements", list), list, takeSet)
}

// StatementCount returns the number of those parts.
func (b *Body) StatementCount() int {
	list, _ := statementsField.Encoded(b.Fields)
	count, _ := binary.Uvarint(list)
	return int(count)
}

var lateField = wire.Optional(bodyFields, 26, "late verdict", wire.WriteUint[uint64], wire.ReadNonzero)

// SetLateVerdict says that the author's latest verdict was of this epoch, and so old that it went on
// skipping the copies which that verdict skips. It says nothing for epoch 0.
func (b *Body) SetLateVerdict(epoch mesh.Epoch) {
	if lateField.Clear(&b.Fields); epoch != 0 {
		lateField.Set(&b.Fields, uint64(epoch))
	}
}

// LateVerdict returns that epoch, or 0.
func (b *Body) LateVerdict() mesh.Epoch {
	epoch, _ := lateField.Get(b.Fields)
	return mesh.Epoch(epoch)
}
