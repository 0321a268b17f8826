package storage

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"time"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

const (
	// IdentityFile lies among a store's items, so that it comes and goes with them.
	IdentityFile    = "identity"
	identityVersion = 1
	MaxIdentity     = 1 << 10 // bytes

	// IdentityPath follows a provider's URL. A web server serves IdentityFile there, and so does a daemon.
	IdentityPath = "/" + ItemsDir + "/" + IdentityFile

	// AcceptHint ends each message about a disk that may not be mounted.
	AcceptHint = "mount the right disk, or if it is gone for good run `auditmesh provider accept-loss`"
)

// ErrNewStore means that the store is empty, and that nothing shows it to have held items.
var ErrNewStore = fault.Unavailable("the store is empty")

// An Identity is the random ID that a store carries, so that a bare mount point or another store cannot pass for it.
type Identity struct {
	Version int    `json:"version"`
	ID      string `json:"id"`
	// BeganEmpty is false for a store that had items before it had an identity.
	BeganEmpty bool      `json:"began_empty,omitempty"`
	Made       time.Time `json:"made,omitzero"`
	// Accepted is the operator's word that this store takes the place of any other.
	// The daemon that takes the word clears it.
	Accepted bool `json:"accepted,omitempty"`
}

// NewIdentity returns an identity with a new random ID.
func NewIdentity(beganEmpty bool) Identity {
	return Identity{Version: identityVersion, ID: rand.Text(), BeganEmpty: beganEmpty, Made: time.Now().UTC()}
}

// IdentityWithID returns an identity that has only an ID, which is all that other machines need.
func IdentityWithID(id string) Identity { return Identity{Version: identityVersion, ID: id} }

// Encode returns the content of IdentityFile.
func (i Identity) Encode() []byte {
	data, _ := json.Marshal(i) // it has only plain fields
	return append(data, '\n')
}

// DecodeIdentity parses the content of IdentityFile. The name is for the error.
func DecodeIdentity(name string, data []byte) (i Identity, err error) {
	if err := json.Unmarshal(data, &i); err != nil || i.ID == "" || i.Version != identityVersion {
		return Identity{}, fault.Unavailable("%s is not a store's identity of version %d: %s", name, identityVersion, AcceptHint)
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
