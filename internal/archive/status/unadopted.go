package status

import (
	"cmp"
	"os"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// adoptedWithin is for how many epochs a change that is due may go unadopted before a person is needed. The next verdict usually adopts it.
const adoptedWithin = 4

// stuckChange returns the first change that a verdict should have adopted long ago and has not, or 0. All later ones wait behind it.
func stuckChange(a *archive.Archive, h *health.Health) (uint64, error) {
	return firstLeftOut(a, h, adoptedWithin, func(*catalog.Header) bool { return true })
}

// WaitingCharter returns the first unadopted change to the charter that may hold later ones up, or 0. Auditors adopt another roster
// or other rules only when they are ready for them, so those count from the start. Any other counts once a verdict has left it out.
func WaitingCharter(a *archive.Archive, h *health.Health) (uint64, error) {
	if h == nil || h.Adopted == 0 {
		return 0, nil
	}
	header, errHeader := a.Store.Header(h.Adopted)
	adopted, _, errCharter := a.Store.Charter(h.Adopted)
	soon, errSoon := a.SignedOutlook()
	if err := cmp.Or(errHeader, errCharter, errSoon); err != nil {
		return 0, err
	}
	differs := func(change *catalog.Header) bool { return change.Charter != header.Charter }
	if adopted.Params.Rules == soon.Charter.Params.Rules && slices.Equal(adopted.Roster, soon.Charter.Roster) {
		return firstLeftOut(a, h, 1, differs)
	}
	for seq := h.Adopted + 1; seq < a.Version.Ref().Seq; seq++ { // nothing waits behind the newest
		if change, err := a.Store.Header(seq); err != nil {
			return 0, err
		} else if differs(change) {
			return seq, nil
		}
	}
	return 0, nil
}

// firstLeftOut returns the first unadopted change that is due and counts, if it has waited for so many epochs, or 0.
// A change has no date, so it goes by when the folder got it.
func firstLeftOut(a *archive.Archive, h *health.Health, epochs int, counts func(*catalog.Header) bool) (uint64, error) {
	if h.Adopted == 0 {
		return 0, nil
	}
	schedule := a.Genesis.Schedule
	for seq := h.Adopted + 1; seq <= a.Version.Ref().Seq; seq++ {
		change, err := a.Store.Header(seq)
		if err != nil {
			return 0, err
		} else if change.NotBefore > h.Epoch || !counts(change) { // one that is not due schedules parameters
			continue
		}
		path, errPath := a.Store.ChangeFile(seq)
		info, errInfo := os.Stat(path)
		if err := cmp.Or(errPath, errInfo); err != nil || schedule.Cutoff(h.Epoch).Sub(info.ModTime()) < time.Duration(epochs)*schedule.EpochLength() {
			return 0, err
		}
		return seq, nil
	}
	return 0, nil
}
