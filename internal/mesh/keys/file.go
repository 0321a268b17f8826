package keys

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

const (
	// A file of plainVersion has the seed itself. One of wrappedVersion has an age file in its place,
	// which the wrapping secret decrypts. Both are in hex, so the search for keys finds both.
	plainVersion   = 1
	wrappedVersion = 2
	// MaxFileBytes is the size of the largest key file.
	MaxFileBytes = 64 << 10
)

// secretFile repeats the public signing key, so that a damaged seed is
// reported instead of silently becoming another identity.
type secretFile struct {
	Version int     `json:"version"`
	Seed    string  `json:"secret_seed"`
	Sign    SignKey `json:"public_sign"`
}

// Save writes s to a new file that only its owner can read. It never replaces
// a file, since that could be the only copy of another key.
func (s *Secret) Save(path string) error {
	return secretFile{plainVersion, hex.EncodeToString(s.seed[:]), s.public.Sign}.write(path)
}

// SaveWrapped is Save with the seed encrypted under the wrapping secret, which it makes if there is none.
func (s *Secret) SaveWrapped(path string) error {
	wrapping, err := wrappingSecret()
	if err != nil {
		return err
	}
	wrapped, err := Encrypt(s.seed[:], wrapping.public.Sign)
	if err != nil {
		return err
	}
	return secretFile{wrappedVersion, hex.EncodeToString(wrapped), s.public.Sign}.write(path)
}

func (f secretFile) write(path string) error {
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	file, err := osfile.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("writing key: %w", err)
	}
	_, err = file.Write(append(data, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("writing key: %w", err), osfile.Remove(path)) // or the next try would find it in the way
	}
	return durable.SyncDir(filepath.Dir(path))
}

// Load reads a file that Save or SaveWrapped wrote.
func Load(path string) (*Secret, error) {
	f, err := readSecretFile(path)
	if err != nil {
		return nil, err
	}
	return f.open(path)
}

// IsFile reports whether a file is a key file, even one that this user cannot unwrap.
func IsFile(path string) bool {
	_, err := readSecretFile(path)
	return err == nil
}

func readSecretFile(path string) (f secretFile, err error) {
	data, err := userfile.ReadText(path, MaxFileBytes)
	if err != nil {
		return f, fmt.Errorf("reading key: %w", err)
	}
	switch err := json.Unmarshal(data, &f); {
	case err != nil:
		return f, fmt.Errorf("key file %s: not a secret key: %w", path, err)
	case f.Seed == "":
		return f, fmt.Errorf("key file %s: it holds no secret; is it the public record?", path)
	case f.Version != plainVersion && f.Version != wrappedVersion:
		return f, fmt.Errorf("key file %s: format version is %d, and this build reads versions %d and %d", path, f.Version, plainVersion, wrappedVersion)
	}
	return f, nil
}

// open returns the secret in the file that was read from path.
func (f secretFile) open(path string) (*Secret, error) {
	seed, err := f.seed()
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	s := FromSeed(seed)
	if s.public.Sign != f.Sign {
		return nil, fmt.Errorf("key file %s: damaged: the seed does not match the public key beside it", path)
	}
	return s, nil
}

func (f secretFile) seed() (seed [32]byte, err error) {
	data, err := hex.DecodeString(f.Seed)
	if err != nil {
		return seed, fmt.Errorf("damaged: the seed is not hex: %w", err)
	}
	if f.Version == wrappedVersion {
		if data, err = unwrap(data); err != nil {
			return seed, err
		}
	}
	if len(data) != len(seed) {
		return seed, fmt.Errorf("damaged: the seed has %d bytes, and not %d", len(data), len(seed))
	}
	return [32]byte(data), nil
}
