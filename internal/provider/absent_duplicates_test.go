package provider

import (
	"os"
	"path/filepath"
	"testing"
)

// unplugFolderOf takes away the folder of a hashed file, as unmounting its disk would, and returns how to bring it back.
func unplugFolderOf(t *testing.T, file string) (plugIn func()) {
	dir := filepath.Dir(file)
	check(t, os.Rename(dir, dir+"~"))
	return func() { check(t, os.Rename(dir+"~", dir)) }
}

func TestACopyOnAnAbsentDiskReturnsAfterADuplicateWasHashedAndDeleted(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	plugIn := unplugFolderOf(t, d.hashBeside(data))
	check(t, os.Remove(d.hashBeside(data)))
	d.settle(data)
	plugIn()
	d.survives("plugged in again", data)
}
