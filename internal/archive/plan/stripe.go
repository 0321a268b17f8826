package plan

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Stripe has the listed copies of each of a stripe's shards. Most shards have one.
type Stripe struct {
	Code   stripe.Code
	Shards [][]Copy
	// Awaited means that some release waits for the stripe to pass Settled.
	Awaited bool
}

// Present reports whether a copy of a shard counts towards its stripe. One that is away counts for as long as
// it is Awaited, which is 72 epochs, or its holder has announced. So no night and no dark day starts a rebuild.
func (c Copy) Present() bool { return !c.State.Gone() || c.Awaited || c.Announced }

func (c Copy) served() bool { return c.State <= Unverified }

// ShardsWith counts the shards of which some copy suits.
func (s Stripe) ShardsWith(suits func(Copy) bool) (n int) {
	for _, copies := range s.Shards {
		n += count(slices.ContainsFunc(copies, suits))
	}
	return n
}

// Present counts the shards that count.
func (s Stripe) Present() int { return s.ShardsWith(Copy.Present) }

// Served counts the shards against which the verdict and the bulletin have nothing.
func (s Stripe) Served() int { return s.ShardsWith(Copy.served) }

// Margin is how many more shards may stop being served before the stripe cannot be read. It is negative if it cannot.
func (s Stripe) Margin() int { return s.Served() - s.Code.K }

// Halfway is the number of shards that lies halfway from the threshold to K, rounded down.
func (s Stripe) Halfway() int { return (s.Code.K + s.Code.RebuildAt()) / 2 }

// NearK is the number of shards at which a stripe waits for no holder: K, and a sixteenth of its spare shards.
// It is low, so that neither a night nor a dark day starts a rebuild.
func (s Stripe) NearK() int { return s.Code.K + (s.Code.N-s.Code.K)/16 }

// StopWaiting stops counting the copies that are down, once the others are down to NearK. As for an item's last
// copy, that takes an outage which one reboot cannot explain. A stripe of which nothing can be read goes on waiting.
func (s Stripe) StopWaiting() {
	isUp := func(c Copy) bool { return !c.State.Gone() && c.Outage == NoOutage }
	up := s.ShardsWith(isUp)
	if up > s.NearK() || s.ShardsWith(func(c Copy) bool { return isUp(c) || c.Partial }) < s.Code.K {
		return
	}
	if rebooting := s.ShardsWith(func(c Copy) bool { return c.Outage == BriefOutage }); rebooting == 1 && up+1 == s.Code.N {
		return
	}
	for _, copies := range s.Shards {
		for i, c := range copies {
			if !isUp(c) && c.Present() {
				copies[i] = Copy{Provider: c.Provider, State: Absent, Partial: c.Partial, Leaving: c.Leaving}
			}
		}
	}
}

// Missing returns the shards to rebuild now. There are none until the stripe is down to its threshold, and then all that do not count.
// An awaited one is rebuilt as soon as it has too few to settle.
func (s Stripe) Missing() (missing []int) {
	if present := s.Present(); present >= s.Code.Settled() || present > s.Code.RebuildAt() && !s.Awaited {
		return nil
	}
	for i, copies := range s.Shards {
		if !slices.ContainsFunc(copies, Copy.Present) {
			missing = append(missing, i)
		}
	}
	return missing
}

// Holders returns the providers of the copies that suit.
func (s Stripe) Holders(suits func(Copy) bool) []mesh.ProviderID {
	holders := make([]mesh.ProviderID, 0, len(s.Shards))
	for _, copies := range s.Shards {
		for _, c := range copies {
			if suits(c) {
				holders = append(holders, c.Provider)
			}
		}
	}
	return holders
}

// Audited counts the shards that count, and whose holders have passed for a set time while they were audited for them.
func (s Stripe) Audited() int {
	return s.ShardsWith(func(c Copy) bool { return c.Present() && c.Audited && !c.Leaving })
}

// Good counts the shards that the newest verdict has verified.
func (s Stripe) Good() int { return s.ShardsWith(Copy.CanCover) }

// Settled is the one test by which a stripe may take the place of whole copies, or of another stripe.
// The states must be those at the moment of signing, and whoever signs must have read the items from the stripe.
func (s Stripe) Settled() bool {
	return s.Audited() >= s.Code.Settled() && s.Good() >= s.Code.RebuildAt()
}

// Passing is Settled without the wait for audits. It is the test for taking the place of a stripe that the root has withdrawn bytes from.
func (s Stripe) Passing() bool {
	return s.ShardsWith(func(c Copy) bool { return c.Present() && !c.Leaving }) >= s.Code.Settled() && s.Good() >= s.Code.RebuildAt()
}

// A ShardCopy names one copy of a shard.
type ShardCopy struct {
	Shard    int
	Provider mesh.ProviderID
}

// Spare returns the copies that the stripe can give up. A shard keeps its first audited good copy, and gives up any
// other such, and any that is leaving, lost or abandoned. An absent one stays, as it may return.
//
// A stripe that is to be rebuilt gives those up at once, since each bars a home, and so it does a second copy that a holder
// which is up does not serve. Any other waits until the newest verdict has verified more than Halfway. It then gives
// up even a shard's only copy if that is lost or abandoned, since the shard may not be rebuilt for months.
func (s Stripe) Spare() (spare []ShardCopy) {
	short := s.Missing() != nil
	safe := s.Present() > s.Code.RebuildAt() && s.Good() > s.Halfway()
	if !short && !safe {
		return nil
	}
	for i, copies := range s.Shards {
		kept := slices.IndexFunc(copies, Copy.Counts)
		for j, c := range copies {
			replaced := kept >= 0 && j != kept && (c.Counts() || c.Unwanted() || short && c.Partial)
			if replaced || safe && c.State >= Abandoned && !c.Leaving {
				spare = append(spare, ShardCopy{i, c.Provider})
			}
		}
	}
	return spare
}
