package storage

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/storeid"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

const (
	// IdentityFile lies among a store's items, so that it comes and goes with them.
	IdentityFile = "identity"
	MaxIdentity  = storeid.MaxBytes

	// AcceptHint ends each message about a disk that may not be mounted.
	AcceptHint = "mount the right disk, or if it is gone for good run `auditmesh provider accept-loss`"
)

// ErrNewStore means that the store is empty, and that nothing shows it to have held items.
var ErrNewStore = fault.Unavailable("the store is empty")

// An Identity is the content of IdentityFile.
type Identity = storeid.Identity

// NewIdentity returns an identity with a new random ID.
func NewIdentity(beganEmpty bool) Identity {
	return Identity{Version: storeid.Version, ID: rand.Text(), BeganEmpty: beganEmpty, Made: time.Now().UTC()}
}

// IdentityWithID returns an identity that has only an ID, which is all that other machines need.
func IdentityWithID(id string) Identity { return Identity{Version: storeid.Version, ID: id} }

// DecodeIdentity parses the content of IdentityFile. The name is for the error, which says what to do.
func DecodeIdentity(name string, data []byte) (Identity, error) {
	i, err := storeid.Decode(name, data)
	if err != nil {
		return i, fault.Unavailable("%v: %s", err, AcceptHint)
	}
	return i, nil
}

// Claim returns a store's identity, and first gives it one if it has none. It returns
// ErrNewStore for an empty store, unless that may be taken for a new one.
func Claim(ctx context.Context, store Store, mayBeNew bool) (Identity, error) {
	if found, err := store.Identity(ctx); !fault.IsMissing(err) {
		return found, err
	}
	used, err := store.Used(ctx)
	if err != nil {
		return Identity{}, err
	} else if !used && !mayBeNew {
		return Identity{}, ErrNewStore
	}
	if err := store.Mark(ctx, NewIdentity(!used), false); err != nil {
		return Identity{}, fault.Unavailable("cannot give the store an identity: %v", err)
	}
	return store.Identity(ctx)
}
