// Package knownbug ends the tests that are expected to fail. See knownbugs/doc.go.
package knownbug

import (
	"fmt"
	"testing"
)

// Expect skips the test while its bug or limit shows, and fails it once that is gone. The message says
// what was seen. Whoever fixes the bug replaces the call with `if shows { t.Errorf(format, args...) }`.
func Expect(t *testing.T, shows bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	if !shows {
		t.Fatal("it no longer shows, so make this an ordinary test:", seen)
	}
	t.Skip("as listed:", seen)
}
