package suspend

import (
	"math"
	"time"
)

const (
	// Turn is how long each auditor has the right to propose. It bounds both what a
	// lying proposer can delay, and how many bulletins there are.
	Turn = 250 * time.Millisecond
	// Warmup is the longest that a restarted auditor is given to try the listed providers again.
	Warmup = 30 * time.Second
	// leastWarmup lets an auditor with no bulletin fetch one from a peer.
	leastWarmup = 2 * time.Second

	// A proposal is signed from the start of its turn until proposalLife later. One that comes
	// early waits: signed at once, a liar's would outrank the honest ones of the turns between.
	proposalLife = 10 * time.Second
	// patience is how long a bulletin may be due before this auditor signs lists that lack the latest news.
	patience = time.Second
	// doubtGap is how often an unsigned proposal is looked at again.
	doubtGap = 50 * time.Millisecond
	// clockSlack covers the time that a report of a peer's clock spends on its way.
	clockSlack = 250 * time.Millisecond

	// An auditor reports at least each keepAlive, and is absent after silence.
	keepAlive = 20 * time.Second
	silence   = 3 * keepAlive
	// reportBurst is how many reports may go out faster than pace.sustained.
	reportBurst = 5
	// askGap is the least time between two requests for the same thing.
	askGap = 500 * time.Millisecond

	// All peers together may send peersRate bytes a second, in equal shares of at least
	// leastPeerRate, for each ratedProviders in the catalog. They may ask for half as much.
	peersRate      = 600 << 10
	leastPeerRate  = 2 << 10
	ratedProviders = 40_000
	// savedUp is how much of its share a peer may save: enough for a third of the providers to die.
	savedUp = 2 * time.Minute
	// messageBytes is added to each message's size, for handling it.
	messageBytes = 256
	// fine is what an invalid message costs, and maxRest bounds a peer's debt.
	fine    = savedUp / 4
	maxRest = time.Minute

	never   = time.Duration(math.MaxInt64 / 2)
	longAgo = -never
)

// pace says how often an auditor reports. A report goes to every seat, so larger rosters report less often.
type pace struct {
	least, sustained time.Duration // between reports that a suspension waits for
	lazy             time.Duration // the longest that any other change waits
	// recent is how long a withdrawn conclusion is remembered, at least. It covers
	// a withdrawal's wait for a report, and the trips of that report and of a proposal.
	recent time.Duration
}

func paceFor(n int) pace {
	sustained := max(time.Duration(n)*2*time.Millisecond, 100*time.Millisecond)
	lazy := max(sustained, time.Second)
	return pace{least: sustained / 6, sustained: sustained, lazy: lazy, recent: lazy + 600*time.Millisecond}
}

// cost returns the part of one peer's share that so many bytes take.
func (m *Machine) cost(bytes int) time.Duration {
	rate := max(peersRate/len(m.peers), leastPeerRate) * max(m.terms.Providers/ratedProviders, 1)
	return time.Second * time.Duration(bytes+messageBytes) / time.Duration(rate)
}

// charge takes a message out of its sender's share, and returns how long to leave the sender unread.
func (m *Machine) charge(seat, bytes int, invalid bool) time.Duration {
	cost, share := m.cost(bytes), m.peers[seat].sends
	if invalid {
		cost += fine
	}
	share.Spend(m.now.Mono, min(cost, share.Balance(m.now.Mono)+maxRest))
	return max(-share.Balance(m.now.Mono), 0)
}
