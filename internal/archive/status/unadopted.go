package status

import (
	"cmp"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
)

// adoptedWithin is for how many epochs a change that is due may go unadopted before a person is needed. The next verdict usually adopts it.
const adoptedWithin = 4

// stuckChange returns the first change that a verdict should have adopted long ago and has not, or 0. All later ones wait behind it.
// A change has no date, so it goes by when the folder got it.
func stuckChange(a *archive.Archive, h *health.Health) (uint64, error) {
	if h.Adopted == 0 {
		return 0, nil
	}
	schedule := a.Genesis.Schedule
	for seq := h.Adopted + 1; seq <= a.Version.Ref().Seq; seq++ {
		change, err := a.Store.Header(seq)
		if err != nil {
			return 0, err
		} else if change.NotBefore > h.Epoch { // it schedules parameters
			continue
		}
		path, errPath := a.Store.ChangeFile(seq)
		info, errInfo := os.Stat(path)
		if err := cmp.Or(errPath, errInfo); err != nil || schedule.Cutoff(h.Epoch).Sub(info.ModTime()) < adoptedWithin*schedule.EpochLength() {
			return 0, err
		}
		return seq, nil
	}
	return 0, nil
}
