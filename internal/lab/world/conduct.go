package world

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/synth"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Door says who is asking a provider. It stands for a provider that has learned
// some auditors' addresses: a group that an act singles out knocks on a port of
// its own. Door 0 is everyone else, clients too.
type Door int

func (w *World) indexConduct() {
	w.conduct, w.known = map[string][]*scenario.Act{}, []scenario.Group{scenario.Rest}
	w.listed = map[mesh.ProviderID][]*scenario.Act{}
	for _, act := range w.Acts {
		for _, p := range act.Providers.Numbers() {
			w.listed[mesh.ProviderID(p)] = nil
		}
	}
	for i := range w.Acts {
		act := &w.Acts[i]
		if act.Do.Role() != scenario.ByProvider || act.Do == scenario.Join || act.Do == scenario.ShareLine {
			continue
		}
		for p := range w.listed {
			if w.ProviderIn(p, act.Providers) {
				w.listed[p] = append(w.listed[p], act)
			}
		}
		for group := range w.ProviderGroups {
			if act.Providers.Covers(group) {
				w.conduct[group] = append(w.conduct[group], act)
			}
		}
		if act.Providers.Covers(scenario.Rest) {
			w.conduct[scenario.Rest] = append(w.conduct[scenario.Rest], act)
		}
		if act.Auditors != "" && act.Auditors != scenario.All && !slices.Contains(w.known, act.Auditors) {
			w.known = append(w.known, act.Auditors)
		}
	}
}

// Doors returns how many doors each provider has.
func (w *World) Doors() int { return len(w.known) }

// DoorOf returns the door that auditor a uses.
func (w *World) DoorOf(a mesh.AuditorID) Door {
	return Door(max(slices.IndexFunc(w.known, func(name scenario.Group) bool { return w.AuditorIn(a, name) }), 0))
}

// HonestDoor reports whether those who use a door are taken to be honest.
func (w *World) HonestDoor(d Door) bool {
	return d == 0 || w.Honest(mesh.AuditorID(slices.IndexFunc(w.auditorGroup, w.known[d].Covers)))
}

// Conduct returns how provider p misbehaves, if at all.
func (w *World) Conduct(p mesh.ProviderID) []*scenario.Act {
	if acts, listed := w.listed[p]; listed {
		return acts
	}
	return w.conduct[w.providerGroup[p]]
}

// Does reports whether provider p has an act with the given verb.
func (w *World) Does(p mesh.ProviderID, verb scenario.Verb) bool {
	return slices.ContainsFunc(w.Conduct(p), func(act *scenario.Act) bool { return act.Do == verb })
}

// Request is one read that reaches a provider.
type Request struct {
	Provider mesh.ProviderID
	Door     Door
	Item     mesh.ItemID
	Size     uint64
	Range    content.Range
	Time     time.Time
}

// Reaction is what a provider does with a request. The zero value serves it.
type Reaction struct {
	Delay time.Duration
	// Refusal is one of scenario.Silence, Reset, Missing and Wrong, or empty.
	Refusal string
	// Lost means that the refusal is for this item only.
	Lost bool
}

// Outcome returns what an auditor that waits so long would report.
func (r Reaction) Outcome(patience time.Duration) mesh.Outcome {
	switch {
	case r.Delay >= patience || r.Refusal == scenario.Silence || r.Refusal == scenario.Hang || r.Refusal == scenario.Reset:
		return mesh.NoAnswer
	case r.Refusal != "":
		return mesh.BadData
	}
	return mesh.Pass
}

// React decides what becomes of a request.
func (w *World) React(req Request) (r Reaction) {
	for _, act := range w.Conduct(req.Provider) {
		if !w.active(act, req.Provider, req.Time) {
			continue
		}
		switch {
		case act.Do == scenario.Slow && rand.Float64() < act.Share():
			r.Delay += act.By
		case act.Do == scenario.Replay:
			r.Refusal = scenario.Wrong
		case act.Do == scenario.Lose && r.Refusal == "" && w.lost(act, req):
			r.Refusal, r.Lost = cmp.Or(act.How, scenario.Missing), true
		case act.Do == scenario.Unserved && r.Refusal == "" && req.Item != mesh.ItemID{} && w.lost(act, req): // auditors pass over stated copies, so a generated outcome is a pass
			r.Refusal, r.Lost = scenario.Missing, true
		case w.refuses(act, req):
			r.Refusal, r.Lost = cmp.Or(act.How, scenario.Silence), false
		}
	}
	return r
}

func (w *World) lost(act *scenario.Act, req Request) bool {
	if act.Tail && req.Range.Offset+req.Range.Length <= req.Size/2 {
		return false
	}
	placement := uint64(req.Provider)
	for _, b := range req.Item[:5] {
		placement = placement<<8 | uint64(b)
	}
	return synth.Uniform(w.Seed, streamLoss, placement) < act.Share()
}

func (w *World) refuses(act *scenario.Act, req Request) bool {
	switch act.Do {
	case scenario.Drop, scenario.Shirk:
		return rand.Float64() < act.Share()
	case scenario.AnswerOnly:
		return !act.Auditors.Covers(string(w.known[req.Door]))
	case scenario.ShutOut:
		return act.Auditors.Covers(string(w.known[req.Door]))
	case scenario.OnOff:
		epoch, _, _ := w.Schedule.At(req.Time)
		return epoch%2 == 0
	}
	return false
}

// Cheats reports whether provider p gives a wrong result to a job at time t.
func (w *World) Cheats(p mesh.ProviderID, t time.Time) bool {
	return slices.ContainsFunc(w.Conduct(p), func(act *scenario.Act) bool {
		return act.Do == scenario.WrongJobs && w.active(act, p, t) && rand.Float64() < act.Share()
	})
}
