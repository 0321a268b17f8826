package files

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	slashed "path"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/xattr"
)

// permOf is the mode that is restored: the permissions and the sticky bit.
func permOf(f names.File) fs.FileMode {
	perm := fs.FileMode(f.Mode).Perm()
	if f.Mode&syscall.S_ISVTX != 0 {
		perm |= fs.ModeSticky
	}
	return perm
}

// permWithoutACL is perm for as long as f lacks its access control list. With one, the
// group's bits are a limit on the users that it names, and no grant to the group.
func permWithoutACL(f names.File) fs.FileMode {
	if f.ACL != "" {
		return permOf(f) &^ 0o070
	}
	return permOf(f)
}

// setID are the bits of a mode that a restore never sets.
const setID = fs.ModeSetuid | fs.ModeSetgid

// keptSetID returns the set-ID bits of an existing file or folder that stay when it gets f's permissions.
// A program loses them if more users could then run it.
func keptSetID(info fs.FileInfo, f names.File) fs.FileMode {
	if !info.IsDir() && admitsMore(permOf(f), info.Mode()) {
		return 0
	}
	return info.Mode() & setID
}

// admitsMore reports whether a mode gives the group or others a right that the old one does not.
func admitsMore(mode, old fs.FileMode) bool { return mode&^old&0o077 != 0 }

var errMorePrivate = errors.New("it is there, but the imported permissions could open it to more users; --overwrite restores them")

// isMorePrivate reports whether f's permissions may open the file or folder at path to further users.
func isMorePrivate(path string, info fs.FileInfo, f names.File) bool {
	if !osfile.HasModes {
		return false
	}
	if list, _ := ReadACL(path, DefaultACL); info.IsDir() && recordsACLs(f) && !sameForOthers(list, f.DefaultACL) {
		return true // its new files would get other rights
	}
	if list, _ := ReadACL(path, AccessACL); list != "" && recordsACLs(f) {
		return !sameForOthers(list, f.ACL) // any of its entries may shut somebody out
	}
	// The users that a list names get up to the group's bits. Without it, they are sure only of what the group and the others both have.
	named, sure := permOf(f)>>3&0o7, info.Mode()>>3&info.Mode()
	return admitsMore(permOf(f), info.Mode()) || f.ACL != "" && named&^sure != 0
}

// sameForOthers compares two access control lists, but for their version and the owner's entry, which come first.
func sameForOthers(a, b string) bool {
	skipped := hex.EncodedLen(4 + 8)
	return a[min(skipped, len(a)):] == b[min(skipped, len(b)):]
}

// openEarly gives a whole part, or a folder that has yet to be filled, f's permissions with the rights that its owner needs to go on.
// What an interrupted restore leaves is then not more private than f. If the disk refuses, setAttributes reports it.
func openEarly(file *os.File, f names.File) {
	if f.Mode == 0 {
		return
	}
	if f.Mode |= 0o600; f.IsFolder() {
		f.Mode |= 0o100
	}
	_ = setPermissions(file, f)
}

// makeFolder makes or enters a folder, which gets its attributes when the restore finishes.
func (r *Restorer) makeFolder(w wanted) error {
	if shutsOutUser(w.File) {
		if above, err := r.tree.enter(slashed.Dir(w.name), 0o777); err == nil {
			unlock(above.Root, slashed.Base(w.name), w.File)
		}
	}
	dir, err := r.tree.enter(w.name, 0o700)
	if err != nil {
		return err
	}
	folder, err := dir.Open(".")
	if err != nil {
		return err
	}
	defer folder.Close()
	info, err := folder.Stat()
	if err != nil {
		return err
	}
	if dir.made {
		_ = folder.Chmod(0o700) // it may have inherited a set-ID bit
	} else if _, err := folder.Readdirnames(1); !errors.Is(err, io.EOF) && !r.Overwrite && isMorePrivate(dir.Name(), info, w.File) {
		return errMorePrivate
	}
	r.folders = append(r.folders, w)
	openEarly(folder, w.File)
	return nil
}

