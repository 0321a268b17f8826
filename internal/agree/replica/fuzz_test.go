package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// samples returns real messages and records of every kind, from an epoch with a
// fork, and auditor 3's log from just before it decided.
func samples(f *testing.F) (w *world, packets [][]byte, log []Record) {
	w = newWorld(f, 4, 2).startAll()
	w.mount(forkAtCutoff)
	count, silence := map[exchange.Kind]int{}, w.tamper
	add := func(p Packet) {
		if count[p.Message.Kind()]++; count[p.Message.Kind()] <= 3 {
			packets = append(packets, p.Encode())
		}
	}
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		add(p)
		return silence(from, to, p)
	}
	for n := w.nodes[3]; !n.saw(Decided) && w.now < time.Minute; w.runUntil(w.now + 10*time.Millisecond) {
		log = slices.Clone(n.log)
	}
	w.expectFinal(1, w.now+time.Second)
	for _, record := range log {
		p, _ := Decode(record.Data)
		add(p)
	}
	raw := w.sign(w.nodes[0], 1, 0, 5).Bytes()
	for _, msg := range []exchange.Message{
		&exchange.Spare{Raw: raw}, &exchange.Echo{Tags: []uint64{1, 2}}, &Question{}, &parked{raw}, &timely{raw}, lost{}, bounded{}, excused{}, voided{1},
		Forgot{}, &Doubt{}, &Vote{Holding: true}, &Voucher{Clock: 1}, &proved{*w.nodes[3].base.Certificate},
	} {
		add(Packet{1, msg})
	}
	// These share their kind with listings.
	outline := &exchange.Outline{Seats: exchange.NewInventory(bitset.New(8).FlipRange(1, 5), 4, 2)}
	packets = append(packets, Packet{1, &exchange.Draft{}}.Encode(), Packet{1, outline}.Encode())
	if len(count) != 27 {
		f.Fatalf("samples of only %d kinds: %v", len(count), count)
	}
	return w, packets, log
}

func FuzzDecode(f *testing.F) {
	_, packets, _ := samples(f)
	for _, data := range packets {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := Decode(data); err == nil && !slices.Equal(p.Encode(), data) {
			t.Fatalf("two encodings of one message of kind %d", p.Message.Kind())
		}
	})
}

// FuzzReceive gives arbitrary bytes to an auditor in the middle of agreeing,
// both before and after recovery, and as a record in its log.
func FuzzReceive(f *testing.F) {
	w, packets, log := samples(f)
	for _, data := range packets {
		f.Add(data)
	}
	cfg := Config{Genesis: w.genesis, Secrets: w.nodes[3].secrets}
	f.Fuzz(func(t *testing.T, data []byte) {
		now := Now{w.genesis.Schedule.Cutoff(1), time.Minute}
		New(cfg, Origin(w.genesis), Log{Records: append(slices.Clone(log), Record{1, data})}).Tick(now)

		m := New(cfg, Origin(w.genesis), Log{Records: log})
		m.Searched(now)
		for id := range mesh.AuditorID(3) {
			m.PeerUp(now, id)
		}
		for _, id := range []mesh.AuditorID{1, 2, 0} {
			m.open[0].pool.Seek(now.Mono, mesh.Hash{}, 0)
			effects, _ := m.Receive(now, 0, slices.Clone(data))
			if effects.Final != nil || effects.Wake < now.Mono {
				t.Fatalf("one peer caused %+v", effects)
			}
			_, _ = m.Receive(now, id, Packet{0, &Answer{}}.Encode())
			now = Now{now.Wall.Add(time.Second), now.Mono + time.Second}
		}
		if s := m.Status(now); !s.Recovered {
			t.Fatalf("one peer stopped recovery: %s", s.Why)
		}
	})
}

func TestTheLargestHonestMessagesFitTheirCharter(t *testing.T) {
	const seats = mesh.MaxAuditors
	charter := &mesh.Charter{Roster: make(mesh.Roster, seats), Params: mesh.DefaultParams()}
	header := batch.Signed{Header: batch.Header{Epoch: maxEpoch, Author: math.MaxUint32, Catalog: math.MaxUint64}}
	for _, slots := range []int{1, mesh.MaxSlots} {
		proposal, listing, positions := &exchange.Proposal{}, &exchange.Listing{}, bitset.New(0)
		for seat := range seats {
			proposal.Seals = append(proposal.Seals, exchange.Seal{Seat: seat, Adopt: mesh.CatalogRef{Seq: math.MaxUint64 - uint64(seat)}})
			proposal.Forks = append(proposal.Forks, exchange.Fork{header, header})
		}
		for pos := range uint(seats * slots) {
			listing.Explicit = append(listing.Explicit, exchange.Version{Position: pos})
			positions.SetTo(pos, pos%3 == 0)
		}
		listing.Positions = exchange.NewInventory(positions, seats, slots)
		for _, msg := range []exchange.Message{proposal, listing} {
			if size, limit := len(Packet{maxEpoch, msg}.Encode()), MessageLimit(charter, slots); size > limit {
				t.Errorf("with %d slots a %T takes %d bytes, and the limit is %d", slots, msg, size, limit)
			}
		}
	}
}

func TestAnOversizedMessageIsRefused(t *testing.T) {
	if _, err := Decode(Packet{1, &Vote{Data: make([]byte, MaxMessage)}}.Encode()); err == nil {
		t.Fatal("accepted")
	}
}

func TestTheLargestListingFitsInAMessage(t *testing.T) {
	var l exchange.Listing
	for pos := range uint(mesh.MaxAuditors * mesh.MaxSlots) {
		l.Explicit = append(l.Explicit, exchange.Version{Position: pos})
	}
	const inventory = mesh.MaxAuditors * mesh.MaxSlots / 4
	if size := len(Packet{maxEpoch, &l}.Encode()); size+inventory > MaxMessage {
		t.Fatalf("%d bytes", size)
	}
}
