package vouch

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrUnsure means that the archive cannot rule out a later verdict, so a person must give the word.
var ErrUnsure = errors.New("the archive cannot rule out a later verdict")

// A Poll is what the archive has heard from the auditors.
type Poll struct {
	// Rosters are those that may be in office. The first is the newest that the archive knows.
	Rosters []mesh.Roster
	// Answers has the auditors that answered, by URL.
	Answers map[string]Request
	// Seen is the latest verdict that the archive has verified itself, or zero.
	Seen mesh.Epoch
}

// AnyWaits reports whether an auditor waits for the word.
func (p Poll) AnyWaits() bool {
	for _, r := range p.Answers {
		if r.Waits {
			return true
		}
	}
	return false
}

// AllWait reports whether every auditor that answered waits for the word.
func (p Poll) AllWait() bool {
	for _, r := range p.Answers {
		if !r.Waits {
			return false
		}
	}
	return true
}

// HasQuorum reports whether a quorum of a roster has answered.
func (p Poll) HasQuorum(roster mesh.Roster) bool {
	return p.count(roster, func(Request) bool { return true }) >= roster.Quorum()
}

// Stuck reports whether a roster has seats that wait, and too few that can vouch for them.
// A seat of an earlier roster that is behind does not count, since it may have retired.
func (p Poll) Stuck() bool {
	newest := p.Newest()
	for i, roster := range p.Rosters {
		waiting := p.count(roster, func(r Request) bool { return r.Waits && (i == 0 || r.Final == newest) })
		if waiting > 0 && p.count(roster, func(r Request) bool { return r.Vouches }) < Needed(roster) {
			return true
		}
	}
	return false
}

// Needed returns how many running peers must vouch for an auditor: more than a quorum leaves
// out. Any later verdict took a quorum of this roster first, so one of them would know.
func Needed(roster mesh.Roster) int { return len(roster) - roster.Quorum() + 1 }

func (p Poll) count(roster mesh.Roster, matches func(Request) bool) (seats int) {
	for _, a := range roster {
		if r, answered := p.Answers[a.URL]; answered && matches(r) {
			seats++
		}
	}
	return seats
}

// silent returns the names of the newest roster's seats that have not answered.
func (p Poll) silent() (names []string) {
	for _, a := range p.Rosters[0] {
		if _, answered := p.Answers[a.URL]; !answered {
			names = append(names, a.Name)
		}
	}
	return names
}

// Newest returns the latest verdict that the archive has seen, or that an auditor claims to know of.
func (p Poll) Newest() mesh.Epoch {
	final := p.Seen
	for _, r := range p.Answers {
		final = max(final, r.Final, r.Shown)
	}
	return final
}

// Unattended returns the epoch that the archive may vouch for with no person to name it.
//
// The archive's folder may be a backup as old as the auditors'. A silent seat may then be the
// only one that knows of later rosters and verdicts, so every seat must answer. Claims need
// no proof: a liar that claims too much does no more harm than one that is silent.
func (p Poll) Unattended() (mesh.Epoch, error) {
	if silent := p.silent(); len(silent) > 0 {
		return 0, fmt.Errorf("%w while there is no answer from %.300s", ErrUnsure, strings.Join(silent, ", "))
	}
	return p.Newest(), nil
}

// Recipients returns the URLs of the auditors that can use the word for an epoch, in order.
// One with an older verdict gets none until it has caught up.
func (p Poll) Recipients(final mesh.Epoch) (urls []string) {
	for url, r := range p.Answers {
		if r.Final == final && r.Nonce != (mesh.Hash{}) {
			urls = append(urls, url)
		}
	}
	slices.Sort(urls)
	return urls
}
