package agree

import (
	"bytes"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// These liars want only to delay the decision. They never help to a quorum in
// the open, so a round needs every honest vote.

var (
	auditors = flag.Int("auditors", 31, "size of the roster in BenchmarkDelay")
	sites    = flag.Bool("sites", false, "in BenchmarkDelay, use three sites and not the longest trip for every message")
)

// A tactic is the liars' answer to an honest status.
type tactic func(from int, s *status)

// A siege is an attack, and the conditions that it is mounted in.
type siege struct {
	name string
	// setting prepares a world, and returns each seat's offer.
	setting func(w *world) func(seat int) mesh.Hash
	tactics func(a *adversary) []tactic
}

var sieges = []siege{
	{"silent", allDiffer, silence},
	{"silent+stragglers", stragglers, silence},
	{"silent+laggard", laggard, silence},
	{"silent+overloaded", overloaded, silence},
	{"junk", allDiffer, func(a *adversary) []tactic { return a.spoil() }},
	{"junk+overloaded", overloaded, func(a *adversary) []tactic { return a.spoil() }},
	{"lead", allDiffer, func(a *adversary) []tactic { return a.spoil(a.lateLead(a.w.liars - 1)) }},
	{"heavy-lead", allDiffer, func(a *adversary) []tactic {
		return []tactic{a.bait(1, heavy), a.junk, a.lateLead(a.w.liars - 1)}
	}},
	{"heavy-for-half", allDiffer, func(a *adversary) []tactic { return []tactic{a.bait(a.w.liars+1, heavy), a.junk, a.second} }},
	{"private-leads", allDiffer, func(a *adversary) []tactic { return []tactic{a.privateLeads} }},
	{"rush", halves, func(a *adversary) []tactic { return a.spoil(a.rush) }},
	{"head-start", oneDiffers, func(a *adversary) []tactic { return a.spoil(a.headStart) }},
	{"late-lock", halves, func(a *adversary) []tactic { return a.spoil(a.lateLock(2*a.w.liars+1, 240*time.Millisecond)) }},
	{"last-lock", halves, func(a *adversary) []tactic { return a.spoil(a.lateLock(2*a.w.liars+1, trip-time.Millisecond)) }},
	{"hidden-lock", halves, func(a *adversary) []tactic { return a.spoil(a.lateLock(a.w.liars+1, 0)) }},
	{"early-junk+overloaded", overloaded, func(a *adversary) []tactic { return early(a.spoil()...) }},
	{"double-junk+overloaded", overloaded, func(a *adversary) []tactic { return early(a.junk, a.moreJunk) }},
	{"early-heavy-for-half", allDiffer, func(a *adversary) []tactic {
		return append(early(a.bait(a.w.liars+1, heavy), a.junk), a.flatter)
	}},
	{"two-common", twoCommon, func(a *adversary) []tactic { return []tactic{a.divide} }},
	{"two-common+rush", twoCommon, func(a *adversary) []tactic { return []tactic{a.divide, a.rush} }},
	{"two-common+last-lock", twoCommon, func(a *adversary) []tactic {
		return []tactic{a.divide, a.lateLock(2*a.w.liars+1, trip-time.Millisecond)}
	}},
}

// In these the liars hurry the others on, so that the laggard's votes come too late.
// Its delay is over what the early rounds allow for, so rounds with honest winners fail too.
var hurriedSieges = []siege{
	{"rush+laggard", laggard, func(a *adversary) []tactic { return []tactic{a.rush} }},
	{"seesaw+rush+laggard", laggard, func(a *adversary) []tactic { return append(a.seesaw(), a.rush) }},
	{"seesaw+head-start+laggard", laggard, func(a *adversary) []tactic { return append(a.seesaw(), a.headStart) }},
}

func silence(*adversary) []tactic { return nil }

// spoil fails each round that a liar wins, as slowly as it can without a lead.
func (a *adversary) spoil(more ...tactic) []tactic {
	return append([]tactic{a.bait(1, 0), a.junk}, more...)
}

// heavy is the time to fetch a value that names every batch of every liar in a
// version of its own. It outlasts any wait in the first rounds.
const heavy = 5 * time.Second

func allDiffer(*world) func(int) mesh.Hash { return value }

// stragglers makes two seats 2 s slower to fetch.
func stragglers(w *world) func(int) mesh.Hash {
	for _, nd := range w.nodes[w.liars:][:2] {
		nd.slowBy += 2 * time.Second
	}
	return value
}

// laggard makes one seat hear everything a second late.
func laggard(w *world) func(int) mesh.Hash {
	usual := w.delay
	w.delay = func(from, to int) (time.Duration, bool) {
		d, ok := usual(from, to)
		if to == w.liars {
			d += time.Second
		}
		return d, ok
	}
	return halves(w)
}

// overloaded makes every seat up to 2 s slower to fetch.
func overloaded(w *world) func(int) mesh.Hash {
	for _, nd := range w.nodes {
		nd.slowBy += w.upTo(2 * time.Second)
	}
	return value
}

// halves gives the last honest seat and f others one offer, and the rest another.
func halves(w *world) func(int) mesh.Hash {
	return func(seat int) mesh.Hash { return value((len(w.nodes) - 1 - seat) % 2) }
}

func oneDiffers(w *world) func(int) mesh.Hash {
	return func(seat int) mesh.Hash { return value((seat + 1) / len(w.nodes)) }
}

// twoCommon grants the liars their best start: two values become common at once,
// as late as a fetch makes it.
func twoCommon(w *world) func(int) mesh.Hash {
	w.at(7*trip, func() {
		for seat := w.liars; seat < len(w.nodes); seat++ {
			nd := w.nodes[seat]
			for i := range 2 {
				nd.held[value(i)] = true
				nd.in.makeAvailable(value(i))
			}
		}
		for seat := w.liars; seat < len(w.nodes); seat++ {
			w.apply(seat, w.nodes[seat].in.Tick(w.now))
		}
	})
	return value
}

// divide proposes one common value to a few seats and the other to the rest, and
// claims a backing that does not exist.
func (a *adversary) divide(from int, s *status) {
	if entering(s) {
		a.propose(from, s.at.round, value(from/(len(a.w.nodes)-2)))
		a.tell(0, from, 0, &status{at: s.at, backed: s.at.round + 1})
	}
}

// early also plays round 1's tactics in round 0, when the proposals that spread are made.
func early(tactics ...tactic) []tactic {
	return append(tactics, func(from int, s *status) {
		if s.at == (position{0, prevoted}) {
			for _, answer := range tactics {
				answer(from, &status{at: position{round: 1}})
			}
		}
	})
}

// flatter tells each seat that the liars hold round 1's bait, and find it available.
func (a *adversary) flatter(from int, _ *status) {
	for liar := range a.pens {
		a.tell(liar, from, 0, &holding{[]mesh.Hash{baitOf(1)}, []mesh.Hash{baitOf(1)}})
	}
}

// baitOf is a valid value that the liars make for one round, and serve to nobody who asks.
func baitOf(round uint32) mesh.Hash { return mesh.Hash{1, byte(round), byte(round >> 8), 1} }

func isBait(v mesh.Hash) bool { return v[3] == 1 }

func (a *adversary) propose(to int, round uint32, v mesh.Hash) {
	for liar := range a.pens {
		if p := a.proposal(liar, round, v); p != nil {
			a.tell(liar, to, 0, p)
		}
	}
}

// claim has every liar tell a seat how far it has come, with a prevote unless v is nil.
func (a *adversary) claim(to int, after time.Duration, at position, v *mesh.Hash) {
	for liar := range a.pens {
		s := &status{at: at}
		if v != nil {
			s.prevote = a.vote(liar, motion{prevoted, at.round, *v})
			a.tell(liar, to, after, &holding{[]mesh.Hash{*v}, []mesh.Hash{*v}})
		}
		a.tell(liar, to, after, s)
	}
}

func entering(s *status) bool { return s.at.step == waiting && s.at.round > 0 }

// bait proposes a value to the last few seats, and gives it to them. Others
// need extra time to fetch it from those.
func (a *adversary) bait(seats int, extra time.Duration) tactic {
	return func(from int, s *status) {
		if v := baitOf(s.at.round); entering(s) && from >= len(a.w.nodes)-seats {
			a.w.nodes[from].held[v], a.w.heavy[v] = true, extra
			a.propose(from, s.at.round, v)
		}
	}
}

// junk proposes a value that does not exist, and claims a backing that does not.
func (a *adversary) junk(from int, s *status) {
	if entering(s) {
		a.propose(from, s.at.round, mesh.Hash{})
		a.tell(0, from, 0, &status{at: s.at, backed: s.at.round + 1})
	}
}

// moreJunk uses each liar's second proposal for another value that does not exist, and no other liar proposes.
func (a *adversary) moreJunk(from int, s *status) {
	for liar := range a.pens {
		if p := a.proposal(liar, s.at.round, mesh.Hash{2, byte(liar)}); p != nil && entering(s) {
			a.tell(liar, from, 0, p)
		}
	}
}

// lateLead makes a lead of the bait once it has an honest vote, just before the
// first few seats give up on the junk. The rest vote for something else.
func (a *adversary) lateLead(seats int) tactic {
	made := map[uint32]bool{}
	return func(_ int, s *status) {
		round := s.at.round
		if s.prevote == nil || s.prevote.value != baitOf(round) || made[round] {
			return
		}
		made[round] = true
		for to := a.w.liars; to < a.w.liars+seats; to++ {
			in := a.w.nodes[to].in
			a.claim(to, min(in.cur.quorumAt, a.w.now)+in.patience-a.w.now-time.Millisecond, s.at, &s.prevote.value)
		}
	}
}

// second has the liars say that they sought the bait too, so that it is proposed again.
func (a *adversary) second(from int, s *status) {
	if v := baitOf(s.at.round); s.at.step == prevoted {
		for liar := range a.pens {
			a.tell(liar, from, 0, &holding{held: []mesh.Hash{v}})
		}
	}
}

// privateLeads gives each seat a heavy value of its own, and seconds whatever bait it prevotes.
func (a *adversary) privateLeads(from int, s *status) {
	if v := baitOf(s.at.round); entering(s) {
		v[4], v[5] = byte(from), byte(from>>8)
		a.w.nodes[from].held[v], a.w.heavy[v] = true, heavy
		a.propose(from, s.at.round, v)
	} else if s.prevote != nil && isBait(s.prevote.value) && s.prevote.value[4] == byte(from) {
		a.claim(from, 0, s.at, &s.prevote.value)
	}
}

// rush claims to have finished each round at once, so that honest auditors start
// their timers when only half of them are ready.
func (a *adversary) rush(from int, s *status) {
	a.claim(from, 0, position{s.at.round, precommitted}, nil)
}

// headStart rushes half of the honest seats through the first step, and only the
// last seat through the second. That one enters the next round before its
// proposers, and hears only the liars.
func (a *adversary) headStart(from int, s *status) {
	switch last := len(a.w.nodes) - 1; {
	case from == last:
		a.claim(from, 0, position{s.at.round, precommitted}, nil)
	case from >= last-a.w.liars:
		a.claim(from, 0, position{s.at.round, prevoted}, nil)
	}
}

// lateLock rushes the last few seats. It completes a quorum of prevotes in private,
// and shows it to one seat some time after the others have given up. That seat
// locks, and refuses the next proposal unless its proposer has heard.
func (a *adversary) lateLock(seats int, after time.Duration) tactic {
	shown := map[uint32]bool{}
	return func(from int, s *status) {
		round, rival := s.at.round, value(1)
		victim := len(a.w.nodes) - 3 - 2*int(round%2)
		if s.prevote != nil {
			a.collect(from, s.prevote)
		}
		switch {
		case from == victim && s.at.step != precommitted:
		case from < len(a.w.nodes)-seats && round == 0:
			a.claim(from, 0, position{round, prevoted}, &rival)
		case from < len(a.w.nodes)-seats:
		case round == 0:
			a.claim(from, 0, position{round, precommitted}, &rival)
		default:
			a.rush(from, s)
		}
		i := slices.IndexFunc(a.complete, func(b *bundle) bool { return b.round == round })
		if i >= 0 && s.at.step == precommitted && !shown[round] {
			shown[round] = true
			a.tell(0, victim, after, a.complete[i])
		}
	}
}

// threeSites puts the seats in places that are 80, 130 and 200 ms apart by round trip.
func threeSites(w *world) {
	trips := [3][3]time.Duration{{1, 40, 65}, {40, 1, 100}, {65, 100, 1}}
	site := w.rng.Perm(len(w.nodes))
	w.delay = func(from, to int) (time.Duration, bool) {
		return trips[site[from]%3][site[to]%3] * time.Millisecond, true
	}
}

// mount begins the attack, in a world where a value takes three round trips to fetch.
func (s siege) mount(t testing.TB, seed uint64, n int) *world {
	w := newWorld(t, seed, n, mesh.Faulty(n))
	tactics := s.tactics(newAdversary(w))
	w.overhear = func(from int, m message) {
		if heard, ok := m.(*status); ok {
			for _, answer := range tactics {
				answer(from, heard)
			}
		}
	}
	for _, nd := range w.nodes {
		nd.slowBy = 4 * trip
	}
	if *sites {
		threeSites(w)
	}
	w.launch(s.setting(w))
	return w
}

// honestWin returns the k-th round whose best credential is honest.
func (w *world) honestWin(k int) uint32 {
	for round := uint32(1); ; round++ {
		var ranks []mesh.Hash
		for _, secret := range w.mesh.Auditors {
			rank, _ := secret.Prove(w.nodes[w.liars].in.lottery(round))
			ranks = append(ranks, rank)
		}
		best := slices.MinFunc(ranks, func(a, b mesh.Hash) int { return bytes.Compare(a[:], b[:]) })
		if slices.Index(ranks, best) >= w.liars {
			if k--; k == 0 {
				return round
			}
		}
	}
}

// Once a value is common, the first honest winner's round decides.
func TestLiarsCannotKeepFailingRoundsThatTheyLose(t *testing.T) {
	for _, s := range sieges {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			for seed := range seeds(6) {
				w := s.mount(t, seed, 31)
				w.finish(time.Minute)
				if got, latest := w.nodes[w.liars].in.decision.round, w.honestWin(1); got > latest {
					t.Errorf("seed %d: round %d decided, and round %d was the first with an honest winner", seed, got, latest)
				}
			}
		})
	}
}

