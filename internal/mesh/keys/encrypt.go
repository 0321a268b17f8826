package keys

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"
)

// ErrNotRecipient means that a text was encrypted to other keys.
var ErrNotRecipient = errors.New("it was not encrypted to this key")

// Encrypt returns an age file that each of the recipients' secrets can decrypt.
func Encrypt(text []byte, to ...SignKey) ([]byte, error) {
	recipients := make([]age.Recipient, len(to))
	for i, key := range to {
		public, err := ssh.NewPublicKey(ed25519.PublicKey(key[:]))
		if err == nil {
			recipients[i], err = agessh.NewEd25519Recipient(public) //nolint:staticcheck // deprecated for not being post-quantum, which no key of the mesh is
		}
		if err != nil {
			return nil, fmt.Errorf("encrypting to key %x: %w", key, err)
		}
	}
	var file bytes.Buffer
	w, err := age.Encrypt(&file, recipients...)
	if err != nil {
		return nil, err
	}
	if _, err := w.Write(text); err != nil {
		return nil, err
	}
	if err := w.Close(); err != nil {
		return nil, err
	}
	return file.Bytes(), nil
}

// Decrypt is the inverse of Encrypt. It returns ErrNotRecipient if s was none of the recipients.
func (s *Secret) Decrypt(file []byte) ([]byte, error) {
	identity, err := agessh.NewEd25519Identity(ed25519.PrivateKey(s.sign))
	if err != nil {
		return nil, err
	}
	text, err := age.Decrypt(bytes.NewReader(file), identity)
	if _, other := errors.AsType[*age.NoIdentityMatchError](err); other {
		return nil, ErrNotRecipient
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(text)
}
