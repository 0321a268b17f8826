// Package knownbugs writes docs/reference/known-issues.md, and the limits in docs/concepts/guarantees.md, from the tests that show them.
//
// An open bug has a test named TestKnownBug..., which is expected to fail: it calls t.Skip while its
// bug shows, and t.Fatal once the bug is gone. Its comment ends with the text for users:
//
//	// Known issue (harm): What happens, and when.
//	// To avoid it: What the user can do. This line is optional.
//
// The severity is "harm" if the bug can lose data, leak a secret, give a wrong answer or crash, and
// "delay" if it costs only time or availability. The README gives each bug one line, written by hand.
//
// A limit is what happens outside an assumption of the guarantees, or a delay that the design accepts.
// Its test is named TestLimit..., ends in the same way, and names the assumption:
//
//	// Limit (faults): What happens, and when.
//
// The assumptions are those that docs/concepts/guarantees.md has a place for. `go test ./knownbugs -update` rewrites both pages.
package knownbugs
