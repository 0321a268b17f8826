//go:build !linux && !darwin

package files

func systemVolume(string) volume { return volume{} }
