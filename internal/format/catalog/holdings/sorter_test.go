package holdings

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
)

func TestSorterGroupsLikeAMapAcrossSeveralFiles(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	entry := func() Entry { return Entry{r.Uint64(), trie.Loc(r.Uint64()), r.Uint64()} }
	t.Run("entries", func(t *testing.T) { checkGrouping(t, r, NewSorter, entry) })
	t.Run("edits", func(t *testing.T) {
		checkGrouping(t, r, NewEditSorter, func() Edit {
			return Edit{entry(), &trie.Key{0: byte(r.Uint32()), 31: byte(r.Uint32())}, r.IntN(2) == 0}
		})
	})
}

func checkGrouping[T any](t *testing.T, r *rand.Rand, open func(string, uint64) (*Sorter[T], error), draw func() T) {
	s, err := open(t.TempDir(), 6*partEntries)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	want, got := map[uint32][]T{}, map[uint32][]T{}
	for range 50_000 {
		provider, value := r.Uint32N(100), draw()
		want[provider] = append(want[provider], value)
		s.Add(provider, value)
	}
	err = s.ByProvider(func(provider uint32, values []T) error {
		got[provider] = values
		return nil
	})
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the groups differ (%v)", err)
	}
}
