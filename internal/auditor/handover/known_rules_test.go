package handover

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A seal that named the call-off would also cover the unknown rules. See journal/limits/unknown-rules-that-are-due.md.
//
// Limit (faults): If more than `f` auditors go back to an older program after new rules were signed, no change
// is adopted once those rules are due, not even one that calls them off.
// To avoid it: Upgrade those auditors again.
func TestLimitUnknownRulesThatAreDueHoldUpTheirCallOff(t *testing.T) {
	const callOff, due = 5, 20
	old, raised := &mesh.Charter{Params: mesh.Params{Rules: 4}}, &mesh.Charter{Params: mesh.Params{Rules: 5}}
	p := Pending{base: old, changes: []Change{
		{Ref: mesh.CatalogRef{Seq: callOff - 1}, Charter: raised, NotBefore: due, unsupported: true},
		{Ref: mesh.CatalogRef{Seq: callOff}, Charter: old},
	}}
	if named := p.named(due-1, false); named != callOff {
		t.Fatalf("before the rules are due, it names change %d", named)
	}
	named := p.named(due+100, false)
	knownbug.Expect(t, named != callOff, "100 epochs later it names change %d", named)
}
