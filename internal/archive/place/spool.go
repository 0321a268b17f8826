package place

import (
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/spool"
)

// SweepSpool deletes the encrypted items that the folder has kept, and that have the archive's number of copies or a stripe.
func SweepSpool(a *archive.Archive) error {
	if _, err := os.Stat(a.Path(spool.Dir)); err != nil {
		return archive.IgnoreAbsent(err)
	}
	if err := a.HoldNewest(); err != nil {
		return err
	}
	copies, err := UsualCopies(a)
	if err != nil {
		return err
	}
	return spool.Sweep(a, copies)
}
