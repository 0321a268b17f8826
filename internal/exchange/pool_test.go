package exchange

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A table is one pool for each seat, joined by a network without delay.
type table struct {
	t         testing.TB
	scope     Scope
	secrets   []*keys.Secret
	pools     []*Pool
	logs      [][]Message
	receipts  []*Receipt
	now       time.Duration
	drop      func(from, to int, m Message) bool
	sent      map[Kind]int
	overflows map[int]Overflow // by seat
}

func newTable(t testing.TB, n, slots int) *table {
	m := meshtest.New(n)
	tb := &table{t: t, secrets: m.Auditors, logs: make([][]Message, n), sent: map[Kind]int{}}
	tb.scope = Scope{batch.Scope{Mesh: m.Genesis.ID(), Slots: slots, Charter: m.Genesis.Charter}, 1}
	for seat := range n {
		tb.pools = append(tb.pools, tb.open(seat))
	}
	return tb
}

// open starts a pool from its seat's log.
func (tb *table) open(seat int) *Pool {
	p := New(Config{Scope: tb.scope, Seat: seat, Secret: tb.secrets[seat], Overflow: tb.overflows[seat]})
	for _, m := range tb.logs[seat] {
		if err := p.Restore(recode(tb.t, m)); err != nil {
			tb.t.Fatal(err)
		}
	}
	for other := range tb.secrets {
		p.SetConnected(other, other != seat)
	}
	p.Start(tb.now)
	return p
}

func encode(m Message) []byte {
	var w wire.Writer
	m.Write(&w)
	return w.Buf
}

