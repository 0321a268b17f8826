package check

import (
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
)

// See journal/runs/scenario-runs.md. The checker shares no code with the product, so this does without knownbug.Expect.
//
// Known issue (delay): The history checker can report `clients-right` as broken for a right `get`, if a failed holder wins the race against
// a passing one that is suspended and stalls. `drops-in-split.yaml` then fails.
// To avoid it: Look in the record for a bulletin that suspended the passing holder.
func TestKnownBugTheCheckerRejectsARaceThatASuspendedHolderLost(t *testing.T) {
	holders := []holder{{"passing", format.Provider{ID: 1}}, {"provider-failed", format.Provider{ID: 2}}}
	if routed([]attempt{{Provider: 1}, {Provider: 2}}, holders) {
		t.Fatal("the bug is gone, so make this an ordinary test")
	}
	t.Skip("known bug: the read is rejected")
}
