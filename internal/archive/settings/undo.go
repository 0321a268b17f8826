package settings

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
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
