package batch

import (
	"bytes"
	"iter"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// MaxAdmitted bounds the copies in one admission. A provider that has lost
	// more signs several, and hands them to different auditors.
	MaxAdmitted = 128
	// MaxAdmissionBytes bounds the encoding of one.
	MaxAdmissionBytes = 5 + 10 + 10 + 2 + MaxAdmitted*len(mesh.ItemID{}) + len(keys.Signature{})
)

// Admission is a provider's signed word that it has lost some copies. It counts
// only in the epoch that it names, so nobody can replay it after a repair.
type Admission struct {
	Provider  mesh.ProviderID
	Epoch     mesh.Epoch
	Catalog   uint64        // the version that the provider checked its store against
	Items     []mesh.ItemID // 1 to MaxAdmitted, rising
	Signature keys.Signature
}

// Withdrawal, which no catalog version has for its number, stands in an admission's Catalog
// to turn it round: its provider has those copies again. Only rules 4 and later read it so.
const Withdrawal = 1 << 52

// Confirmation stands in the Catalog of an unsigned entry among a batch's admissions. Its items are the digests
// of the admissions that their providers' addresses have confirmed to the author. Only rules 6 and later read it so.
const Confirmation = Withdrawal + 1

// NewConfirmation returns that entry for up to MaxAdmitted different digests.
func NewConfirmation(digests []mesh.Hash) Admission {
	a := Admission{Catalog: Confirmation}
	for _, digest := range digests {
		a.Items = append(a.Items, mesh.ItemID(digest))
	}
	a.sortItems()
	return a
}

func (a *Admission) sortItems() {
	slices.SortFunc(a.Items, func(x, y mesh.ItemID) int { return bytes.Compare(x[:], y[:]) })
}

// Sign sorts the items, which must all differ, and fills in the signature.
func (a *Admission) Sign(secret *keys.Secret, meshID mesh.Hash) {
	a.sortItems()
	a.Signature = secret.Sign(a.Digest(meshID))
}

// Digest returns what the provider signs.
func (a *Admission) Digest(meshID mesh.Hash) mesh.Hash {
	encoded := a.Encode()
	return mesh.Sum("admission", meshID[:], encoded[:len(encoded)-len(a.Signature)])
}

// Encode returns the admission's bytes.
func (a *Admission) Encode() []byte {
	var w wire.Writer
	w.Uint(uint64(a.Provider))
	w.Uint(uint64(a.Epoch))
	w.Uint(a.Catalog)
	w.Count(len(a.Items))
	for i := range a.Items {
		w.Fixed(a.Items[i][:])
	}
	w.Fixed(a.Signature[:])
	return w.Buf
}

// DecodeAdmission is the inverse of Admission.Encode. It checks no signature.
func DecodeAdmission(data []byte) (Admission, error) {
	r := wire.NewReader("admission", data)
	a := readAdmission(r)
	return a, r.Close()
}

func readAdmission(r *wire.Reader) Admission {
	a := Admission{Provider: mesh.ProviderID(r.Uint32()), Epoch: mesh.Epoch(r.Uint()), Catalog: r.Uint()}
	if a.Items = make([]mesh.ItemID, r.Count(MaxAdmitted)); len(a.Items) == 0 {
		r.Failf("it lists no copy")
	}
	for i := range a.Items {
		if r.Fixed(a.Items[i][:]); i > 0 && bytes.Compare(a.Items[i-1][:], a.Items[i][:]) >= 0 {
			r.Failf("items are repeated or out of order")
		}
	}
	r.Fixed(a.Signature[:])
	return a
}

// AdmissionList is the admissions that a batch carries, kept in their encoded form.
type AdmissionList struct{ data []byte }

// NewAdmissionList packs admissions.
func NewAdmissionList(admissions ...Admission) (l AdmissionList) {
	for i := range admissions {
		l.data = append(l.data, admissions[i].Encode()...)
	}
	return l
}

// Size returns the length of the encoded admissions.
func (l AdmissionList) Size() int { return len(l.data) }

// All yields the admissions in order.
func (l AdmissionList) All() iter.Seq[Admission] {
	return func(yield func(Admission) bool) {
		for r := wire.NewReader("admissions", l.data); r.Left() > 0 && yield(readAdmission(r)); {
		}
	}
}

func readAdmissions(r *wire.Reader) AdmissionList {
	return AdmissionList{readNested(r, "admissions", func(r *wire.Reader) {
		for r.Left() > 0 {
			readAdmission(r)
		}
	})}
}
