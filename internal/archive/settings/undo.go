package settings

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Undone returns the value that a record gets when the edits of a stolen key are undone, or nil for none.
// trusted is its last value from any other key, and now its present one. Either is nil if there is none.
// first is the first value that the stolen key gave it.
//
// What the key deleted or overwrote comes back. What it added stays, since it may be an honest
// deposit, unless it is an order that would go on doing harm.
func Undone(key catalog.RecordKey, trusted, first, now []byte) []byte {
	switch key.Kind {
	case wantedKind.Number(), codingKind.Number(), giveUpKind.Number(), policyKind.Number(), relayKind.Number(), unprovedKind.Number(),
		trialRateKinds[SetByArchive].Number(), trialRateKinds[AskedByProvider].Number():
		return trusted
	case moveKind.Number(), owedItemKind.Number(), owedParamsKind.Number():
		if now == nil { // the work may be finished
			return nil
		}
		return trusted
	case networkKind.Number():
		if _, malformed := networkKind.Decode(now); malformed != nil {
			return nil
		}
		return now // each is encrypted anew, and a wrong one lasts only until the provider's next request
	case catalog.StripeKind, catalog.LayoutKind:
		if trusted == nil { // the key may have stored an item there, and released its copies, before it was stolen
			return first
		}
	case memberKind.Number():
		return undoneMember(trusted, first)
	case invitationKind.Number():
		return undoneInvitation(trusted, first, now)
	}
	if trusted == nil {
		return now
	}
	return trusted
}

// undoneMember keeps of a new member only the invitation that it joined with.
func undoneMember(trusted, first []byte) []byte {
	if trusted != nil {
		return trusted
	}
	joined, err := memberKind.Decode(first)
	if err != nil {
		return nil
	}
	return memberKind.Encode(Member{Invitation: joined.Invitation})
}

// undoneInvitation revokes an invitation that the stolen key issued, and leaves one revoked that it revoked.
func undoneInvitation(trusted, first, now []byte) []byte {
	if trusted == nil {
		issued, _ := invitationKind.Decode(first) // a malformed one is as good as any, once it is revoked
		return invitationKind.Encode(Invitation{Key: issued.Key, Open: true, Expires: time.Unix(0, 0), Revoked: true})
	}
	was, err := invitationKind.Decode(trusted)
	if err != nil {
		return trusted
	}
	is, err := invitationKind.Decode(now)
	was.Revoked = was.Revoked || err == nil && is.Revoked
	return invitationKind.Encode(was)
}

// WithEdit returns a record's trusted value after an edit by a key that is not stolen. That key has turned the thief's value, before, into after.
// Of a record with several fields it takes only those that the edit changed.
func WithEdit(key catalog.RecordKey, trusted, before, after []byte) []byte {
	switch key.Kind {
	case wantedKind.Number():
		return withFields(wantedKind, Settings{}, trusted, before, after, func(s *Settings, was, is Settings) {
			if was.Copies != is.Copies {
				s.Copies, s.Inferred = is.Copies, is.Inferred
			}
			Follow(&s.Patience, was.Patience, is.Patience)
		})
	case policyKind.Number():
		return withFields(policyKind.RecordKind, DefaultPolicy(), trusted, before, after, func(p *Policy, was, is Policy) {
			Follow(&p.Reception, was.Reception, is.Reception)
			Follow(&p.PerPayee, was.PerPayee, is.PerPayee)
			Follow(&p.PerNetwork, was.PerNetwork, is.PerNetwork)
			Follow(&p.LongestAbsence, was.LongestAbsence, is.LongestAbsence)
			Follow(&p.ApproveJoins, was.ApproveJoins, is.ApproveJoins)
			Follow(&p.ApprovePayees, was.ApprovePayees, is.ApprovePayees)
		})
	case memberKind.Number():
		return withFields(memberKind.RecordKind, Member{}, trusted, before, after, func(m *Member, was, is Member) {
			if was.LastRequest != is.LastRequest {
				m.LastRequest, m.LastRefused, m.RequestsThatDay = is.LastRequest, is.LastRefused, is.RequestsThatDay
			}
			Follow(&m.Invitation, was.Invitation, is.Invitation)
			Follow(&m.AwayUntil, was.AwayUntil, is.AwayUntil)
			Follow(&m.SetCapacity, was.SetCapacity, is.SetCapacity)
			Follow(&m.Vanished, was.Vanished, is.Vanished)
			if m.Leaving || !was.Leaving { // or else it has been retired on the thief's word
				Follow(&m.Left, was.Left, is.Left)
			}
			Follow(&m.Leaving, was.Leaving, is.Leaving)
		})
	case invitationKind.Number():
		return withFields(invitationKind.RecordKind, Invitation{}, trusted, before, after, func(inv *Invitation, was, is Invitation) {
			if was.Key != is.Key {
				*inv = is
			}
			Follow(&inv.Revoked, was.Revoked, is.Revoked)
		})
	}
	return after
}

// withFields is WithEdit for one kind. A record that is missing or malformed counts as absent.
func withFields[T any](k catalog.RecordKind[T], absent T, trusted, before, after []byte, follow func(value *T, was, is T)) []byte {
	decode := func(data []byte) T {
		if value, malformed := k.Decode(data); malformed == nil {
			return value
		}
		return absent
	}
	value := decode(trusted)
	follow(&value, decode(before), decode(after))
	return k.Encode(value)
}

// Follow sets a field if an edit has changed it.
func Follow[T comparable](field *T, before, after T) {
	if before != after {
		*field = after
	}
}

// RequestedBy returns the provider whose own requests edit a record, and whether there is one.
func RequestedBy(key catalog.RecordKey) (mesh.ProviderID, bool) {
	return mesh.ProviderID(key.ID.Number()), key.Kind == memberKind.Number() || key.Kind == trialRateKinds[AskedByProvider].Number()
}

// IsOfDeposits reports whether any deposit may write records of a kind. Those have no say in where other items lie.
func IsOfDeposits(kind uint8) bool {
	return kind == strayKind.Number() || kind == inventoryKind.Number() || kind == owedItemKind.Number() || kind == owedParamsKind.Number()
}

// HasLeft reports whether a record is that of a member that was retired because it asked to leave.
func HasLeft(key catalog.RecordKey, value []byte) bool {
	m, malformed := memberKind.Decode(value)
	return key.Kind == memberKind.Number() && malformed == nil && m.Left
}

// Recall edits a member's record as a draft leaves it, when an undo ends its retirement. One that had left by its own wish is leaving again.
func Recall(d *catalog.Draft, v *catalog.Version, id mesh.ProviderID) (err error) {
	key := memberKind.Key(catalog.NumberID(id))
	value, edited := d.Records[key]
	if !edited {
		value, err = v.Record(key)
	}
	if m, malformed := memberKind.Decode(value); malformed == nil && (m.Left || m.Vanished) {
		m.Leaving, m.Left, m.Vanished = m.Left, false, false
		d.SetRecord(key, memberKind.Encode(m))
	}
	return err
}
