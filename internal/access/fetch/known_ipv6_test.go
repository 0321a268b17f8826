package fetch

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Auditors read over IPv4 only. See journal/limits/own-trouble.md.
//
// Limit (way): A sound provider whose name has only IPv6 fails at every auditor. The archive refuses such a
// name, so this takes one that lost its IPv4 address later, or that the archive could not look up.
// To avoid it: Give the name an IPv4 address.
func TestLimitASoundProviderWhoseNameHasOnlyIPv6Fails(t *testing.T) {
	var outcome mesh.Outcome
	var err error
	onMachine(t, map[string][]string{"six.invalid": {someV6}, "four.invalid": {someV4}}, func(m *machine) {
		_ = m.expect("four.invalid", mesh.Pass)
		_, outcome, err = m.Challenge(m.t.Context(), Source{URL: "http://six.invalid", Stock: true}, nineBytes, 9, 0, 9)
	})
	knownbug.Expect(t, outcome.Failed(), "a challenge gives %v: %v", outcome, err)
}
