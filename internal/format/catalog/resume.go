package catalog

import (
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// ErrStranded means that the store has a change past its head that does not continue its chain.
var ErrStranded = errors.New("is signed, and does not follow the newest change that can be read")

// Unfinished reports whether the store has changes past its head. A crash leaves one, and a
// copy of the store has them if it took the indexes before they were signed.
func (s *Store) Unfinished() bool { return NewestIn(s.dir) > s.Head().Seq }

// Resume commits the changes past the head. Whoever signs must call it first, since the next
// change would replace the first of them. It fails with ErrStranded if one cannot be committed.
func (s *Store) Resume() error {
	seqs, err := s.list(changesDir)
	if err != nil {
		return err
	}
	for _, seq := range seqs {
		if seq <= s.Head().Seq {
			continue
		}
		change, err := osfile.Open(s.path(changesDir, seq))
		if err != nil {
			return err
		}
		ref, err := s.Import(change)
		change.Close()
		switch {
		case errors.Is(err, ErrRefused), errors.Is(err, ErrGap), errors.Is(err, ErrConflict):
			return fmt.Errorf("%s %w (%v)", change.Name(), ErrStranded, err.Error())
		case err != nil:
			return fmt.Errorf("committing %s: %w", change.Name(), err)
		case ref.Seq != seq:
			return fmt.Errorf("%s %w (it is change %d)", change.Name(), ErrStranded, ref.Seq)
		}
	}
	return nil
}
