// Package original writes small files that show whether they have been copied.
//
// Each holds its own time of birth, which the file system sets. cp, tar and rsync cannot bring that back,
// while chown, chmod and a rename leave it alone. A disk that is rolled back whole is not noticed.
package original

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// State is what Read found.
type State int

// Only the last three come with data.
const (
	Absent  State = iota
	Damaged       // or not written by this package
	Copy
	Undated // the file system keeps no times of birth
	Same    // the very file that Write made
)

// A file is the SHA-256 of the rest, its birth in nanoseconds since 1970 or else zero, and the data.
const headerSize = sha256.Size + 8

// Write replaces the file at path, as durable.Replace does.
func Write(path string, data []byte) error {
	old, unopened := osfile.OpenFile(path, os.O_WRONLY, 0)
	if unopened == nil {
		defer old.Close()
	}
	err := durable.Replace(path, 0o644, func(f *os.File) error {
		rest := append(binary.BigEndian.AppendUint64(nil, birth(f)), data...)
		sum := sha256.Sum256(rest)
		_, err := f.Write(append(sum[:], rest...))
		return err
	})
	if err == nil && unopened == nil {
		// A backup made of hard links shares the old file, and could bring it back with its birth.
		_ = old.Truncate(0) // some shares refuse this for a file that has no name left
	}
	return err
}

// Read returns what Write stored. An error says nothing about the file.
func Read(path string) ([]byte, State, error) {
	f, err := osfile.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, Absent, nil
	} else if err != nil {
		return nil, Absent, err
	}
	defer f.Close()
	all, err := io.ReadAll(f)
	if err != nil || len(all) < headerSize {
		return nil, Damaged, err
	}
	if sum := sha256.Sum256(all[sha256.Size:]); !bytes.HasPrefix(all, sum[:]) {
		return nil, Damaged, nil
	}
	state := Same
	if born := birth(f); born != binary.BigEndian.Uint64(all[sha256.Size:]) {
		state = Copy
	} else if born == 0 {
		state = Undated
	}
	return all[headerSize:], state, nil
}
