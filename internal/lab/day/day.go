// Package day writes the batches of a whole roster for an epoch, on a calm day or a
// bad one. Outcomes are generated, and signatures are real.
package day

import (
	"fmt"
	"math/rand/v2"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A Day is what an epoch holds.
type Day struct {
	Bad    bool // the first f seats lie
	Worst  bool // each liar gives each run another result than its neighbours', which is the most to unpack
	Jobs   int
	Losses int // claims by honest auditors, which are confirmed; some are of the same copy
	// Stated is how many copies the daemons of 3% of the providers say that they do not serve. It needs rules 7 or later.
	Stated int
	// Later has honest auditors go on with a run after its first failure, as they do from rules 7 on.
	Later bool
}

// Condition is how a provider behaves.
type Condition uint8

// The conditions.
const (
	Good Condition = iota
	ServesOnlyLiars
	SilentOnATenth
	Dead
	DropsOneIn100 // slandered by every liar, and so contested
)

// Mesh is who reports, and on what.
type Mesh struct {
	ID         mesh.Hash
	Slots      int
	Auditors   []*keys.Secret // by seat, which is also their ID
	Archive    *keys.Secret
	Conditions []Condition // by provider
}

// A Reporter writes one epoch's batches.
type Reporter struct {
	Day
	Mesh
	plan    *challenge.Plan
	rand    *rand.Rand
	records []job.Record
	lost    []batch.Claim
	stated  []batch.StatementPart

	slot    int
	earlier []*batch.Batch // of the slot before
	ended   [][]bool       // by seat and run
	series  []batch.Series
}

// NewReporter returns a reporter of a plan's epoch. It panics if the catalog cannot be read.
func NewReporter(d Day, m Mesh, plan *challenge.Plan) *Reporter {
	r := &Reporter{Day: d, Mesh: m, plan: plan, rand: rand.New(rand.NewPCG(uint64(plan.Epoch), 1)), series: make([]batch.Series, len(m.Auditors))}
	for range m.Auditors {
		r.ended = append(r.ended, make([]bool, plan.Runs()))
	}
	for i := range d.Jobs {
		j := job.Job{Program: job.Program{Client: job.Tag(m.Archive.Public().Sign)}, Epoch: plan.Epoch, Provider: mesh.ProviderID(i % len(m.Conditions)), Args: []string{fmt.Sprint(i)}}
		r.records = append(r.records, job.Record{Job: j})         // Scoring reads only the client's signature.
		_ = r.records[i].Countersign(m.Archive, m.ID, plan.Epoch) // It is due in its own epoch.
	}
	for len(r.lost) < d.Losses {
		if p := r.rand.IntN(len(m.Conditions)); m.Conditions[p] == SilentOnATenth {
			r.lost = append(r.lost, r.claim(mesh.ProviderID(p)))
		}
	}
	r.state()
	return r
}

// statingOneIn is the share of the providers that make a statement.
const statingOneIn = 33

// state divides the stated copies equally, as far as each provider has so many.
func (r *Reporter) state() {
	each := uint64(r.Stated * statingOneIn / len(r.Conditions))
	for p := mesh.ProviderID(0); int(p) < len(r.Conditions); p += statingOneIn {
		places := make([]uint64, min(each, r.plan.Holdings(p).Placements/2))
		for i := range places {
			places[i] = 2 * uint64(i)
		}
		r.stated = append(r.stated, batch.NewStatementParts(p, r.plan.Catalog.Ref().Seq, places)...)
	}
}

// Liars returns how many of the first seats lie.
func (r *Reporter) Liars() int {
	if r.Bad {
		return mesh.Faulty(len(r.Auditors))
	}
	return 0
}

// Next returns the next slot's batches, by seat.
func (r *Reporter) Next() (batches []*batch.Batch) {
	results, seq := make([]batch.Result, r.plan.Runs()), r.plan.Catalog.Ref().Seq
	later := make([]batch.Result, len(results))
	for seat, secret := range r.Auditors {
		honest := seat >= r.Liars()
		for run := range results {
			if results[run], later[run] = (batch.Result{}), (batch.Result{}); !r.ended[seat][run] {
				results[run] = r.result(seat, run)
				r.ended[seat][run] = results[run].End.Failed()
			} else if r.Later && honest {
				if later[run] = r.result(seat, run); later[run].Passes > 0 {
					later[run] = batch.Passed
				}
			}
		}
		body := batch.Body{Results: r.series[seat].Shorten(seq, batch.Compress(results)), Evidence: r.evidence(seat), Newest: seq}
		r.series[seat].Next(seq, &body.Results)
		body.Tickets = Tickets(body.Results)
		h := batch.Header{Version: batch.V2, Epoch: r.plan.Epoch, Slot: mesh.Slot(r.slot), Author: mesh.AuditorID(seat), Catalog: seq}
		if r.Later || r.Stated > 0 {
			h.Version = batch.V5
		}
		if r.Later && honest {
			body.SetLater(batch.Compress(later))
		}
		if part := (r.slot + seat) % r.Slots; honest { // Each auditor meets the providers in another order.
			body.SetStatements(r.stated[part*len(r.stated)/r.Slots : (part+1)*len(r.stated)/r.Slots])
		}
		batches = append(batches, batch.Sign(secret, r.ID, h, body))
	}
	r.slot, r.earlier = r.slot+1, batches
	return batches
}

// Tickets returns as many tickets as results are expected to win.
func Tickets(results batch.Results) batch.Set {
	passed := results.PassedRuns()
	tickets := make([]int, passed/challenge.Odds(passed))
	for i := range tickets {
		tickets[i] = i
	}
	return batch.NewSet(tickets)
}

func (r *Reporter) claim(p mesh.ProviderID) batch.Claim {
	for ; r.plan.RunsOf(p) == 0; p = (p + 1) % mesh.ProviderID(len(r.Conditions)) {
	}
	placed, err := r.plan.Catalog.Nth(p, r.plan.Epoch, r.rand.Uint64N(r.plan.Holdings(p).Placements))
	if err != nil {
		panic(err)
	}
	return batch.Claim{Kind: batch.Lost, Provider: p, Item: placed.Item, Chunks: 1}
}

// result is what a seat says of a run that has not ended. Of the liars, a third
// slander everyone at random moments, and a third fill their batches with noise.
func (r *Reporter) result(seat, run int) batch.Result {
	silence, liar, is := batch.Result{End: mesh.NoAnswer}, seat < r.Liars(), r.Conditions[r.plan.Provider(run)]
	switch {
	case liar && r.Worst:
		return batch.Result{Passes: uint8(1 + run%4)}
	case liar && is == ServesOnlyLiars:
	case liar && is != Good, liar && seat%3 == 0 && r.rand.IntN(4) == 0:
		return silence
	case liar && seat%3 == 1:
		return batch.Result{Passes: 1 + uint8(r.rand.IntN(2))}
	case is == DropsOneIn100:
		passes := uint8(1 + min(r.slot/2, 1))
		for asked := range passes {
			if r.rand.IntN(100) == 0 {
				return batch.Result{Passes: asked, End: mesh.NoAnswer}
			}
		}
		return batch.Result{Passes: passes}
	case is == ServesOnlyLiars, is == Dead, is == SilentOnATenth && r.rand.IntN(10) == 0:
		return silence
	}
	return batch.Passed
}

// evidence has every liar make all the false claims that it may, and everyone vote
// on the claims of the slot before. Honest auditors share the losses and the jobs.
func (r *Reporter) evidence(seat int) (e batch.Evidence) {
	liars, honest, turns := r.Liars(), len(r.Auditors)-r.Liars(), min(docket.MaxFilings/len(r.Auditors), r.Slots-1)
	part := func(total, slots int) (from, to int) {
		at, parts := r.slot*honest+seat-liars, slots*honest
		return min(at, parts) * total / parts, min(at+1, parts) * total / parts
	}
	if seat >= liars {
		from, to := part(len(r.records), r.Slots)
		e.Jobs = batch.NewJobList(r.records[from:to]...)
		from, to = part(len(r.lost), turns)
		e.Claims = r.lost[from:to]
	}
	for seat < liars && r.slot < turns && len(e.Claims) < batch.MaxClaims {
		e.Claims = append(e.Claims, r.claim(mesh.ProviderID(r.rand.IntN(len(r.Conditions)))))
	}
	var votes []batch.Votes
	seed := batch.Seed(r.Auditors[seat], r.ID, r.plan.Epoch, mesh.Slot(r.slot))
	for _, on := range r.earlier {
		switch sameSide := int(on.Author) < liars == (seat < liars); {
		case len(on.Claims) == 0:
		case sameSide:
			votes = append(votes, batch.Votes{Origin: on.Origin(), Confirmed: batch.AllClaims, Tag: batch.NewTag(seed, on.ID())})
		default:
			votes = append(votes, batch.Votes{Origin: on.Origin(), Refuted: batch.AllClaims})
		}
	}
	e.Votes = batch.NewVoteList(votes)
	return e
}
