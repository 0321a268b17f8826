//go:build !linux || !(amd64 || arm64)

package sandbox

// confine does nothing here: only the engine stands between a module and its host.
func confine() error { return nil }
