//go:build !linux

package files

func systemDisk(mount string) disk { return disk{mount: mount} }
