package exchange

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/system/fan"
)

const (
	// pushGap is allowed for each author's push to be handled, since all push at once.
	pushGap = 4 * time.Millisecond
	// maxStrikes caps the doubling of a failed peer's rest.
	maxStrikes = 6
	// maxPardons is how often a new connection clears a peer's record. The old
	// one may have been at fault, but a liar can reconnect at will.
	maxPardons = 2
	// window is how many batches one peer is asked for at a time.
	window = 32
	// maxStall bounds the extra time given to a peer that is still delivering.
	maxStall = 5 * Patience
	// urgentSources is how many peers are asked at once for an urgent batch. As many again are asked a round trip later.
	urgentSources = 3
	// lastFew missing batches are all urgent, since asking several peers for each then costs little.
	lastFew = 16
	// goldenStep is the golden ratio of goldenTurn. Such steps spread any run of seats evenly.
	goldenStep, goldenTurn = 633, 1024
)

// batchFan is how the search for one batch widens.
var batchFan = fan.Rule{First: 1, Growth: 1, Most: 64}

// fetcher gets each batch that a peer claims and we lack, ideally once.
//
// A liar can claim anything and deliver nothing, so a peer that lets a request
// lapse is marked as failed and asked only when nobody else is left. Each
// lapse by a peer with a clean record widens the next attempt by one. That
// doubles it while liars last, and costs one duplicate a liar at most.
type fetcher struct {
	missing  *bitset.BitSet // claimed by somebody, and not settled
	requests []request      // by position
	syncing  bool           // a peer with a clean record has something that we lack
	hurried  bool           // cutoff has passed
	cursor   fan.Cursor     // rotates the choice among equal peers
}

// request is the search for one missing batch.
type request struct {
	asked    []int         // seats that have not answered yet
	begunAt  time.Duration // when the first of them was asked
	askedAt  time.Duration // and the last
	due      time.Duration // when to ask, or to give up on those asked
	lapses   int           // requests that went unanswered
	letdowns int           // peers that lost their clean record over this batch
}

// supplier is a peer as a source of batches.
type supplier struct {
	claims      *bitset.BitSet
	load        int // requests outstanding
	failed      bool
	deliveredAt time.Duration
	// strikes counts the times running that it has let requests lapse, the last at struckAt.
	strikes  int
	struckAt time.Duration
	pardons  int
}

// pushTime is left for an author's own push before a batch that a third party
// has is fetched, so that it does not arrive twice.
func (p *Pool) pushTime() time.Duration { return max(Patience/2, time.Duration(p.Seats())*pushGap) }

// Syncing reports whether batches are on their way from peers that have not
// failed to deliver, unless their authors withhold them. It is as of the last Tick.
func (p *Pool) Syncing() bool { return p.syncing }

// Hurry tells the pool that cutoff has passed. It then waits for no more pushes of the last slot.
func (p *Pool) Hurry(now time.Duration) {
	if p.now = now; p.hurried {
		return
	}
	p.hurried = true
	for pos := range p.missing.EachSet() {
		if r := &p.requests[pos]; p.urgent(pos) && len(r.asked) == 0 {
			r.due = now
		}
	}
	p.stir()
}

// urgent reports whether our offer may be waiting for a batch of the last slot, or for one of the last few.
// Those can come to light as late as the seals, and then one lapse at one auditor can delay the verdict.
func (p *Pool) urgent(pos uint) bool {
	return p.hurried && p.ours == nil && (int(pos)/p.Seats() == p.Slots-1 || p.missing.Count() <= lastFew)
}

// offer notes that a seat claims some positions. Those newly missing are
// fetched after delay, or at once if they are the seat's own, withheld or urgent.
func (p *Pool) offer(seat int, positions *bitset.BitSet, delay time.Duration) {
	if p.settled.IsSuperSet(positions) {
		return
	}
	pr, lacking := &p.peers[seat], positions.Difference(p.settled)
	for pos := range lacking.EachSet() {
		if pos >= p.horizon {
			break
		}
		r, due := &p.requests[pos], p.now+delay
		if p.seatAt(pos) == seat || p.withheld(pos) || p.urgent(pos) {
			due = p.now
		}
		p.syncing = p.syncing || !pr.failed && !p.withheld(pos)
		if !p.missing.Test(pos) || len(r.asked) == 0 && due < r.due {
			r.due = due
		}
		p.missing.Set(pos)
	}
	if pr.claims != nil {
		lacking.InPlaceUnion(pr.claims)
	}
	pr.claims = lacking
	p.stir()
}

