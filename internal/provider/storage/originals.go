package storage

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// MaxSpares is how many duplicates of a file hashing notes. One that the store has served from is noted in any case.
const MaxSpares = 16

// Names lists the originals of an item. Its text has a zero byte between two names.
type Names []string

// ParseNames is the inverse of Names.String.
func ParseNames(text string) Names {
	return strings.FieldsFunc(text, func(r rune) bool { return r == 0 })
}

func (n Names) String() string { return strings.Join(n, "\x00") }

// With returns the list with a name added, if it lacks that.
func (n Names) With(name string) Names {
	if slices.Contains(n, name) {
		return n
	}
	return append(n, name)
}

// Verify reads an original whole. It returns content.ErrMismatch only if it has read all, and that is not the item.
func Verify(ctx context.Context, store Store, id mesh.ItemID, o Original) error {
	in, err := store.Read(ctx, o)
	if err != nil {
		return err
	}
	found, err := content.Hash(Interruptible(ctx, in), o.Size, nil)
	if err = errors.Join(err, in.Close()); err == nil && found != id {
		return content.ErrMismatch
	}
	return err
}
