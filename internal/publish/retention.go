package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// SetPresent says that no more time has passed than up to epoch e. A verdict of a later
// epoch, which wrong clocks can bring about, then makes no other verdict older.
func (d *Dir) SetPresent(e mesh.Epoch) { d.present.Store(uint64(e)) }

// Horizon returns the oldest epoch whose files are kept when latest is the
// newest: one more than is promised, since recomputing a verdict needs the one before.
func (d *Dir) Horizon(latest mesh.Epoch) mesh.Epoch {
	return d.Promised(min(latest, mesh.Epoch(d.present.Load())))
}

// Promised is Horizon, if as much time has passed as latest says. Older verdicts
// may be kept in doubt, but need not be fetched.
func (d *Dir) Promised(latest mesh.Epoch) mesh.Epoch { return latest - min(d.keep, latest) }

// Vouched returns a present that the kept verdicts themselves show to have come, or 0. Wrong
// clocks pass epochs in no time, but a verified verdict takes a whole epoch of auditing. So a
// verdict that enough such follow is old, as after downtime, whatever any count of time says.
func (d *Dir) Vouched() mesh.Epoch {
	d.mu.Lock()
	epochs := slices.Clone(d.epochs)
	d.mu.Unlock()
	verified := mesh.Epoch(0)
	for _, e := range slices.Backward(epochs) {
		if head, err := d.Head(e); err == nil && head.Commitment(verdict.CoverageSection).Count > 0 && !head.Thin() {
			if verified++; verified > d.keep {
				return e + d.keep
			}
		}
	}
	return 0
}

// Tidy does what Open and Publish do not fail for: it drops the verdicts that are too
// old, and writes the file of the latest head. What fails is tried again the next time.
func (d *Dir) Tidy() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Latest() == nil {
		return nil
	}
	// Pruning comes before any write, so that a lower keep frees a full disk.
	return errors.Join(d.prune(), d.writeLatest())
}

// prune returns the first failure. One verdict that cannot be dropped holds up no other.
func (d *Dir) prune() (failure error) {
	horizon := d.Horizon(d.Latest().Epoch)
	d.epochs = slices.DeleteFunc(d.epochs, func(e mesh.Epoch) bool {
		if e >= horizon {
			return false
		}
		hadTable := d.HasTable(e) // a head that hands over the charter stays, and is met again
		head, unread := d.Head(e)
		err := d.drop(e)
		if err == nil && hadTable {
			d.deleted.Add(1)
		}
		// This comes last, since dropping must free a full disk. Other servers have the header if it fails.
		if err == nil && unread == nil && (hadTable || !head.HandsOver()) {
			_ = d.keepExpired(&head.Header)
		}
		if err != nil && failure == nil {
			failure = fmt.Errorf("dropping verdict %d: %w", e, err)
		}
		return err == nil
	})
	return failure
}

// TakeDeleted returns how many verdicts were deleted for their age since the last call, or since Open.
func (d *Dir) TakeDeleted() int { return int(d.deleted.Swap(0)) }

// drop deletes an epoch's files, apart from a head that hands over the charter,
// or that cannot be read and so may do that.
func (d *Dir) drop(e mesh.Epoch) error {
	defer d.mapped.forget(e)
	folder := d.Path(layout.Epoch(e))
	head, unread := d.Head(e)
	if unread == nil && !head.HandsOver() || knownUseless(unread) {
		return os.RemoveAll(folder)
	}
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if path := filepath.Join(folder, entry.Name()); path != d.Path(layout.Head(e)) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return errors.Join(unread, err)
}

// knownUseless reports whether reading a file showed it to be absent or damaged.
func knownUseless(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged)
}

// OldestCatalog returns the oldest catalog version that a kept verdict was
// computed from, or 0 if that is not known. Versions before it are not needed.
func (d *Dir) OldestCatalog() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Latest() == nil {
		return 0
	}
	first, _ := slices.BinarySearch(d.epochs, d.Horizon(d.Latest().Epoch))
	for _, e := range d.epochs[first:] {
		if head, err := d.Head(e); err == nil && len(head.Readable) > 0 {
			return head.Readable[0].Seq
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return 0
}
