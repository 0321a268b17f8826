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

// follow shows a list verdict e of a mesh with the notices.
func follow(t *testing.T, l *withdrawn.List, e uint64, placed, stored bool) (probes int) {
	v := withdrawn.Verdict{Adopted: e, InForce: e - 1, Audited: e - 2, Records: notices(), Placed: func(context.Context, []mesh.ItemID) (map[mesh.ItemID]bool, error) {
		return map[mesh.ItemID]bool{shard: placed}, nil
	}}
	if err := l.Follow(t.Context(), v, func(mesh.ItemID) bool { probes++; return stored }); err != nil {
		t.Fatal(err)
	}
	return probes
}

func TestAShardThatComesAfterItsNoticeIsRefusedToo(t *testing.T) {
	var l withdrawn.List
	for e := uint64(3); e < 9; e++ {
		if e == 5 {
			if l.Arrived(shard); l.Refuses(shard, false) {
				t.Fatal("its sender cannot read it back")
			}
		}
		if follow(t, &l, e, e == 5, e >= 5); e >= 5 && l.Refuses(shard, false) != (e >= 7) {
			t.Fatalf("verdict %d: it is refused: %t", e, l.Refuses(shard, false))
		}
	}
}

// Each seed has a disk that comes and goes, and restarts.
func TestAWithdrawnShardIsRefusedWheneverItsDiskIsThere(t *testing.T) {
	for seed := range uint64(100) {
		random, l := rand.New(rand.NewPCG(seed, 1)), new(withdrawn.List)
		for e := uint64(3); e < 20; e++ {
			follow(t, l, e, false, random.IntN(2) == 0)
			if saved := l.State(); random.IntN(3) == 0 {
				l = new(withdrawn.List)
				l.Resume(saved)
			}
			if e >= 5 && (!l.Refuses(shard, false) || !l.Refuses(shard, true)) {
				t.Fatalf("seed %d: it is served after verdict %d", seed, e)
			}
		}
	}
}

func TestAShardThatTheStoreLacksIsLookedForOnlyOnceAReaderWantsIt(t *testing.T) {
	var l withdrawn.List
	if first, later := follow(t, &l, 3, true, false), follow(t, &l, 4, true, false); first != 1 || later != 0 {
		t.Errorf("the store was asked %d times, and then %d", first, later)
	}
	l.Refuses(shard, false)
	if follow(t, &l, 4, true, true); l.Refuses(shard, false) {
		t.Error("it is refused, though its disk is back and it is placed here")
	}
}

func TestAnotherMeshEndsARefusalOnlyByPlacingTheCopy(t *testing.T) {
	var old withdrawn.List
	follow(t, &old, 90, false, true)
	for _, placed := range []bool{false, true} {
		var l withdrawn.List
		if l.Resume(old.State().ForAnotherMesh()); !l.Refuses(item, true) || !l.Refuses(shard, false) || !l.RefusesJob(item) {
			t.Error("before the first verdict something is served")
		}
		v := withdrawn.Verdict{Adopted: 2, InForce: 2, Audited: 2, Records: catalog.RecordList{}, Placed: func(context.Context, []mesh.ItemID) (map[mesh.ItemID]bool, error) {
			return map[mesh.ItemID]bool{item: placed}, nil
		}}
		if err := l.Follow(t.Context(), v, func(mesh.ItemID) bool { return true }); err != nil || l.Refuses(item, false) == placed || !l.Refuses(shard, false) {
			t.Errorf("the new mesh places the item: %v; it is refused: %v; %v", placed, l.Refuses(item, false), err)
		}
	}
}

func TestTheStateOfAnEarlierReleaseGetsBackTheShardsThatItForgot(t *testing.T) {
	var l withdrawn.List
	l.Resume(withdrawn.State{Notices: 1, Adopted: 9, InForce: 9, Audited: 9, Items: map[mesh.ItemID]uint64{item: 3}})
	follow(t, &l, 9, false, true)
	if follow(t, &l, 10, false, true); !l.Refuses(shard, false) {
		t.Error("the shard is served")
	}
}
