package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Unlimited is the room of a provider that states no capacity.
const Unlimited = math.MaxUint64

// glance is how many providers a Chooser looks at for an ideal one, before it compares them all.
const glance = 64

// A Provider is what a Chooser knows about one.
type Provider struct {
	// No two copies of an item should share either of these.
	Payee, Network string
	// Owner, unless it is 0, is the number of its personal invitation. No two copies ever share one.
	Owner uint32
	// Home is as health.Homes has it, or 0 for one of its own. No two shards of a stripe ever share one.
	Home uint32
	// Relays are the only ways to it, if it has no direct one. There are at most relayed.MaxRelays.
	Relays []string
	// Passed is for how many epochs it has passed.
	Passed uint32
	// Open means that it may be given copies, and Room is how many more bytes it offers.
	Open bool
	Room uint64
	// Held is how many bytes it has.
	Held uint64
	// Sleeps has the hours of the day at which it is usually away.
	Sleeps Hours
	// Draining marks one that another command is emptying, or has just emptied. Others are preferred.
	Draining bool
	// Leaving marks one that is to give up all its copies.
	Leaving bool
	// NoMending marks one that no misplaced copy may move to.
	NoMending bool
	// RunsJobs marks one that offers to.
	RunsJobs bool
}

// A Request asks for the provider of one new copy.
type Request struct {
	Size uint64
	// Staying are the holders of the copies that the item keeps. The new one goes apart from those.
	Staying []mesh.ProviderID
	// Absent are the holders of further copies, which count again if they return or their move is cancelled. Their owners get no second one.
	Absent []mesh.ProviderID
	// Barred must not get the copy. It includes every holder.
	Barred []mesh.ProviderID
	// Begun have fetched part of the item already. One that can take the copy is chosen before all others.
	Begun []mesh.ProviderID
	// AllowNewcomer lets the copy go to a provider on probation, if no staying one is at such a provider.
	AllowNewcomer bool
	// Mending asks for no provider at all, unless one meets every preference and allows mending.
	Mending bool
	// NoLeaving asks for no provider at all, rather than one that is leaving.
	NoLeaving bool
	// ForJobs prefers providers that run jobs, for a whole copy that is kept beside a stripe.
	ForJobs bool
	// Shard, unless nil, says that the item is a shard, and has the code and the other holders of its stripe.
	Shard *ShardRequest
}

// A Chooser picks providers for new copies. It gives no owner two copies of an item. Among the
// other providers with room it prefers, in this order:
//
//  1. those that are not avoided, and then those that share a payee, a network or all relays with the fewest staying copies;
//  2. those that are not draining, and then those that run jobs if the copy is for jobs;
//  3. those that have passed longest, unless the copy is the item's one at a newcomer;
//  4. those that share no relay and no hour of sleep with the holder of a staying copy.
//
// Among equals it picks at random, weighted by room. The weight is capped at the median,
// because capacity is only a provider's word. It goes through the providers like a
// shuffled deck, so that even a few copies are spread evenly.
//
// A choice takes constant time while ideal providers are common, and otherwise time
// in proportion to their number. A Chooser is not safe for concurrent use.
type Chooser struct {
	random    *rand.Rand
	seats     []seat // by provider ID
	probation uint32
	median    uint64
	deck      []mesh.ProviderID
	next      int // in deck
	// The sums over the providers that were open at first. Only Trimmed changes them.
	held, room float64
}

// A seat is a Provider with its names numbered. It fits a cache line, since a choice may look at every seat.
type seat struct {
	Room, Held                         uint64
	Owner, Home, Passed                uint32
	Sleeps                             Hours
	Open, Draining, Leaving, NoMending bool
	RunsJobs, avoided                  bool
	payee, network                     int32
	relays                             [relayed.MaxRelays]int32
	relayCount                         int32
	// tier is 0 for those that have passed longest. It rises by one each time that span halves.
	tier int32
}

