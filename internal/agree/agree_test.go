package agree

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const trip = 100 * time.Millisecond

func same(int) mesh.Hash       { return value(0) }
func split(seat int) mesh.Hash { return value(seat % 2) }

// runChaos gives f liars a lossy network and crashing peers for 15 s, then
// leaves them to attack a calm one.
func runChaos(t *testing.T, seed uint64) { endChaos(startChaos(t, seed)) }

const calm = 15 * time.Second

func startChaos(t *testing.T, seed uint64) *adversary {
	n := []int{4, 4, 4, 5, 6, 7, 4, 10}[seed%8]
	w := newWorld(t, seed, n, mesh.Faulty(n))
	a := newAdversary(w)
	w.overhear = a.confuse
	loss := w.rng.Float64() / 2
	w.delay = func(int, int) (time.Duration, bool) {
		if w.now > calm {
			return w.upTo(trip), true
		}
		return w.upTo(trip << w.rng.IntN(5)), w.rng.Float64() > loss
	}
	for seat := w.liars; seat < n; seat++ {
		w.boot(seat)
		w.at(w.upTo(time.Second), func() { w.offer(seat, value(w.rng.IntN(2))) })
		for t := w.upTo(calm / 2); t < calm; t += time.Second + w.upTo(calm/2) {
			w.at(t, func() { w.nodes[seat].in = nil })
			w.at(t+w.upTo(time.Second), func() { w.boot(seat) })
		}
	}
	return a
}

func endChaos(a *adversary) {
	w := a.w
	w.finish(calm + 2*time.Minute)
	if decided := a.decisions(); len(decided) > 1 || len(decided) == 1 && decided[0] != *w.decision {
		w.t.Fatalf("the liars can prove decisions for %v, and %v was decided", decided, *w.decision)
	}
}

func TestOneValueIsDecidedDespiteLiarsLossAndCrashes(t *testing.T) {
	for seed := range seeds(600) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runChaos(t, seed)
		})
	}
}

// The rules for choosing a value keep most runs from ever needing the lock. Here
// honest seats choose another value in each round until the calm, so that nothing but the lock holds them.
func TestOneValueIsDecidedHoweverPrevotesAreChosen(t *testing.T) {
	for seed := range seeds(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a := startChaos(t, seed)
			w := a.w
			w.overhear = func(from int, m message) {
				a.confuse(from, m)
				if s, ok := m.(*status); ok && entering(s) && w.now < calm {
					w.at(w.now, func() { w.forcePrevote(from, value(int(s.at.round%2))) })
				}
			}
			endChaos(a)
		})
	}
}

// forcePrevote makes a seat choose a value, if it has yet to prevote.
func (w *world) forcePrevote(seat int, v mesh.Hash) {
	if nd := w.nodes[seat]; nd.in != nil && nd.in.decision == nil && nd.in.at.step == waiting {
		nd.held[v] = true
		nd.in.prevote = nd.in.pass(prevoted, &v)
		w.apply(seat, nd.in.Tick(w.now))
	}
}

func FuzzOneValueIsDecided(f *testing.F) {
	f.Add(uint64(1) << 40)
	f.Fuzz(runChaos)
}

func TestEqualOffersDecideInTwoTripsWithAThirdDead(t *testing.T) {
	w := newWorld(t, 1, 31, 10)
	w.launch(same)
	if took := w.finish(time.Minute); took != 2*trip {
		t.Fatalf("took %v, want two trips", took)
	}
}

func TestDifferentOffersCostOneRoundWithAThirdDead(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed, 31, 10)
		w.launch(split)
		if took := w.finish(time.Minute); took > 1300*time.Millisecond || w.nodes[30].in.Round() != 1 {
			t.Fatalf("seed %d: took %v and ended in round %d", seed, took, w.nodes[30].in.Round())
		}
	}
}

func TestVotingResumesPromptlyAfterALongOutage(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for cut := 50 * time.Millisecond; cut < time.Second; cut += trip {
			heal := cut + time.Minute
			w := newWorld(t, 3, 7, 2)
			w.delay = func(from, to int) (time.Duration, bool) {
				return trip, w.now < cut || w.now >= heal || from%2 == to%2
			}
			w.launch(split)
			for seat := w.liars; restart && seat < len(w.nodes); seat++ {
				w.at(cut, func() { w.nodes[seat].in = nil })
				w.at(heal, func() { w.boot(seat) })
			}
			if took := w.finish(time.Hour) - heal; took > 2*time.Second {
				t.Errorf("cut at %v, restart %v: decided %v after the outage", cut, restart, took)
			}
		}
	}
}

func slowNetwork(w *world, longest time.Duration) {
	w.delay = func(int, int) (time.Duration, bool) { return longest - w.upTo(longest/2), true }
}

