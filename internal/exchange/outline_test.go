package exchange

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// outlineTable has seven seals that each name another batch. All but the first two name the change.
func outlineTable(t *testing.T, change mesh.CatalogRef, echo bool) *table {
	tb := newTable(t, 7, 1)
	for seat, p := range tb.pools {
		tb.give(seat, tb.sign(seat, 0, 0))
		if p.echoing = echo; seat < 2 {
			p.Seal(tb.now, mesh.CatalogRef{})
		} else {
			p.Seal(tb.now, change)
		}
	}
	tb.run(time.Second)
	return tb
}

// valueOf returns the value of some seats' seals, whether or not they are a quorum.
func valueOf(p *Pool, adopt mesh.CatalogRef, seats []int) mesh.Hash {
	var pr Proposal
	for _, seat := range seats {
		pr.Seals = append(pr.Seals, *p.SealOf(seat))
	}
	set, _, _ := p.unite(p.listingsOf(&pr), nil, adopt)
	return set.Root()
}

func TestOnlyATrueOutlineOfWidelyHeldSealsThatAdoptMostIsBuilt(t *testing.T) {
	none, change := mesh.CatalogRef{}, mesh.CatalogRef{Seq: 1}
	mixed, ahead := []int{0, 1, 3, 5, 6}, []int{2, 3, 4, 5, 6}
	for name, c := range map[string]struct {
		named, adopted  mesh.CatalogRef
		value, outlined []int
		echo, built     bool
	}{
		"true":              {none, none, mixed, mixed, true, true},
		"adopts":            {change, change, ahead, ahead, true, true},
		"drops the change":  {change, none, mixed, mixed, true, false},
		"short of a quorum": {none, none, mixed[1:], mixed[1:], true, false},
		"of another value":  {none, none, mixed, ahead, true, false},
		"held by few":       {none, none, mixed, mixed, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			tb := outlineTable(t, c.named, c.echo)
			p := tb.pools[6]
			value := valueOf(p, c.adopted, c.value)
			if p.Holds(value) {
				t.Fatal("the value is held without its outline")
			}
			seats := bitset.New(7 * outlineRows)
			for _, seat := range c.outlined {
				seats.Set(uint(seat))
			}
			outline := &Outline{value, NewInventory(seats, 7, outlineRows)}
			if err := p.Receive(tb.now, 0, recode(t, outline)); err != nil {
				t.Fatal(err)
			}
			if built := p.Build(value, 0); built != c.built {
				t.Fatalf("built: %v", built)
			}
			if tb.run(workGap); tb.open(6).Holds(value) != c.built {
				t.Fatal("a restart changes whether it is held")
			}
		})
	}
}

// forkedTable has seven seats that seal a random share of the batches. The first two sign two
// versions, and the last holds proof of that. It also returns the batches that each seat sealed.
func forkedTable(t *testing.T, seed uint64) (tb *table, sealed [][]*batch.Batch) {
	rng, tb := rand.New(rand.NewPCG(seed, 0)), newTable(t, 7, 1)
	for seat, p := range tb.pools {
		for author := range tb.pools {
			if rng.IntN(3) == 0 {
				continue
			}
			var version uint64
			if author < 2 {
				version = rng.Uint64N(2)
			}
			tb.give(seat, tb.sign(author, 0, version))
		}
		p.echoing = true
		sealed = append(sealed, slices.DeleteFunc(slices.Clone(p.batches), func(b *batch.Batch) bool { return b == nil }))
	}
	tb.drop = func(_, _ int, m Message) bool { return m.Kind() == KindAck } // A forker refuses those of its other version.
	tb.sealAll()
	for author := range 2 {
		tb.deliver(author, Send{6, &Headers{Signed: []batch.Signed{tb.sign(author, 0, 0).Signed, tb.sign(author, 0, 1).Signed}}})
	}
	tb.run(time.Second)
	return tb, sealed
}

// FuzzOutline pairs any seats with the true union of their seals. A pool that builds that
// value must be able to restore it from its log, and to convince a peer that fetches it.
func FuzzOutline(f *testing.F) {
	const allSeals, bothForks = 0x7f, 0b11
	whole := []byte{rowBitmap, allSeals, rowBitmap, bothForks}
	for seed, seats := range [][]byte{
		whole, {rowBitmap, 0x1f, rowBitmap, bothForks}, {rowBitmap, 0x0f, rowBitmap, bothForks},
		{rowFull, rowBitmap, 1}, {rowFull, rowEmpty}, {rowFull}, {rowBitmap}, nil,
	} {
		f.Add(uint64(seed), seats)
	}
	f.Fuzz(func(t *testing.T, seed uint64, seats []byte) {
		tb, sealed := forkedTable(t, seed)
		p, outline, pr := tb.pools[6], &Outline{Seats: Inventory{seats[:min(len(seats), maxInventory-1)]}}, &Proposal{}
		for i := range outline.Seats.Expand(7, outlineRows).EachSet() {
			if i < 7 {
				pr.Seals = append(pr.Seals, *p.SealOf(int(i)))
			} else if proof := p.forks[i-7]; proof != nil {
				pr.Forks = append(pr.Forks, *proof)
			}
		}
		if _, _, err := p.unite(p.listingsOf(pr), pr.Forks, mesh.CatalogRef{}); err == nil { // else they have no union
			outline.Value = slowUnion(pr, sealed).Root()
		}
		clear(p.valid) // so that its own offer does not stand in
		tb.logs[6] = slices.DeleteFunc(tb.logs[6], func(m Message) bool { return m.Kind() == KindProposal })
		tb.deliver(0, Send{6, outline})
		if !p.Build(outline.Value, 0) {
			if slices.Equal(seats, whole) {
				t.Fatal("the outline of all seals and forks was not built")
			}
			return
		}
		peer := tb.pools[5]
		clear(peer.valid)
		peer.Seek(tb.now, outline.Value, 6)
		tb.run(time.Second)
		for name, p := range map[string]*Pool{"a peer": peer, "the restarted pool": tb.open(6)} {
			if set := p.Set(outline.Value); set == nil || set.Root() != outline.Value {
				t.Errorf("%s lacks the value", name)
			}
		}
	})
}
