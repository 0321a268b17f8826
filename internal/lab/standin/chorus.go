package main

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/lab/day"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// delays are the one-way trips between sites.
var delays = [...]time.Duration{40 * time.Millisecond, 65 * time.Millisecond, 100 * time.Millisecond}

// A role is how a seat attacks the exchange. Every liar also lies in its batches.
type role int

const (
	forker    role = iota // shows each peer one of several versions of its batches, and floods
	hoarder               // gives its batches to a tenth of the peers, and floods
	staller               // seals batches that nobody has, and spoils the sum of root signatures
	slanderer             // holds its batches back until just before cutoff
	claimant              // lies only in its batches
	hog                   // reads nothing, seals the longest listing, and sends the longest junk
	honest

	seatsPerRole = 20
	floodEvery   = 300 * time.Millisecond
)

// The chorus is every auditor but the subject. Its voices check nothing. Each takes a
// step when the subject does, as peers of the same speed would, and is heard a trip later.
type chorus struct {
	day.Day
	genesis *mesh.Genesis
	id      mesh.Hash
	secrets []*keys.Secret // by seat, the subject's last
	epochs  sync.Map       // of *epoch
}

// A voice is one seat of the chorus.
type voice struct {
	*chorus
	seat    int
	network *peer.Network
}

func runChorus(ctx context.Context, w *world.World, g *mesh.Genesis, founding *catalog.Version, d day.Day) error {
	c := &chorus{Day: d, genesis: g, id: g.ID()}
	var members []peer.Member
	for _, a := range g.Charter.Roster {
		_, secret := meshtest.Auditor(a.ID)
		c.secrets, members = append(c.secrets, secret), append(members, peer.Member{ID: a.ID, Key: a.Keys.Sign, Addr: a.Peer})
	}
	for seat := range c.subject() {
		listener, err := peer.Listen(ctx, members[seat].Addr)
		if err != nil {
			return err
		}
		v := &voice{chorus: c, seat: seat}
		if v.network, err = peer.Start(peer.Config{
			Mesh: c.id, Secrets: c.secrets[seat : seat+1], Listener: listener, Dial: peer.Dialer(w.Hosts.Allow),
			MaxMessage: replica.MaxMessage, Heartbeat: g.Charter.Params.AnswerTime() / 2, Log: slog.New(slog.DiscardHandler),
		}); err != nil {
			return err
		}
		v.network.SetMembers([]peer.Member{members[seat], members[c.subject()]})
		go v.listen(ctx)
		go v.attack(ctx)
	}
	return c.compose(ctx, w, founding)
}

func (c *chorus) subject() int { return len(c.secrets) - 1 }

func (c *chorus) role(seat int) role {
	switch {
	case !c.Bad || seat >= c.genesis.Charter.Roster.Faulty():
		return honest
	case c.Worst:
		return hog
	}
	return role(seat / seatsPerRole)
}

func (v *voice) listen(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.network.Ready():
			v.network.Next(func(e peer.Event) {
				if p, err := replica.Decode(e.Data); err == nil {
					v.hear(p)
				}
				if cutoff := v.genesis.Schedule.Cutoff(mesh.Epoch(*epochs)); v.role(v.seat) == hog && time.Until(cutoff) < v.genesis.Schedule.Grace() {
					v.network.Rest(e.Peer, time.Hour)
				}
			})
		}
	}
}

// send has a message arrive a trip after the moment at, or as soon as it is made.
func (v *voice) send(at time.Time, e mesh.Epoch, m exchange.Message) {
	data := replica.Packet{Epoch: e, Message: m}.Encode()
	time.AfterFunc(time.Until(at.Add(v.trip())), func() { v.network.Send(mesh.AuditorID(v.subject()), peer.Urgent, data) })
}