// luckySeed returns a lottery in which the liars win so many rounds, and lose the next.
func luckySeed(t *testing.T, rounds uint32) uint64 {
	for seed := uint64(0); ; seed++ {
		w := newWorld(t, seed, 31, mesh.Faulty(31))
		if w.boot(w.liars); w.honestWin(1) == rounds+1 {
			return seed
		}
	}
}

func TestRoundsThatLiarsWinCostLittle(t *testing.T) {
	twice, thrice := luckySeed(t, 2), luckySeed(t, 3)
	for _, c := range []struct {
		siege string
		seed  uint64
		limit time.Duration
	}{
		{"heavy-lead", twice, 1500 * time.Millisecond},
		// With no news to show, they fail only the first round.
		{"two-common", thrice, 2 * time.Second},
		{"second-common+laggard", thrice, 6100 * time.Millisecond},
		{"refresh", thrice, 2500 * time.Millisecond},
		{"half-available+overloaded", thrice, 4800 * time.Millisecond},
		// Their value is fetched during the voting.
		{"second-common+overloaded", thrice, 4500 * time.Millisecond},
		{"early-heavy-for-half", thrice, heavy + 8*trip},
		// With hidden backings they fail all that they win, and each costs a laggard 1.8 s.
		{"seesaw+laggard", twice, 7900 * time.Millisecond},
		{"seesaw+laggard", thrice, 9750 * time.Millisecond},
		// The others come to wait for the laggard's prevote.
		{"rush+laggard", twice, 10 * time.Second},
	} {
		t.Run(c.siege, func(t *testing.T) {
			t.Parallel()
			all := slices.Concat(sieges, hurriedSieges)
			s := all[slices.IndexFunc(all, func(s siege) bool { return s.name == c.siege })]
			if took := s.mount(t, c.seed, 31).finish(time.Minute); took > c.limit {
				t.Errorf("seed %d: the decision took %v, and may take %v", c.seed, took, c.limit)
			}
		})
	}
}

