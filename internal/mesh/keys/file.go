package keys

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

const (
	fileVersion = 1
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
	data, err := json.MarshalIndent(secretFile{fileVersion, hex.EncodeToString(s.seed[:]), s.public.Sign}, "", "  ")
	if err != nil {
		return err
	}
	f, err := osfile.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("writing key: %w", err)
	}
	_, err = f.Write(append(data, '\n'))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(fmt.Errorf("writing key: %w", err), osfile.Remove(path)) // or the next try would find it in the way
	}
	return durable.SyncDir(filepath.Dir(path))
}

// Load reads a file that Save wrote.
func Load(path string) (*Secret, error) {
	data, err := userfile.ReadText(path, MaxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("reading key: %w", err)
	}
	s, err := parseSecret(data)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return s, nil
}

func parseSecret(data []byte) (*Secret, error) {
	var f secretFile
	if err := json.Unmarshal(data, &f); err != nil {
		return nil, fmt.Errorf("not a secret key: %w", err)
	}
	if f.Seed == "" {
		return nil, errors.New("it holds no secret; is it the public record?")
	}
	if f.Version != fileVersion {
		return nil, fmt.Errorf("format version is %d, and this build reads version %d", f.Version, fileVersion)
	}
	var seed [32]byte
	if err := wire.Unhex("the seed", seed[:], []byte(f.Seed)); err != nil {
		return nil, err
	}
	s := FromSeed(seed)
	if s.public.Sign != f.Sign {
		return nil, errors.New("damaged: the seed does not match the public key beside it")
	}
	return s, nil
}
