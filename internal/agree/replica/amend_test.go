package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// holding returns a world whose first auditors have the changes up to the given
// numbers. A negative number stands for a rival chain. The other auditors are down.
func holding(t *testing.T, size int, newest ...int) *world {
	w := newWorld(t, size, 1)
	for seat, number := range newest {
		n := w.nodes[seat]
		n.earlier = map[uint64]mesh.CatalogRef{}
		for seq := range max(number, -number) {
			if n.change = changeOf(seq + 1); number < 0 {
				n.change.Root[1]++
			}
			n.earlier[n.change.Seq] = n.change
		}
		w.start(n)
	}
	return w
}

func changeOf(seq int) mesh.CatalogRef {
	return mesh.CatalogRef{Seq: uint64(seq), Root: mesh.Hash{byte(seq)}}
}

func TestAVerdictAdoptsTheNewestChangeThatAQuorumReaches(t *testing.T) {
	for _, tc := range []struct {
		size   int
		newest []int
		want   int
	}{
		{4, []int{5, 6, 6}, 5},
		{4, []int{5, 6, 7}, 5},
		{4, []int{4, 5, 6, 7}, 5},
		{4, []int{5, 6, 6, 6}, 6},
		{4, []int{-5, 6, 6}, 5},
		{4, []int{-6, 5, 7}, 5},
		{7, []int{3, 3, 4, 5, 6}, 3},
		{7, []int{-3, -3, 4, 4, 4}, 3},
		{7, []int{1, 2, 3, 4, 5, 6, 7}, 3},
	} {
		t.Run(fmt.Sprint(tc.newest), func(t *testing.T) {
			w := holding(t, tc.size, tc.newest...)
			w.expectFinal(1, w.cutoff(1)+2*time.Second)
			if got := w.sets[1].Adopt; got != changeOf(tc.want) {
				t.Errorf("adopted %v, want change %d", got, tc.want)
			}
		})
	}
}

// Auditor 0 names no change, or one that the next undoes. The last of the honest quorum is slow.
func TestASlowSealCountsTowardsAdoption(t *testing.T) {
	for name, slow := range map[string]func(*world){
		"clock": func(w *world) { w.nodes[3].skew = -clockTolerance },
		"line": func(w *world) {
			w.tamper = func(from, _ *node, p Packet) exchange.Message {
				if from.id == 3 && p.Message.Kind() == exchange.KindSealed && w.now < w.cutoff(1)+2*time.Second {
					return nil
				}
				return p.Message
			}
		},
	} {
		for _, first := range []int{0, 6} {
			w := holding(t, 4, first, 7, 7, 7)
			slow(w)
			w.expectFinal(1, w.cutoff(1)+10*time.Second)
			if got := w.sets[1].Adopt; got != changeOf(7) {
				t.Errorf("with a slow %s, beside a seal that names %d, change %d is adopted", name, first, got.Seq)
			}
		}
	}
}

// Auditor 3 stays connected, and withholds its seal.
func TestASealIsAwaitedOnlyIfItCouldAdoptAChange(t *testing.T) {
	for _, tc := range []struct {
		newest []int
		waits  bool
	}{{[]int{0, 0, 9, 0}, false}, {[]int{5, 5, 9, 0}, false}, {[]int{5, 5, 5, 0}, false}, {[]int{0, 5, 5, 0}, true}} {
		w := holding(t, 4, tc.newest...)
		w.nodes[3].faulty = true
		w.tamper = func(from, _ *node, p Packet) exchange.Message {
			if from.faulty && p.Message.Kind() == exchange.KindSealed {
				return nil
			}
			return p.Message
		}
		w.expectFinal(1, w.cutoff(1)+epochLength/4+2*time.Second)
		if late := w.nodes[0].finalAt[1] - w.cutoff(1); late > 2*time.Second != tc.waits {
			t.Errorf("with changes %v the verdict took %v", tc.newest, late)
		}
	}
}

func TestAVerdictDoesNotDependOnAmendments(t *testing.T) {
	w := holding(t, 4, 5, 6, 7)
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if m, ok := p.Message.(*exchange.Sealed); ok && m.Seal.Adopt != from.change {
			return nil
		}
		return p.Message
	}
	w.expectFinal(1, w.cutoff(1)+5*time.Second)
}

func TestAForgedAmendmentAdoptsNothing(t *testing.T) {
	w := holding(t, 4, 5, 6, 6)
	liar := w.nodes[2]
	liar.faulty, w.nodes[1].earlier = true, nil
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if m, ok := p.Message.(*exchange.Sealed); ok && from == liar && m.Seal.Adopt.Seq == 5 {
			m.Seal.Signature[0]++
		}
		return p.Message
	}
	w.runUntil(w.cutoff(1) + time.Second)
	if value, ok := w.nodes[0].m.epoch(1).pool.Ours(); !ok || w.nodes[0].m.epoch(1).pool.Set(value).Adopt.Seq != 0 {
		t.Errorf("it has proposed: %t, and with a change", ok)
	}
}

