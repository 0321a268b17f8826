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

// A connection costs both sides five times what a datagram does. So if datagrams
// are lost to overload, turning to connections makes it worse, and these limit that.
const (
	// fullCredit is how many reads in a row a daemon that has answered may miss
	// before its datagrams count as blocked.
	fullCredit = 2
	// maxFallbacks caps the connections under way for daemons that have credit.
	maxFallbacks = 256
	// A read that finds no room under that cap may end as not asked. Providers can
	// fill the room, so each has only maxExcuses such reads for each run in longestRest slots.
	maxExcuses = 2
	// A provider with no credit, which then passes over a connection, is left to
	// connections for one slot. Each further time it is restGrowth times as long,
	// up to longestRest slots.
	restGrowth  = 4
	longestRest = 256
)

// daemon is what is known of a provider's cheap paths.
type daemon struct {
	url    string // that the rest is about
	place  fetch.Place
	peer   *datagram.Peer // nil if datagrams are never sent to it
	credit int
	proved bool      // it has given a proof since it last had no credit
	rest   int       // in slots, the last time
	resume time.Time // the end of that

	excuses int
	renewal time.Time // when those are forgotten
}

// flight is a read that has been sent as a datagram.
type flight struct {
	audit.Read
	deadline time.Time
	// hangUp is set once a connection is making the read too. The first to end settles it.
	hangUp  context.CancelFunc
	settled bool
	// unaided is set if it needed a connection, and there was no room for one.
	unaided bool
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
		Expected: d.credit > 0, Greeting: read.Size == 0, Peer: d.peer, Item: read.Item, Size: read.Size, Chunk: read.Offset / content.ChunkSize,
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
		return
	}
	if !exchange.Greeting {
		r.turnToConnection(ctx, exchange, exchange.Patience)
	}
}

// hearDatagram acts on what became of a datagram.
func (r *Router) hearDatagram(ctx context.Context, now time.Time, exchange *datagram.Read[flight], event datagram.Event, data []byte, tell answer) {
	f := &exchange.Note
	d, outcome := &r.daemons[f.Provider], mesh.NoAnswer
	switch {
	case exchange.Greeting:
		if r.datagrams.End(exchange); event == datagram.Greeted {
			d.credit = fullCredit
		}
		return
	case event == datagram.Proved:
		outcome, d.credit, d.proved, d.rest = mesh.Pass, fullCredit, true, 0
	case f.hangUp != nil:
		return
	case event == datagram.Expired && f.unaided: // only a connection could have shown whose fault it was
		outcome = mesh.NotAsked
		d.miss()
	case event == datagram.Expired:
	case event != datagram.Unheard && d.speaksFor(f):
		if event == datagram.Wrong {
			outcome = mesh.BadData
		}
	case event == datagram.Unheard && exchange.Expected && r.fallbacks >= maxFallbacks && r.excuse(d, r.suspicion.plan.RunsOf(f.Provider), now):
		f.unaided = true
		return
	default:
		// Trying a path that has not worked must not use up the provider's time.
		patience := f.Patience
		if exchange.Expected {
			patience = f.deadline.Sub(now)
		}
		r.stats.unheard.Add(1)
		r.turnToConnection(ctx, exchange, patience)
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

// excuse spends one of a provider's excuses, if it has one.
func (r *Router) excuse(d *daemon, runs int, now time.Time) bool {
	if now.After(d.renewal) {
		d.excuses, d.renewal = 0, now.Add(longestRest*r.config.Schedule.SlotLength())
	}
	d.excuses++
	return d.excuses <= maxExcuses*runs
}

func (d *daemon) miss() {
	d.credit = max(d.credit-1, 0)
	d.proved = d.proved && d.credit > 0
}

// turnToConnection makes a read again as an ordinary one.
func (r *Router) turnToConnection(ctx context.Context, exchange *datagram.Read[flight], patience time.Duration) {
	f := &exchange.Note
	read := f.Read
	read.Patience = patience
	if exchange.Expected {
		r.fallbacks++
	}
	ctx, f.hangUp = context.WithCancel(ctx)
	r.connect(ctx, read, false, func(outcome mesh.Outcome) bool {
		if exchange.Expected {
			r.fallbacks--
		}
		f.hangUp()
		r.datagrams.End(exchange)
		if f.settled {
			return false
		}
		d, now := &r.daemons[f.Provider], time.Now()
		if d.miss(); d.credit == 0 && outcome == mesh.Pass && !now.Before(d.resume) {
			d.rest = min(max(d.rest*restGrowth, 1), longestRest)
			d.resume = now.Add(time.Duration(d.rest) * r.config.Schedule.SlotLength())
		}
		return true
	})
}
