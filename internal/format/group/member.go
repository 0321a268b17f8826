package group

import (
	"bytes"
	"crypto/hpke"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A group's keys go to each member by HPKE (RFC 9180), with the same hybrid of ML-KEM-768 and X25519 as age uses.
var (
	kem  = hpke.MLKEM768X25519()
	kdf  = hpke.HKDFSHA256()
	aead = hpke.AES256GCM()
)

const (
	memberRole    = "member"
	recordVersion = 1
	// MaxRecordBytes bounds a member's public record.
	MaxRecordBytes = 64 << 10
)

// A Member is a party that may be given the keys of groups.
type Member struct {
	Name      string
	publicKey []byte
}

// privateKey returns the key with which a secret opens its grants.
func privateKey(secret *keys.Secret) hpke.PrivateKey {
	return must(kem.DeriveKeyPair(secret.Derive("member", 32)))
}

// NewMember returns the public half of a secret.
func NewMember(name string, secret *keys.Secret) Member {
	return Member{name, privateKey(secret).PublicKey().Bytes()}
}

// SameKey reports whether two members have one key.
func (m Member) SameKey(other Member) bool { return bytes.Equal(m.publicKey, other.publicKey) }

// tag begins the names of the member's grants.
func (m Member) tag() []byte {
	sum := mesh.Sum("member", m.publicKey)
	return sum[:len(ID{})]
}

// Fingerprint stands for the member's key. Member and archive compare it over a second channel.
func (m Member) Fingerprint() string { return hex.EncodeToString(m.tag()) }

type memberRecord struct {
	Version int    `json:"version"`
	Role    string `json:"role"`
	Name    string `json:"name"`
	Key     []byte `json:"key"`
}

// Record returns the public file that the member sends to the archive.
func (m Member) Record() []byte {
	return append(must(json.MarshalIndent(memberRecord{recordVersion, memberRole, m.Name, m.publicKey}, "", "  ")), '\n')
}

// ParseRecord is the inverse of Member.Record.
func ParseRecord(data []byte) (Member, error) {
	if keys.ContainsSeed(data) {
		return Member{}, errors.New("this is a secret key, which must never be sent; use the .json record beside it")
	}
	var r memberRecord
	if err := wire.DecodeJSON(data, &r); err != nil || r.Role != memberRole {
		return Member{}, errors.New("not the public record of a member; 'auditmesh keys member' makes one")
	}
	if r.Version != recordVersion {
		return Member{}, fmt.Errorf("format version is %d, and this build reads version %d", r.Version, recordVersion)
	}
	if _, err := kem.NewPublicKey(r.Key); err != nil {
		return Member{}, fmt.Errorf("its key is damaged: %w", err)
	}
	return Member{r.Name, r.Key}, mesh.CheckName(r.Name)
}

// must is for calls that fail only on a wrong length of key, or on data that is not plain.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