// Auditor 0 gets only the amendment of auditor 1, and shows that when asked after a restart.
func TestAnAmendmentThatIsShownAfterARestartIsNoSignOfLoss(t *testing.T) {
	w := holding(t, 4, 5, 6, 6)
	restarted := w.nodes[1]
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		m, sealed := p.Message.(*exchange.Sealed)
		if p.Message.Kind() == KindVote || sealed && from == restarted && to.id == 0 && m.Seal.Adopt == from.change {
			return nil
		}
		return p.Message
	}
	w.runUntil(w.cutoff(1) + time.Second)
	if s := w.nodes[0].m.epoch(1).pool.SealOf(1); s == nil || s.Adopt.Seq != 5 {
		t.Fatalf("auditor 0 holds %+v", s)
	}
	w.crash(restarted)
	w.tamper = nil
	w.start(restarted)
	w.expectFinal(1, w.cutoff(1)+10*time.Second)
	if slices.ContainsFunc(restarted.events, func(e Event) bool { return e.Kind == LostState }) {
		t.Error("it takes itself for one that has lost state")
	}
}

func TestOnlyAChangeThatMoreThanFSeatsNameIsFavoured(t *testing.T) {
	for _, tc := range []struct {
		size   int
		newest []int
		want   mesh.CatalogRef
	}{
		{4, []int{0, 5, 5}, changeOf(5)},
		{4, []int{0, -9, 5}, mesh.CatalogRef{}},
		{7, []int{0, 0, -9, 5, 5, 5}, changeOf(5)},
		{6, []int{0, -4, -4, 5, 5}, changeOf(5)},
		{4, []int{-5, 5, 5}, mesh.CatalogRef{}}, // it is adopted
	} {
		w := holding(t, tc.size, tc.newest...)
		w.expectFinal(1, w.cutoff(1)+2*time.Second)
		for _, n := range w.nodes[:len(tc.newest)] {
			if n.favoured != tc.want {
				t.Errorf("%v: auditor %d favours %v", tc.newest, n.id, n.favoured)
			}
		}
	}
}

// Any of the three could be a liar's invention. The host then chooses by the archive's signatures.
func TestSealsAloneFavourNoneOfThreeRivalChains(t *testing.T) {
	w := holding(t, 4, 5, -5, -5)
	w.nodes[2].change.Root[1]++
	w.expectFinal(3, w.cutoff(3)+2*time.Second)
	if n := w.nodes[0]; n.base.Adopted != Origin(w.genesis).Adopted || n.favoured.Seq > 0 {
		t.Fatal("one seal's word was taken")
	}
}

func TestARestartedAuditorAmendsItsSealOnlyOnceItHasRecovered(t *testing.T) {
	w := holding(t, 4, 5, 6, 6)
	restarted := w.nodes[1]
	amendments, stage := 0, "sealing"
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		m, sealed := p.Message.(*exchange.Sealed)
		if sealed && from == restarted && m.Seal.Adopt != from.change {
			amendments++
		}
		if _, answer := p.Message.(*Answer); to == restarted && (stage == "sealing" && sealed || stage == "recovering" && answer) ||
			stage != "recovered" && p.Message.Kind() == KindVote {
			return nil
		}
		return p.Message
	}
	w.runUntil(w.cutoff(1) + time.Second)
	w.crash(restarted)
	stage = "recovering"
	w.start(restarted)
	w.runUntil(w.cutoff(1) + 5*time.Second)
	if counts := restarted.m.epoch(1).pool.Counts(); restarted.m.recovered || counts.UsableSeals != 3 || amendments > 0 {
		t.Fatalf("it sent %d amendments; recovered: %t; %+v", amendments, restarted.m.recovered, counts)
	}
	stage = "recovered"
	if w.expectFinal(1, w.cutoff(1)+30*time.Second); amendments == 0 {
		t.Error("it never amended its seal")
	}
}

// Auditor 0 names no change, so the other three are the only quorum that could adopt one.
func TestAVerySlowClockFreezesNoAdoption(t *testing.T) {
	w := holding(t, 4, 0, 7, 7, 7)
	w.nodes[3].skew = -2 * w.nodes[3].m.adoptWait()
	w.expectFinal(3, w.cutoff(3)+epochLength)
	if w.sets[1].Adopt != changeOf(7) {
		t.Errorf("the first verdict adopts change %d", w.sets[1].Adopt.Seq)
	}
}

// See journal/limits/late-seals.md.
//
// Limit (delay): An auditor whose line holds its seals up for over 10 s, or a quarter of a short epoch, counts as
// down for adopting a change. With `f` others that name none, changes wait, and `status` says so.
// To avoid it: Put its line right.
func TestLimitASealThatIsAlwaysTooLateFreezesAdoption(t *testing.T) {
	w := holding(t, 4, 0, 7, 7, 7)
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if from.id == 3 && p.Message.Kind() == exchange.KindSealed {
			w.at(w.now+2*from.m.adoptWait(), func() { w.inject(from, to, p.Epoch, p.Message) })
			return nil
		}
		return p.Message
	}
	w.expectFinal(3, w.cutoff(3)+epochLength)
	knownbug.Expect(t, w.nodes[0].base.Adopted == Origin(w.genesis).Adopted, "three verdicts adopt nothing")
}
