package holdings

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
)

func TestSorterGroupsLikeAMapAcrossSeveralFiles(t *testing.T) {
	s, err := NewSorter(t.TempDir(), 6*partEntries)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	r, want, got := rand.New(rand.NewPCG(1, 1)), map[uint32][]Entry{}, map[uint32][]Entry{}
	for range 50_000 {
		provider, e := r.Uint32N(100), Entry{r.Uint64(), trie.Loc(r.Uint64()), r.Uint64()}
		want[provider] = append(want[provider], e)
		s.Add(provider, e)
	}
	if err := s.ByProvider(func(provider uint32, entries []Entry) { got[provider] = entries }); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the groups differ (%v)", err)
	}
}
