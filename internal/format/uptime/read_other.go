//go:build !linux

package uptime

// Read names no boot, so that every start counts as a reboot.
func Read() Reading { return Reading{} }
