package guard

import (
	"fmt"
	"iter"
	"path/filepath"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"

	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// A bind mount shows a part of a file system at a second path, above which none of its own folders lie.

// mounts describes this process's mounts. Where the system lists none, paths have only their own marks.
type mounts struct {
	at map[string]*mountinfo.Info // by mount point
	// joined has, for a mount point and for each other path to the same folder, the others.
	joined map[string][]string
	// volumes remembers the ID of each mount point's file system.
	volumes sync.Map
}

// listMounts is a variable for tests.
var listMounts = func() ([]*mountinfo.Info, error) { return mountinfo.GetMounts(nil) }

func loadMounts() *mounts {
	list, _ := listMounts()
	m := &mounts{at: map[string]*mountinfo.Info{}, joined: map[string][]string{}}
	byDevice := map[[2]int][]*mountinfo.Info{}
	for _, mount := range list {
		device := [2]int{mount.Major, mount.Minor}
		m.at[mount.Mountpoint], byDevice[device] = mount, append(byDevice[device], mount)
	}
	for _, part := range list {
		for _, whole := range byDevice[[2]int{part.Major, part.Minor}] {
			rest, inside := strings.CutPrefix(withSlash(part.Root), withSlash(whole.Root))
			if inside && part != whole && part.Root != "" {
				other := filepath.Join(whole.Mountpoint, rest)
				m.joined[part.Mountpoint], m.joined[other] = append(m.joined[part.Mountpoint], other), append(m.joined[other], part.Mountpoint)
			}
		}
	}
	return m
}

func withSlash(folder string) string { return strings.TrimSuffix(folder, "/") + "/" }

// upwards yields a path, and then each folder above it.
func upwards(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for yield(path) && path != filepath.Dir(path) {
			path = filepath.Dir(path)
		}
	}
}

// placeMarks returns the mark of a path's place in its file system, if that has an ID. With above, those of the places above it follow.
func (m *mounts) placeMarks(resolved string, above bool) (marks []string) {
	for point := range upwards(resolved) {
		mount := m.at[point]
		if mount == nil {
			continue
		}
		volume, known := m.volumes.Load(point)
		if !known {
			volume, _ = m.volumes.LoadOrStore(point, stamp.FileSystem(point))
		}
		if volume == "" || mount.Root == "" {
			return nil
		}
		for place := range upwards(filepath.Join(mount.Root, resolved[len(point):])) {
			if marks = append(marks, fmt.Sprint("place ", volume, " ", place)); !above {
				break
			}
		}
		break
	}
	return marks
}
