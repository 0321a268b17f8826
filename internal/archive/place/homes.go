package place

import (
	"cmp"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// A bond is something that providers can have in common. Only one of its fields is set.
type bond struct{ owner, line, store uint64 }

// homes groups the providers that joined with one personal invitation, share a line, or serve one store.
//
// The archive knows who used an invitation, and at which line it has reached a provider. Other bonds are only a provider's word:
// the ID of its store, and the host in an address that also has relays. A home is joined to others by at most one of those.
// Otherwise a volunteer whose machines each claim another provider's store would make all those providers one home.
func (m members) homes(providers []catalog.Provider) health.Homes {
	type claim struct {
		by   uint32
		bond bond
	}
	homes, first, claims := make(forest, len(providers)), make(map[bond]uint32, len(providers)), make([]claim, 0, len(providers))
	join := func(p uint32, b bond) {
		if other, seen := first[b]; seen {
			homes.join(p, other)
		} else if b != (bond{}) {
			first[b] = p
		}
	}
	for p := range uint32(len(providers)) {
		listed := &providers[p]
		if homes[p] = p; listed.Retired {
			continue
		}
		join(p, bond{owner: uint64(m.owners[listed.ID])})
		if at := trial.At(listed); at.Direct || listed.Home() != 0 {
			join(p, bond{line: at.Home})
		} else {
			claims = append(claims, claim{p, bond{line: at.Home}})
		}
		if shared := m.addresses[listed.ID]; len(shared) > 0 {
			claims = append(claims, claim{p, bond{store: uint64(shared[0]) + 1}})
		}
	}
	joinedBy := map[uint32]bond{} // by the lowest provider of a home
	mayJoin := func(p uint32, b bond) bool { return cmp.Or(joinedBy[homes.lowest(p)], b) == b }
	for _, c := range claims {
		switch other, seen := first[c.bond]; {
		case !mayJoin(c.by, c.bond):
		case !seen || !mayJoin(other, c.bond):
			first[c.bond] = c.by
		case homes.lowest(other) != homes.lowest(c.by):
			homes.join(c.by, other)
			joinedBy[homes.lowest(other)] = c.bond
		}
	}
	numbered := make(health.Homes, len(providers))
	for p := range numbered {
		numbered[p] = homes.lowest(uint32(p)) + 1
	}
	return numbered
}

// A forest has disjoint sets of providers. Each provider points at a lower one of its set, and the lowest at itself.
type forest []uint32

func (f forest) lowest(p uint32) uint32 {
	for ; f[p] != p; p = f[p] {
		f[p] = f[f[p]]
	}
	return p
}

func (f forest) join(p, q uint32) {
	x, y := f.lowest(p), f.lowest(q)
	f[max(x, y)] = min(x, y)
}