func TestTimeoutsAdaptToASlowNetwork(t *testing.T) {
	w := newWorld(t, 1, 7, 2)
	slowNetwork(w, 2*time.Second)
	w.launch(value)
	w.finish(2 * time.Minute)
	in := w.instance(2)
	if in.enter(maxRound); in.patience != in.cfg.Timing.MaxStep {
		t.Fatalf("patience in a far round is %v, want the cap", in.patience)
	}
}

// lockedSeat returns seat 3 of 4, restarted in round 1 with a lock on value 0.
func lockedSeat(t *testing.T, seed uint64) (*world, *adversary) {
	w := newWorld(t, seed, 4, 3)
	a := newAdversary(w)
	w.launch(same)
	for liar := range 2 {
		a.tell(liar, 3, 0, &status{at: position{0, precommitted}, prevote: a.vote(liar, motion{prevoted, 0, value(0)})})
	}
	w.runUntil(trip)
	w.nodes[3].held[value(1)] = true
	w.boot(3)
	w.offer(3, value(1))
	return w, a
}

func TestALockSurvivesARestartAndYieldsOnlyToALaterQuorum(t *testing.T) {
	unlocked := 0
	for seed := range uint64(8) {
		for _, backed := range []bool{false, true} {
			w, a := lockedSeat(t, seed)
			if backed {
				a.collect(2, a.vote(2, motion{prevoted, 1, value(1)}))
				a.complete = append(a.complete, a.votes[motion{prevoted, 1, value(1)}])
			}
			for liar := range 3 {
				a.tell(liar, 3, 0, a.proposal(liar, 2, value(1)))
				a.tell(liar, 3, 0, &status{at: position{round: 2}})
				a.tell(liar, 3, 0, &holding{available: []mesh.Hash{value(1)}})
			}
			w.runUntil(5 * time.Second)
			got, voted := w.cast[ballot{3, position{2, prevoted}}]
			if !voted || got == value(1) && !backed {
				t.Fatalf("seed %d: voted %v, for %s, while locked", seed, voted, got.Short())
			}
			if got == value(1) {
				unlocked++
			}
		}
	}
	if unlocked == 0 {
		t.Fatal("a later quorum never released the lock")
	}
}

func TestNoChoiceOfValueGetsAVoteAgainstTheLock(t *testing.T) {
	for _, s := range []step{prevoted, precommitted} {
		w, _ := lockedSeat(t, 1)
		in, other := w.nodes[3].in, value(1)
		w.nodes[3].held[other] = true
		in.enter(in.at.round + 1)
		if v := in.pass(s, &other); v != nil {
			t.Errorf("it signed %v while locked on %s", v.motion, in.lock.value.Short())
		}
	}
}

func TestLiarsCannotStartOrAdvanceRounds(t *testing.T) {
	w := newWorld(t, 1, 7, 2)
	a := newAdversary(w)
	w.boot(6)
	w.overhear = func(_ int, m message) { t.Fatalf("sent %+v", m) }
	for round := range uint32(300) {
		for liar := range 2 {
			a.tell(liar, 6, 0, &status{at: position{round, prevoted}, prevote: a.vote(liar, motion{prevoted, round, value(int(round))})})
			a.tell(liar, 6, 0, &proposal{round: round + 1})
		}
	}
	w.runUntil(time.Minute)
	if in := w.nodes[6].in; in.Round() != 0 || len(in.cur.tallies[prevoted].byValue) != 1 || len(in.draw.candidates) > 2*proposalsPerSeat {
		t.Fatalf("round %d, state %+v", in.Round(), in.cur)
	}
}

func TestForgeriesAreRefusedAndNotCounted(t *testing.T) {
	w := newWorld(t, 1, 4, 3)
	a := newAdversary(w)
	c := motion{precommitted, 0, value(0)}
	good := func(seat int) signer { return signer{seat, a.vote(seat, c).signature} }
	otherEpoch := newAdversary(newWorld(t, 2, 4, 3)).vote(0, c)
	prevote := a.vote(2, motion{prevoted, 0, value(0)})
	for name, tc := range map[string]struct {
		m    message
		want error
	}{
		"another's vote":    {&status{at: c.position(), precommit: a.vote(1, c)}, ErrForged},
		"another epoch":     {&status{at: c.position(), precommit: otherEpoch}, ErrForged},
		"a prevote passed":  {&bundle{c, []signer{good(0), good(1), {2, prevote.signature}}}, ErrForged},
		"one vote short":    {&bundle{c, []signer{good(0), good(1)}}, wire.ErrMalformed},
		"one vote twice":    {&bundle{c, []signer{good(0), good(1), good(1)}}, wire.ErrMalformed},
		"a seat off roster": {&bundle{c, []signer{good(0), good(1), {seat: 4}}}, wire.ErrMalformed},
	} {
		in := w.instance(3)
		_, err := in.Receive(0, 0, encodeMessage(tc.m))
		if _, decided := in.Decision(); !errors.Is(err, tc.want) || decided || in.cur.tallies[precommitted].most > 0 {
			t.Errorf("%s: error %v, decided %v", name, err, decided)
		}
	}
	in := w.instance(3)
	in.enter(1)
	if _, err := in.Receive(0, 0, encodeMessage(a.proposal(1, 1, value(0)))); !errors.Is(err, ErrForged) {
		t.Errorf("another's credential: error %v", err)
	}
}

