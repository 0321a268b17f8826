package names

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/spool"
	"github.com/auditmesh/auditmesh/internal/format/encrypted"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// SettleTime is how long after its last modification a file may change unnoticed.
// A write through a memory mapping moves the file's times only if its page was clean.
// Linux writes pages back within about 35 seconds, or 10 minutes when saving power.
const SettleTime = 15 * time.Minute

// File is one version of an imported file, link or folder.
type File struct {
	Path string      `json:"path"`        // absolute; a folder's ends in a slash
	ID   mesh.ItemID `json:"id,omitzero"` // only a file has one
	Size uint64      `json:"size"`
	Link string      `json:"link,omitempty"` // where a symbolic link leads
	// Mode is the Unix mode, with its type bits and sticky bit, or 0 if it was not recorded.
	Mode uint32 `json:"mode,omitempty"`
	// ACL and DefaultACL are the attributes accessACL and defaultACL, in hex. With an
	// ACL, the group's bits in Mode are its mask, and not what the group may do.
	ACL        string `json:"acl,omitempty"`
	DefaultACL string `json:"default_acl,omitempty"`
	// Attributes are the other extended attributes that restore sets; see files.attributes.
	// AttributesLeft names those that the file had and that are not kept.
	Attributes     string `json:"attributes,omitempty"`
	AttributesLeft string `json:"attributes_left,omitempty"`
	// Modified and Imported are in nanoseconds since 1970. A modification before 1678
	// or after 2262 does not fit, and has its seconds in ModifiedSeconds; see ModTime.
	Modified        int64 `json:"modified"`
	ModifiedSeconds int64 `json:"modified_seconds,omitempty"`
	Imported        int64 `json:"imported,omitempty"`
	// Stamp spares hashing the file again, unless that was done within SettleTime or on a volume whose
	// times are not trusted, which Unsettled marks. Linked marks a file that had other names. A folder's Stamp names its source.
	Stamp     string `json:"stamp,omitempty"`
	Unsettled bool   `json:"unsettled,omitempty"`
	Linked    bool   `json:"hard_link,omitempty"`
	// Device is the number of a file's device, or of its volume if that has an ID, perhaps with mountsDevice.
	Device uint64 `json:"device,omitempty"`
	// Searched marks a file that was read to its real end and holds no secret key.
	// Releases before version 4 made neither check in full.
	Searched bool `json:"searched,omitempty"`
	// SearchVersion is the intake.Version of the last import in the clear that recorded the file, or 0 up to the sixth release.
	SearchVersion uint64 `json:"-"`
	// Public marks a file that was imported with --public, so that it is uploaded even from a private folder.
	Public bool `json:"-"`
	// Mount is the mount point of the file system that held the path, if it is known.
	Mount string `json:"mount,omitempty"`
	// Through is the length of the start of Path that was a symbolic link, if the
	// folder to import was named through one.
	Through int `json:"through,omitempty"`
	// Revision is that of the last import or drop that changed the line, or 0 if that
	// was before version 3 of the manifest.
	Revision uint64 `json:"revision,omitempty"`
	// Inherited is the revision that the line had before an earlier release started again, or on a rival chain.
	// It orders the lines to which that has given the same Revision.
	Inherited uint64 `json:"inherited,omitempty"`
	// Inventoried marks a name whose item an inventory of an earlier release has listed since; see Archive.Inventoried.
	Inventoried bool `json:"inventoried,omitempty"`
	// Added marks a name whose import listed the item, so that no inventory had.
	Added bool `json:"-"`
	// Deleted is the time of the first import that found the path gone, in nanoseconds since
	// 1970. The version stays current, but restore leaves it out.
	Deleted int64 `json:"deleted,omitempty"`
	// Unfinished marks a version that only an interrupted or overtaken import has read. It is
	// current beside the version of the last finished import, and takes the place of none.
	Unfinished bool `json:"unfinished,omitempty"`
	// Disputed marks a version of a path on which two folders disagreed, when an earlier release joined their histories.
	Disputed bool `json:"disputed,omitempty"`
	// Earlier marks a version that a later import found replaced.
	Earlier bool `json:"earlier,omitempty"`
	// Dropped marks the record of a drop. An import does not bring that version back unasked.
	Dropped bool `json:"dropped,omitempty"`
	// Last marks the record of a drop that took the path's current version.
	Last bool `json:"last,omitempty"`

	// Source is where the entry lay on the importing machine, if it was imported under another name.
	Source string `json:"source,omitempty"`
	// SHA256 is that of a file whose depositor gave a checksum, and Deposited that checksum, as in "md5:" and hex digits.
	SHA256    mesh.Hash `json:"sha256,omitzero"`
	Deposited string    `json:"deposited_checksum,omitempty"`
	// Private marks a private folder, and the encrypted items that stand for what is in it; see private.go.
	Private bool `json:"private,omitempty"`
	// Encrypted is the item of a file in a private folder's own names. ID and Size are then those of its plain bytes.
	Encrypted encrypted.Ref `json:"encrypted,omitzero"`
	// unknown has the optional fields of later releases.
	unknown wire.Fields
}

// Item returns the ID of the item that holds a file's bytes.
func (f File) Item() mesh.ItemID { return cmp.Or(f.Encrypted.Item, f.ID) }

// LocalPath returns where the machine that imported a file had its item's bytes.
func (f File) LocalPath(a *archive.Archive) string {
	if f.Private {
		return spool.Path(a, f.ID, !isPrivateFile(f.Path))
	}
	return cmp.Or(f.Source, f.Path)
}