// withheld reports whether the author of a position is connected, and has failed to deliver.
// No push is then on its way. A seal need not wait for the batch either, since those who have it will seal it.
func (p *Pool) withheld(pos uint) bool {
	author := &p.peers[p.seatAt(pos)]
	return author.up && author.failed
}

// settle ends any search for pos.
func (p *Pool) settle(pos uint) {
	p.settled.Set(pos)
	if p.missing.Test(pos) {
		p.missing.Clear(pos)
		p.release(&p.requests[pos])
		p.stir()
	}
}

// delivered credits a peer for a batch that we were looking for.
func (p *Pool) delivered(seat int, pos uint) {
	if p.missing.Test(pos) {
		pr := &p.peers[seat]
		pr.failed, pr.strikes, pr.deliveredAt = false, 0, p.now
	}
}

func (p *Pool) release(r *request) {
	for _, seat := range r.asked {
		p.peers[seat].load--
	}
	r.asked = nil
}

// cancelRequests gives up on a peer whose connection is gone. That counts as a
// lapse, or liars could take turns to hang up just before one.
func (p *Pool) cancelRequests(seat int) {
	for pos := range p.missing.EachSet() {
		if r := &p.requests[pos]; len(r.asked) == 1 && r.asked[0] == seat {
			p.giveUp(r)
			r.due = 0
		}
	}
}

// requestMissing asks for every missing batch whose time has come. It looks
// through the peers only for a batch that it is about to ask for.
func (p *Pool) requestMissing() {
	if p.syncing = false; p.missing.None() {
		return
	}
	var ready []uint
	for pos := range p.missing.EachSet() {
		if r := &p.requests[pos]; p.due(r.due) && p.lapse(r) {
			ready = append(ready, pos)
		}
	}
	free := p.freeSuppliers()
	wants := make([][]uint, p.Seats())
	want := func(pos uint, seats []int) {
		for _, seat := range seats {
			wants[seat] = append(wants[seat], pos)
			if p.peers[seat].load == window {
				free = slices.DeleteFunc(free, func(s int) bool { return s == seat })
			}
		}
	}
	// Auditors start at different places, so that when one peer alone has many
	// batches, they can soon serve each other.
	start := len(ready) * (p.cfg.Seat * goldenStep % goldenTurn) / goldenTurn
	available := p.claimedBy(free)
	for _, pos := range slices.Concat(ready[start:], ready[:start]) {
		if !available.Test(pos) {
			continue
		}
		asked := p.assign(pos, free)
		if asked == nil {
			available = p.claimedBy(free)
		}
		want(pos, asked)
	}
	clean := slices.DeleteFunc(slices.Clone(free), func(seat int) bool { return p.peers[seat].failed })
	for pos := range p.claimedBy(clean).Intersection(p.missing).EachSet() {
		want(pos, p.reinforce(pos, free))
	}
	for seat, positions := range wants {
		if len(positions) > 0 {
			p.send(seat, &Want{Batches: positions})
		}
	}
}

// lapse gives up on the peers asked, and reports whether it has. It waits for
// one that is still delivering: then the delay is our link or our own backlog.
func (p *Pool) lapse(r *request) bool {
	if len(r.asked) == 0 {
		return true
	}
	for _, seat := range r.asked {
		r.due = max(r.due, min(p.peers[seat].deliveredAt+Patience, r.askedAt+maxStall))
	}
	if !p.due(r.due) {
		return false
	}
	p.giveUp(r)
	return true
}