// NewChooser takes all the catalog's providers, by ID, and the probation in epochs.
func NewChooser(providers []Provider, probation uint32, random *rand.Rand) *Chooser {
	c := &Chooser{random: random, seats: make([]seat, len(providers)), probation: probation, median: 1}
	payees, networks, relays := map[string]int32{}, map[string]int32{}, map[string]int32{}
	var rooms []uint64
	var longest uint32
	for id, p := range providers {
		c.seats[id] = seat{
			Room: p.Room, Held: p.Held, Owner: p.Owner, Home: cmp.Or(p.Home, uint32(id)+1), Passed: p.Passed, Sleeps: p.Sleeps,
			Open: p.Open, Draining: p.Draining, Leaving: p.Leaving, NoMending: p.NoMending, RunsJobs: p.RunsJobs,
			payee: number(payees, p.Payee), network: number(networks, p.Network), relayCount: int32(len(p.Relays)),
		}
		for i, relay := range p.Relays {
			c.seats[id].relays[i] = number(relays, relay)
		}
		if !p.Open {
			continue
		}
		c.deck = append(c.deck, mesh.ProviderID(id))
		c.held, c.room = c.held+float64(p.Held), c.room+float64(p.Room)
		if p.Room > 0 {
			longest = max(longest, p.Passed)
		}
		if p.Room > 0 && p.Room != Unlimited {
			rooms = append(rooms, p.Room)
		}
	}
	if slices.Sort(rooms); len(rooms) > 0 {
		c.median = rooms[(len(rooms)-1)/2]
	}
	// In a young mesh the first tier is wide, or one provider that is an epoch ahead would get every item.
	first := probation
	if longest < probation {
		first = (longest + 1) / 2
	}
	for id := range c.seats {
		for bar := first; c.seats[id].Passed < bar; bar /= 2 {
			c.seats[id].tier++
		}
	}
	c.shuffle()
	return c
}

func number(numbers map[string]int32, name string) int32 {
	n, known := numbers[name]
	if !known {
		n = int32(len(numbers))
		numbers[name] = n
	}
	return n
}

func (c *Chooser) shuffle() {
	c.random.Shuffle(len(c.deck), func(i, j int) { c.deck[i], c.deck[j] = c.deck[j], c.deck[i] })
	c.next = 0
}

// A flaw says how far a provider is from ideal for a request. Less is better, and 0 is ideal.
type flaw uint32

const (
	flawOverlaps flaw = 1
	flawTier     flaw = 1 << 1 // for each
	flawNoJobs   flaw = 1 << 8 // above any tier
	flawDraining flaw = 1 << 9
	flawShared   flaw = 1 << 10 // for each payee, network or set of relays
	flawAvoided  flaw = 1 << 24 // above any sharing
	unfit        flaw = math.MaxUint32
)

func (c *Chooser) flawOf(id mesh.ProviderID, r *Request) flaw {
	s := &c.seats[id]
	if !s.Open || s.Room < r.Size || r.Mending && s.NoMending || r.NoLeaving && s.Leaving || slices.Contains(r.Barred, id) {
		return unfit
	}
	sameOwner := func(p mesh.ProviderID) bool { return c.seats[p].Owner == s.Owner }
	if s.Owner != 0 && (slices.ContainsFunc(r.Staying, sameOwner) || slices.ContainsFunc(r.Absent, sameOwner)) {
		return unfit
	}
	f := flawShared*flaw(c.shared(id, r.Staying)) + flawDraining*flaw(count(s.Draining)) + flawAvoided*flaw(count(s.avoided))
	if r.ForJobs && !s.RunsJobs {
		f += flawNoJobs
	}
	if !r.AllowNewcomer {
		f += flawTier * flaw(s.tier)
	}
	overlaps := func(p mesh.ProviderID) bool {
		return c.seats[p].Sleeps&s.Sleeps != 0 || s.commonRelays(&c.seats[p]) > 0
	}
	if (s.Sleeps != 0 || s.relayCount > 0) && slices.ContainsFunc(r.Staying, overlaps) {
		f += flawOverlaps
	}
	return f
}

func (s *seat) commonRelays(other *seat) (n int) {
	for _, relay := range s.relays[:s.relayCount] {
		n += count(slices.Contains(other.relays[:other.relayCount], relay))
	}
	return n
}

// cutOffWith reports whether the failure of one provider's relays would cut off the other provider too.
func (s *seat) cutOffWith(other *seat) bool {
	fewer := int(min(s.relayCount, other.relayCount))
	return fewer > 0 && s.commonRelays(other) == fewer
}

// shared counts the payees or owners, networks and sets of relays that a provider has in common with others.
func (c *Chooser) shared(id mesh.ProviderID, others []mesh.ProviderID) (n int) {
	s := &c.seats[id]
	for _, other := range others {
		if o := &c.seats[other]; other != id {
			n += count(o.payee == s.payee || s.Owner != 0 && o.Owner == s.Owner) + count(o.network == s.network) + count(s.cutOffWith(o))
		}
	}
	return n
}

func (c *Chooser) weight(id mesh.ProviderID) uint64 { return max(min(c.seats[id].Room, c.median), 1) }

