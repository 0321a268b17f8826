package exam

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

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
			for range MaxReports + 10 {
				sent++
				tree.add(batch.Claim{Provider: mesh.ProviderID(sent % 3), Chunk: uint64(sent)}, by.flood(sent))
			}
		}
		flood()
		for range 2 { // saying it again does no harm
			if !tree.add(truth, by.honest) {
				t.Errorf("%s: the true report is refused", name)
			}
		}
		flood()
		order := tree.inTurn(rand.New(rand.NewPCG(1, 2)))
		if place := slices.IndexFunc(order, func(r report) bool { return r.Claim == truth }); place != 0 && place != 1 || len(order) != MaxReports {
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
	for n := range MaxReports + 10 {
		if taken := tree.add(batch.Claim{Chunk: uint64(n)}, addresses("192.0.2.1")); taken != (n < MaxReports) {
			t.Fatalf("report %d: taken is %v", n, taken)
		}
	}
	if claims := tree.fullest().claims; len(claims) != MaxReports || claims[0].Chunk != 0 {
		t.Errorf("%d reports wait, from number %d on", len(claims), claims[0].Chunk)
	}
}

// The flood is about the same provider, and about the sound part of the same copy too.

// This test is expected to fail, and is skipped when it does. See journal/limits/flood-of-reports.md.
//
// Limit (flood): A flood of false reports from a client's own address can crowd out its true report of damage.
func TestLimitAFloodFromItsOwnAddressCrowdsOutATrueReport(t *testing.T) {
	var tree reportTree
	from := addresses("192.0.2.1")
	for n := range MaxReports {
		tree.add(batch.Claim{Chunk: uint64(n)}, from)
	}
	if tree.add(batch.Claim{Item: mesh.ItemID{1}}, from) {
		t.Fatal("the known bug did not show")
	}
	t.Skip("the true report is refused")
}
