package place

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestABacklogIsAStableSortByRank(t *testing.T) {
	t.Parallel()
	rankOf := func(id mesh.ItemID) health.Rank {
		return health.Rank{int(id[0] % 2), int(id[1] / 250), -int(id[2] % 3)}
	}
	todo, random := newBacklog(t.TempDir()), rand.NewChaCha8([32]byte{})
	defer todo.close()
	want := make([]mesh.ItemID, 50_000)
	for i := range want {
		must(random.Read(want[i][:]))
		check(t, todo.add(want[i], rankOf(want[i])))
	}
	slices.SortStableFunc(want, func(a, b mesh.ItemID) int { return rankOf(a).Compare(rankOf(b)) })
	var got []mesh.ItemID
	check(t, todo.each(func(id mesh.ItemID) error { got = append(got, id); return nil }))
	if !slices.Equal(got, want) || todo.size == 0 {
		t.Errorf("got %d of %d items, or another order; %d bytes were on disk", len(got), len(want), todo.size)
	}
}
