package nametree

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Binding records which bytes a withdrawn path had; see PublicFile.Content. It is kept in the published tree, under a hash of
// the path, so only someone who knows the path can find it.
type Binding struct {
	pathHash [16]byte
	id       mesh.ItemID
}

const (
	// bindingPrefix begins the key of each binding. No path has a zero byte, so all paths come after them.
	bindingPrefix = "\x00"
	firstPath     = "\x01"
	bindingDomain = "auditmesh/withdrawn-path/1\n"
)

// Bind returns the binding of a path to an item.
func Bind(path string, id mesh.ItemID) Binding {
	hash := content.ID([]byte(bindingDomain + path))
	return Binding{[16]byte(hash[:]), id}
}

// IsBinding reports whether a key of the published tree is a binding's, and no path.
func IsBinding(key string) bool { return key < firstPath }

func (b Binding) key() string { return bindingPrefix + string(b.pathHash[:]) }

// AddBindings returns the root of the tree that also has some bindings. It sorts them.
func (t Tree) AddBindings(log Appender, bindings []Binding) (Ref, error) {
	slices.SortFunc(bindings, func(a, b Binding) int { return bytes.Compare(a.pathHash[:], b.pathHash[:]) })
	return t.Edit(log, func(put func(string, []byte) error) error {
		for _, b := range bindings {
			if err := put(b.key(), b.id[:]); err != nil {
				return err
			}
		}
		return nil
	})
}

// Bound returns the item that a path had, if it was ever withdrawn.
func (t Tree) Bound(path string) (id mesh.ItemID, found bool, err error) {
	value, err := t.Get(Bind(path, id).key())
	if err != nil || value == nil {
		return id, false, err
	}
	if len(value) != len(id) {
		return id, false, fmt.Errorf("%w: the binding of %q has %d bytes", ErrDamaged, path, len(value))
	}
	return mesh.ItemID(value), true, nil
}

// File returns the published file at a path, if there is one.
func (t Tree) File(path string) (f PublicFile, found bool, err error) {
	if path < firstPath {
		return f, false, nil
	}
	value, err := t.Get(path)
	if err != nil || value == nil {
		return f, false, err
	}
	f, err = DecodePublicFile(value)
	return f, err == nil, err
}
