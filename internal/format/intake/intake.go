// Package intake reads a file that is about to become a public item. In one pass it
// hashes the file, finds its real end, and searches it for secret keys.
package intake

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	// ErrSecretKey means that a file holds a secret key of some role or group, an invitation, or what opens an archive's names.
	ErrSecretKey = errors.New("it holds a secret key or an archive's private names, and all that is stored is public")
	// ErrUnsearchable means that a container needs more output or memory than the search allows. It may hold a secret key.
	ErrUnsearchable = errors.New("it cannot be searched for secret keys, since it unpacks to too much or needs too much memory; unpack its outer layer, or encrypt it")
)

// Version rises whenever the search learns to find more.
const Version = 1

// A SizeError means that a file ended before or after the size that was stated for it.
// Some mounts and buckets state a size of 0, or the size of a packed form.
type SizeError struct{ Stated, Real uint64 }

func (e *SizeError) Error() string {
	return fmt.Sprintf("its size is given as %d bytes, but reading it gives %d", e.Stated, e.Real)
}

// Hash reads data to its end and returns its ID. It writes the tree file to tree unless
// that is nil, as content.Hash does. Memory use does not depend on the data.
//
// The data may be published only if the error is nil. With ErrSecretKey and
// ErrUnsearchable the ID is valid, so that the caller can withdraw the item. If data does
// not have the stated size, the error is a *SizeError.
func Hash(data io.Reader, size uint64, tree io.WriterAt) (mesh.ItemID, error) {
	id, err := HashStrictly(data, size, tree)
	if errors.Is(err, ErrUnknownPacking) {
		return id, nil
	}
	return id, err
}

// HashStrictly is Hash for bytes that the user has not vouched for. It also fails with ErrUnknownPacking, and the ID is then valid.
func HashStrictly(data io.Reader, size uint64, tree io.WriterAt) (mesh.ItemID, error) {
	return hashAndSearch(data, nil, size, tree)
}

// HashFile is HashStrictly for data that can be read again from file, which a long 7z file may need.
func HashFile(data io.Reader, file io.ReaderAt, size uint64) (mesh.ItemID, error) {
	return hashAndSearch(data, file, size, nil)
}

// laterVolume matches the names that 7-Zip gives to the parts of an archive. Only the first has a signature.
// A number from 2000 on is taken for a date.
var laterVolume = regexp.MustCompile(`(?i)\.(7z|zip)\.[01]?\d{3}$`)

// CheckName fails with ErrUnknownPacking for a file that only its name shows to be packed.
func CheckName(name string) error {
	if last := len(name) - 1; last >= 0 && name[last]-'0' < 10 && laterVolume.MatchString(name) {
		return fmt.Errorf("%w, since it is one volume of an archive", ErrUnknownPacking)
	}
	return nil
}

func hashAndSearch(data io.Reader, again io.ReaderAt, size uint64, tree io.WriterAt) (mesh.ItemID, error) {
	s := newSearch(size)
	in := &source{data: data, searched: &layer{search: s, again: again}}
	id, err := content.Hash(in, size, tree)
	in.searched.end()
	if in.searched = nil; err == nil {
		_, err = io.Copy(io.Discard, io.LimitReader(in, content.MaxSize))
	}
	if in.ended && in.count != size {
		return mesh.ItemID{}, &SizeError{Stated: size, Real: in.count}
	} else if err = cmp.Or(in.failure, err); err != nil {
		return mesh.ItemID{}, err
	}
	return id, s.outcome()
}

// A source counts the bytes that are read, and passes them to the search.
type source struct {
	data     io.Reader
	searched *layer // nil once the stated size has been read
	count    uint64
	ended    bool
	failure  error // kept here, since io.ReadFull drops an error that comes with the last byte
}

func (s *source) Read(p []byte) (int, error) {
	if s.ended {
		return 0, io.EOF
	}
	n, err := s.data.Read(p)
	if s.count += uint64(n); s.searched != nil {
		s.searched.write(p[:n])
	}
	if s.ended = err == io.EOF; !s.ended {
		s.failure = cmp.Or(s.failure, err)
	}
	return n, err
}
