//go:build !linux

package files

func InMemory(string) bool { return false }
