//go:build !linux

package files

// isLocked is false, since only Linux lists a locked folder under other names.
var isLocked = func(string) bool { return false }
