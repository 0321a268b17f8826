//go:build !linux && !darwin

package files

func systemVolume(string) volume { return volume{} }

func birthOf(string) string { return "" }