// Line is a File as JSON has it. JSON cannot carry a name that is not UTF-8,
// so the exact bytes of such a name are kept beside it.
type Line struct {
	File
	ExactPath []byte `json:"path_bytes,omitempty"`
	ExactLink []byte `json:"link_bytes,omitempty"`
}

// Line returns f for encoding as JSON.
func (f File) Line() Line {
	if f.IsOnMountsDevice() {
		f.Device &^= mountsDevice
	}
	return Line{f, Exact(f.Path), Exact(f.Link)}
}

// mountsDevice is a bit of File.Device, since earlier releases refuse a record with a flag that they do not know.
const mountsDevice = 1 << 62

// IsOnMountsDevice reports whether a file had the same device as its mount point, unlike one in a subvolume.
func (f File) IsOnMountsDevice() bool { return f.IsRegular() && f.Device/mountsDevice == 1 }

// SetDevice records a file's device, given that of its mount point.
func (f *File) SetDevice(own, ofMount uint64) {
	if f.Device = own; own == ofMount && own != 0 {
		f.Device |= mountsDevice
	}
}

// Exact returns the bytes of a name that is not UTF-8, and otherwise nil.
func Exact(name string) []byte {
	if utf8.ValidString(name) {
		return nil
	}
	return []byte(name)
}

// IsFolder reports whether f is a folder.
func (f File) IsFolder() bool { return strings.HasSuffix(f.Path, "/") }

// IsRegular reports whether f is a file, and so an item.
func (f File) IsRegular() bool { return f.Link == "" && !f.IsFolder() }

// ModTime returns when f was last modified.
func (f File) ModTime() time.Time { return time.Unix(f.ModifiedSeconds, f.Modified) }

func (f *File) SetModTime(t time.Time) {
	if f.ModifiedSeconds, f.Modified = 0, t.UnixNano(); !f.ModTime().Equal(t) {
		f.ModifiedSeconds, f.Modified = t.Unix(), int64(t.Nanosecond())
	}
}

func (f File) ModifiedNear(t time.Time) bool { return t.Sub(f.ModTime()).Abs() < SettleTime }

// VouchesFor reports whether the file that was found must still have f's bytes.
func (f File) VouchesFor(found File) bool {
	return f.Searched && f.Stamp == found.Stamp && f.Size == found.Size && !f.Unsettled && !found.Unsettled
}

func (f File) SameContent(other File) bool { return f.ID == other.ID && f.Link == other.Link }

// The stages of a version. Within one revision it only moves forward through them.
const (
	stageCurrent = iota
	stageEarlier
	stageDropped
)

func (f File) stage() int {
	switch {
	case f.Dropped:
		return stageDropped
	case f.Earlier:
		return stageEarlier
	}
	return stageCurrent
}

func (f File) IsCurrent() bool { return f.stage() == stageCurrent }

// Current returns the current ones of a path's versions.
func Current(versions []File) []File {
	return slices.DeleteFunc(slices.Clone(versions), func(f File) bool { return !f.IsCurrent() })
}

// IsFollowed reports whether f is the file that a link led to, when the link's own path was imported.
func (f File) IsFollowed() bool { return f.IsRegular() && f.Through == len(f.Path) }

// Supersedes reports whether f takes the place of an older version of its path. A link and the file that it led to are both current.
func (f File) Supersedes(old File) bool {
	return !f.isBesideFinished(old) && (f.Link == "" || !old.IsFollowed()) && (old.Link == "" || !f.IsFollowed())
}

func (f File) isBesideFinished(old File) bool { return f.Unfinished && !old.Unfinished }

// readFirst orders the versions of a path: the current ones first, of those the finished ones, and then a file before its link.
func readFirst(a, b File) int {
	if !a.IsCurrent() || !b.IsCurrent() {
		return a.stage() - b.stage()
	}
	return cmp.Or(falseFirst(a.Unfinished, b.Unfinished), falseFirst(a.Link != "", b.Link != ""))
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func (f File) undated() bool { return f.Revision == 0 && f.Imported == 0 }

// newestFirst orders lines by revision. The clock decides only among those that have none.
func newestFirst(a, b File) int {
	return cmp.Or(cmp.Compare(b.Revision, a.Revision), cmp.Compare(b.Inherited, a.Inherited), cmp.Compare(b.Imported, a.Imported))
}

// MergeVersions returns the versions of one path with each content once, as its
// newest line has it, or the first of those that tie. Those that none supersedes are current, and
// come first. Version 1 kept no line for content that was replaced, so the drop
// of a path's last version also ends whichever one such a manifest has as current.
//
// Setting Deleted or Inventoried takes no new revision, so that an out-of-date folder
// cannot outrank a later edit by it. Both marks therefore survive a tie.
func MergeVersions(versions []File) (merged []File) {
	versions = slices.Clone(versions)
	slices.SortStableFunc(versions, func(a, b File) int {
		return cmp.Or(newestFirst(a, b), b.stage()-a.stage(), cmp.Compare(b.Deleted, a.Deleted))
	})
	ended := slices.ContainsFunc(versions, func(v File) bool { return v.Last })
	for _, v := range versions {
		repeats := func(newer File) bool { return newer.SameContent(v) && !newer.isBesideFinished(v) }
		if i := slices.IndexFunc(merged, repeats); i >= 0 {
			merged[i].Inventoried = merged[i].Inventoried || v.Inventoried
		} else {
			superseded := slices.ContainsFunc(merged, func(newer File) bool { return newer.IsCurrent() && newer.Supersedes(v) })
			v.Earlier = v.Earlier || v.IsCurrent() && (ended && v.undated() || superseded)
			merged = append(merged, v)
		}
	}
	slices.SortStableFunc(merged, readFirst)
	return merged
}
