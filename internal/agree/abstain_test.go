package agree

import (
	"testing"
	"time"
)

// recall shows a seat what some others have, as its host would.
func (w *world) recall(seat int, others ...int) {
	for _, other := range others {
		if _, err := w.nodes[seat].in.Recall(other, w.nodes[other].in.Show(seat)); err != nil {
			w.t.Fatal(err)
		}
	}
	w.apply(seat, w.nodes[seat].in.Tick(w.now))
}

// wipe restarts a seat that knows it has lost its disk, and that has heard some others.
func (w *world) wipe(seat int, others ...int) {
	nd := w.nodes[seat]
	nd.in, nd.disk, nd.decided, nd.wake = w.instance(seat), nil, false, never
	w.recall(seat, others...)
	nd.in.Abstain()
	w.apply(seat, nd.in.Start(w.now))
}

// The liar keeps a precommit that its signer then forgets, and completes a decision with it
// at one auditor. It then runs a round for another value with the rest.
func TestALiarCannotUseAForgottenPrecommitForASecondDecision(t *testing.T) {
	const liar, forgetful, slow, other = 0, 1, 2, 3
	w := newWorld(t, 1, 4, 0)
	w.delay = func(int, int) (time.Duration, bool) { return 0, false }
	for seat, v := range []int{1, 0, 0, 1} {
		if w.boot(seat); seat != liar {
			w.offer(seat, value(v))
		}
	}
	pen := w.instance(liar)
	tell := func(from, to int) { s := w.nodes[from].in.status(); w.deliver(from, to, encodeMessage(&s)) }
	prevote := encodeMessage(&status{at: position{0, prevoted}, prevote: pen.sign(motion{prevoted, 0, value(0)}).vote})
	tell(forgetful, slow)
	tell(slow, forgetful)
	w.deliver(liar, forgetful, prevote)
	forgotten := w.nodes[forgetful].in.precommit

	w.wipe(forgetful, liar, slow, other)
	w.deliver(liar, slow, prevote)
	decision := &bundle{forgotten.motion, []signer{
		{liar, pen.sign(forgotten.motion).signature}, {forgetful, forgotten.signature}, {slow, w.nodes[slow].in.precommit.signature},
	}}
	w.deliver(liar, slow, encodeMessage(decision))

	w.delay = func(from, to int) (time.Duration, bool) { return trip, from != slow && to != slow }
	w.offer(liar, value(1))
	w.offer(forgetful, value(1))
	for range 20 {
		w.runUntil(w.now + time.Second) // the world fails the test at a second decision
		w.recall(forgetful, liar, other)
	}
	w.delay = func(int, int) (time.Duration, bool) { return trip, true }
	w.finish(w.now + time.Minute)
}

func TestSeatsThatAllLoseTheirDisksInARoundDecide(t *testing.T) {
	for lost := 2; lost <= 4; lost++ {
		for at := time.Duration(0); at < 200*time.Millisecond; at += 40 * time.Millisecond {
			w := newWorld(t, uint64(at), 4, 0)
			w.launch(split)
			w.runUntil(at)
			w.queue = nil
			others := func(seat int) []int { return []int{(seat + 1) % 4, (seat + 2) % 4, (seat + 3) % 4} }
			for seat, nd := range w.nodes {
				if nd.wake = never; seat < lost {
					w.wipe(seat, others(seat)...)
				}
				w.offer(seat, split(seat))
			}
			for range 20 {
				w.runUntil(w.now + time.Second)
				for seat := range lost {
					w.recall(seat, others(seat)...)
				}
			}
			w.finish(w.now)
		}
	}
}

func TestABoastMutesASeatOnlyUntilAQuorumOfOthersIsHeardWithoutIt(t *testing.T) {
	w := newWorld(t, 1, 7, 0)
	for seat := range w.nodes {
		w.boot(seat)
	}
	w.nodes[1].in.at.round = 1000
	w.wipe(0, 1, 2, 3, 4, 5)
	in := w.nodes[0].in
	if !in.recalled.mutes(1) || !in.Awaits(6) || in.Round() != 0 {
		t.Fatalf("muted %v, in round %d", in.recalled.mutes(1), in.Round())
	}
	if w.recall(0, 6); in.recalled.mutes(1) || in.Awaits(1) {
		t.Fatal("it stays muted")
	}
}
