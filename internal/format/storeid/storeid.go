// Package storeid is the file by which a store says which one it is.
package storeid

import (
	"encoding/json"
	"fmt"
	"time"
)

const (
	// Version is that of the format.
	Version = 1
	// MaxBytes is the longest file.
	MaxBytes = 1 << 10
	// Path follows a provider's URL. A web server serves the file there, and so does a daemon.
	Path = "/v1/items/identity"
)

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

// Encode returns the content of the file.
func (i Identity) Encode() []byte {
	data, _ := json.Marshal(i) // it has only plain fields
	return append(data, '\n')
}

// Decode parses the content of the file. The name is for the error.
func Decode(name string, data []byte) (i Identity, err error) {
	if err := json.Unmarshal(data, &i); err != nil || i.ID == "" || i.Version != Version {
		return Identity{}, fmt.Errorf("%s is not a store's identity of version %d", name, Version)
	}
	return i, nil
}