// Every message is timely, and the one liar of four wins six lotteries in a row. See journal/limits/waits-for-a-verdict.md.
//
// Limit (delay): A verdict's delay has no bound. Liars can fail every round whose lottery they win, which is up to one in three.
func TestLimitALiarFailsAsManyRoundsAsItWinsInARow(t *testing.T) {
	const auditors, seed = 4, 2346
	w := sieges[slices.IndexFunc(sieges, func(s siege) bool { return s.name == "seesaw" })].mount(t, seed, auditors)
	took := w.finish(time.Minute)
	round := w.nodes[w.liars].in.decision.round
	knownbug.Expect(t, round > auditors, "round %d decided after %v, when every auditor could have had a turn", round, took)
}

// BenchmarkDelay reports the virtual time from the offers to the last honest
// decision, over one lottery for each iteration. It gives up after two minutes.
func BenchmarkDelay(b *testing.B) {
	for _, s := range slices.Concat(sieges, hurriedSieges) {
		b.Run(s.name, func(b *testing.B) {
			var took []time.Duration
			for seed := uint64(0); b.Loop(); seed++ {
				w := s.mount(b, seed, *auditors)
				if _, late := w.undecidedAt(2 * time.Minute); late {
					w.lastAt = w.now
				}
				took = append(took, w.lastAt)
			}
			reportSpread(b, took)
		})
	}
}

// reportSpread counts the runs over 8 s, which leaves 2 s of the 10 for the
// seals before and the certificate after.
func reportSpread(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	prompt, _ := slices.BinarySearch(took, 8*time.Second)
	b.ReportMetric(100*float64(len(took)-prompt)/float64(len(took)), "%over-8s")
	b.ReportMetric(took[len(took)/2].Seconds(), "median-s")
	b.ReportMetric(took[len(took)*9/10].Seconds(), "p90-s")
	b.ReportMetric(took[len(took)*99/100].Seconds(), "p99-s")
	b.ReportMetric(took[len(took)-1].Seconds(), "worst-s")
}
