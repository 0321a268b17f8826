package files

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// MarkerFile names the source that holds it, and everything below it on the same file system. Any text that no other source has will do.
const MarkerFile = ".auditmesh-source"

const (
	maxMarker = 4096
	// cachedSources bounds the folders whose source a walk remembers.
	cachedSources = 10_000
)

// A volume is a mounted file system, or a subvolume of one.
type volume struct {
	// id is the volume's own ID. Only the listed local file systems have one, and only their times and inodes are trusted.
	id string
	// inMemory means that pages are never written back, so a write through a memory mapping may never move a file's times.
	inMemory bool
}

// describeVolume returns the volume that holds a path. Tests replace it, since they cannot mount.
var describeVolume = systemVolume

// number stands for the volume in File.Device. Unlike the system's number, it is the same after a reboot.
func (v volume) number(device uint64) uint64 {
	if v.id == "" {
		return device
	}
	sum := sha256.Sum256([]byte(v.id))
	return binary.BigEndian.Uint64(sum[:]) >> 3 // File.SetDevice uses the highest bits
}

// A source is where a folder's files come from. If it has neither ID nor marker, it cannot be told from any other.
type source struct {
	volume
	device uint64
	marker string // a hash of the nearest MarkerFile
	marked string // the folder that has it
	part   string // the folder of the volume that is mounted, as by a bind mount, or nothing for the whole
	point  string // where that is mounted
}

// isMarkedUnder reports whether the marker is at or under a mount point of the source. One above says nothing of what is mounted there.
func (s source) isMarkedUnder(point string) bool {
	return s.marker != "" && len(s.marked) >= len(point)
}

const (
	volumeLabel = "volume="
	markerLabel = " marker="
	partLabel   = " part="
)

// stamp returns what a folder's record keeps of its source.
func (s source) stamp() string {
	stamp := volumeLabel + s.id + markerLabel + s.marker
	if s.part != "" && s.id != "" && !s.isMarkedUnder(s.point) {
		stamp += partLabel + s.part
	}
	return stamp
}

// A likeness says whether a source is the one that a folder was imported from.
type likeness int

const (
	unknownSource likeness = iota
	sameSource
	otherSource
)

func likenessOf(same bool) likeness {
	if same {
		return sameSource
	}
	return otherSource
}

// compare takes the stamp and the mount point in a folder's record. A marker decides if the record has one, so that a copy of a disk can stand for it.
func (s source) compare(stamp, point string) likeness {
	rest, part, _ := strings.Cut(strings.TrimPrefix(stamp, volumeLabel), partLabel)
	id, marker, _ := strings.Cut(rest, markerLabel)
	switch {
	case isOldStamp(stamp):
		return s.compareOld(stamp)
	case marker == "" && id == "":
		return unknownSource
	case marker != "" && marker != s.marker, marker == "" && id != s.id:
		return otherSource
	case marker != "" && (s.isMarkedUnder(s.point) || s.id == ""):
		return likenessOf(part == "" || id == s.id && s.showsSame(point, part))
	case part == "" && s.part != "":
		return unknownSource // it may be of a bind mount all the same, since the sixth release kept no part
	}
	return likenessOf(s.showsSame(point, part))
}

// showsSame reports whether the source has the part that was mounted at a point, or shows the same folders at the same paths.
// The second is so if a sandbox binds a folder onto itself.
func (s source) showsSame(point, part string) bool {
	return part == s.part || widest(point, part) == widest(s.point, s.part)
}

// widest returns the point and part of the largest mount that would show what a given one does.
func widest(point, part string) [2]string {
	for part = cmp.Or(part, "/"); part != "/" && path.Base(part) == filepath.Base(point); {
		point, part = filepath.Dir(point), path.Dir(part)
	}
	return [2]string{point, part}
}

func isOldStamp(stamp string) bool { return !strings.HasPrefix(stamp, volumeLabel) }

// compareOld is compare for the record of an earlier release. The stamp of a local disk had its ID,
// and then the inode and time of birth of its top folder. No other stamp had a dot.
func (s source) compareOld(stamp string) likeness {
	if !strings.Contains(stamp, ".") {
		return unknownSource
	}
	return likenessOf(s.id != "" && (strings.HasPrefix(stamp, s.id+"-") || strings.HasSuffix(stamp, "-"+s.id)))
}

// sources finds the sources of folders, and remembers them.
type sources struct {
	byFolder map[string]source
	byDevice map[uint64]volume
	mounts   map[string]string // see mountPoints
}

func newSources() sources {
	return sources{byFolder: map[string]source{}, byDevice: map[uint64]volume{}, mounts: mountPoints()}
}

// volumeOf returns the volume of a path that is on a device.
func (all sources) volumeOf(path string, device uint64) volume {
	v, known := all.byDevice[device]
	if !known {
		v = describeVolume(path)
		all.byDevice[device] = v
	}
	return v
}

// at returns the source of a folder whose path has no links. For one that is not there, it is that of the folder above.
func (all sources) at(folder string) source {
	if s, known := all.byFolder[folder]; known {
		return s
	}
	var s source
	if above := filepath.Dir(folder); above != folder {
		s = all.at(above)
	}
	if info, err := os.Lstat(folder); err == nil && info.IsDir() {
		if device := deviceOf(folder, info); device != s.device {
			s = source{volume: all.volumeOf(folder, device), device: device}
		}
		if root := all.mounts[folder]; root != "" {
			s.part, s.point = strings.TrimSuffix(root, "/"), folder
		}
		if marker := readMarker(folder); marker != "" {
			s.marker, s.marked = marker, folder
		}
	}
	if len(all.byFolder) >= cachedSources {
		clear(all.byFolder)
	}
	all.byFolder[folder] = s
	return s
}

// deviceOf returns the number of a path's device. Tests replace it, since they cannot mount.
var deviceOf = func(_ string, info os.FileInfo) uint64 {
	device, _, _ := statOf(info)
	return device
}

// readMarker returns a hash of a folder's own marker, or nothing if it has none that is readable and has some text.
// The kind of white space does not count, since editors and copying programs change the ends of lines.
func readMarker(folder string) string {
	path := filepath.Join(folder, MarkerFile)
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	text, err := userfile.ReadText(path, maxMarker)
	if text = bytes.Join(bytes.Fields(text), []byte(" ")); err != nil || len(text) == 0 {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(text))
}
