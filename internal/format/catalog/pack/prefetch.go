//go:build amd64 || arm64

package pack

// prefetch has the processor fetch one or more cache lines, and does not wait for
// them. It never faults, whatever the address.
//
//go:noescape
func prefetch(first *byte, lines int)
