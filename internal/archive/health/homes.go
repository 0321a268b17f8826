package health

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
)

// discountSharedHomes leaves each home one copy that counts, since providers can come to share one after they got their shards.
// The others go once they are replaced.
func (h Homes) discountSharedHomes(shards [][]plan.Copy) {
	best, shared := make(map[uint32]*plan.Copy, len(shards)), false
	eachPresent(shards, func(c *plan.Copy) {
		other := best[h.Of(c.Provider)]
		if other == nil || c.State < other.State {
			best[h.Of(c.Provider)] = c
		}
		shared = shared || other != nil
	})
	if !shared {
		return
	}
	matched := h.match(shards)
	eachPresent(shards, func(c *plan.Copy) {
		home := h.Of(c.Provider)
		if m, is := matched[home]; is && m.copy != c || !is && best[home] != c {
			*c = plan.Copy{Provider: c.Provider, State: plan.Absent, Leaving: true}
		}
	})
}

func eachPresent(shards [][]plan.Copy, visit func(*plan.Copy)) {
	for _, copies := range shards {
		for i := range copies {
			if copies[i].Present() {
				visit(&copies[i])
			}
		}
	}
}

type copyOfShard struct {
	copy  *plan.Copy
	shard int
}

// match gives homes one copy each, so that as many different shards count as can. A shard may have several holders, as
// after an undo, and taking each home's best copy could then count one shard twice and another not at all.
//
// It is Kuhn's algorithm for bipartite matching, run for the copies of each state in turn, best first.
func (h Homes) match(shards [][]plan.Copy) map[uint32]copyOfShard {
	matched, has := map[uint32]copyOfShard{}, make([]bool, len(shards))
	var place func(shard int, worst plan.State, tried map[uint32]bool) bool
	place = func(shard int, worst plan.State, tried map[uint32]bool) bool {
		for i, c := range shards[shard] {
			home := h.Of(c.Provider)
			if !c.Present() || c.State > worst || tried[home] {
				continue
			}
			tried[home] = true
			if m, taken := matched[home]; !taken || place(m.shard, m.copy.State, tried) {
				matched[home] = copyOfShard{&shards[shard][i], shard}
				return true
			}
		}
		return false
	}
	for worst := plan.Good; worst <= plan.Lost && slices.Contains(has, false); worst++ {
		for shard := range shards {
			has[shard] = has[shard] || place(shard, worst, map[uint32]bool{})
		}
	}
	return matched
}
