package main

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/lab/day"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// versions is how many a forker signs of each batch. The subject gets the first.
	versions = 8
	// signingSpread is how far apart auditors sign one slot.
	signingSpread = 200 * time.Millisecond
	// hoardedFor is how long reports take to bring the subject a hoarder's batch.
	hoardedFor = 3 * time.Second
)

var conditions = map[string]day.Condition{
	"shy": day.ServesOnlyLiars, "holed": day.SilentOnATenth, "dead": day.Dead, "giant": day.Dead, "flaky": day.DropsOneIn100,
}

// An epoch is the chorus's batches, and the subject's.
type epoch struct {
	exchange.Scope
	batches  []atomic.Pointer[[]*batch.Batch] // the versions at each position
	listings []func() *exchange.Listing       // by seat
	drafts   []func() *exchange.Listing       // by seat
	drafted  atomic.Bool                      // the subject has sent its draft, so the voices have sent theirs
}

func (c *chorus) epoch(number mesh.Epoch) *epoch {
	if e, known := c.epochs.Load(number); known {
		return e.(*epoch)
	}
	e := &epoch{Scope: exchange.Scope{Scope: batch.Scope{Mesh: c.id, Slots: c.genesis.Schedule.Slots, Charter: c.genesis.Charter}, Epoch: number}}
	e.batches = make([]atomic.Pointer[[]*batch.Batch], e.Positions())
	for seat := range c.secrets {
		e.listings = append(e.listings, sync.OnceValue(func() *exchange.Listing { return c.list(e, seat, e.Slots) }))
		e.drafts = append(e.drafts, sync.OnceValue(func() *exchange.Listing { return c.list(e, seat, e.Slots-1) }))
	}
	kept, _ := c.epochs.LoadOrStore(number, e)
	return kept.(*epoch)
}

// seen returns the version of a position that a seat has, or nil.
func (e *epoch) seen(seat int, pos uint) *batch.Batch {
	if all := e.batches[pos].Load(); all != nil {
		return (*all)[seat%len(*all)]
	}
	return nil
}

// compose writes each slot's batches in good time, and never during a close.
func (c *chorus) compose(ctx context.Context, w *world.World, founding *catalog.Version) error {
	schedule := c.genesis.Schedule
	m := day.Mesh{ID: c.id, Slots: schedule.Slots, Auditors: c.secrets, Archive: world.ArchiveKey(), Conditions: make([]day.Condition, w.Providers)}
	for p := 0; c.Bad && p < w.Providers; p++ {
		m.Conditions[p] = conditions[w.ProviderGroup(mesh.ProviderID(p))]
	}
	for number := schedule.First; wait.Until(ctx, schedule.SlotStart(number-1, mesh.Slot(schedule.Slots/2))); number++ {
		plan, err := challenge.NewPlan(founding, number)
		if err != nil {
			return err
		}
		c.epochs.Delete(number - 2)
		e, reporter := c.epoch(number), day.NewReporter(c.Day, m, plan)
		for slot := range mesh.Slot(schedule.Slots) {
			for seat, b := range reporter.Next()[:c.subject()] {
				all := []*batch.Batch{b}
				for body := b.Body; c.role(seat) == forker && len(all) < versions; {
					body.Idle = batch.NewSet([]int{len(c.secrets) + len(all)})
					all = append(all, batch.Sign(c.secrets[seat], c.id, b.Header, body))
				}
				e.batches[e.Position(seat, slot)].Store(&all)
			}
		}
	}
	return nil
}

// hearBatch acknowledges the subject's batch, and sends this voice's for that slot.
func (v *voice) hearBatch(now time.Time, e *epoch, m *exchange.Batch) {
	header, err := batch.Peek(m.Raw)
	if err != nil || int(header.Author) != v.subject() || v.role(v.seat) == hog && int(header.Slot) == e.Slots-1 && int(e.Epoch) == *epochs {
		return
	}
	if at := &e.batches[e.Position(v.subject(), header.Slot)]; at.Load() == nil {
		if b, err := batch.Reopen(v.id, m.Raw); err == nil {
			at.Store(&[]*batch.Batch{b})
		}
	}
	v.send(now.Add(v.trip()), e.Epoch, &exchange.Ack{Slot: header.Slot, Signature: v.secrets[v.seat].Sign(exchange.AckDigest(header.ID(v.id)))})
	v.push(now.Add(mathrand.N(signingSpread)), e, header.Slot)
}

func (v *voice) push(at time.Time, e *epoch, slot mesh.Slot) {
	schedule := v.genesis.Schedule
	if late := schedule.Cutoff(e.Epoch).Add(-schedule.Grace() / 4); v.role(v.seat) == slanderer && late.After(at) {
		at = late
	} else if v.role(v.seat) == hoarder {
		at = at.Add(hoardedFor)
	}
	if b := e.seen(0, e.Position(v.seat, slot)); b != nil {
		v.send(at, e.Epoch, &exchange.Batch{Raw: b.Bytes()})
	}
}

// list returns what a seat holds of the first slots. Those entries are explicit that the subject may not have.
func (c *chorus) list(e *epoch, seat, slots int) *exchange.Listing {
	l, ids, positions := new(exchange.Listing), make([]mesh.Hash, e.Positions()), bitset.New(uint(e.Positions()))
	for pos := range uint(slots * e.Seats()) {
		author, last := int(pos)%e.Seats(), int(pos)/e.Seats() == e.Slots-1
		b, hoarded := e.seen(seat, pos), c.role(author) == hoarder && last
		refused := c.role(author) == forker && last && e.drafted.Load() // the drafts have proved the fork
		if b == nil || refused || hoarded && (seat+author)%10 != 0 {
			continue
		}
		positions.Set(pos)
		invented := c.role(seat) == staller || c.role(seat) == hog
		if ids[pos] = b.ID(); invented {
			_, _ = rand.Read(ids[pos][:]) // it never fails
		}
		if invented || hoarded || c.role(author) == forker {
			l.Explicit = append(l.Explicit, exchange.Version{Position: pos, ID: ids[pos]})
		}
	}
	l.Digest, l.Positions = exchange.ListingDigest(ids), exchange.NewInventory(positions, e.Seats(), e.Slots)
	return l
}

func (v *voice) listing(e *epoch) *exchange.Listing { return e.listings[v.seat]() }

func (v *voice) seal(at time.Time, e *epoch) {
	l := v.listing(e)
	seal := exchange.Seal{Seat: v.seat, Digest: l.Digest}
	seal.Signature = v.secrets[v.seat].Sign(e.SealDigest(&seal))
	v.send(at, e.Epoch, &exchange.Sealed{Seal: seal, Positions: l.Positions})
}

// serve answers a request, a round trip after it was made.
func (v *voice) serve(now time.Time, e *epoch, m *exchange.Want) {
	if v.role(v.seat) == hoarder {
		return
	}
	now = now.Add(v.trip())
	for _, pos := range m.Batches {
		if b := e.seen(v.seat, pos); b != nil {
			v.send(now, e.Epoch, &exchange.Batch{Raw: b.Bytes()})
		}
	}
	headers := new(exchange.Headers)
	for _, pos := range m.Headers {
		if b := e.seen(v.seat, pos); b != nil {
			headers.Signed = append(headers.Signed, b.Signed)
		}
	}
	if headers.Signed != nil {
		v.send(now, e.Epoch, headers)
	}
}
