package docket

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// marginShare is the part of f by which decisive votes exceed f.
const marginShare = 5

// DecisiveVotes returns how many votes settle a claim. They are more than liars could
// cast with the help of a few unlucky rechecks, and so also more than liars could outvote.
func DecisiveVotes(auditors int) int {
	f := mesh.Faulty(auditors)
	return f + (f+marginShare-1)/marginShare + 1
}

// Stands reports whether the votes on a claim settle it as true.
func Stands(kind batch.ClaimKind, yes, no, auditors int) bool {
	return yes > no && yes >= DecisiveVotes(auditors) && !Falls(kind, yes, no, auditors)
}

// FallingVotes returns how many refutations settle a claim. No number of confirmations
// saves a claim of loss that more than f refute, since an honest auditor was then
// served that very range.
func FallingVotes(kind batch.ClaimKind, auditors int) int {
	if kind == batch.Lost {
		return mesh.Faulty(auditors) + 1
	}
	return DecisiveVotes(auditors)
}

// Falls reports whether the votes on a claim settle it as false.
func Falls(kind batch.ClaimKind, yes, no, auditors int) bool {
	return no >= FallingVotes(kind, auditors) && (kind == batch.Lost || no > yes)
}

// Unavailable reports whether a claim of loss that stands shows only that the copy is not
// served. So many confirm it, of which so many met silence. It is lost if an honest auditor
// was told that it is missing, or was given wrong bytes.
func Unavailable(confirmers, silent, auditors int) bool {
	return confirmers-silent <= mesh.Faulty(auditors)
}
