package sim

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/agree"
	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// censor acknowledges a victim's batches, and then seals, proposes and votes
// for an input set without them. Asked for the seals behind that value, it
// shows whatever it can.
func censor(p *process) {
	c := &censorship{p: p, sealForge: newSealForge(p), seals: map[mesh.Epoch]map[int]exchange.Seal{}}
	c.victim = mesh.AuditorID(p.w.Seed % uint64(p.w.Auditors))
	honest := p.say
	p.hear, p.submit = c.hear, p.submitAtCutoff
	p.say = func(to mesh.AuditorID, packet replica.Packet, data []byte) {
		switch packet.Message.(type) {
		case *exchange.Sealed:
			// Half the peers get the true seal, so that unions differ.
			if c.begin(packet.Epoch); to%2 == 0 && packet.Epoch == c.scope.Epoch {
				p.tell(to, packet.Epoch, c.sealed)
				return
			}
		case *replica.Vote:
			return
		}
		honest(to, packet, data)
	}
}

type censorship struct {
	p *process
	*sealForge
	victim mesh.AuditorID
	seals  map[mesh.Epoch]map[int]exchange.Seal // overheard

	scope  exchange.Scope
	sealed *exchange.Sealed
	value  mesh.Hash
	voter  *agree.Instance
}

// begin builds an epoch's censored set, and offers it to an agreement of its own.
func (c *censorship) begin(e mesh.Epoch) {
	if e <= c.scope.Epoch {
		return
	}
	w := c.p.w
	c.scope = w.monitor.scope(e)
	ids := c.everything(e, func(id mesh.AuditorID) bool { return id != c.victim })
	var batches []*batch.Batch
	for pos, id := range ids {
		if id != (mesh.Hash{}) {
			at := place{e, c.scope.Charter.Roster[pos%c.scope.Seats()].ID, mesh.Slot(pos / c.scope.Seats())}
			batches = append(batches, w.monitor.versions[at][0].Batch)
		}
	}
	c.sealed, c.value = c.sign(e, ids), inputs.New(e, mesh.CatalogRef{}, batches, nil).Root()
	c.voter = agree.New(agree.Config{
		Mesh: w.meshID, Epoch: e, Roster: c.scope.Charter.Roster, Seat: c.sealed.Seal.Seat, Secret: c.p.secret(),
		Holds: func(v mesh.Hash) bool { return v == c.value },
	})
	c.voter.Start(w.now)
	c.vote(c.voter.Offer(w.now, c.value))
}

func (c *censorship) vote(fx agree.Effects) {
	for _, e := range fx.Send {
		for seat, a := range c.scope.Charter.Roster {
			if e.To == seat || e.To == agree.Everyone {
				c.p.tell(a.ID, c.scope.Epoch, &replica.Vote{Data: e.Data, Holding: e.Holding})
			}
		}
	}
}

func (c *censorship) hear(from mesh.AuditorID, data []byte) bool {
	packet, _ := replica.Decode(data)
	switch msg := packet.Message.(type) {
	case *exchange.Sealed:
		if c.seals[packet.Epoch] == nil {
			c.seals[packet.Epoch] = map[int]exchange.Seal{}
		}
		c.seals[packet.Epoch][msg.Seal.Seat] = msg.Seal
	case *exchange.Want:
		if c.voter != nil && slices.Contains(msg.Proposals, c.value) {
			c.p.w.note(c.p, "censored proposal sought", from)
			c.p.tell(from, packet.Epoch, &exchange.Proposal{Value: c.value, Seals: c.excuse()})
		}
	case *replica.Vote:
		if c.voter != nil && packet.Epoch == c.scope.Epoch {
			seat, _ := c.scope.Charter.Roster.Seat(from)
			fx, _ := c.voter.Receive(c.p.w.now, seat, msg.Data)
			c.vote(fx)
		}
	}
	return c.answerQuery(from, data)
}

// excuse returns seals that fall short of justifying the value in one way.
func (c *censorship) excuse() []exchange.Seal {
	own, quorum := c.sealed.Seal, c.scope.Charter.Roster.Quorum()
	switch c.p.w.Seed / 8 % 4 {
	case 0: // too few
		return []exchange.Seal{own}
	case 1: // one signer many times
		return slices.Repeat([]exchange.Seal{own}, quorum)
	case 2: // forged
		seals := slices.Repeat([]exchange.Seal{own}, quorum)
		for seat := range seals {
			seals[seat].Seat = seat
		}
		return seals
	}
	// Genuine, but their union is another set.
	var seals []exchange.Seal
	heard := c.seals[c.scope.Epoch]
	for _, seat := range slices.Sorted(maps.Keys(heard)) {
		seals = append(seals, heard[seat])
	}
	return seals
}
