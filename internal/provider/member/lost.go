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
	// Adopted says that a verdict has had the grant. Other terms in a later verdict are then somebody's edit, and no loss.
	Adopted bool `json:"adopted,omitempty"`
}

// Shown is what a verdict has of a provider's requests.
type Shown struct {
	// Change is the newest that it adopts. It must have what was granted between From, when its mesh began, and Until.
	Change      uint64
	From, Until time.Time
	// LastRequest is the number of the provider's last request in its catalog, or 0.
	LastRequest uint64
	// Payee and Leaving are the provider's terms there. A retired one counts as leaving.
	Payee   string
	Leaving bool
	// NewPayee says that the verdict before had another payee. A lost grant would have left that one.
	NewPayee bool
	// Fresh is the time from which grants are compared with those terms. An older one may have been
	// overruled by the archive, or by a request that this folder, perhaps a backup, does not know.
	Fresh time.Time
}

// lacks reports whether a request is lost. Its number does not show that if a later request was granted after the loss.
func (v Shown) lacks(r Request) bool {
	c := r.Change
	differs := *cmp.Or(c.Payee, &v.Payee) != v.Payee && !v.NewPayee || *cmp.Or(c.Leave, &v.Leaving) != v.Leaving
	inDoubt := r.Number < v.LastRequest && r.Topic != Join && !r.Answered.Adopted && r.Answered.At >= millis(v.Fresh)
	return r.Number > v.LastRequest || inDoubt && differs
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
func (s *State) RepeatLost(v Shown, now time.Time) {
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