func (v *voice) hear(p replica.Packet) {
	now, secret := time.Now(), v.secrets[v.seat]
	switch m := p.Message.(type) {
	case *replica.Question:
		v.send(now, p.Epoch, &replica.Answer{Nonce: m.Nonce})
	case *replica.Report:
		v.send(now, p.Epoch, &replica.Report{Clock: now.UnixMilli(), Probed: m.Probe, Certificate: m.Certificate, Open: m.Open})
	case *exchange.Echo:
		v.send(now, p.Epoch, m)
	case *replica.Vote:
		if m.Holding {
			v.send(now, p.Epoch, m)
		} else if data := v.signAnew(p.Epoch, m.Data); data != nil {
			v.send(now, p.Epoch, &replica.Vote{Data: data})
		}
	case *replica.Share:
		share := &replica.Share{Root: m.Root, Signature: secret.Public().Possession}
		if v.role(v.seat) != staller {
			share.Signature = verdict.Sign(secret, v.id, p.Epoch, m.Root)
		}
		v.send(now, p.Epoch, share)
	case *exchange.Batch:
		v.hearBatch(now, v.epoch(p.Epoch), m)
	case *exchange.Sealed:
		if v.role(v.seat) != hog {
			v.seal(now, v.epoch(p.Epoch))
		}
	case *exchange.Draft:
		e := v.epoch(p.Epoch)
		e.drafted.Store(true)
		l := e.drafts[v.seat]()
		v.send(now, p.Epoch, &exchange.Draft{Digest: l.Digest, Positions: l.Positions})
	case *exchange.Query:
		if e := v.epoch(p.Epoch); v.role(v.seat) != staller {
			l := e.drafts[v.seat]()
			if l.Digest != m.Digest {
				l = v.listing(e)
			}
			v.send(now.Add(v.trip()), p.Epoch, l)
		}
	case *exchange.Want:
		v.serve(now, v.epoch(p.Epoch), m)
	}
}

// signAnew returns an agreement's status with this voice's signatures, or nil for any other message.
func (v *voice) signAnew(e mesh.Epoch, status []byte) []byte {
	status = slices.Clone(status)
	r := wire.NewReader("status", status)
	if _, kind := r.Uint(), r.Uint(); kind != 0 {
		return nil
	}
	round, _ := r.Uint(), r.Uint()
	when := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(e)), uint32(round))
	for _, domain := range []string{"1/prevote", "1/precommit"} {
		if r.Bool() {
			signature := v.secrets[v.seat].Sign(mesh.Sum(domain, v.id[:], when, r.Take(len(mesh.Hash{}))))
			copy(r.Take(len(signature)), signature[:])
		}
	}
	return status
}

// attack is what a liar does unprompted.
func (v *voice) attack(ctx context.Context) {
	schedule, last := v.genesis.Schedule, mesh.Epoch(*epochs)
	askForBatches := func() {
		e, _, _ := schedule.At(time.Now().Add(-schedule.Grace() - schedule.SlotLength()))
		want := new(exchange.Want)
		for range 100 {
			want.Batches = append(want.Batches, rand.UintN(uint(len(v.secrets)*schedule.Slots)))
		}
		v.send(time.Now(), e, want)
	}
	switch v.role(v.seat) {
	case forker, hoarder:
		for wait.For(ctx, floodEvery/2+rand.N(floodEvery)) {
			askForBatches()
		}
	case hog:
		// Junk gets a peer left unread, so it comes last, and in the last epoch.
		if wait.Until(ctx, schedule.Start(last+1)) {
			v.push(time.Now(), v.epoch(last), mesh.Slot(schedule.Slots-1))
			v.seal(time.Now().Add(time.Second), v.epoch(last))
			v.send(time.Now().Add(2*time.Second), last, v.listing(v.epoch(last)))
		}
		for wait.Until(ctx, schedule.Cutoff(last).Add(-3*time.Second)) && wait.For(ctx, floodEvery) {
			askForBatches()
			if time.Until(schedule.Cutoff(last)) < time.Second {
				junk := make([]byte, replica.MessageLimit(v.genesis.Charter, schedule.Slots))
				v.network.Send(mesh.AuditorID(v.subject()), peer.Urgent, junk)
				v.network.Send(mesh.AuditorID(v.subject()), peer.Bulk, junk)
			}
		}
	}
}

func (v *voice) trip() time.Duration { return delays[v.seat%len(delays)] }
