package audit

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func addresses(names ...string) (from []netip.Addr) {
	for _, name := range names {
		from = append(from, netip.MustParseAddr(name))
	}
	return from
}

// floods give the way that a flood's n-th report comes, beside that of a true one.
var floods = map[string]struct {
	honest []netip.Addr
	flood  func(n int) []netip.Addr
}{
	"from the next host": {addresses("192.0.2.1"), func(int) []netip.Addr { return addresses("192.0.2.2") }},
	"from every host of a network": {addresses("192.0.2.1"), func(n int) []netip.Addr {
		return []netip.Addr{netip.AddrFrom4([4]byte{192, 168, byte(n >> 8), byte(n)})}
	}},
	"from every /64 of a /48": {addresses("2001:db8:1::1"), func(n int) []netip.Addr {
		return []netip.Addr{netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 0, 2, byte(n >> 8), byte(n)})}
	}},
	"through the same proxy":      {addresses("10.0.0.1", "192.0.2.1"), func(int) []netip.Addr { return addresses("10.0.0.1", "192.0.2.2") }},
	"in the honest sender's name": {addresses("192.0.2.1"), func(int) []netip.Addr { return addresses("192.0.2.2", "192.0.2.1") }},
}

func TestAFloodOfReportsTakesNeitherTheRoomNorTheTurnOfATrueOne(t *testing.T) {
	for name, by := range floods {
		var tree reportTree
		truth, sent := batch.Claim{Item: mesh.ItemID{1}}, 0
		flood := func() {
			for range maxReports + 10 {
				sent++
				tree.add(batch.Claim{Provider: mesh.ProviderID(sent % 3), Chunk: uint64(sent)}, by.flood(sent))
			}
		}
		if flood(); !tree.add(truth, by.honest) || !tree.add(truth, by.honest) {
			t.Errorf("%s: the true report is refused", name)
		}
		flood()
		order := tree.inTurn(rand.New(rand.NewPCG(1, 2)))
		if place := slices.IndexFunc(order, func(r report) bool { return r.Claim == truth }); place != 0 && place != 1 || len(order) != maxReports {
			t.Errorf("%s: the true report is number %d of %d", name, place, len(order))
		}
		for _, r := range order {
			r.remove()
		}
		if tree.waiting != 0 || len(tree.branches) != 0 {
			t.Errorf("%s: an emptied tree counts %d in %d branches", name, tree.waiting, len(tree.branches))
		}
	}
}

func TestASenderThatFillsTheRoomIsRefusedAndLosesNothingThatWasTaken(t *testing.T) {
	var tree reportTree
	for n := range maxReports + 10 {
		if taken := tree.add(batch.Claim{Chunk: uint64(n)}, addresses("192.0.2.1")); taken != (n < maxReports) {
			t.Fatalf("report %d: taken is %v", n, taken)
		}
	}
	if claims := tree.fullest().claims; len(claims) != maxReports || claims[0].Chunk != 0 {
		t.Errorf("%d reports wait, from number %d on", len(claims), claims[0].Chunk)
	}
}

// The flood is about the same provider, and about the sound part of the same copy too.
func TestReportedDamageReachesTheVerdictThroughAFloodOfFalseReports(t *testing.T) {
	withRig(t, 1, 700, 1, func(r *rig) {
		damaged, by := r.items[0], floods["from every host of a network"]
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Item == damaged.ID && t.Offset+t.Length == t.Size, mesh.BadData)
		}
		tips, sent := new(Tips), 0
		r.adjust = func(seat int, c *Config) {
			if seat == 0 {
				c.Tips = tips
			}
		}
		flood := func(reports int) {
			for range reports {
				item := r.items[sent%len(r.items)]
				_ = tips.Damaged(docket.ClaimOn(batch.Lost, batch.Target{Item: item.ID, Size: item.Size}.Around(0, 1)), by.flood(sent)...)
				sent++
			}
		}
		flood(maxReports)
		truth := docket.ClaimOn(batch.Lost, batch.Target{Item: damaged.ID, Size: damaged.Size}.Around(damaged.Size-1, 1))
		if err := tips.Damaged(truth, by.honest...); err != nil {
			r.t.Fatal(err)
		}
		r.startAll()
		for range 3 { // one auditor takes it with a chance of a half in each of ten slots
			for end := r.schedule.Cutoff(r.table.Epoch + 1); end.Sub(r.now()) > r.schedule.SlotLength(); time.Sleep(r.schedule.SlotLength()) {
				flood(50)
			}
			r.verdict()
		}
		if lost := r.lostItems(); !slices.Equal(lost, []mesh.ItemID{damaged.ID}) {
			r.t.Errorf("%d copies are marked lost, want only the damaged one", len(lost))
		}
	})
}