// Choose picks a provider, and takes the copy's size off its room. It reports false if none can take the copy.
func (c *Chooser) Choose(r Request) (mesh.ProviderID, bool) {
	if r.Shard != nil {
		return c.chooseShard(r)
	}
	r.AllowNewcomer = r.AllowNewcomer && !slices.ContainsFunc(r.Staying, func(p mesh.ProviderID) bool { return c.seats[p].tier > 0 })
	for _, id := range r.Begun {
		if int(id) >= len(c.seats) {
			continue
		}
		if f := c.flawOf(id, &r); f == 0 || f != unfit && !r.Mending {
			return c.take(id, r.Size), true
		}
	}
	most := unfit - 1
	if r.Mending {
		most = 0
	}
	id, f := c.pick(r.Size, 0, most, func(id mesh.ProviderID) flaw { return c.flawOf(id, &r) })
	return id, f != unfit
}

// pick draws one of the providers with the least flaw, which is known to be no less than least.
// It returns that flaw, or unfit if it would be above most.
func (c *Chooser) pick(size uint64, least, most flaw, flawOf func(mesh.ProviderID) flaw) (mesh.ProviderID, flaw) {
	heaviest := c.median
	if !c.atAGlance(func(id mesh.ProviderID) bool { return c.weight(id) > c.median/4 && flawOf(id) == least }) {
		least, heaviest = c.best(flawOf)
	}
	if least > most {
		return 0, unfit
	}
	return c.draw(size, heaviest, func(id mesh.ProviderID) bool { return flawOf(id) == least }), least
}

// atAGlance reports whether one of the next few providers of the deck suits.
func (c *Chooser) atAGlance(suits func(mesh.ProviderID) bool) bool {
	for i := range min(glance, len(c.deck)) {
		if suits(c.deck[(c.next+i)%len(c.deck)]) {
			return true
		}
	}
	return false
}

// best returns the least flaw of any provider, and the greatest weight among those that have it.
func (c *Chooser) best(flawOf func(mesh.ProviderID) flaw) (least flaw, heaviest uint64) {
	least = unfit
	for _, id := range c.deck {
		if f := flawOf(id); f < least {
			least, heaviest = f, c.weight(id)
		} else if f == least {
			heaviest = max(heaviest, c.weight(id))
		}
	}
	return least, heaviest
}

// draw goes on through the deck, and takes each provider that suits with a chance of its
// weight in heaviest. The caller has seen that one suits.
func (c *Chooser) draw(size, heaviest uint64, suits func(mesh.ProviderID) bool) mesh.ProviderID {
	for {
		if c.next == len(c.deck) {
			c.shuffle()
		}
		id := c.deck[c.next]
		if c.next++; suits(id) && c.random.Uint64N(heaviest) >= heaviest-c.weight(id) {
			return c.take(id, size)
		}
	}
}

func (c *Chooser) take(id mesh.ProviderID, size uint64) mesh.ProviderID {
	if s := &c.seats[id]; s.Room != Unlimited {
		s.Room -= size
	}
	return id
}

// Reserve takes a copy's size off one provider's room. It reports false if that is too small.
func (c *Chooser) Reserve(id mesh.ProviderID, size uint64) bool {
	if int(id) >= len(c.seats) || c.seats[id].Room < size {
		return false
	}
	c.take(id, size)
	return true
}

// GiveBack returns the room of a copy that was chosen and not made.
func (c *Chooser) GiveBack(id mesh.ProviderID, size uint64) {
	if s := &c.seats[id]; s.Room != Unlimited {
		s.Room += size
	}
}

// Refused records that a provider had no room for so many bytes, whatever it has offered.
func (c *Chooser) Refused(id mesh.ProviderID, size uint64) {
	c.seats[id].Room = min(c.seats[id].Room, max(size, 1)-1)
}

// Close stops a provider from being chosen.
func (c *Chooser) Close(id mesh.ProviderID) { c.SetOpen(id, false) }

// SetAvoided says whether a provider is to be chosen only if no other can take the copy.
func (c *Chooser) SetAvoided(id mesh.ProviderID, avoided bool) {
	if int(id) < len(c.seats) {
		c.seats[id].avoided = avoided
	}
}

// Upcoming returns those of the next n providers in the deck that are open and not avoided.
func (c *Chooser) Upcoming(n int) (next []mesh.ProviderID) {
	for i := range min(n, len(c.deck)) {
		if id := c.deck[(c.next+i)%len(c.deck)]; c.seats[id].Open && !c.seats[id].avoided {
			next = append(next, id)
		}
	}
	return next
}

// SetOpen closes a provider, or opens it again. One that was not open when the Chooser was made is never chosen.
func (c *Chooser) SetOpen(id mesh.ProviderID, open bool) {
	if int(id) < len(c.seats) {
		c.seats[id].Open = open
	}
}