func recode(t testing.TB, m Message) Message {
	r := wire.NewReader("test", encode(m))
	decoded := Read(m.Kind(), r)
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func (tb *table) sign(seat int, slot mesh.Slot, version uint64) *batch.Batch {
	h := batch.Header{Epoch: 1, Slot: slot, Author: mesh.AuditorID(seat), Catalog: version}
	return batch.Sign(tb.secrets[seat], tb.scope.Mesh, h, batch.Body{Results: batch.Compress(make([]batch.Result, 4))})
}

func (tb *table) give(to int, b *batch.Batch) {
	if int(b.Author) == to {
		tb.pools[to].Publish(tb.now, b, false)
	} else if err := tb.pools[to].Receive(tb.now, int(b.Author), &Batch{b.Bytes()}); err != nil {
		tb.t.Fatal(err)
	}
}

func (tb *table) run(d time.Duration) {
	for end := tb.now + d; tb.now < end; tb.now += workGap {
		for from, p := range tb.pools {
			p.Tick(tb.now)
			out := p.Drain()
			tb.logs[from], tb.receipts = append(tb.logs[from], out.Save...), append(tb.receipts, out.Receipts...)
			for _, s := range out.Send {
				tb.deliver(from, s)
			}
		}
	}
}

func (tb *table) deliver(from int, s Send) {
	for to, p := range tb.pools {
		if to == from || s.To != to && s.To != Everyone {
			continue
		}
		if tb.sent[s.Message.Kind()]++; tb.drop != nil && tb.drop(from, to, s.Message) {
			continue
		}
		if err := p.Receive(tb.now, from, recode(tb.t, s.Message)); err != nil {
			tb.t.Fatalf("from seat %d to %d: %v", from, to, err)
		}
	}
}

func (tb *table) sealAll() {
	for _, p := range tb.pools {
		p.Seal(tb.now, mesh.CatalogRef{})
	}
}

func (tb *table) seal(seat int, ids []mesh.Hash) Seal {
	s := Seal{Seat: seat, Digest: ListingDigest(ids)}
	s.Signature = tb.secrets[seat].Sign(tb.scope.SealDigest(&s))
	return s
}

// slowUnion is the definition: every batch that a seal names, whole unless its author forked.
func slowUnion(pr *Proposal, sealed [][]*batch.Batch) *inputs.Set {
	var batches []*batch.Batch
	var forks []inputs.Fork
	for _, s := range pr.Seals {
		batches = append(batches, sealed[s.Seat]...)
	}
	for _, f := range pr.Forks {
		forks = append(forks, inputs.Fork{Proof: f})
	}
	return inputs.New(1, mesh.CatalogRef{}, batches, forks)
}

func TestAcknowledgedMeansIncludedInEveryValue(t *testing.T) {
	distinct, spares := 0, 0
	for seed := range uint64(40) {
		const n, slots = 7, 2
		rng, tb := rand.New(rand.NewPCG(seed, 0)), newTable(t, n, slots)
		for author := range n {
			for slot := range mesh.Slot(slots) {
				versions := []*batch.Batch{tb.sign(author, slot, 0), tb.sign(author, slot, 1)}
				for to, reach := 0, rng.Float64()*1.5; to < n; to++ {
					if rng.Float64() < reach && author < 2 && rng.IntN(6) == 0 {
						tb.give(to, versions[1])
					} else if rng.Float64() < reach {
						tb.give(to, versions[0])
					}
				}
			}
		}
		sealed := make([][]*batch.Batch, n)
		for seat, p := range tb.pools {
			sealed[seat] = slices.DeleteFunc(slices.Clone(p.batches), func(b *batch.Batch) bool { return b == nil })
		}
		// Each hears a different quorum of seals. Acknowledgements of the other version are of no use.
		tb.drop = func(from, to int, m Message) bool {
			if a, ok := m.(*Ack); ok {
				ours, theirs := tb.pools[to].Batch(to, a.Slot), tb.pools[from].Batch(to, a.Slot)
				return ours == nil || ours.ID() != theirs.ID()
			}
			return m.Kind() == KindSealed && (from+n-to)%n <= 2
		}
		tb.sealAll()
		tb.run(time.Second)

		values := map[mesh.Hash]bool{}
		for seat, p := range tb.pools {
			value, ok := p.Ours()
			if !ok {
				t.Fatalf("seed %d: seat %d has no value: %+v", seed, seat, p.Counts())
			}
			values[value] = true
			want := slowUnion(p.valid[value], sealed)
			for _, r := range tb.receipts {
				if !want.Includes(r.Batch.Author, r.Batch.Slot, r.Batch.ID(tb.scope.Mesh)) {
					t.Fatalf("seed %d: seat %d's value omits a batch with a receipt", seed, seat)
				}
			}
			// Another seat can fetch it, and still has it after a restart.
			other := (seat + 1) % n
			tb.pools[other].Seek(tb.now, value, seat)
			tb.run(time.Second)
			if got := tb.open(other).Set(value); value != want.Root() || got == nil || got.Root() != value {
				t.Fatalf("seed %d: seat %d offers %s, the union is %s, and seat %d holds %v", seed, seat, value, want.Root(), other, got)
			}
		}
		distinct, spares = distinct+len(values)-1, spares+tb.sent[KindSpare]
	}
	if distinct == 0 || spares == 0 {
		t.Fatalf("the cases were too easy: %d differing values, %d spares", distinct, spares)
	}
}

func TestEqualSealsCostNoQueries(t *testing.T) {
	tb := newTable(t, 7, 2)
	for author := range 7 {
		tb.pools[author].Publish(0, tb.sign(author, 1, 0), true)
	}
	tb.run(time.Second)
	tb.sealAll()
	tb.run(time.Second)
	for _, p := range tb.pools {
		if value, _ := p.Ours(); value != p.Guess(mesh.CatalogRef{}).Root() {
			t.Fatal("the value is not the one guessed")
		}
	}
	if size := len(encode(tb.pools[0].sealed)); len(tb.sent) != 3 || size > 140 {
		t.Fatalf("messages by kind: %v; a seal takes %d bytes", tb.sent, size)
	}
}

func TestNothingIsAcknowledgedAfterTheSealEvenAcrossARestart(t *testing.T) {
	tb := newTable(t, 4, 2)
	tb.pools[0].Seal(0, mesh.CatalogRef{})
	tb.give(0, tb.sign(1, 0, 0))
	tb.run(workGap)
	tb.pools[0] = tb.open(0)
	tb.give(0, tb.sign(1, 1, 0))
	if err := tb.pools[0].Receive(tb.now, 1, &Want{Acks: []uint{tb.scope.Position(1, 0)}}); err != nil {
		t.Fatal(err)
	}
	if tb.run(time.Second); tb.sent[KindAck] != 0 {
		t.Fatal("acknowledged a batch that the seal does not cover")
	}
}

func TestOnlyTheFirstVersionIsAcknowledgedAndKept(t *testing.T) {
	tb := newTable(t, 4, 2)
	for version := range uint64(50) {
		tb.give(0, tb.sign(1, 0, version))
		tb.give(0, tb.sign(1, 1, version))
	}
	tb.run(workGap)
	if c := tb.pools[0].Counts(); tb.sent[KindAck] != 2 || len(tb.logs[0]) != 3 || c.Forks != 1 {
		t.Fatalf("%d acknowledgements, %d records, %+v", tb.sent[KindAck], len(tb.logs[0]), c)
	}
}

func TestAForkProvedLateReplacesOurProposal(t *testing.T) {
	tb := newTable(t, 4, 1)
	tb.pools[1].Publish(0, tb.sign(1, 0, 0), true)
	tb.run(time.Second)
	tb.sealAll()
	tb.run(time.Second)
	p := tb.pools[0]
	before, _ := p.Ours()
	tb.give(0, tb.sign(1, 0, 1))
	tb.run(time.Second)
	after, _ := p.Ours()
	if set := p.Set(after); len(set.Batches) != 0 || len(set.Forks) != 1 || len(p.Set(before).Batches) != 1 {
		t.Fatalf("the new value has %d batches and %d forks", len(set.Batches), len(set.Forks))
	}
}

func TestInvalidProposalsAreNeverHeld(t *testing.T) {
	for name, spoil := range map[string]func(tb *table, pr *Proposal){
		"nothing wrong":  func(*table, *Proposal) {},
		"one seal short": func(_ *table, pr *Proposal) { pr.Seals = pr.Seals[:2] },
		"a seal twice":   func(_ *table, pr *Proposal) { pr.Seals[1] = pr.Seals[0] },
		"a forged seal":  func(_ *table, pr *Proposal) { pr.Seals[2].Signature[0]++ },
		"no such seat":   func(_ *table, pr *Proposal) { pr.Seals[len(pr.Seals)-1].Seat = 4 },
		"a batch left out": func(tb *table, pr *Proposal) {
			pr.Value = inputs.New(1, mesh.CatalogRef{}, nil, nil).Root()
		},
		"an honest author framed": func(tb *table, pr *Proposal) {
			b := tb.sign(2, 0, 0)
			forged := b.Signed
			forged.Catalog++
			pr.Forks = []Fork{{b.Signed, forged}}
			pr.Value = inputs.New(1, mesh.CatalogRef{}, []*batch.Batch{b}, []inputs.Fork{{Proof: pr.Forks[0]}}).Root()
		},
		"two versions and no proof": func(tb *table, pr *Proposal) {
			ids := make([]mesh.Hash, 4)
			ids[2] = mesh.Hash{1}
			pr.Seals[1] = tb.seal(pr.Seals[1].Seat, ids)
			tb.pools[1].listings[pr.Seals[1].Digest] = &listing{positions: bitset.New(4).Set(2), others: []Version{{2, ids[2]}}}
		},
	} {
		tb := newTable(t, 4, 1)
		tb.pools[2].Publish(0, tb.sign(2, 0, 0), true)
		tb.drop = func(_, to int, m Message) bool { return to == 0 && m.Kind() == KindSealed }
		tb.run(time.Second)
		tb.sealAll()
		tb.run(time.Second)
		pr, victim := tb.pools[1].ours, tb.pools[0]
		spoil(tb, pr)
		tb.drop = func(_, _ int, m Message) bool { return m.Kind() == KindProposal }
		victim.Seek(tb.now, pr.Value, 1)
		err := victim.Receive(tb.now, 1, recode(t, pr))
		if tb.run(time.Second); victim.Holds(pr.Value) != (name == "nothing wrong") {
			t.Errorf("%s: held is %v, error %v", name, victim.Holds(pr.Value), err)
		}
	}
}

func TestAProposalThatWasNotSoughtIsIgnored(t *testing.T) {
	tb := newTable(t, 4, 1)
	tb.drop = func(_, to int, _ Message) bool { return to == 0 }
	tb.sealAll()
	tb.run(time.Second)
	pr := tb.pools[1].ours
	if err := tb.pools[0].Receive(tb.now, 1, pr); err != nil || len(tb.pools[0].candidates) > 0 {
		t.Fatalf("error %v, %d candidates", err, len(tb.pools[0].candidates))
	}
}

func TestCandidatesAreBounded(t *testing.T) {
	tb := newTable(t, 4, 1)
	p := tb.pools[0]
	for i := range 200 {
		p.Seek(0, mesh.Hash{byte(i)}, 1+i%3)
	}
	if len(p.candidates) != 3*candidatesPerSeat {
		t.Fatalf("%d candidates", len(p.candidates))
	}
	p.Seal(0, mesh.CatalogRef{})
	p.listings[mesh.Hash{1}], p.spares[mesh.Hash{2}], p.weight = &listing{}, &spare{}, p.maxWeight()+1
	if tb.run(time.Second); len(p.candidates) != 1 || len(p.listings) != 1 || len(p.spares) != 0 {
		t.Fatalf("%d candidates, %d listings and %d spares after shedding", len(p.candidates), len(p.listings), len(p.spares))
	}
}

func TestAFloodOfRequestsGetsOnlyItsAllowance(t *testing.T) {
	tb := newTable(t, 4, 1)
	b, p := tb.sign(0, 0, 0), tb.pools[0]
	tb.give(0, b)
	ask := func(from int) int {
		if err := p.Receive(0, from, &Want{Batches: make([]uint, maxWanted)}); err != nil {
			t.Fatal(err)
		}
		return len(p.Drain().Send)
	}
	served := 0
	for range 1000 {
		served += ask(1)
	}
	if limit := serveBurst/(len(b.Bytes())+itemCost) + 1; served > limit || ask(2) != maxWanted {
		t.Fatalf("served %d batches to a flooder (limit %d), or starved another peer", served, limit)
	}
}

func TestLiarsThatClaimABatchDelayItByAFewAttempts(t *testing.T) {
	const n, holder = 100, 99
	tb := newTable(t, n, 1)
	tb.give(holder, tb.sign(1, 0, 0))
	progress := tb.pools[holder].Progress()
	for seat := 1; seat <= mesh.Faulty(n); seat++ {
		tb.pools[0].HearProgress(0, seat, &progress)
	}
	tb.run(Patience / 2)
	tb.pools[0].HearProgress(tb.now, holder, &progress)
	if tb.run(6 * Patience); tb.pools[0].Batch(1, 0) == nil || tb.sent[KindBatch] != 1 {
		t.Fatalf("%+v after %d requests", tb.pools[0].Counts(), tb.sent[KindWant])
	}
}

func TestEachMissingBatchIsFetchedOnce(t *testing.T) {
	const n, slots = 10, 10
	tb := newTable(t, n, slots)
	for author := 1; author < n; author++ {
		for slot := range mesh.Slot(slots) {
			b := tb.sign(author, slot, 0)
			tb.give(1, b)
			tb.give(2, b)
		}
	}
	for seat := 1; seat <= 2; seat++ {
		progress := tb.pools[seat].Progress()
		tb.pools[0].HearProgress(0, seat, &progress)
	}
	if tb.run(time.Second); tb.pools[0].Counts().Batches != 90 || tb.sent[KindBatch] != 90 {
		t.Fatalf("%+v from %d messages", tb.pools[0].Counts(), tb.sent[KindBatch])
	}
}

func TestAnyoneCanCheckAReceipt(t *testing.T) {
	tb := newTable(t, 7, 1)
	b := tb.sign(3, 0, 0)
	tb.pools[3].Publish(0, b, true)
	tb.run(time.Second)
	if len(tb.receipts) != 1 {
		t.Fatalf("%d receipts", len(tb.receipts))
	}
	check := func(data []byte) error {
		rc, err := DecodeReceipt(data)
		if err != nil {
			return err
		}
		id, err := rc.Verify(tb.scope.Scope)
		if err == nil && id != b.ID() {
			t.Error("the receipt verified for another batch")
		}
		return err
	}
	good := tb.receipts[0]
	data := good.Encode()
	if err := check(data); err != nil {
		t.Fatal(err)
	}
	for i := range data {
		damaged := slices.Clone(data)
		if damaged[i] ^= 1; check(damaged) == nil {
			t.Fatalf("a change to byte %d went unnoticed", i)
		}
	}
	for _, acks := range [][]SeatAck{good.Acks[1:], append(slices.Clone(good.Acks[1:]), good.Acks[4])} {
		if err := check((&Receipt{good.Batch, acks}).Encode()); !errors.Is(err, ErrInvalid) {
			t.Errorf("one signer short: %v", err)
		}
	}
}

func TestInventoriesAreExactAndSmall(t *testing.T) {
	const seats, slots = 300, 10
	rng := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		has   func(seat, slot int) bool
		limit int
	}{
		{func(_, _ int) bool { return true }, 3},
		{func(seat, _ int) bool { return seat%3 != 0 }, 45},
		{func(_, slot int) bool { return slot < 4 }, 170},
		{func(_, _ int) bool { return rng.IntN(2) == 0 }, 400},
	} {
		set := bitset.New(seats * slots)
		for i := range seats * slots {
			set.SetTo(uint(i), c.has(i%seats, i/seats))
		}
		var w wire.Writer
		NewInventory(set, seats, slots).Write(&w)
		if got := ReadInventory(wire.NewReader("test", w.Buf)).Expand(seats, slots); !got.Equal(set) || len(w.Buf) > c.limit {
			t.Errorf("%d positions came back as %d, in %d bytes (limit %d)", set.Count(), got.Count(), len(w.Buf), c.limit)
		}
	}
}

func FuzzDecodeReceipt(f *testing.F) {
	tb := newTable(f, 4, 1)
	tb.pools[0].Publish(0, tb.sign(0, 0, 0), true)
	tb.run(time.Second)
	f.Add(tb.receipts[0].Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		rc, err := DecodeReceipt(data)
		if err != nil {
			return
		}
		if !slices.Equal(rc.Encode(), data) {
			t.Fatal("two encodings of one receipt")
		}
		if id, err := rc.Verify(tb.scope.Scope); err == nil && id != tb.pools[0].Batch(0, 0).ID() {
			t.Fatal("a receipt for a batch that nobody acknowledged")
		}
	})
}
