package withdrawn_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/withdrawn"
)

var item, shard, other = mesh.ItemID{1}, mesh.ItemID{2}, mesh.ItemID{3}

func notices() (list catalog.RecordList) {
	var d catalog.Draft
	withdrawal.Put(&d, 0, withdrawal.Notice{Reason: "why", Items: []mesh.ItemID{item}, Shards: []mesh.ItemID{shard}})
	for key, value := range d.Records {
		list.Add(key, value)
	}
	return list
}

// Each seed has a takedown at verdict 5, a stripe that is retired and put back by undos, and proofs that fail. Verdict e adopts version e, and was audited under e-2.
func TestNoChallengeIsRefusedAndNothingWithdrawnIsServedLongerThanItMust(t *testing.T) {
	const takedown = 5
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var l withdrawn.List
		shardPlaced := []bool{true, true, true}
		for e := uint64(3); e < 20; e++ {
			shardPlaced = append(shardPlaced, e < takedown || shardPlaced[e-1] != (random.IntN(4) == 0))
			fails := random.IntN(3) == 0
			v := withdrawn.Verdict{Adopted: e, InForce: e - 1, Audited: e - 2, Records: catalog.RecordList{}, Placed: func(context.Context, []mesh.ItemID) (map[mesh.ItemID]bool, error) {
				if fails {
					fails = false
					return nil, errors.New("no auditor answers")
				}
				return map[mesh.ItemID]bool{shard: shardPlaced[e]}, nil
			}}
			if e >= takedown {
				v.Records = notices()
			}
			for try := 0; try < 2 && l.Follow(t.Context(), v, func(mesh.ItemID) bool { return true }) != nil; try++ {
				if !l.Has(item) {
					t.Fatalf("seed %d: a failed proof about a shard has delayed the item", seed)
				}
			}
			inNoVersion := !shardPlaced[e] && !shardPlaced[e-1]
			for what, is := range map[string][2]bool{
				"a download of the item":  {l.Refuses(item, false), e >= takedown},
				"a challenge of the item": {l.Refuses(item, true), e-2 >= takedown},
				"a download of the shard": {l.Refuses(shard, false), inNoVersion},
				"a challenge of it":       {l.Refuses(shard, true), inNoVersion && !shardPlaced[e-2]},
				"any other read":          {l.Refuses(other, false), false},
			} {
				if is[0] != is[1] {
					t.Fatalf("seed %d, verdict %d, with the shard placed in %v: %s is refused: %t", seed, e, shardPlaced, what, is[0])
				}
			}
		}
	}
}

func TestAShardThatComesAfterItsNoticeIsRefusedToo(t *testing.T) {
	var l withdrawn.List
	for e := uint64(3); e < 9; e++ {
		v := withdrawn.Verdict{Adopted: e, InForce: e - 1, Audited: e - 2, Records: notices(), Placed: func(context.Context, []mesh.ItemID) (map[mesh.ItemID]bool, error) {
			return map[mesh.ItemID]bool{shard: e == 5}, nil
		}}
		if err := l.Follow(t.Context(), v, func(mesh.ItemID) bool { return e >= 5 }); err != nil || l.Refuses(shard, false) != (e >= 7) {
			t.Fatalf("verdict %d: it is refused: %t; %v", e, l.Refuses(shard, false), err)
		}
	}
}
