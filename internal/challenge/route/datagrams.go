package route

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// silentSlots is for how long a daemon that has been heard is still expected to
// answer datagrams. It spans the starts of two epochs, by when any overload has ended.
const silentSlots = 2*mesh.StandardSlots + 2

// The turns of a read after which a connection stands in for its datagrams.
const (
	// usualTurns lets a daemon that has stalled for half its time to answer catch up first.
	usualTurns = 6
	// earlyTurns is for a daemon that is not expected.
	earlyTurns = 2
	// detourTurns is for one whose last read passed only over a connection.
	detourTurns = 1
)

const (
	// leastTurns is how long a connection that stands in has, if the slot can wait.
	leastTurns = 5
	// mostQuietTurns leaves a read one resend before usualTurns.
	mostQuietTurns = usualTurns - 2
)

// daemon is what is known of a provider's cheap paths.
type daemon struct {
	url   string // that the rest is about
	place fetch.Place
	peer  *datagram.Peer // nil if datagrams are never sent to it
	debt  debt
	pace  pace

	expectedUntil mesh.SlotNumber
	proved        bool // it has given a proof since a read last passed without one
	// answering is set if its last read passed in its first turn. One lost packet must
	// not then fail the next, whatever its debt.
	answering bool
	// detour is the epoch in which its last read passed only over a connection, or 0.
	// It ends with the epoch, when all auditors begin again with datagrams together.
	detour mesh.Epoch
	// doubted is the last epoch in which it refused a datagram and was not believed. It
	// gets no more in that epoch, or each refusal would be asked for twice.
	doubted mesh.Epoch
	// strained is until when it gets no make-up or contest. Each read that meets
	// silence, if only for a turn, adds one run's share of a slot.
	strained time.Time
}

// flight is a read that has been sent as a datagram.
type flight struct {
	audit.Read
	deadline, slotEnd time.Time
	// expected is set if the daemon was. Otherwise connections may be its only
	// path, so they are no debt, and have the whole time to answer.
	expected   bool
	mayConnect bool
	// hangUp is set once a connection is making the read too. The first to end settles it.
	hangUp  context.CancelFunc
	settled bool
}

func (r *Router) expects(d *daemon) bool { return r.suspicion.now < d.expectedUntil }

// runs counts a provider with none as having one, as the desk's allowance does.
func (r *Router) runs(p mesh.ProviderID) int { return max(1, r.suspicion.plan.RunsOf(p)) }

func (r *Router) detours(d *daemon) bool { return d.detour == r.suspicion.plan.Epoch }

// daemon returns what is known of a read's provider, at its present address.
func (r *Router) daemon(read *audit.Read) *daemon {
	d, listed := &r.daemons[read.Provider], &read.View.Catalog.Providers()[read.Provider]
	if d.url != listed.URL || d.peer != nil && (listed.Kind == catalog.Stock || d.peer.Owner != datagram.OwnerOf(listed.Key)) {
		place, err := fetch.ParsePlace(listed.URL)
		*d = daemon{url: listed.URL, place: place}
		if err == nil && listed.Kind != catalog.Stock && (r.config.Network.Fetch.Dial == nil || r.config.Redirect != nil) {
			d.peer = &datagram.Peer{Base: []byte(place.Path), Owner: datagram.OwnerOf(listed.Key)}
		}
	}
	return d
}

// warm loads what some reads need of their daemons. Each has it at a random place
// in memory, and in loops of their own the loads overlap.
func (r *Router) warm(reads []audit.Read) {
	for i := range reads {
		if read := &reads[i]; int(read.Provider) < len(r.daemons) {
			d := &r.daemons[read.Provider]
			r.warmed += len(d.url) + d.debt.work + int(d.doubted) + len(read.View.Catalog.Providers()[read.Provider].URL) + r.runs(read.Provider)
		}
	}
	for i := range reads {
		if p := reads[i].Provider; int(p) < len(r.daemons) && r.daemons[p].peer != nil {
			if peer := r.daemons[p].peer; len(peer.Base) > 0 {
				r.warmed += int(peer.Base[0]) + peer.Surplus
			}
		}
	}
}

