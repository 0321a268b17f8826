package place

import (
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// Room is what the daemons that take copies say that they have left.
type Room struct {
	Free uint64 `json:"free_bytes"`
	// Unlimited counts those that state no capacity, which Free leaves out.
	Unlimited int `json:"providers_with_no_limit"`
}

// FreeRoom asks no provider.
func FreeRoom(a *archive.Archive, h *health.Health) (room Room, _ error) {
	inPlace, err := findInPlace(a, true)
	if err != nil {
		return room, err
	}
	members, err := readMembers(a)
	if err != nil {
		return room, err
	}
	for _, p := range a.Version.Providers() {
		if p.Kind != catalog.Daemon || !members.takes(&p) || !h.TakesCopies(p.ID) {
			continue
		}
		held, err := a.Version.Holdings(p.ID, catalog.Eventually)
		if err != nil {
			return room, err
		}
		if room.Free += p.Capacity - min(inPlace.used(p.ID, held), p.Capacity); p.Capacity == 0 {
			room.Unlimited++
		}
	}
	return room, nil
}
