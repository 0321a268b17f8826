package attacks

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// caseLiars do everything at once. They ask nothing, and report passes or copy
// an honest auditor. They make all the claims that a batch may hold: that
// intact copies are lost, lost ones restored, and right results wrong. They
// confirm each other's claims, refute all honest ones, call honest auditors
// idle, and say that good providers shut them out.
type caseLiars struct {
	victims  []*caseProvider // whose intact copies they claim lost
	framed   []int           // providers that they say shut them out
	quiet    bool            // they make no claims but those at the shielded providers
	shielded []*caseProvider // at each of which every liar claims one intact copy lost, as an epoch begins
	rightJob *job.Record
	flood    int // claims in a batch; 0 means all that it may hold
}

// lie fills in the liars' batches of a slot, having seen the honest ones.
func (m *caseMesh) lie(plan *challenge.Plan, slot mesh.Slot, batches []*batch.Batch) {
	passes := batch.Compress(slices.Repeat([]batch.Result{batch.Passed}, plan.Runs()))
	honestSeats := make([]int, len(m.honest))
	for seat := range honestSeats {
		honestSeats[seat] = seat
	}
	for seat := len(m.honest); seat < len(batches); seat++ {
		body := batch.Body{Results: passes}
		switch seat % 3 {
		case 0: // lists no tickets
		case 1:
			body.Tickets = m.guessTickets(plan.Runs())
		case 2:
			copied := batches[seat%len(m.honest)]
			body.Results, body.Tickets = copied.Results, copied.Tickets
		}
		body.Claims, body.Votes = m.falseClaims(slot), m.falseVotes(seat, slot)
		if slot == 0 {
			body.ShutOut, body.Idle = batch.NewSet(m.liars.framed), batch.NewSet(honestSeats)
		}
		header := batch.Header{Version: plan.Version(), Epoch: m.epoch, Slot: slot, Author: mesh.AuditorID(seat), Catalog: m.Version.Ref().Seq}
		batches[seat] = batch.Sign(m.Auditors[seat], m.id, header, body)
	}
}

func (m *caseMesh) guessTickets(runs int) batch.Set {
	guessed := make([]int, challenge.TicketsPerBatch)
	for i := range guessed {
		guessed[i] = m.rand.IntN(runs)
	}
	slices.Sort(guessed)
	return batch.NewSet(slices.Compact(guessed))
}

func (m *caseMesh) falseClaims(slot mesh.Slot) (claims []batch.Claim) {
	if slot == 0 {
		for _, p := range m.liars.shielded {
			claims = append(claims, m.slander(p))
		}
	}
	if m.liars.quiet {
		return claims
	}
	if rec := m.liars.rightJob; rec != nil {
		claims = append(claims, batch.Claim{Kind: batch.WrongJob, Provider: rec.Provider, Job: rec})
	}
	if rows := m.state.Placements; len(rows) > 0 {
		claims = append(claims, docket.ClaimOn(batch.Restored, rows[m.rand.IntN(len(rows))].Target))
	}
	for len(claims) < min(cmp.Or(m.liars.flood, batch.MaxClaims), batch.MaxClaims) && len(m.liars.victims) > 0 {
		claims = append(claims, m.slander(m.liars.victims[m.rand.IntN(len(m.liars.victims))]))
	}
	return claims
}

// slander returns a claim that one of p's intact copies is lost.
func (m *caseMesh) slander(p *caseProvider) batch.Claim {
	intact := p.items[len(p.losses):]
	return batch.Claim{Kind: batch.Lost, Provider: p.id, Item: intact[m.rand.IntN(len(intact))].ID, Chunks: 1}
}

// falseVotes votes on the last slot's claims, and again on those carried over.
func (m *caseMesh) falseVotes(seat int, slot mesh.Slot) batch.VoteList {
	var filings []docket.Filing
	if slot == 0 {
		filings = m.state.Filings
	} else {
		for _, b := range m.heard {
			if len(b.Claims) > 0 {
				filings = append(filings, docket.Filing{Origin: b.Origin(), Batch: b.ID(), Open: uint32(1<<len(b.Claims) - 1)})
			}
		}
	}
	seed := batch.Seed(m.Auditors[seat], m.id, m.epoch, slot)
	votes := make([]batch.Votes, min(len(filings), batch.MaxVotes))
	for i := range votes {
		f := &filings[i]
		if votes[i].Origin = f.Origin; int(f.Author) < len(m.honest) {
			votes[i].Refuted = f.Open
		} else {
			votes[i].Confirmed, votes[i].Tag = f.Open, batch.NewTag(seed, f.Batch)
		}
	}
	return batch.NewVoteList(votes)
}
