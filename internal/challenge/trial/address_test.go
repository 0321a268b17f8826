package trial

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// drawnFromTwoNames returns the bytes a second that all auditors' trials draw from two providers with different names.
func drawnFromTwoNames(home uint32, addresses ...string) int {
	r := newRig(1, 300, 2)
	for i, url := range []string{"http://a.example", "http://b.example"} {
		listed := catalog.Provider{URL: url}
		listed.SetHome(home)
		r.terms.Providers[i] = At(&listed)
	}
	r.Follow(r.terms)
	for id, address := range addresses {
		r.Reached(mesh.ProviderID(id), netip.MustParseAddr(address))
	}
	r.Follow(r.terms) // a new epoch keeps the addresses
	r.LearnBulletin([]bulletin.Entry{{Provider: 0, Reason: bulletin.Flaky}, {Provider: 1, Reason: bulletin.Flaky}})
	r.run(time.Minute)
	return len(r.reads) * r.auditors * DaemonBytes / 60
}

func TestTwoNamesThatTheArchiveGivesOneHomeShareACap(t *testing.T) {
	if drawn := drawnFromTwoNames(1); drawn == 0 || drawn > HomeBytesPerSecond {
		t.Errorf("all auditors draw %d bytes a second", drawn)
	}
}

func TestTwoNamesForOneAddressShareACap(t *testing.T) {
	if drawn := drawnFromTwoNames(0, "192.0.2.1", "192.0.2.1"); drawn == 0 || drawn > HomeBytesPerSecond {
		t.Errorf("all auditors draw %d bytes a second", drawn)
	}
}

// crowded returns a rig whose providers, but for the last, are homes of their own under one host name.
func crowded(homes int) *rig {
	r := newRig(1, 300, homes+1)
	for id := range homes {
		r.terms.Providers[id].Host = hashOf("machine")
	}
	r.Follow(r.terms)
	return r
}

// busy runs the rig while three of its homes are challenged each second, and returns how many trial reads it made.
func (r *rig) busy(d time.Duration) int {
	before, homes := len(r.reads), len(r.providers)-1
	for step := range d / tick {
		if r.patrol(mesh.ProviderID(homes)); step%3 == 0 {
			r.patrol(mesh.ProviderID(r.rand.IntN(homes)))
		}
		r.step()
	}
	return len(r.reads) - before
}

func (r *rig) confirmAll() {
	for p := range mesh.ProviderID(len(r.providers) - 1) {
		for from := 1; from < r.auditors; from++ {
			r.alarm(from, p, bulletin.Down)
		}
	}
}

func TestTheCapOfAnAddressFallsUnlessItKeepsUp(t *testing.T) {
	const homes, span = 1000, 20 * time.Second
	const whole = homes * 20 / 30 // in that span; a sample takes 30 s to reach every auditor
	for _, c := range []struct {
		name        string
		reply       func(mesh.ProviderID) (mesh.Outcome, time.Duration)
		least, most int
	}{
		{"answers", passing, whole * 9 / 10, whole * 11 / 10},
		{"has a third dead", func(p mesh.ProviderID) (mesh.Outcome, time.Duration) { return silent(p % 3) }, whole / 2, whole * 11 / 10},
		{"is silent", func(mesh.ProviderID) (mesh.Outcome, time.Duration) { return silent(0) }, 1, whole / 32},
		{"answers late", func(mesh.ProviderID) (mesh.Outcome, time.Duration) { return mesh.Pass, answer / 2 }, 1, whole / 32},
	} {
		r := crowded(homes)
		r.reply = func(p mesh.ProviderID) (mesh.Outcome, time.Duration) {
			if p == homes {
				return passing(p)
			}
			return c.reply(p)
		}
		r.busy(10 * time.Second)
		r.confirmAll()
		if reads := r.busy(span); reads < c.least || reads > c.most {
			t.Errorf("an address that %s got %d reads, want %d to %d", c.name, reads, c.least, c.most)
		}
	}
}

func TestTheProvidersOfADeadMachineAreAllFoundDown(t *testing.T) {
	const homes = 1000
	r := crowded(homes)
	r.reply = func(p mesh.ProviderID) (mesh.Outcome, time.Duration) { return silent(p / homes) }
	r.busy(10 * time.Second)
	r.confirmAll()
	if r.busy(100 * time.Second); r.Stats().Down < homes {
		t.Errorf("%d of %d are found down", r.Stats().Down, homes)
	}
}

func TestReadsThatWaitedThroughAMachinesOutageAreNotMade(t *testing.T) {
	const homes = 1000
	r := crowded(homes)
	r.reply = func(p mesh.ProviderID) (mesh.Outcome, time.Duration) { return silent(p / homes) }
	r.busy(10 * time.Second)
	r.confirmAll()
	r.busy(15 * time.Second)
	r.reply = passing
	if reads := r.busy(time.Minute); reads > homes/5 {
		t.Errorf("the machine got %d reads once it was back", reads)
	}
}

// Whatever the catalog and the names do, each address has the count of the homes that were last reached there.
func TestTheHomesOfEachAddressAreCounted(t *testing.T) {
	const providers = 12
	r, dice := newRig(1, 4, providers), rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		if id := dice.IntN(providers); dice.IntN(4) == 0 {
			r.terms.Providers[id] = Provider{Home: dice.Uint64N(5), Host: dice.Uint64N(4) << 40, Bytes: DaemonBytes}
			r.Follow(r.terms)
		} else {
			r.Reached(mesh.ProviderID(id), netip.AddrFrom4([4]byte{192, 0, 2, byte(dice.IntN(3))}))
		}
		want, seen := map[uint32]int32{}, map[Provider]bool{}
		for _, p := range r.providers {
			if address := r.providers[p.first].host.address; p.Host != 0 && address != 0 && !seen[p.Provider] {
				seen[p.Provider] = true
				want[address]++
			}
		}
		if fmt.Sprint(r.tenants) != fmt.Sprint(want) {
			t.Fatalf("the counts are %v, want %v", r.tenants, want)
		}
	}
}