// takes reports whether a read should be sent as a datagram, which carries exactly one chunk.
func (r *Router) takes(d *daemon, read *audit.Read) bool {
	return d.peer != nil && d.doubted != r.suspicion.plan.Epoch && (r.expects(d) || !r.detours(d)) &&
		read.Offset%content.ChunkSize == 0 && read.Length > 0 && read.Length == min(content.ChunkSize, read.Size-read.Offset)
}

// prepare returns a read's exchange, with the aid that it may have.
func (r *Router) prepare(now time.Time, read *audit.Read, d *daemon) *datagram.Read[flight] {
	var exchange *datagram.Read[flight]
	if last := len(r.spare) - 1; last >= 0 {
		// Delete clears its place. One that never came back would hold its epoch's plan from there.
		exchange = r.spare[last]
		r.spare = slices.Delete(r.spare, last, last+1)
	} else {
		exchange = new(datagram.Read[flight])
	}
	*exchange = datagram.Read[flight]{
		Peer: d.peer, Item: read.Item, Size: read.Size, Chunk: read.Offset / content.ChunkSize, Resends: earlyTurns, UnheardAfter: earlyTurns,
		Note: flight{Read: *read, deadline: now.Add(read.Patience), slotEnd: r.slotEnd, mayConnect: true},
	}
	if r.expects(d) {
		r.support(exchange, d)
	}
	return exchange
}

// support gives a read of an expected daemon what its debt allows. The daemon may
// have been listed anew since the read began, and have another peer or none.
func (r *Router) support(exchange *datagram.Read[flight], d *daemon) {
	f := &exchange.Note
	d.debt.work, exchange.Peer.Surplus = d.debt.work+exchange.Peer.Surplus*datagramWork, 0
	aid := d.debt.grant(r.suspicion.now, r.runs(f.Provider), f.Kind == audit.Planned)
	if d.answering {
		aid.resends = max(aid.resends, 1)
	}
	began := f.deadline.Add(-f.Patience)
	exchange.Resends, exchange.UnheardAfter, f.expected, f.mayConnect = aid.resends, d.pace.turns(f.Patience, f.slotEnd.Sub(began)), true, aid.connection
	if aid.connection && r.detours(d) {
		exchange.Resends, exchange.UnheardAfter = 0, detourTurns
	}
}

// send begins an exchange, after looking up the provider's name if it must.
func (r *Router) send(ctx context.Context, now time.Time, exchange *datagram.Read[flight], d *daemon) {
	if d.peer.Addr.IsValid() && !d.place.Named() {
		r.sendTo(ctx, now, exchange, d.peer.Addr)
		return
	}
	fetcher := r.fetcher(&exchange.Note.Read)
	if addr, known := fetcher.Located(&d.place); known || !d.place.Named() {
		r.sendTo(ctx, now, exchange, r.redirect(addr))
		return
	}
	place, patience := d.place, exchange.Note.Patience/datagram.Turns
	r.work(func() {
		// A lookup that takes longer is left to a connection, which needs time to tell whose fault it is.
		addr, _ := fetcher.Within(patience).Locate(ctx, &place)
		r.leave(func(answer) { r.sendTo(ctx, time.Now(), exchange, r.redirect(addr)) })
	})
}

func (r *Router) redirect(addr netip.AddrPort) netip.AddrPort {
	if r.config.Redirect != nil && addr.IsValid() {
		return r.config.Redirect(addr)
	}
	return addr
}

// sendTo leaves a read with no permitted address, or no socket, to a connection,
// which knows whose fault that is.
func (r *Router) sendTo(ctx context.Context, now time.Time, exchange *datagram.Read[flight], addr netip.AddrPort) {
	exchange.Peer.Addr, exchange.Patience = addr, exchange.Note.deadline.Sub(now)
	if addr.IsValid() && r.datagrams.Begin(now, exchange) == nil {
		return
	}
	if !exchange.Greeting {
		r.standIn(ctx, now, exchange)
	}
}

