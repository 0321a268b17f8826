//go:build !amd64 && !arm64

package pack

func prefetch(*byte, int) {}
