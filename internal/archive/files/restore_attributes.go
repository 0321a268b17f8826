package files

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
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

// standsFor reports whether an existing target may be taken for the folder f: it is ours
// to change, and has f's permissions, or those that an interrupted restore left it.
func standsFor(target string, info fs.FileInfo, f names.File) bool {
	owner, _ := osfile.Owner(info)
	if user := os.Geteuid(); user != 0 && user != owner {
		return false
	}
	for attribute, own := range map[string]string{AccessACL: f.ACL, DefaultACL: f.DefaultACL} {
		if list, err := ReadACL(target, attribute); err != nil || list != "" && list != own {
			return false
		}
	}
	perm := info.Mode().Perm() | 0o700
	return perm == permOf(f).Perm()|0o700 || perm == permWithoutACL(f).Perm()|0o700
}

// hasAttributes reports whether setAttributes would change nothing about a file in dir.
func hasAttributes(dir *os.Root, info fs.FileInfo, f names.File) bool {
	if !info.ModTime().Equal(f.ModTime()) || osfile.HasModes && f.Mode != 0 && info.Mode() != permOf(f) {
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
	errMode := file.Chmod(perm)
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
