package enroll

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const maxRelays = 256

// The functions in this file take the archive's folder and sign. Their callers close the folder and deliver the change.

// Apply decides some requests, retires the leavers that hold nothing, and signs all that as one change.
func Apply(a *archive.Archive, batch []Asked, judged time.Time) (answers []request.Answer, retired []string, err error) {
	var approvals, listed Approvals
	err = editRegister(a, func(r *Register) (err error) {
		approvals = ReadApprovals(a)
		listed = maps.Clone(approvals)
		for _, q := range batch {
			answers = append(answers, r.Decide(q, Moment{a.Now(), judged, a.MostSkew()}, approvals))
		}
		retired, err = r.RetireLeavers()
		return err
	})
	if errors.Is(err, archive.ErrNoChange) {
		err = nil
	}
	if err == nil && !maps.Equal(listed, approvals) {
		err = a.WriteNote(approvalsFile, approvals)
	}
	return answers, retired, err
}

func editRegister(a *archive.Archive, change func(*Register) error) error {
	if err := a.Begin(); err != nil {
		return err
	}
	r, err := OpenRegister(a)
	if err == nil {
		r.publicNames = a.RefusesPrivateNames()
		err = change(r)
	}
	if err != nil {
		return err
	}
	d, err := r.Draft()
	if err != nil {
		return err
	}
	return a.Commit(d)
}

func edit(a *archive.Archive, change func(settings.Edits) error) error {
	if err := a.Begin(); err != nil {
		return err
	}
	edits := settings.Edits{}
	if err := change(edits); err != nil {
		return err
	}
	var d catalog.Draft
	if err := edits.AddTo(&d, a.Version); err != nil {
		return err
	}
	return a.Commit(d)
}

// SetPolicy changes the policy.
func SetPolicy(a *archive.Archive, change func(*settings.Policy)) error {
	return edit(a, func(edits settings.Edits) error {
		old, err := settings.ReadPolicy(a.Version)
		if err != nil {
			return err
		}
		p := old
		change(&p)
		if err := archive.CheckPublicRelays(p.Relays); err != nil && a.RefusesPrivateNames() {
			return err
		}
		edits.ReplacePolicy(old, p)
		return checkPolicy(p)
	})
}

func checkPolicy(p settings.Policy) error {
	switch {
	case p.PerPayee == 0 || p.PerNetwork == 0:
		return errors.New("the limits for a payee and a network must be at least 1")
	case p.GiveUp <= 0:
		return errors.New("the time after which an absent copy is given up must be above 0")
	case p.LongestAbsence < 0 || p.LongestAbsence > p.GiveUp:
		return fmt.Errorf("an absence can last at most %v, after which a provider's copies are given up; change --longest-absence or --give-up", model.Duration(p.GiveUp))
	case len(p.Relays) > maxRelays:
		return fmt.Errorf("the archive can suggest at most %d relays", maxRelays)
	}
	for _, relay := range p.Relays {
		if err := relayed.CheckHost(relay); err != nil {
			return err
		}
	}
	if p.Reception == "" {
		return nil
	}
	return mesh.CheckURL(p.Reception)
}

// Invite issues an invitation on some terms, and returns it with its number. The archive keeps no copy of its secret.
func Invite(a *archive.Archive, terms settings.Invitation) (inv *invitation.Invitation, number uint32, err error) {
	err = edit(a, func(edits settings.Edits) error {
		policy, errPolicy := settings.ReadPolicy(a.Version)
		issued, errIssued := settings.Invitations(a.Version)
		switch err := cmp.Or(errPolicy, errIssued); {
		case err != nil:
			return err
		case a.Genesis == nil:
			return errors.New("an invitation names the mesh, so run 'archive found' first")
		case policy.Reception == "":
			return errors.New("an invitation says where to ask, so run 'archive policy --reception URL' first")
		case len(policy.Relays) == 0 && !a.Genesis.Test:
			a.Warn("the policy suggests no relay, so only providers that give --url can join; suggest some with 'archive policy --relays'")
		}
		inv = invitation.Issue(a.Secret, a.Genesis.ID(), policy.Reception, terms.Expires)
		number, terms.Key = uint32(len(issued)+1), inv.Key()
		edits.PutInvitation(number, terms)
		return nil
	})
	return inv, number, err
}

// Revoke stops invitations from admitting anyone. Those who have joined with them stay.
func Revoke(a *archive.Archive, numbers ...uint32) error {
	return edit(a, func(edits settings.Edits) error {
		issued, err := settings.Invitations(a.Version)
		if err != nil {
			return err
		}
		for _, number := range numbers {
			inv, found := issued[number]
			if !found {
				return fmt.Errorf("there is no invitation %d", number)
			}
			inv.Revoked = true
			edits.PutInvitation(number, inv)
		}
		return nil
	})
}

// Issued is an invitation with its use so far.
type Issued struct {
	Number uint32 `json:"number"`
	settings.Invitation
	// Providers names those that have joined with it.
	Providers []string `json:"providers"`
	// Closed says why it admits no more, or is empty.
	Closed string `json:"closed,omitempty"`
}

// ListInvitations returns a version's invitations, by number. It signs nothing.
func ListInvitations(v *catalog.Version, now time.Time) ([]Issued, error) {
	issued, errIssued := settings.Invitations(v)
	members, errMembers := settings.Members(v)
	names := map[uint32][]string{}
	for _, p := range v.Providers() {
		number := members[p.ID].Invitation
		names[number] = append(names[number], p.Name)
	}
	list := []Issued{}
	for _, number := range slices.Sorted(maps.Keys(issued)) {
		line := Issued{Number: number, Invitation: issued[number], Providers: names[number]}
		if err := checkUsable(line.Invitation, len(line.Providers), now); err != nil {
			line.Closed = err.Error()
		}
		list = append(list, line)
	}
	return list, cmp.Or(errIssued, errMembers)
}

// OpenRegister is Open for the newest version of an archive whose key is loaded.
func OpenRegister(a *archive.Archive) (*Register, error) {
	secret, err := a.NetworksKey()
	if err != nil {
		return nil, err
	}
	return Open(a.Version, secret)
}