func (p *Pool) giveUp(r *request) {
	for _, seat := range r.asked {
		pr := &p.peers[seat]
		if !pr.failed {
			pr.failed = true
			r.letdowns++
		}
		if pr.strikes == 0 || pr.struckAt <= r.askedAt {
			pr.strikes, pr.struckAt = min(pr.strikes+1, maxStrikes), p.now
		}
	}
	r.lapses += len(r.asked)
	p.release(r)
}

// freeSuppliers returns the peers that can be asked for something more.
func (p *Pool) freeSuppliers() (free []int) {
	expected := p.missing.Clone()
	for pos := range p.missing.EachSet() {
		expected.SetTo(pos, !p.withheld(pos))
	}
	for seat := range p.peers {
		pr := &p.peers[seat]
		if !pr.up || pr.claims == nil || !overlap(pr.claims, p.missing) {
			continue
		}
		p.syncing = p.syncing || !pr.failed && overlap(pr.claims, expected)
		if pr.load < window && p.rested(pr) {
			free = append(free, seat)
		}
	}
	return free
}

// overlap reports whether a peer claims one of some positions. It is asked of every peer at
// every pass, so it reads only those words of the claims that could matter.
func overlap(claims, positions *bitset.BitSet) bool {
	claimed := claims.Words()
	for i, word := range positions.Words() {
		if word != 0 && i < len(claimed) && claimed[i]&word != 0 {
			return true
		}
	}
	return false
}

// rested reports whether a peer may be asked again. Until we seal nothing is
// urgent, and a liar could save up every request and answer them all at cutoff.
func (p *Pool) rested(pr *peer) bool {
	return pr.strikes < 2 || p.sealed != nil || p.due(pr.struckAt+Patience<<pr.strikes)
}

func (p *Pool) claimedBy(seats []int) *bitset.BitSet {
	union := bitset.New(p.held.Len())
	for _, seat := range seats {
		union.InPlaceUnion(p.peers[seat].claims)
	}
	return union
}

// assign chooses whom to ask for pos, and returns them.
func (p *Pool) assign(pos uint, free []int) []int {
	r := &p.requests[pos]
	author := p.seatAt(pos)
	if r.lapses == 0 && !p.peers[author].failed && p.claims(author, pos) && slices.Contains(free, author) {
		return p.ask(r, []int{author})
	}
	if clean := p.choose(pos, free, false, batchFan.Width(r.letdowns)); clean != nil {
		return p.ask(r, clean)
	}
	return p.ask(r, p.choose(pos, free, true, batchFan.Width(r.lapses)))
}

// reinforce adds peers with a clean record to a request that is under way, and returns them.
// One is enough, so that a failed peer that claims a batch first holds nobody up. An urgent batch gets more.
func (p *Pool) reinforce(pos uint, free []int) []int {
	r, short := &p.requests[pos], 1
	if len(r.asked) == 0 {
		return nil
	}
	if p.urgent(pos) {
		if short = urgentSources; p.due(r.begunAt + rationGap) {
			short *= 2
		}
	}
	for _, seat := range r.asked {
		if !p.peers[seat].failed {
			short--
		}
	}
	return p.ask(r, p.choose(pos, free, false, short))
}

// ask notes that seats are being asked for r's batch, and returns them.
func (p *Pool) ask(r *request, seats []int) []int {
	for _, seat := range seats {
		p.peers[seat].load++
	}
	if len(r.asked) == 0 {
		r.begunAt = p.now
	}
	if seats != nil {
		r.asked = append(r.asked, seats...)
		r.askedAt, r.due = p.now, p.now+Patience
		p.due(r.due)
	}
	return seats
}

// choose returns up to count more peers that claim pos and have failed, or have not.
func (p *Pool) choose(pos uint, free []int, failed bool, count int) []int {
	chosen := p.cursor.Pick(len(free), count, func(i int) bool {
		return p.peers[free[i]].failed == failed && p.claims(free[i], pos) && !slices.Contains(p.requests[pos].asked, free[i])
	})
	for k, i := range chosen {
		chosen[k] = free[i]
	}
	return chosen
}

func (p *Pool) claims(seat int, pos uint) bool {
	return p.peers[seat].claims != nil && p.peers[seat].claims.Test(pos)
}