// standsFor reports whether an existing target may be taken for the folder f: it is ours
// to change, and has f's permissions, or those that an interrupted restore left it.
func standsFor(target string, info fs.FileInfo, f names.File) bool {
	owner, _ := osfile.Owner(info)
	if user := os.Geteuid(); user != 0 && user != owner {
		return false
	}
	for attribute, own := range map[string]string{AccessACL: f.ACL, DefaultACL: f.DefaultACL} {
		if list, err := ReadACL(target, attribute); err != nil || list != "" && !sameForOthers(list, own) {
			return false
		}
	}
	perm := info.Mode().Perm() | 0o700
	return perm == permOf(f).Perm()|0o700 || perm == permWithoutACL(f).Perm()|0o700
}

// hasAttributes reports whether setAttributes would change nothing about a file in dir.
func hasAttributes(dir *os.Root, info fs.FileInfo, f names.File) bool {
	if !info.ModTime().Equal(f.ModTime()) || osfile.HasModes && f.Mode != 0 && info.Mode()&^setID != permOf(f) {
		return false
	}
	file, err := dir.Open(info.Name())
	if err != nil {
		return false
	}
	defer file.Close()
	if lacked, err := lackedAttributes(file, f); err != nil || len(lacked) > 0 {
		return false
	}
	acl := make([]byte, maxAttribute)
	n, _ := xattr.GetOpen(file, AccessACL, acl) // it fails if there is none
	return !recordsACLs(f) || hex.EncodeToString(acl[:max(n, 0)]) == f.ACL
}

// recordsACLs tells a file that had no list from one that an earlier release imported.
func recordsACLs(f names.File) bool { return f.Revision > 0 || f.ACL != "" || f.DefaultACL != "" }

// An incompleteError means that a file, link or folder is restored, but the target refused
// some of its times, permissions or attributes.
type incompleteError struct{ error }

// incomplete marks an error as an incompleteError, unless it is nil.
func incomplete(err error) error {
	if err == nil {
		return nil
	}
	return incompleteError{err}
}

// setAttributes sets all that it can. Any error is an incompleteError.
func setAttributes(dir *os.Root, name string, f names.File) error {
	errTime := setTime(dir, name, f)
	if f.Mode == 0 {
		return incomplete(errTime)
	}
	file, err := dir.Open(name)
	if err == nil {
		defer file.Close()
		err = errors.Join(writeAttributes(file, f), setPermissions(file, f))
	}
	return incomplete(errors.Join(errTime, err))
}

func setPermissions(file *os.File, f names.File) (errACL error) {
	if !osfile.HasModes {
		return nil // it keeps those of the target
	}
	old, err := file.Stat()
	if err != nil {
		return err
	}
	if recordsACLs(f) { // one that it has inherited goes, before the mode could widen it
		if errACL = setACL(file, AccessACL, f.ACL); f.IsFolder() {
			errACL = cmp.Or(errACL, setACL(file, DefaultACL, f.DefaultACL))
		}
	}
	perm := permOf(f)
	if errACL != nil {
		perm, errACL = permWithoutACL(f), fmt.Errorf("its access control list: %w", errACL)
	}
	// Some disks refuse to set even the mode that a file has, and others ignore the call.
	errMode := file.Chmod(perm | keptSetID(old, f))
	if info, err := file.Stat(); err == nil && info.Mode()&(fs.ModePerm|fs.ModeSticky) == perm {
		return errACL
	}
	return errors.Join(errACL, fmt.Errorf("its permissions, %v: %w", perm, cmp.Or(errMode, errors.New("the disk keeps others"))))
}

// setACL is the inverse of readACL.
func setACL(file *os.File, attribute, list string) error {
	value, err := hex.DecodeString(list)
	if err != nil {
		return err
	}
	if len(value) > 0 {
		return xattr.Set(file, attribute, value)
	}
	if n, _ := xattr.GetOpen(file, attribute, nil); n > 0 {
		return xattr.Remove(file, attribute)
	}
	return nil
}
