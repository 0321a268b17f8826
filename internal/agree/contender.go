package agree

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxContenders is how many an auditor fetches in an epoch.
const maxContenders = 2

// A contender is a value that more than f seats say they hold, and that nobody has
// proposed to us. Liars that show a proposal to only some auditors can get such a value
// decided, so it is fetched during the voting and not after it. An auditor does not
// say that it holds one, which would help it to become common.
type contender struct {
	value mesh.Hash
	fetch chase
}

func (in *Instance) noteIfContender(value mesh.Hash) {
	if in.support[value].held > in.faulty && len(in.contenders) < maxContenders && in.overlooked(value) &&
		!slices.ContainsFunc(in.contenders, func(c contender) bool { return c.value == value }) {
		in.contenders = append(in.contenders, contender{value: value})
	}
}

// overlooked reports whether we lack a value, and will not come to fetch it as a proposal.
func (in *Instance) overlooked(value mesh.Hash) bool {
	return !in.cfg.Holds(value) && !includes(in.sought, value) && !includes(in.draw.candidates, value)
}

// wantContender fetches one at a time, since each may be as large as the host has room for.
func (in *Instance) wantContender() {
	i := slices.IndexFunc(in.contenders, func(c contender) bool { return in.overlooked(c.value) })
	if i < 0 {
		return
	}
	c := &in.contenders[i]
	in.wantFrom(&c.fetch, c.value, func(seat int) bool { return in.claimsToHold(seat, c.value) })
}
