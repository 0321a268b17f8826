package keys

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/userconfig"
)

// The wrapping secret encrypts the archive's key files, so that a copy of one is of no use
// without it. It is itself a plain key file, and so the search for keys finds it too.
const (
	// wrappingFile is its name in the user's configuration folder.
	wrappingFile = "wrapping.key"
	// wrappingCredential is its name as a credential of systemd.
	wrappingCredential = "auditmesh-wrapping"
)

// WrappingPath returns the file of the wrapping secret: the credential if systemd has given
// the process one, and otherwise the file in the user's configuration folder.
func WrappingPath() (string, error) {
	if dir := os.Getenv("CREDENTIALS_DIRECTORY"); dir != "" {
		path := filepath.Join(dir, wrappingCredential)
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return path, err
		}
	}
	dir, err := userconfig.Dir()
	return filepath.Join(dir, wrappingFile), err
}

// loadWrapping reads the wrapping secret, which is never wrapped itself.
func loadWrapping(path string) (*Secret, error) {
	f, err := readSecretFile(path)
	if err != nil {
		return nil, err
	}
	if f.Version != plainVersion {
		return nil, fmt.Errorf("%s is a wrapped key, and no wrapping secret", path)
	}
	return f.open(path)
}

// wrappingSecret returns the wrapping secret, and makes it on first use.
func wrappingSecret() (*Secret, error) {
	path, err := WrappingPath()
	if err != nil {
		return nil, err
	}
	if secret, err := loadWrapping(path); !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, fmt.Errorf("making the wrapping secret: %w", err)
	}
	// Commands may race to make it. A link never replaces the winner's file, and nobody sees half of one.
	draft := path + "." + rand.Text()
	if err := Generate().Save(draft); err != nil {
		return nil, err
	}
	defer osfile.Remove(draft) //nolint:errcheck // a draft that stays is as private as the secret
	if err := os.Link(draft, path); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("making the wrapping secret: %w", err)
	}
	if err := durable.SyncDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return loadWrapping(path)
}

// unwrap decrypts a seed. Its error never is fs.ErrNotExist, since the key file does exist.
func unwrap(wrapped []byte) ([]byte, error) {
	path, err := WrappingPath()
	if err != nil {
		return nil, err
	}
	const remedy = "copy the wrapping secret from the user and machine that made the key"
	secret, err := loadWrapping(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("it is wrapped, and %s does not exist; %s", path, remedy)
	} else if err != nil {
		return nil, err
	}
	seed, err := secret.Decrypt(wrapped)
	if errors.Is(err, ErrNotRecipient) {
		return nil, fmt.Errorf("it is wrapped under another secret than %s; %s", path, remedy)
	} else if err != nil {
		return nil, fmt.Errorf("damaged: %w", err)
	}
	return seed, nil
}
