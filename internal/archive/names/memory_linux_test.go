package names_test

import (
	"testing"

	"golang.org/x/sys/unix"
)

func inMemory(t *testing.T, folder string) bool {
	var system unix.Statfs_t
	check(t, unix.Statfs(folder, &system))
	return system.Type == unix.TMPFS_MAGIC
}
