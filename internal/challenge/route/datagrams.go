package route

import (
	"context"
	"net/netip"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A provider that datagrams did not reach is left to connections for one slot,
// and for restGrowth times as long after each further miss, up to longestRest slots.
// One miss after a proof costs no rest: that is more likely overload, which
// connections would make worse.
const (
	restGrowth  = 4
	longestRest = 256
)

// daemon is what is known of a provider's cheap paths.
type daemon struct {
	url    string // that the rest is about
	place  fetch.Place
	peer   *datagram.Peer // nil if datagrams are never sent to it
	proved bool           // its last datagram exchange that settled anything gave a proof
	rest   int            // in slots, after its last miss
	resume time.Time      // the end of that
}

// flight is a read that has been sent as a datagram.
type flight struct {
	audit.Read
	deadline time.Time
	// hangUp is set once a connection is making the read too. The first to end settles it.
	hangUp  context.CancelFunc
	settled bool
}

// daemon returns what is known of a read's provider, at its present address.
func (r *Router) daemon(read *audit.Read) *daemon {
	d, listed := &r.daemons[read.Provider], &read.View.Catalog.Providers()[read.Provider]
	if d.url != listed.URL || d.peer != nil && listed.Kind == catalog.Stock {
		place, err := fetch.ParsePlace(listed.URL)
		*d = daemon{url: listed.URL, place: place}
		if err == nil && listed.Kind != catalog.Stock && (r.config.Network.Fetch.Dial == nil || r.config.Redirect != nil) {
			d.peer = &datagram.Peer{Base: []byte(place.Path)}
		}
	}
	return d
}

// takes reports whether a read should be sent as a datagram, which carries exactly one chunk.
func (d *daemon) takes(read *audit.Read, now time.Time) bool {
	return d.peer != nil && !now.Before(d.resume) &&
		read.Offset%content.ChunkSize == 0 && read.Length > 0 && read.Length == min(content.ChunkSize, read.Size-read.Offset)
}

// send begins a read as a datagram, after looking up the provider's name if it must.
func (r *Router) send(ctx context.Context, now time.Time, read *audit.Read, d *daemon) {
	exchange := &datagram.Read[flight]{
		Peer: d.peer, Item: read.Item, Size: read.Size, Chunk: read.Offset / content.ChunkSize,
		Note: flight{Read: *read, deadline: now.Add(read.Patience)},
	}
	if d.peer.Addr.IsValid() && !d.place.Named() {
		r.sendTo(ctx, now, exchange, d.peer.Addr)
		return
	}
	fetcher := r.fetcher(read)
	if addr, known := fetcher.Located(&d.place); known || !d.place.Named() {
		r.sendTo(ctx, now, exchange, r.redirect(addr))
		return
	}
	place := d.place
	r.workers.Go(func() {
		addr, _ := fetcher.Locate(ctx, &place)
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
		r.stats.datagram.Add(1)
	} else {
		r.turnToConnection(ctx, now, exchange, exchange.Patience)
	}
}

// hearDatagram acts on what became of a datagram.
func (r *Router) hearDatagram(ctx context.Context, now time.Time, exchange *datagram.Read[flight], event datagram.Event, data []byte, tell answer) {
	f := &exchange.Note
	d, outcome := &r.daemons[f.Provider], mesh.NoAnswer
	switch {
	case event == datagram.Proved:
		if outcome = mesh.Pass; f.hangUp == nil {
			d.proved, d.rest = true, 0
		}
	case f.hangUp != nil:
		return
	case event == datagram.Expired:
	case event != datagram.Unheard && d.speaksFor(f):
		if event == datagram.Wrong {
			outcome = mesh.BadData
		}
	default:
		// Trying a path that has not worked must not use up the provider's time.
		patience := f.Patience
		if d.proved {
			patience = f.deadline.Sub(now)
		}
		r.stats.unheard.Add(1)
		r.turnToConnection(ctx, now, exchange, patience)
		return
	}
	if f.settled = true; f.hangUp != nil {
		f.hangUp()
	}
	tell(f.ID, outcome, data)
}

// speaksFor reports whether a refusal by datagram is as good as one over a
// connection. It is not if the port may lead to some other daemon, if the provider
// is moving, or if it chose https so that nobody on the way could speak for it.
func (d *daemon) speaksFor(f *flight) bool {
	return d.proved && !d.place.Secure && f.View.Source(f.Provider).Else == nil
}

// turnToConnection makes a read again as an ordinary one, and rests the provider's datagrams.
func (r *Router) turnToConnection(ctx context.Context, now time.Time, exchange *datagram.Read[flight], patience time.Duration) {
	f := &exchange.Note
	if d := &r.daemons[f.Provider]; d.proved {
		d.proved = false
	} else if !now.Before(d.resume) {
		d.rest = min(max(d.rest*restGrowth, 1), longestRest)
		d.resume = now.Add(time.Duration(d.rest) * r.config.Schedule.SlotLength())
	}
	read := f.Read
	read.Patience = patience
	ctx, f.hangUp = context.WithCancel(ctx)
	r.connect(ctx, read, false, func(mesh.Outcome) bool {
		f.hangUp()
		r.datagrams.End(exchange)
		return !f.settled
	})
}
