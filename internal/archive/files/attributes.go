package files

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/xattr"
)

// maxAttributes bounds the extended attributes that are kept for one file, in bytes, so
// that they fit in a line of the manifest.
const maxAttributes = 256 << 10

// attributes are a file's extended attributes by name, apart from its access control lists.
// The manifest has them as a URL query, with the values in base64url.
type attributes map[string][]byte

func (as attributes) encode() string {
	query := url.Values{}
	for name, value := range as {
		query.Set(name, base64.RawURLEncoding.EncodeToString(value))
	}
	return query.Encode()
}

func attributesOf(f names.File) (attributes, error) {
	query, err := url.ParseQuery(f.Attributes)
	as := make(attributes, len(query))
	for name := range query {
		if err == nil {
			as[name], err = base64.RawURLEncoding.DecodeString(query.Get(name))
		}
	}
	return as, err
}

// belongsToSystem reports whether an attribute grants rights or is managed by the kernel, as
// Linux's capabilities are. Like owners and set-ID bits, these are not restored.
func belongsToSystem(name string) bool {
	space, _, _ := strings.Cut(name, ".")
	return space == "security" || space == "trusted" || space == "system"
}

// selinuxLabel is on every file of some systems, and the target's policy gives it anew.
const selinuxLabel = "security.selinux"

// readAttributes gives f its extended attributes, and the names of those that cannot be kept.
// It reports whether the file system could list them, which some FUSE mounts never can.
func readAttributes(f *names.File) (listed bool) {
	list, err := readSized(func(into []byte) (int, error) { return xattr.List(f.Path, into) })
	if errors.Is(err, errors.ErrUnsupported) || err == nil && len(list) == 0 {
		return true
	} else if err != nil {
		f.AttributesLeft = "any that it may have, since listing them fails: " + err.Error()
		return false
	}
	kept, room := attributes{}, maxAttributes
	var left []string
	for _, name := range slices.Sorted(strings.SplitSeq(strings.TrimSuffix(string(list), "\x00"), "\x00")) {
		if name == AccessACL || name == DefaultACL || name == selinuxLabel {
			continue
		}
		value, err := readSized(func(into []byte) (int, error) { return xattr.Get(f.Path, name, into) })
		if size := len(url.QueryEscape(name)) + len(value); err != nil || belongsToSystem(name) || size > room {
			left = append(left, url.QueryEscape(name))
		} else {
			kept[name], room = value, room-size
		}
	}
	f.Attributes, f.AttributesLeft = kept.encode(), strings.Join(left, " ")
	return true
}

// readSized makes a system call that tells the size of its result when given no buffer.
func readSized(call func(into []byte) (int, error)) ([]byte, error) {
	size, err := call(nil)
	if err != nil || size == 0 {
		return nil, err
	}
	value := make([]byte, size)
	size, err = call(value)
	return value[:max(size, 0)], err
}

// lackedAttributes returns those of f's attributes that an open file does not have.
func lackedAttributes(file *os.File, f names.File) (attributes, error) {
	as, err := attributesOf(f)
	maps.DeleteFunc(as, func(name string, want []byte) bool {
		value, err := readSized(func(into []byte) (int, error) { return xattr.GetOpen(file, name, into) })
		return err == nil && slices.Equal(value, want)
	})
	return as, err
}

// writeAttributes gives an open file f's attributes, and leaves any others that it has.
// It may change the file's permissions.
func writeAttributes(file *os.File, f names.File) error {
	lacked, failures := lackedAttributes(file, f)
	if info, err := file.Stat(); err == nil && len(lacked) > 0 {
		_ = file.Chmod(info.Mode() | 0o600) // only who may write a file may set its attributes
	}
	for _, name := range slices.Sorted(maps.Keys(lacked)) {
		if err := xattr.Set(file, name, lacked[name]); err != nil {
			failures = errors.Join(failures, fmt.Errorf("its extended attribute %q: %w", name, err))
		}
	}
	return failures
}
