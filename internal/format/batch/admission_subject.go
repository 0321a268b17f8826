package batch

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// SubjectHeader, in a read, has the Subject of the admission that the read tests. A daemon that
// owns up to its own losses, and has not said that, answers with status 409.
const SubjectHeader = "Auditmesh-Admission"

// Subject names what an admission says: which copies, and whether they are lost or back.
func (a *Admission) Subject() mesh.Hash {
	var w wire.Writer
	w.Bool(a.Catalog == Withdrawal)
	for i := range a.Items {
		w.Fixed(a.Items[i][:])
	}
	return mesh.Sum("admission subject", w.Buf)
}

// Expects returns the outcome that a read of one of its copies has if the admission is true.
func (a *Admission) Expects() mesh.Outcome {
	if a.Catalog == Withdrawal {
		return mesh.Pass
	}
	return mesh.BadData
}
