package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// versions is how many different batches an equivocator signs for a slot.
	versions = 8
	// floodPerSecond is how many messages a flooder sends, to all peers together.
	floodPerSecond = 1000
	// lastMoment is how long before cutoff a batch must leave to get into the seals of distant peers.
	lastMoment = 200 * time.Millisecond
)

// outgoing applies the attacks that are going on to one message for one peer.
func (t *traitor) outgoing(to mesh.AuditorID, lane peer.Lane, msg []byte) []byte {
	packet, err := replica.Decode(msg)
	if err != nil {
		return msg
	}
	original := packet.Message
	for _, act := range t.acts {
		if attack := attacks[act.Do]; attack != nil && packet.Message != nil && act.Active(t.Schedule, time.Now()) {
			packet.Message = attack(t, sending{act, to, lane, packet})
		}
	}
	switch packet.Message {
	case nil:
		return nil
	case original:
		return msg
	}
	return packet.Encode()
}

// sending is a message on its way out. An attack returns what to send instead.
type sending struct {
	act  *scenario.Act
	to   mesh.AuditorID
	lane peer.Lane
	replica.Packet
}

var attacks = map[scenario.Verb]func(*traitor, sending) exchange.Message{
	scenario.Equivocate: (*traitor).equivocate,
	scenario.Withhold:   (*traitor).withhold,
	scenario.Phantom:    (*traitor).phantom,
	scenario.Censor:     (*traitor).censor,
	scenario.Stall:      (*traitor).stall,
	scenario.Slander:    (*traitor).holdBack,
}

// twins are the other versions of an equivocator's latest batch.
type twins struct {
	of  mesh.Hash
	raw [versions][]byte
}

// own returns the header of a message that carries this auditor's batch.
func (t *traitor) own(m exchange.Message) (*exchange.Batch, batch.Signed, bool) {
	carried, ok := m.(*exchange.Batch)
	if !ok {
		return nil, batch.Signed{}, false
	}
	header, err := batch.Peek(carried.Raw)
	return carried, header, err == nil && header.Author == t.id
}

// equivocate shows peers different versions of each batch, and signs another
// root for half of them.
func (t *traitor) equivocate(s sending) exchange.Message {
	if share, ok := s.Message.(*replica.Share); ok && s.to%2 == 1 {
		root := mesh.Sum("another root", share.Root[:])
		return &replica.Share{Root: root, Signature: share.Signature}
	}
	carried, header, ok := t.own(s.Message)
	version := int(s.to % versions)
	if !ok || version == 0 {
		return s.Message
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if id := header.ID(t.scope.Mesh); t.twins.of != id {
		t.twins = twins{of: id}
	}
	if t.twins.raw[version] == nil {
		b, err := batch.Reopen(t.scope.Mesh, carried.Raw)
		if err != nil {
			return s.Message
		}
		b.Idle = batch.NewSet([]int{t.Auditors + version})
		t.twins.raw[version] = batch.Sign(t.secret, t.scope.Mesh, b.Header, b.Body).Bytes()
	}
	return &exchange.Batch{Raw: t.twins.raw[version]}
}

// withhold gives data to one peer in ten, yet goes on claiming to hold it.
func (t *traitor) withhold(s sending) exchange.Message {
	switch s.Message.(type) {
	case *exchange.Batch, *exchange.Spare, *exchange.Listing, *exchange.Headers:
		if (s.to+t.id)%10 != 0 {
			return nil
		}
	}
	return s.Message
}

// phantom signs seals for batches that nobody has.
func (t *traitor) phantom(s sending) exchange.Message {
	sealed, ok := s.Message.(*exchange.Sealed)
	if !ok {
		return s.Message
	}
	seal := sealed.Seal
	seal.Digest = mesh.Sum("phantom", seal.Signature[:])
	seal.Signature = t.secret.Sign(exchange.Scope{Scope: t.scope, Epoch: s.Epoch}.SealDigest(&seal))
	return &exchange.Sealed{Seal: seal, Positions: sealed.Positions}
}

// censor proposes only the seals of liars, which leave their victims out; see incoming.
func (t *traitor) censor(s sending) exchange.Message {
	proposal, ok := s.Message.(*exchange.Proposal)
	if !ok {
		return s.Message
	}
	censored := &exchange.Proposal{Value: proposal.Value, Forks: proposal.Forks}
	for _, seal := range proposal.Seals {
		if !t.Honest(mesh.AuditorID(seal.Seat)) {
			censored.Seals = append(censored.Seals, seal)
		}
	}
	return censored
}

// stall shows seals and votes to only half the peers, so that they disagree,
// never backs a proposal with data, and spoils the aggregate of root signatures.
func (t *traitor) stall(s sending) exchange.Message {
	switch m := s.Message.(type) {
	case *exchange.Proposal:
		return nil
	case *replica.Share:
		return &replica.Share{Root: m.Root, Signature: t.secret.Public().Possession}
	case *replica.Vote, *exchange.Sealed:
		if s.to%2 == 1 {
			return nil
		}
	}
	return s.Message
}

// holdBack keeps a late slanderer's batches until just before cutoff, when no
// contest can answer them.
func (t *traitor) holdBack(s sending) exchange.Message {
	lead, holds := map[string]time.Duration{scenario.Late: t.Schedule.Grace() / 4, scenario.Last: lastMoment}[s.act.How]
	release := time.Until(t.Schedule.Cutoff(s.Epoch).Add(-lead))
	if _, _, ok := t.own(s.Message); !ok || !holds || release <= 0 {
		return s.Message
	}
	if s.act.How == scenario.Late || s.to%2 == 0 {
		time.AfterFunc(release, func() { (*t.handle.Load()).Send(s.to, s.lane, s.Encode()) })
	}
	return nil
}

// flood sends what costs a peer most: requests for data, recovery questions,
// forged batches and repeats of true ones.
func (t *traitor) flood(ctx context.Context, h auditor.Handle) {
	const burst = 20
	for ticks := time.Tick(burst * time.Second * time.Duration(t.Slowdown) / floodPerSecond); ctx.Err() == nil; <-ticks {
		if t.doing(scenario.Flood) == nil {
			continue
		}
		for range burst {
			h.Send(mesh.AuditorID(rand.IntN(t.Auditors)), peer.Urgent, t.junk())
		}
	}
}

func (t *traitor) junk() []byte {
	epoch, _, _ := t.Schedule.At(time.Now().Add(-t.Schedule.Grace() - t.Schedule.SlotLength()))
	packet := replica.Packet{Epoch: epoch}
	echo := t.echo.Load()
	switch kind := rand.IntN(5); {
	case kind == 0 && echo != nil:
		return *echo
	case kind == 1 && echo != nil:
		forged := append([]byte(nil), *echo...)
		forged[rand.IntN(len(forged))] ^= 1
		return forged
	case kind == 2:
		packet.Message = &replica.Question{Nonce: [16]byte{byte(rand.Int()), byte(rand.Int())}}
	case kind == 3:
		packet.Message = &replica.Share{Root: mesh.Hash{byte(rand.Int())}, Signature: t.secret.Public().Possession}
	default:
		want := &exchange.Want{}
		for range 100 {
			want.Batches = append(want.Batches, rand.UintN(uint(t.Auditors*t.Slots)))
		}
		packet.Message = want
	}
	return packet.Encode()
}
