package plan

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrTooFewHomes means that no further home can take a shard of a stripe.
var ErrTooFewHomes = errors.New("too few homes")

// A ShardRequest asks for the holders of new shards of one stripe.
type ShardRequest struct {
	Code stripe.Code
	// Size is that of each shard, and Count how many holders are wanted.
	Size  uint64
	Count int
	// Holders have shards of the stripe that count, or have been chosen for some. The new ones are spread beside those.
	Holders []mesh.ProviderID
	// Absent have further shards, which count again if they return. Their homes get no second one.
	Absent []mesh.ProviderID
	// Barred must get none, though others of their homes may.
	Barred []mesh.ProviderID
	// NoNewcomer prefers providers that have passed longest, and NoLeaving takes none that is leaving.
	NoNewcomer, NoLeaving bool
}

// ChooseShards picks the holders of a stripe's new shards, and takes the shards' size off their room.
// If there are too few it returns those that it has picked, with ErrTooFewHomes.
//
// No home ever gets two shards of a stripe. Among the other providers with room it prefers, in this order:
//
//  1. those that are not avoided, and then those whose payee and network have the fewest shards, and whose relays do not carry a full share;
//  2. those that are not draining;
//  3. those that have passed longest, once newcomers have a full share;
//  4. those that sleep at no hour at which a full share does.
//
// A share is a quarter of the shards that the code can spare. Among equals it picks as Choose does.
func (c *Chooser) ChooseShards(r ShardRequest) (chosen []mesh.ProviderID, err error) {
	t := &tally{
		Chooser: c, request: &r, share: max((r.Code.N-r.Code.K)/4, 1),
		homes: map[uint32]bool{}, payees: map[int32]int{}, networks: map[int32]int{}, relays: map[relaySet]int{},
	}
	for _, p := range r.Holders {
		t.add(p)
	}
	counting := len(t.homes)
	for _, p := range r.Absent {
		if int(p) < len(c.seats) {
			t.homes[c.seats[p].Home] = true
		}
	}
	// Flaws only grow as holders are added, so the least that one search found bounds the next.
	var least flaw
	for len(chosen) < r.Count {
		var id mesh.ProviderID
		if id, least = c.pick(r.Size, least, unfit-1, t.flawOf); least == unfit {
			return chosen, fmt.Errorf("%w: a stripe of %s needs %d, and only %d can take or have a shard; providers with one owner, line or store are one home",
				ErrTooFewHomes, r.Code, r.Code.N, counting+len(chosen))
		}
		chosen = append(chosen, id)
		t.add(id)
	}
	return chosen, nil
}

// chooseShard is Choose for a shard that moves. It may stay in its home.
func (c *Chooser) chooseShard(r Request) (mesh.ProviderID, bool) {
	shard := *r.Shard
	shard.Size, shard.Count, shard.Barred, shard.NoNewcomer, shard.NoLeaving = r.Size, 1, r.Barred, !r.AllowNewcomer, r.NoLeaving
	chosen, err := c.ChooseShards(shard)
	if err != nil {
		return 0, false
	}
	return chosen[0], true
}

// Homes counts the homes in which some provider can take a shard of a size.
func (c *Chooser) Homes(size uint64) int {
	homes := map[uint32]bool{}
	for _, id := range c.deck {
		if s := &c.seats[id]; s.Open && s.Room >= size {
			homes[s.Home] = true
		}
	}
	return len(homes)
}

// A relaySet has the numbers of a provider's relays, plus one, in order.
type relaySet [relayed.MaxRelays]int32

func (s *seat) relaySet() (set relaySet) {
	for i, relay := range s.relays[:s.relayCount] {
		set[i] = relay + 1
	}
	slices.Sort(set[:])
	return set
}

// A tally counts what the holders of one stripe have in common.
type tally struct {
	*Chooser
	request *ShardRequest
	share   int

	homes            map[uint32]bool
	payees, networks map[int32]int
	relays           map[relaySet]int
	newcomers        int
	asleep           [24]int
	sleepy           Hours // the hours at which a full share sleeps
}

func (t *tally) add(id mesh.ProviderID) {
	if int(id) >= len(t.seats) { // it has joined since; whoever signs checks the homes again
		return
	}
	s := &t.seats[id]
	t.homes[s.Home] = true
	t.payees[s.payee]++
	t.networks[s.network]++
	if s.relayCount > 0 {
		t.relays[s.relaySet()]++
	}
	t.newcomers += count(s.tier > 0)
	for hours := uint32(s.Sleeps); hours != 0; hours &= hours - 1 {
		hour := bits.TrailingZeros32(hours) % len(t.asleep)
		if t.asleep[hour]++; t.asleep[hour] >= t.share {
			t.sleepy |= 1 << hour
		}
	}
}

func (t *tally) flawOf(id mesh.ProviderID) flaw {
	s, r := &t.seats[id], t.request
	if !s.Open || s.Room < r.Size || t.homes[s.Home] || r.NoLeaving && s.Leaving || slices.Contains(r.Barred, id) {
		return unfit
	}
	shared := t.payees[s.payee] + t.networks[s.network]
	if s.relayCount > 0 {
		shared += t.relays[s.relaySet()] / t.share
	}
	f := flawShared*flaw(shared) + flawDraining*flaw(count(s.Draining)) + flawOverlaps*flaw(count(s.Sleeps&t.sleepy != 0))
	if s.avoided {
		f += flawAvoided
	}
	if r.NoNewcomer || t.newcomers >= t.share {
		f += flawTier * flaw(s.tier)
	}
	return f
}
