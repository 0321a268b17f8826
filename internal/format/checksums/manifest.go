package checksums

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"
)

// A Manifest has the checksums of the files in one folder, by their paths inside it. It is safe for concurrent use.
type Manifest struct {
	entries map[string]*entry
	// composed has the paths that are not in Unicode's form NFC, by that form. Systems differ in how they spell accents.
	composed map[string]string
	// needsChecksum reports whether a file may not be left out.
	needsChecksum func(path string) bool
	// oxum is nil unless a bag states the size of its payload, in the file oxumFrom.
	oxum     *oxum
	oxumFrom string

	mu sync.Mutex
}

type entry struct {
	sums []checksum
	// foundAs is the file that has claimed the entry, and size its size.
	foundAs string
	size    uint64
}

func newManifest() *Manifest {
	return &Manifest{entries: map[string]*entry{}, composed: map[string]string{}, needsChecksum: func(string) bool { return true }}
}

// Len returns the number of files that have a checksum.
func (m *Manifest) Len() int { return len(m.entries) }

// add takes a line. It refuses a path outside the folder, and a second checksum that contradicts the first.
func (m *Manifest) add(name string, sum checksum) error {
	clean := path.Clean(name)
	if path.IsAbs(clean) || clean == "." || clean == ".." || strings.HasPrefix(clean, "../") {
		return fmt.Errorf("%q is not the path of a file inside the folder", name)
	}
	e := m.entries[clean]
	if e == nil {
		e = new(entry)
		if m.entries[clean] = e; !norm.NFC.IsNormalString(clean) {
			m.composed[norm.NFC.String(clean)] = clean
		}
	}
	if slices.ContainsFunc(e.sums, func(old checksum) bool { return old.algorithm == sum.algorithm && !bytes.Equal(old.sum, sum.sum) }) {
		return fmt.Errorf("%q has two different checksums", name)
	}
	e.sums = append(e.sums, sum)
	return nil
}

// ErrUnlisted means that a file should have a checksum, and has none.
var ErrUnlisted = errors.New("the manifest has no checksum for it")

// AllowUnlisted lets files have no checksum.
func (m *Manifest) AllowUnlisted() { m.needsChecksum = func(string) bool { return false } }

// NeedsChecksum reports whether the manifest should list a path.
func (m *Manifest) NeedsChecksum(name string) bool { return m.needsChecksum(name) }

// spellings returns the entries of a path as it is spelled, and with its accents spelled otherwise. Any may be nil.
func (m *Manifest) spellings(name string) []*entry {
	composed := norm.NFC.String(name)
	return []*entry{m.entries[name], m.entries[composed], m.entries[m.composed[composed]]}
}

func (m *Manifest) find(name string) *entry { return cmp.Or(m.spellings(name)...) }

// Check returns the check for the file of so many bytes at a path, or ErrUnlisted. It may be called again for the same file.
func (m *Manifest) Check(name string, size uint64) (*Check, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.find(name)
	switch {
	case e == nil && m.needsChecksum(name):
		return nil, ErrUnlisted
	case e == nil:
		return newCheck(new(entry)), nil
	case e.foundAs != "" && e.foundAs != name:
		return nil, fmt.Errorf("the manifest has one checksum for it and for %q, whose name looks the same", e.foundAs)
	}
	e.foundAs, e.size = name, size
	return newCheck(e), nil
}

// Missing returns, in order, the listed paths for which Check has not been called. A file may be listed
// in two spellings of its accents, if both have the same checksums.
func (m *Manifest) Missing() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.entries)), func(name string) bool {
		return slices.ContainsFunc(m.spellings(name), func(e *entry) bool { return e != nil && e.foundAs != "" && e.covers(m.entries[name]) })
	})
}

// covers reports whether an entry has each checksum of another.
func (e *entry) covers(other *entry) bool {
	return !slices.ContainsFunc(other.sums, func(wanted checksum) bool {
		return !slices.ContainsFunc(e.sums, func(sum checksum) bool { return sum.algorithm == wanted.algorithm && bytes.Equal(sum.sum, wanted.sum) })
	})
}
