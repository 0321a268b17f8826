package files

import (
	"os"
	"strings"
	"testing"
)

// A Mounted is what a test pretends is mounted at a folder. With no ID it is a share.
type Mounted struct {
	ID     string
	Device uint64
}

// Mount makes everything under a folder seem to be on whatever m says at the time, until the test ends. The test must not be parallel.
func Mount(t *testing.T, folder string, m *Mounted) {
	device, describe := deviceOf, describeVolume
	t.Cleanup(func() { deviceOf, describeVolume = device, describe })
	covers := func(path string) bool { return m.Device != 0 && strings.HasPrefix(path+"/", folder+"/") }
	deviceOf = func(path string, info os.FileInfo) uint64 {
		if covers(path) {
			return m.Device
		}
		return device(path, info)
	}
	describeVolume = func(path string) volume {
		if covers(path) {
			return volume{id: m.ID}
		}
		return describe(path)
	}
}

// ReadMarker is readMarker.
var ReadMarker = readMarker

// Bind makes whatever *part names at the time seem to be mounted at a folder, or nothing if that is empty. The test must not be parallel.
func Bind(t *testing.T, folder string, part *string) {
	list := mountPoints
	t.Cleanup(func() { mountPoints = list })
	mountPoints = func() map[string]string {
		points := list()
		points[folder] = *part
		return points
	}
}

// Lock makes a folder seem to be locked. The test must not be parallel.
func Lock(t *testing.T, folder string) {
	was := isLocked
	t.Cleanup(func() { isLocked = was })
	isLocked = func(path string) bool { return path == folder }
}
