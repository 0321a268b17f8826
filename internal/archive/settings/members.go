package settings

import (
	"cmp"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A Member is what the archive keeps about a provider that has made a request, beside its record in the catalog.
type Member struct {
	// Invitation is the number of the one that it joined with, or 0.
	Invitation uint32
	// LastRequest is the highest number of a request that was applied or refused, and LastRefused says which.
	LastRequest uint64
	LastRefused bool
	// RequestsThatDay counts its requests on the day of the last.
	RequestsThatDay uint32
	// AwayUntil is the end of its announced absence in Unix seconds, or 0.
	AwayUntil int64
	// Leaving means that it is to give up all its copies, and then be retired.
	Leaving bool
	// SetCapacity means that it chose its capacity itself, so that copies beyond that are to move.
	SetCapacity bool
	// Vanished means that it was retired only because it had stopped answering. It may return with no invitation.
	Vanished bool
	// Left means that it was retired only because it asked to leave. It may take that back.
	Left bool
}

var memberKind = newKind(18, 5, "member", func(m Member, w *wire.Writer) {
	w.Uint(uint64(m.Invitation))
	w.Uint(m.LastRequest)
	w.Bool(m.LastRefused)
	w.Uint(uint64(m.RequestsThatDay))
	w.Uint(uint64(m.AwayUntil))
	w.Bool(m.Leaving)
	w.Bool(m.SetCapacity)
	w.Bool(m.Vanished)
	w.Bool(m.Left)
}, func(r *wire.Reader) Member {
	return Member{r.Uint32(), r.Uint(), r.Bool(), r.Uint32(), int64(r.Uint()), r.Bool(), r.Bool(), r.Bool(), r.Left() > 0 && r.Bool()}
})

// Members returns a version's members.
func Members(v *catalog.Version) (map[mesh.ProviderID]Member, error) {
	return readAll[mesh.ProviderID](v, memberKind)
}

// FindMember returns one member to a reader that has only proofs of the catalog. It is zero if there is none.
func FindMember(from Finder, id mesh.ProviderID) (Member, error) {
	m, _, err := memberKind.find(from, uint32(id))
	return m, err
}

// PutMember writes a member.
func (e Edits) PutMember(id mesh.ProviderID, m Member) { memberKind.put(e, uint32(id), m) }

// An Invitation is the public part of one that the archive has issued. They are numbered from 1.
type Invitation struct {
	Key keys.SignKey `json:"key"`
	// Open means that it is for strangers. Otherwise all its providers belong to one person.
	Open bool `json:"open"`
	// Uses is how many providers may ever join with it.
	Uses    uint32    `json:"uses"`
	Expires time.Time `json:"expires"`
	Revoked bool      `json:"revoked"`
}

var invitationKind = newKind(20, 7, "invitation", func(inv Invitation, w *wire.Writer) {
	w.Fixed(inv.Key[:])
	w.Bool(inv.Open)
	w.Uint(uint64(inv.Uses))
	w.Uint(uint64(inv.Expires.Unix()))
	w.Bool(inv.Revoked)
}, func(r *wire.Reader) (inv Invitation) {
	r.Fixed(inv.Key[:])
	inv.Open, inv.Uses, inv.Expires, inv.Revoked = r.Bool(), r.Uint32(), time.Unix(int64(r.Uint()), 0).UTC(), r.Bool()
	return inv
})

// Invitations returns a version's invitations, by number.
func Invitations(v *catalog.Version) (map[uint32]Invitation, error) {
	return readAll[uint32](v, invitationKind)
}

// PutInvitation writes an invitation.
func (e Edits) PutInvitation(number uint32, inv Invitation) { invitationKind.put(e, number, inv) }

// Policy says which requests of providers the archive grants.
type Policy struct {
	// Reception is the URL that takes the requests. With none, the service asks for none.
	Reception string `json:"reception"`
	// Relays has the host:port of each relay that providers are told of.
	Relays []string `json:"relays"`
	// PerPayee and PerNetwork are how many providers in service may share one.
	PerPayee   uint32 `json:"per_payee"`
	PerNetwork uint32 `json:"per_network"`
	// LongestAbsence bounds what a provider may announce.
	LongestAbsence time.Duration `json:"longest_absence_ns"`
	// GiveUp is how long a copy must go unserved before it is released.
	GiveUp time.Duration `json:"give_up_ns"`
	// ApproveJoins and ApprovePayees make those requests wait for a person.
	ApproveJoins  bool `json:"approve_joins"`
	ApprovePayees bool `json:"approve_payees"`
}

// DefaultPolicy returns the policy of an archive that has set none.
func DefaultPolicy() Policy {
	return Policy{PerPayee: 16, PerNetwork: 16, LongestAbsence: 14 * 24 * time.Hour, GiveUp: DefaultGiveUp}
}

// The policy's one record has all but its relays.
var policyKind = newKind(21, 8, "policy", func(p Policy, w *wire.Writer) {
	w.Text(p.Reception)
	w.Uint(uint64(p.PerPayee))
	w.Uint(uint64(p.PerNetwork))
	w.Uint(uint64(p.LongestAbsence))
	w.Bool(p.ApproveJoins)
	w.Bool(p.ApprovePayees)
}, func(r *wire.Reader) Policy {
	return Policy{Reception: r.Text(mesh.MaxAddress), PerPayee: r.Uint32(), PerNetwork: r.Uint32(),
		LongestAbsence: time.Duration(r.Uint()), ApproveJoins: r.Bool(), ApprovePayees: r.Bool()}
})

// ReadPolicy returns a version's policy.
func ReadPolicy(v *catalog.Version) (Policy, error) {
	stored, err := readAll[uint32](v, policyKind)
	p, found := stored[0]
	if !found {
		return DefaultPolicy(), err
	}
	relays, errRelays := readAll[uint32](v, relayKind)
	p.Relays = byNumber(relays)
	p.GiveUp, err = readGiveUp(v)
	return p, cmp.Or(errRelays, err)
}

// FindReception returns the policy's Reception to a reader that has only proofs of the catalog.
func FindReception(from Finder) (string, error) {
	p, _, err := policyKind.find(from, 0)
	return p.Reception, err
}

// ReplacePolicy writes p in place of old.
func (e Edits) ReplacePolicy(old, p Policy) {
	policyKind.put(e, 0, p)
	if p.GiveUp != old.GiveUp {
		giveUpKind.put(e, 0, p.GiveUp)
	}
	relayKind.replaceList(e, len(old.Relays), p.Relays)
}
