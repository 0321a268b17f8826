// Package mesh is the vocabulary that every other package shares: identifiers,
// the roster, the parameters, the schedule and the genesis.
package mesh

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

type (
	// Epoch numbers the periods that each end in one verdict. 0 means none.
	Epoch uint64
	// Slot numbers the parts of an epoch from 0.
	Slot uint8
	// AuditorID names an auditor for life. It is never reused.
	AuditorID uint32
	// ProviderID names a provider for life. IDs count up from 0.
	ProviderID uint32
	// ItemID is the BLAKE3 hash of an item's bytes.
	ItemID [32]byte
	// Hash is a SHA-256 digest.
	Hash [32]byte
)

// Quorum returns the least count above two-thirds of n. Two such sets overlap
// in more than Faulty(n) auditors, so they share an honest one.
func Quorum(n int) int { return 2*n/3 + 1 }

// Faulty returns how many of n auditors may lie or fail.
func Faulty(n int) int { return (n - 1) / 3 }

// BroadcastGap returns the least time between an auditor's repeats to all n. With
// a fixed time, a large mesh that is late would bury itself in them.
func BroadcastGap(n int) time.Duration {
	return min(time.Duration(n)*8*time.Millisecond, 2500*time.Millisecond)
}

// Sum returns SHA-256("auditmesh/" + domain + 0x00 + parts...). Each purpose
// has its own domain, and only the last part may vary in length.
func Sum(domain string, parts ...[]byte) Hash {
	var stack [256]byte
	buf := append(append(append(stack[:0], "auditmesh/"...), domain...), 0)
	for i, p := range parts {
		if len(buf)+len(p) > len(stack) { // Copying pays only for a short input.
			h := sha256.New()
			h.Write(buf)
			for _, p := range parts[i:] {
				h.Write(p)
			}
			return Hash(h.Sum(stack[:0]))
		}
		buf = append(buf, p...)
	}
	return sha256.Sum256(buf)
}

// NewSum is Sum for parts that are written one after another.
func NewSum(domain string) hash.Hash {
	h := sha256.New()
	h.Write([]byte("auditmesh/" + domain + "\x00"))
	return h
}

// String returns lower-case hex.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short returns enough of the hash for a log line.
func (h Hash) Short() string { return hex.EncodeToString(h[:6]) }

// MarshalText returns lower-case hex.
func (h Hash) MarshalText() ([]byte, error) { return wire.Hex(h[:]) }

// UnmarshalText parses hex.
func (h *Hash) UnmarshalText(text []byte) error { return wire.Unhex("a hash", h[:], text) }

// String returns the ID as b3sum prints it.
func (id ItemID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns lower-case hex.
func (id ItemID) MarshalText() ([]byte, error) { return wire.Hex(id[:]) }

// UnmarshalText parses hex.
func (id *ItemID) UnmarshalText(text []byte) error { return wire.Unhex("an item ID", id[:], text) }

// ParseItemID parses an ID as b3sum prints it.
func ParseItemID(s string) (id ItemID, err error) {
	err = id.UnmarshalText([]byte(s))
	return id, err
}

// Outcome is what one challenge met.
type Outcome uint8

// The outcomes. NotAsked covers the auditor's own trouble.
const (
	NotAsked Outcome = iota
	Pass
	NoAnswer
	BadData
)

// Failed reports whether the outcome counts against the provider.
func (o Outcome) Failed() bool { return o >= NoAnswer }

// String returns the outcome in plain words.
func (o Outcome) String() string {
	return [...]string{"not asked", "pass", "no answer", "bad data"}[o&3]
}

// MarshalText returns the outcome in plain words.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }
