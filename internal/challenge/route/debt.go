package route

import "github.com/auditmesh/auditmesh/internal/mesh"

// Work is what reads cost a provider, in quarters of a datagram exchange.
// journal/overload.md chooses the numbers.
const (
	datagramWork   = 4
	connectionWork = 5 * datagramWork
	// workPerSlot is what one run may cost in a slot, on average: its plan and a quarter.
	workPerSlot = datagramWork * 5 / 4
	// maxResends is what a read gets at most.
	maxResends = 5
	// maxDebt is how far each run may get ahead of workPerSlot before planned reads
	// have nothing to repeat them. Other reads have that at maxOtherDebt.
	maxDebt      = 12 * datagramWork
	maxOtherDebt = 8 * datagramWork
	// mostOwed allows for the resends of a read that ended after the next had begun.
	mostOwed = maxDebt + maxResends*datagramWork
)

// debt is the one bound on the work that repeats a daemon's datagrams or stands in for
// them. Without it, a provider that falls behind is sent more, and stays behind.
//
// A read is told before it begins what it may spend. Whatever it then meets counts, so
// a provider gains nothing by running up its debt. No provider's debt touches another's.
type debt struct {
	work int
	slot mesh.SlotNumber // up to which it is paid off
}

// aid is what one read may spend beyond its first datagram.
type aid struct {
	resends    int
	connection bool
}

// grant returns the aid of a read that begins in the given slot. A connection comes
// first, since only that can show that UDP is blocked.
func (d *debt) grant(now mesh.SlotNumber, runs int, planned bool) (a aid) {
	earned := int64(max(0, now-d.slot)) * int64(runs) * workPerSlot
	d.work, d.slot = int(max(0, int64(min(d.work, mostOwed*runs))-earned)), now
	limit := maxOtherDebt
	if planned {
		d.work, limit = d.work+datagramWork, maxDebt
	}
	room := max(0, limit-d.work/runs)
	if a.connection = room >= connectionWork; a.connection {
		room -= connectionWork
	}
	a.resends = min(room/datagramWork, maxResends)
	return a
}