// A seat loses its disk at some moment and returns with another offer. The
// world fails the test if it votes twice.
func TestASeatThatLostItsDiskVotesOnlyInLaterRounds(t *testing.T) {
	noticed := 0
	for at := time.Duration(0); at < 1500*time.Millisecond; at += 30 * time.Millisecond {
		w := newWorld(t, uint64(at), 4, 0)
		w.launch(split)
		w.runUntil(at)
		nd := w.nodes[0]
		nd.in, nd.disk, nd.decided, nd.wake = w.instance(0), nil, false, never
		for seat := 1; seat < 4; seat++ {
			lost, err := nd.in.Recall(seat, w.nodes[seat].in.Show(0))
			if err != nil {
				t.Fatal(err)
			}
			if lost {
				noticed++
			}
		}
		nd.in.Abstain()
		w.apply(0, nd.in.Start(w.now))
		w.offer(0, value(2))
		w.finish(time.Minute)
	}
	if noticed == 0 {
		t.Fatal("no peer ever showed a forgotten vote")
	}
}

func TestAnIntactDiskIsNotTakenForALostOne(t *testing.T) {
	w := newWorld(t, 1, 4, 0)
	w.launch(split)
	for at := time.Duration(0); at < 2*time.Second; at += trip / 2 {
		w.runUntil(at)
		in := w.instance(0)
		if err := in.Restore(w.nodes[0].disk); err != nil {
			t.Fatal(err)
		}
		for seat := 1; seat < 4; seat++ {
			if lost, err := in.Recall(seat, w.nodes[seat].in.Show(0)); lost || err != nil {
				t.Fatalf("at %v: lost %v, error %v", at, lost, err)
			}
		}
	}
}

func FuzzDecoders(f *testing.F) {
	w := newWorld(f, 1, 4, 0)
	w.overhear = func(_ int, m message) { f.Add(encodeMessage(m)) }
	w.launch(split)
	w.finish(time.Minute)
	f.Add(w.nodes[0].disk)
	f.Add(w.nodes[1].in.Show(0))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := decodeMessage(data, 4); err == nil && !slices.Equal(encodeMessage(m), data) {
			t.Fatal("a message has two encodings")
		}
		in := w.instance(0)
		_ = in.Restore(data)
		_, _ = in.Recall(1, data)
		in.Abstain()
		in.Start(0)
		_, _ = in.Receive(0, 1, data)
		in.Tick(time.Hour)
	})
}

// BenchmarkDecision reports virtual time from the offers to the last honest
// decision at 200 ms round trips, and real processor time per auditor.
func BenchmarkDecision(b *testing.B) {
	for _, tc := range []struct {
		name     string
		n, liars int
		offer    func(int) mesh.Hash
		prepare  func(*world)
	}{
		{"300/healthy", 300, 0, same, nil},
		{"300/99dead", 300, 99, same, nil},
		{"300/split", 300, 0, split, nil},
		{"300/split+99dead", 300, 99, split, nil},
		{"7/split+2dead+0.4s-trips", 7, 2, value, func(w *world) { slowNetwork(w, 400*time.Millisecond) }},
		{"7/split+2dead+2s-trips", 7, 2, value, func(w *world) { slowNetwork(w, 2*time.Second) }},
		// What every epoch would take if it began with proposers.
		{"7/without-round-0", 7, 0, same, func(w *world) {
			for seat, nd := range w.nodes {
				in := w.instance(seat)
				in.enter(1)
				nd.disk = in.encodeRecord()
			}
		}},
	} {
		b.Run(tc.name, func(b *testing.B) {
			var took []time.Duration
			bytes := 0
			for seed := uint64(0); b.Loop(); seed++ {
				w := newWorld(b, seed, tc.n, tc.liars)
				if tc.prepare != nil {
					tc.prepare(w)
				}
				w.launch(tc.offer)
				took = append(took, w.finish(time.Hour))
				bytes = max(bytes, w.nodes[tc.n-1].bytesIn)
			}
			reportSpread(b, took)
			b.ReportMetric(float64(bytes)/1e3, "kB-in")
			b.ReportMetric(b.Elapsed().Seconds()*1e3/float64(len(took)*(tc.n-tc.liars)), "cpu-ms/auditor")
		})
	}
}
