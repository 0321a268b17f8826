package catalog

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A page past the end of a file faults just as one on a bad sector does.
func TestABadSectorUnderAChangeThatIsBeingImportedIsNoCrashAndNoRefusal(t *testing.T) {
	s, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	it := Item{ID: mesh.ItemID{1}, Size: 1}
	prev, commitErr := s.Commit(meshtest.Key("archive"), Draft{Charter: meshtest.New(4).Genesis.Charter, Items: Sorted(it)})
	st, err := s.stage()
	if err := errors.Join(commitErr, err); err != nil {
		t.Fatal(err)
	}
	defer st.discard()
	drop := trie.AppendRecord(nil, (*trie.Key)(&it.ID), nil)
	h := &Header{Seq: 2, ItemBytes: uint64(len(drop))}
	if _, err := st.change.Write(slices.Concat(h.encode(), drop)); err != nil {
		t.Fatal(err)
	}
	prev.trees = pack.NewMapped(func(int) string { // the build has read part of the change by now
		if err := st.change.Truncate(0); err != nil {
			t.Error(err)
		}
		return s.path(treesDir, 1)
	})
	if err := st.build(prev, h); !errors.Is(err, durable.ErrUnreadable) || errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}
