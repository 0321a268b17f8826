package settings

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/inspection/grounds"
)

// These functions group the kinds of record by who needs to write them.

// IsPolicy reports whether records of a kind say which providers may join, which only a person decides.
func IsPolicy(kind uint8) bool {
	return slices.Contains([]uint8{invitationKind.Number(), policyKind.Number(), relayKind.Number()}, kind)
}

// IsAboutProviders reports whether records of a kind say what providers have asked for, are to give up, have yet to prove, or have failed.
func IsAboutProviders(kind uint8) bool {
	return slices.Contains([]uint8{memberKind.Number(), networkKind.Number(), returnKind.Number(), moveKind.Number(), unprovedKind.Number(),
		trialRateKinds[SetByArchive].Number(), trialRateKinds[AskedByProvider].Number(), grounds.Kind()}, kind)
}

// SaysWhatToKeep reports whether the record of a kind says how many copies or shards to keep, or how long to wait for
// an absent one. Whoever lowers those has the service release copies.
func SaysWhatToKeep(kind uint8) bool {
	return kind == wantedKind.Number() || kind == giveUpKind.Number() || kind == codingKind.Number()
}

// IsSchedule reports whether records of a kind are the scheduled parameters, which any key may have to sign again.
func IsSchedule(kind uint8) bool { return kind == owedParamsKind.Number() }
