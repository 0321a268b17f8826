// Package knownbugs writes docs/known-issues.md and the README's list from the tests that show open bugs.
//
// Such a test is named TestKnownBug..., and is expected to fail: it calls t.Skip while its bug
// shows, and t.Fatal once the bug is gone. Its comment ends with the text for users:
//
//	// Known issue (harm): What happens, and when.
//	// To avoid it: What the user can do. This line is optional.
//
// The severity is "harm" if the bug can lose data, leak a secret, give a wrong answer or crash, and
// "delay" if it costs only time or availability. `go test ./knownbugs -update` rewrites both.
package knownbugs
