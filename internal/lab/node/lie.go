package node

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var silent = batch.Result{End: mesh.NoAnswer}

// edit rewrites a slot's report before it is signed.
func (t *traitor) edit(origin batch.Origin, plan *challenge.Plan, body *batch.Body) {
	middle := t.Schedule.SlotStart(origin.Epoch, origin.Slot).Add(t.Schedule.SlotLength() / 2)
	for _, act := range t.acts {
		if !act.Active(t.Schedule, middle) {
			continue
		}
		switch act.Do {
		case scenario.Cover:
			t.overwrite(act, plan, body, func() batch.Result { return batch.Passed })
			body.Claims, body.ShutOut = nil, batch.Set{}
		case scenario.Slander:
			t.overwrite(act, plan, body, func() batch.Result { return silent })
		case scenario.Coin:
			t.overwrite(act, plan, body, func() batch.Result { return [...]batch.Result{batch.Passed, silent}[rand.IntN(2)] })
		case scenario.Copy:
			if model := t.model.Load(); model != nil {
				body.Results, body.Tickets = model.Results, model.Tickets
				body.Results.Ended = 0 // The count is of the model's earlier batches.
			}
		case scenario.SlanderItems:
			body.Claims = t.falseLosses(act, plan)
			body.Votes = t.backAccomplices(origin)
		case scenario.SlanderJobs:
			if victim := t.victimJob.Load(); victim != nil {
				body.Claims = []batch.Claim{{Kind: batch.WrongJob, Provider: victim.Provider, Job: victim}}
			}
			body.Votes = t.backAccomplices(origin)
		}
	}
}

// overwrite replaces the results of the act's targets.
func (t *traitor) overwrite(act *scenario.Act, plan *challenge.Plan, body *batch.Body, result func() batch.Result) {
	all := body.Results.Range(0, plan.Runs())
	for p := range mesh.ProviderID(plan.Providers()) {
		if t.Targets(act, p) {
			for run := range plan.RunsOf(p) {
				all[plan.First(p)+run] = result()
			}
		}
	}
	body.Results = batch.Compress(all)
	// A ticket on a run that is now said to have failed would give the lie away.
	tickets := slices.DeleteFunc(slices.Collect(body.Tickets.All()), func(run int) bool { return all[run].Passes == 0 })
	body.Tickets = batch.NewSet(tickets)
}

// idle passes every challenge without asking, while the auditor shirks.
func (t *traitor) idle(otherwise func(mesh.ProviderID, time.Time) (mesh.Outcome, bool)) func(mesh.ProviderID, time.Time) (mesh.Outcome, bool) {
	return func(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool) {
		switch {
		case t.doing(scenario.Idle) != nil || t.doing(scenario.Copy) != nil:
			return mesh.Pass, true
		case otherwise != nil:
			return otherwise(p, at)
		}
		return mesh.NotAsked, false
	}
}

// falseLosses makes as many claims of lost copies as a batch may hold.
func (t *traitor) falseLosses(act *scenario.Act, plan *challenge.Plan) (claims []batch.Claim) {
	for try := 0; try < 100*batch.MaxClaims && len(claims) < batch.MaxClaims; try++ {
		p := mesh.ProviderID(rand.IntN(plan.Providers()))
		if !t.Targets(act, p) || plan.RunsOf(p) == 0 {
			continue
		}
		if target, err := plan.Draw(p, challenge.Cast(challenge.Seed{}, rand.IntN(batch.MaxRuns), 0)); err == nil {
			claims = append(claims, batch.Claim{Kind: batch.Lost, Provider: p, Item: target.Item, Chunks: 1})
		}
	}
	return claims
}

// backAccomplices confirms every claim that liars have made since the last call.
func (t *traitor) backAccomplices(own batch.Origin) batch.VoteList {
	t.mu.Lock()
	defer t.mu.Unlock()
	seed := batch.Seed(t.secret, t.scope.Mesh, own.Epoch, own.Slot)
	var votes []batch.Votes
	for _, origin := range slices.SortedFunc(maps.Keys(t.accomplices), batch.Origin.Compare) {
		if b := t.accomplices[origin]; len(votes) < batch.MaxVotes && (origin.Epoch < own.Epoch || origin.Slot < own.Slot) {
			votes = append(votes, batch.Votes{Origin: origin, Confirmed: 1<<len(b.Claims) - 1, Tag: batch.NewTag(seed, b.ID())})
			delete(t.accomplices, origin)
		}
	}
	return batch.NewVoteList(votes)
}
