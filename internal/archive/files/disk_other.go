//go:build !linux

package files

func diskStamp(string) (stamp string, unique bool) { return "", false }
