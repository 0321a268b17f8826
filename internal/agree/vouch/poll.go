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
	// Rosters are those that may be in office: the ones that verdict Proved names, and all that the archive has signed since.
	Rosters []mesh.Roster `json:"-"`
	// Answers has the auditors that answered, by URL. Any of them may be lying.
	Answers map[string]Request `json:"answers"`
	// Proved is the latest epoch that the archive has verified to be final, or the one before the first. Every word is for it.
	Proved mesh.Epoch `json:"proved_epoch"`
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

// ahead reports whether an auditor claims more than is proved. It then counts as one that
// has not answered: it may know better, and a liar gains nothing that silence would not give it.
func (p Poll) ahead(r Request) bool { return max(r.Final, r.Shown) > p.Proved }

// Ahead returns how many seats of a roster claim a later verdict than is proved.
func (p Poll) Ahead(roster mesh.Roster) int { return p.count(roster, p.ahead) }

// HasQuorum reports whether a quorum of a roster has answered, and claims no more than is proved.
func (p Poll) HasQuorum(roster mesh.Roster) bool {
	return p.count(roster, func(r Request) bool { return !p.ahead(r) }) >= roster.Quorum()
}

// Stuck reports whether a roster has seats that wait, and too few others to be sure that they will be vouched for.
// Liars may say that they vouch, so that takes a quorum that does not wait.
func (p Poll) Stuck() bool {
	return slices.ContainsFunc(p.Rosters, func(roster mesh.Roster) bool {
		waiting := p.count(roster, func(r Request) bool { return r.Waits })
		if waiting <= roster.Faulty() { // those that claim too much may all be lying
			waiting = p.count(roster, func(r Request) bool { return r.Waits && !p.ahead(r) })
		}
		vouching := p.count(roster, func(r Request) bool { return r.Vouches })
		return waiting > 0 && (vouching < Needed(roster) || p.count(roster, func(r Request) bool { return !r.Waits }) < roster.Quorum())
	})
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

// names lists the seats of all rosters whose answers match.
func (p Poll) names(matches func(r Request, answered bool) bool) string {
	var names []string
	for _, a := range slices.Concat(p.Rosters...) {
		if r, answered := p.Answers[a.URL]; matches(r, answered) && !slices.Contains(names, a.Name) {
			names = append(names, a.Name)
		}
	}
	return strings.Join(names, ", ")
}

// Unattended returns the Recipients that may have the word with no person to name its epoch.
// The error wraps ErrUnsure, and says why the others may not.
//
// The archive's folder may be a backup as old as the auditors' disks. A silent seat may then be
// the only one that knows of later rosters and verdicts, so every seat in office must answer.
func (p Poll) Unattended() ([]string, error) {
	if silent := p.names(func(_ Request, answered bool) bool { return !answered }); silent != "" {
		return nil, fmt.Errorf("%w while there is no answer from %.300s", ErrUnsure, silent)
	}
	if ahead := p.names(func(r Request, _ bool) bool { return p.ahead(r) }); ahead != "" {
		return nil, fmt.Errorf("%w, which is claimed without proof by %.300s", ErrUnsure, ahead)
	}
	urls := slices.DeleteFunc(p.Recipients(), func(url string) bool { return p.Answers[url].Marked })
	if marked := p.names(func(r Request, _ bool) bool { return r.Marked && r.Waits && r.Final == p.Proved }); marked != "" {
		return urls, fmt.Errorf("%w, since the folders of %.300s were restored or empty", ErrUnsure, marked)
	}
	return urls, nil
}

// Recipients returns the URLs of the auditors that can use the word, in order.
// One with an older verdict gets none until it has caught up.
func (p Poll) Recipients() (urls []string) {
	for url, r := range p.Answers {
		if r.Final == p.Proved && r.Nonce != (mesh.Hash{}) {
			urls = append(urls, url)
		}
	}
	slices.Sort(urls)
	return urls
}