// hearDatagram acts on what became of a datagram.
func (r *Router) hearDatagram(ctx context.Context, now time.Time, exchange *datagram.Read[flight], event datagram.Event, data []byte, tell answer) {
	f := &exchange.Note
	d, outcome := &r.daemons[f.Provider], mesh.NoAnswer
	switch {
	case exchange.Greeting:
		if r.datagrams.End(exchange); event == datagram.Greeted {
			d.expectedUntil = r.suspicion.now + silentSlots
		}
		return
	case event == datagram.Proved:
		outcome, d.proved, d.detour = mesh.Pass, true, 0
		d.pace.note(r.suspicion.plan.Epoch, f.Patience-f.deadline.Sub(now), false)
		exchange.Peer.Quiet = d.pace.quiet(f.Patience)
	case f.hangUp != nil:
		if event == datagram.Expired && !exchange.Working {
			r.strain(now, f.Provider)
		}
		return
	case event == datagram.Expired:
	case event != datagram.Unheard && d.speaksFor(f):
		if event == datagram.Wrong {
			outcome = mesh.BadData
		}
		if event == datagram.NoStore {
			outcome = noStore(f.Kind)
		}
	case event == datagram.Unheard && exchange.Heard && !f.expected: // its cookie shows that datagrams get through
		d.expectedUntil = r.suspicion.now + silentSlots
		r.support(exchange, d)
		exchange.UnheardAfter = usualTurns
		return
	case f.mayConnect:
		if r.stats.unheard.Add(1); event != datagram.Unheard {
			d.doubted = r.suspicion.plan.Epoch
		}
		r.standIn(ctx, now, exchange)
		return
	case event == datagram.Unheard:
		return
	}
	r.settle(now, exchange, outcome, false)
	if tell(f.ID, outcome, data); f.hangUp == nil && exchange.Resent == 0 {
		*f, r.spare = flight{}, append(r.spare, exchange)
	}
}

// speaksFor reports whether a refusal by datagram is as good as one over a
// connection. It is not if the port may lead to some other daemon, if the provider
// is moving, or if it chose https so that nobody on the way could speak for it.
func (d *daemon) speaksFor(f *flight) bool {
	return d.proved && !d.place.Secure && source(f.View, f.Provider).Else == nil
}

// standIn makes a read again over a connection.
func (r *Router) standIn(ctx context.Context, now time.Time, exchange *datagram.Read[flight]) {
	f := &exchange.Note
	read := f.Read
	if f.expected {
		r.daemons[f.Provider].debt.work += connectionWork // until it is answered
		// What is still unanswered when the slot closes would count as not asked.
		read.Patience = max(f.deadline.Sub(now), min(r.daemons[f.Provider].pace.allowance(f.Patience), f.slotEnd.Add(f.Patience).Sub(now)))
	}
	ctx, f.hangUp = context.WithCancel(ctx)
	r.connect(ctx, read, r.daemons[f.Provider].place.Secure, func(outcome mesh.Outcome) bool {
		if f.settled {
			return false
		}
		r.datagrams.End(exchange)
		r.settle(time.Now(), exchange, outcome, true)
		if d := &r.daemons[f.Provider]; outcome == mesh.Pass {
			d.proved, d.detour = false, r.suspicion.plan.Epoch
		} else if outcome == mesh.NoAnswer && f.expected {
			d.detour = 0
		}
		return true
	})
}

// settle ends a read, and adds what it wasted to the provider's debt. If datagrams
// brought the answer, the other requests were lost or count as surplus later. If the
// connection did, or the daemon said that it was working, it is keeping up.
func (r *Router) settle(now time.Time, exchange *datagram.Read[flight], outcome mesh.Outcome, byConnection bool) {
	f := &exchange.Note
	d, wasted, silent := &r.daemons[f.Provider], 0, outcome == mesh.NoAnswer && !exchange.Working
	if silent {
		wasted = exchange.Resent * datagramWork
	}
	if f.settled = true; f.hangUp != nil {
		if f.hangUp(); byConnection && outcome != mesh.NoAnswer {
			wasted -= connectionWork
		}
	}
	d.answering = outcome == mesh.Pass && f.Patience-f.deadline.Sub(now) < f.Patience/datagram.Turns
	if exchange.Heard {
		d.expectedUntil = r.suspicion.now + silentSlots
	}
	if f.expected {
		d.debt.work += wasted
	}
	late := exchange.Resent > 0 || f.Patience-f.deadline.Sub(now) > d.pace.usual()+f.Patience/datagram.Turns
	if silent || late && !exchange.Working && !byConnection {
		r.strain(now, f.Provider)
	}
}

func (r *Router) strain(now time.Time, p mesh.ProviderID) {
	d, slot := &r.daemons[p], r.config.Schedule.SlotLength()
	d.strained = now.Add(min(max(0, d.strained.Sub(now))+slot/time.Duration(r.runs(p)), slot))
}
