package member

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// The archive grants a request once a quorum has its change. That change can still be set aside or undone, and the provider then asks again.
// A repeat keeps its AsOf, so a folder from a backup still gives way to a later request; see numbers.go.

// lossReach bounds how long after a grant its loss is noticed. It is twice the week that the archive has to undo a theft.
const lossReach = 14 * 24 * time.Hour

// Answered says which key answered a request, which change shows that, and when the answer came, in Unix milliseconds.
type Answered struct {
	By keys.SignKey `json:"by"`
	In uint64       `json:"in"`
	At uint64       `json:"at"`
	// Root is that of change In. It is zero if a service of an earlier release has answered.
	Root mesh.Hash `json:"root,omitzero"`
	// Adopted says that a verdict has had the grant.
	Adopted bool `json:"adopted,omitempty"`
}

// Shown is what a verdict has of a provider's requests.
type Shown struct {
	// Change is the newest that it adopts. It must have what was granted between From, when its mesh began, and Until.
	Change      uint64
	From, Until time.Time
	// LastRequest is the number of the provider's last request in its catalog, or 0.
	LastRequest uint64
	// Has says which of the changes that InDoubt has returned are in its chain.
	Has map[mesh.CatalogRef]bool
}

func (a Answered) change() mesh.CatalogRef { return mesh.CatalogRef{Seq: a.In, Root: a.Root} }

// isInDoubt reports whether only the chain can show that a grant stands, since a later request may have been granted after its loss.
func (v Shown) isInDoubt(r Request) bool {
	return r.Number < v.LastRequest && !r.Answered.Adopted && r.Answered.Root != mesh.Hash{}
}

// lacks reports whether a request is lost. It compares no terms, since the archive may have overruled a grant that stands.
func (v Shown) lacks(r Request) bool {
	return r.Number > v.LastRequest || v.isInDoubt(r) && !v.Has[r.Answered.change()]
}

// InDoubt returns the changes for which RepeatLost needs Shown.Has.
func (s *State) InDoubt(v Shown, now time.Time) (changes []mesh.CatalogRef) {
	for _, r := range s.Requests {
		if r.isDue(v, now) && v.isInDoubt(r) {
			changes = append(changes, r.Answered.change())
		}
	}
	return changes
}

// isDue reports whether a request was granted lately, and a verdict should have that by now.
// The number of its change is not enough, since a chain that has displaced it may stay shorter.
func (r *Request) isDue(v Shown, now time.Time) bool {
	at := cmp.Or(r.Answered.At, r.Number)
	return r.isRecentGrant(now) && at >= millis(v.From) && (r.Answered.In != 0 && r.Answered.In <= v.Change || at < millis(v.Until))
}

func (r *Request) isRecentGrant(now time.Time) bool {
	return r.Outcome == request.Done && cmp.Or(r.Answered.At, r.Number) >= millis(now.Add(-lossReach))
}

// HasGrantIn reports whether RepeatLost has anything to compare with a verdict. It needs only the change and the times.
func (s *State) HasGrantIn(v Shown, now time.Time) bool {
	return slices.ContainsFunc(s.Requests, func(r Request) bool { return r.isDue(v, now) })
}

// RepeatLost repeats the granted requests that a verdict should have, and lacks. It notes the others as adopted.
// It waits for the next verdict if a request has been answered since InDoubt was asked.
func (s *State) RepeatLost(v Shown, now time.Time) {
	for _, change := range s.InDoubt(v, now) {
		if _, known := v.Has[change]; !known {
			return
		}
	}
	for i, r := range s.Requests {
		if r.Answered.At != 0 && r.isDue(v, now) && !v.lacks(r) {
			s.Requests[i].Answered.Adopted = true
		}
	}
	s.repeatFrom(func(r Request) bool { return r.isDue(v, now) && v.lacks(r) })
}

// UndoneBy repeats the requests that stolen keys have granted, once for each undo.
// The catalog alone would not show their loss if another key has granted a later request.
func (s *State) UndoneBy(undone []mesh.Undo, now time.Time) {
	for _, u := range undone {
		if u.Change <= max(s.LastUndo, s.JoinedIn) {
			continue
		}
		s.LastUndo = u.Change
		s.repeatFrom(func(r Request) bool {
			unknown := r.Answered == Answered{} && (r.Topic != Join || s.JoinedIn > u.After)
			return r.isRecentGrant(now) && (unknown || r.Answered.In > u.After && slices.Contains(u.Keys, r.Answered.By))
		})
	}
}

// repeatFrom repeats the requests that are lost, and the granted ones after them that may be lost too.
// One that a verdict has adopted is left alone, since the archive may have overruled it, unless a repeated join would undo it.
func (s *State) repeatFrom(isLost func(Request) bool) {
	rejoins := false
	for i := slices.IndexFunc(s.Requests, isLost); 0 <= i && i < len(s.Requests); i++ {
		if r := &s.Requests[i]; r.Outcome == request.Done && (isLost(*r) || !r.Answered.Adopted || rejoins) {
			r.Outcome, r.Number, rejoins = "", 0, rejoins || r.Topic == Join
		}
	}
}
