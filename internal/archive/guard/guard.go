// Package guard knows the folders on this machine that have been imported as private. Whatever sends local
// files away in the clear asks it first: an import, the signing of an earlier import's draft, an upload, and a job.
//
// A folder is known by marks: its name in the archive, its path without links, its inode, which stays when it is
// renamed, and its place in its file system, which is all that a container sees of it. The archive's names have
// those marks for every machine. This folder of the archive keeps its own too, which no stolen key can take away.
package guard

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// noteFile has the marks that the archive's folder keeps. It has a lock of its own, so that no long edit holds a mark up.
const (
	noteFile = "private-folders.json"
	lockFile = "private-folders.lock"
)

// A note is what noteFile has for one mark, whose path need not be UTF-8.
type note struct {
	Mark  []byte
	Group string
}

func readNotes(dir string) (notes []note, err error) {
	path := filepath.Join(dir, noteFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err = cmp.Or(err, json.Unmarshal(data, &notes)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return notes, nil
}

// Note marks a folder as private, in the archive's folder dir. It needs nothing else of the
// archive, so it can come before all that may fail in an import. It ignores what is no folder.
func Note(dir, group, folder string) error {
	if !isFolder(folder) || !isFolder(filepath.Join(dir, archive.CatalogDir)) {
		return nil
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	notes, err := readNotes(dir)
	if err != nil {
		return err
	}
	for _, mark := range Marks(folder) {
		notes = slices.DeleteFunc(notes, func(n note) bool { return string(n.Mark) == mark })
		notes = append(notes, note{[]byte(mark), group})
	}
	data, _ := json.Marshal(notes) // it never fails for these
	return durable.WriteFile(filepath.Join(dir, noteFile), data)
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// Marks returns the ways to know a folder on disk.
func Marks(folder string) []string {
	resolved, mounts := Resolve(folder), loadMounts()
	marks := append(ownMarks(resolved), mounts.placeMarks(resolved, false)...)
	for _, point := range slices.Sorted(maps.Keys(mounts.at)) {
		if point != resolved && strings.HasPrefix(point, withSlash(resolved)) {
			marks = append(marks, mountMark(point))
		}
	}
	return append(marks, mountsNotedMark(resolved))
}

// mountsNotedMark says that a folder's marks include its mounts. Those of the sixth release do not, so its imports may have had any mount.
func mountsNotedMark(resolved string) string { return "mounts noted " + resolved }

// mountMark says that a folder was mounted in a private one when that was imported. Folders with no time of birth share one.
func mountMark(point string) string { return "mounted " + stamp.Birth(point) }

func ownMarks(resolved string) []string {
	if birth := stamp.Birth(resolved); birth != "" {
		return []string{resolved, "inode " + birth}
	}
	return []string{resolved}
}

// Resolve returns an absolute path without links. It follows those before it applies "..", as the system does.
func Resolve(path string) string {
	if here, err := os.Getwd(); err == nil && !filepath.IsAbs(path) {
		path = here + string(filepath.Separator) + path
	}
	resolved, _ := filepath.EvalSymlinks(path)
	return cmp.Or(resolved, filepath.Clean(path))
}

// A Guard tells the group of a private folder. The zero Guard knows none. Once it has its marks, it is safe for concurrent use.
type Guard struct {
	// IsPublic, unless nil, reports whether the archive has files of a folder in the clear. It must be safe for concurrent use.
	IsPublic func(resolved string) bool

	groups map[string]string // by mark
	mounts *mounts           // nil until it is needed
}

// Load returns a Guard with the marks that the archive's folder dir keeps.
func Load(dir string) (*Guard, error) {
	notes, err := readNotes(dir)
	g := new(Guard)
	for _, n := range notes {
		g.Add(n.Group, string(n.Mark))
	}
	return g, err
}

// Add takes more marks.
func (g *Guard) Add(group string, marks ...string) {
	if g.groups == nil {
		g.groups, g.mounts = map[string]string{}, loadMounts()
	}
	for _, mark := range marks {
		g.groups[mark] = group
	}
}

// IsEmpty reports whether no folder is private.
func (g *Guard) IsEmpty() bool { return len(g.groups) == 0 }

// GroupOfName returns the group of a name in the archive, or nothing.
func (g *Guard) GroupOfName(name string) string { return g.groups[name] }

func (g *Guard) groupOf(marks []string) string {
	for _, mark := range marks {
		if group, found := g.groups[mark]; found {
			return group
		}
	}
	return ""
}

// GroupAt is for a walk that has found no private folder above a path. It returns the path's group, or nothing.
func (g *Guard) GroupAt(resolved string, isFolder bool) (group string) {
	if g.IsEmpty() {
		return ""
	}
	if isFolder {
		group = g.groupOf(ownMarks(resolved))
	}
	if group == "" {
		_, group = g.throughMounts(resolved)
	}
	if group == "" && (isFolder || g.mounts.at[resolved] != nil) {
		group = g.groupOf(g.mounts.placeMarks(resolved, g.mounts.at[resolved] != nil))
	}
	return group
}

// MountedIn returns the other path of a folder that is private only since a bind mount shows it in a private folder, or nothing.
func (g *Guard) MountedIn(resolved string) string {
	if g.IsEmpty() || g.groupOf(ownMarks(resolved)) != "" {
		return ""
	}
	other, _ := g.throughMounts(resolved)
	return other
}

// throughMounts returns another path to the same folder or file that lies in a private folder, with its group.
//
// A mount does not say whether it brings public data into a private folder, or is where the private data lies.
// So what is mounted there stays public only if it is that already, and no private import has had the mount.
func (g *Guard) throughMounts(resolved string) (other, group string) {
	for _, other := range g.mounts.joined[resolved] {
		for above := range upwards(other) {
			group := g.groupOf(ownMarks(above))
			if group == "" {
				continue
			}
			isNewMount := above != other && g.mounts.at[other] != nil && g.groups[mountMark(other)] == "" && g.groups[mountsNotedMark(above)] != ""
			if !isNewMount || g.IsPublic == nil || !g.IsPublic(resolved) {
				return other, group
			}
		}
	}
	return "", ""
}

// Around returns the private folder that a path on disk is or lies in, with its group. Both are empty if there is none.
func (g *Guard) Around(path string) (folder, group string) {
	if g.IsEmpty() {
		return "", ""
	}
	for above := range upwards(Resolve(path)) {
		if group := g.GroupAt(above, true); group != "" {
			return above, group
		}
	}
	return "", ""
}
