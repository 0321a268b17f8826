package download

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A holder that has failed at a byte is never asked for that byte again, whatever the failure was. See journal/runs/everything-on.md.
//
// Known issue (delay): A read of a whole copy fails if its only working holder leaves one request unanswered.
// To avoid it: Read again.
func TestKnownBugTheOnlyWorkingHolderIsNotAskedAgain(t *testing.T) {
	_, took, err := servers{{rate: mb, ignored: 1}, {}, {}}.read(t, 0, 10_000)
	knownbug.Expect(t, err != nil, "after %v: %v", took, err)
}
