package names

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const snapshotsAdvice = "'auditmesh archive snapshots' lists them"

// Snapshots visits every snapshot, oldest first.
func Snapshots(a *archive.Archive, visit func(Snapshot) error) error {
	return with(a, func(s *state) error {
		for _, snapshot := range s.current.snapshots {
			if snapshot.Number == 0 {
				continue
			}
			if err := visit(snapshot); err != nil {
				return err
			}
		}
		return nil
	})
}

// only returns the one snapshot that matches. what describes it to the user.
func only(a *archive.Archive, what string, matches func(Snapshot) bool) (Snapshot, error) {
	var found []Snapshot
	err := Snapshots(a, func(s Snapshot) error {
		if matches(s) {
			found = append(found, s)
		}
		return nil
	})
	switch {
	case err != nil:
		return Snapshot{}, err
	case len(found) == 0:
		return Snapshot{}, fmt.Errorf("there is no snapshot %s; %s", what, snapshotsAdvice)
	case len(found) > 1:
		return Snapshot{}, fmt.Errorf("%s has stood for more than one snapshot, such as %s and %s; give the ID of the one that you mean",
			what, found[0].ID.Short(), found[1].ID.Short())
	}
	return found[0], nil
}

// SnapshotWithID returns the snapshot whose ID begins with some hex digits.
func SnapshotWithID(a *archive.Archive, start string) (Snapshot, error) {
	return only(a, start, func(s Snapshot) bool { return strings.HasPrefix(s.ID.String(), start) })
}

// SnapshotNumbered returns the snapshot with a number. It fails if another had that number before it lost a race, since the user may mean either.
func SnapshotNumbered(a *archive.Archive, number uint64) (Snapshot, error) {
	return only(a, fmt.Sprint(number), func(s Snapshot) bool { return s.Number == number || slices.Contains(s.formerly, number) })
}

// SnapshotAt returns the last snapshot that was made no later than a time. It fails if one before that claims a later time,
// since the two then say different things about that time. A time that is still to come claims nothing.
// It also fails if the snapshot of that time may have been lost.
func SnapshotAt(a *archive.Archive, at time.Time) (found Snapshot, err error) {
	var firstLater, next Snapshot
	err = Snapshots(a, func(s Snapshot) error {
		if next.Number <= found.Number {
			next = s
		}
		if !s.Time.After(at) {
			found = s
		} else if firstLater.Number == 0 && !s.Time.After(a.Now()) {
			firstLater = s
		}
		return nil
	})
	switch {
	case err != nil:
	case found.Number == 0:
		err = fmt.Errorf("no snapshot was made by %s; %s", at.Format(time.RFC3339), snapshotsAdvice)
	case firstLater.Number != 0 && firstLater.Number < found.Number:
		err = fmt.Errorf("snapshot %d is dated %s, and the earlier snapshot %d %s, so a clock was wrong or an edit was sent late; give an ID from 'auditmesh archive snapshots'",
			found.Number, found.Time.Format(time.RFC3339), firstLater.Number, firstLater.Time.Format(time.RFC3339))
	case next.Number > found.Number && next.followsLoss:
		err = fmt.Errorf("the snapshots after number %d were lost, and one may be of that time; give that number to go by the last before them", found.Number)
	}
	return found, err
}

var errSnapshotGone = errors.New("that snapshot is no longer in the history; " + snapshotsAdvice)

// snapshot returns the one with an ID.
func (h *head) snapshot(id mesh.Hash) (Snapshot, error) {
	if i := slices.IndexFunc(h.snapshots, func(s Snapshot) bool { return s.ID == id }); i >= 0 {
		return h.snapshots[i], nil
	}
	return Snapshot{}, errSnapshotGone
}

// TakenDown returns the items that were withdrawn, and those that were dropped by their IDs and that no import has brought back. It needs no provider.
func TakenDown(a *archive.Archive) (map[mesh.ItemID]bool, error) {
	s, err := loadOpened(a)
	if err != nil {
		return nil, err
	}
	log, err := withdrawal.ReadLog(a.Version)
	maps.Copy(log.Items, s.current.takenDown())
	return log.Items, err
}

// CheckMayBringBack fails unless the key may undo a drop, which takes the right to drop.
func CheckMayBringBack(a *archive.Archive) error {
	if err := a.Ready(); err != nil || a.May(mesh.MayDrop) {
		return err
	}
	return errors.New("this key of the archive may not drop anything, so it may not bring anything back")
}

// takenDown returns the items that were dropped by their IDs, and not brought back since.
func (h *head) takenDown() map[mesh.ItemID]bool {
	set := map[mesh.ItemID]bool{}
	for _, s := range h.snapshots {
		for _, id := range s.takenDown {
			if id != catalog.EmptyItem || s.Number > 0 { // the converter took an earlier release's drop of one empty file for that of all
				set[id] = true
			}
		}
		for _, id := range s.broughtBack {
			delete(set, id)
		}
	}
	return set
}
