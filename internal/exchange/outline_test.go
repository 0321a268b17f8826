package exchange

import (
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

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
