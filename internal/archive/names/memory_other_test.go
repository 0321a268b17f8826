//go:build !linux

package names_test

import "testing"

func inMemory(*testing.T, string) bool { return false }
