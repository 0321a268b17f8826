package names

import (
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// Interrupted ends the command of the draft that an interrupted import leaves.
const Interrupted = " (interrupted)"

// HasInterruptedImport reports whether Settle would list the files of an import that was interrupted.
func HasInterruptedImport(a *archive.Archive) (found bool, err error) {
	err = with(a, func(s *state) error {
		for _, h := range s.heads {
			if !h.draft {
				continue
			}
			log, closeLog := openPaths(a, h)
			err := eachSnapshot(log.At(h.history), h.key(), func(draft Snapshot) error {
				signed, err := s.paths.At(s.signed.history).Get(draft.key)
				found = found || signed == nil && strings.HasSuffix(draft.Command, Interrupted)
				return err
			})
			closeLog()
			if err != nil {
				return err
			}
		}
		return nil
	})
	return found, err
}
