package publish

import (
	"errors"
	"fmt"
	"os"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Horizon returns the oldest epoch whose files are kept when latest is the
// newest: one more than is promised, since recomputing a verdict needs the one before.
func (d *Dir) Horizon(latest mesh.Epoch) mesh.Epoch { return latest - min(d.keep, latest) }

func (d *Dir) prune(latest mesh.Epoch) error {
	for horizon := d.Horizon(latest); len(d.epochs) > 0 && d.epochs[0] < horizon; d.epochs = d.epochs[1:] {
		if err := d.drop(d.epochs[0]); err != nil {
			return fmt.Errorf("dropping verdict %d: %w", d.epochs[0], err)
		}
	}
	return nil
}

// drop deletes an epoch's files, apart from a head that hands over the charter.
func (d *Dir) drop(e mesh.Epoch) error {
	defer d.mapped.forget(e)
	if head, err := d.Head(e); err != nil || !head.HandsOver() {
		return os.RemoveAll(d.Path(layout.Epoch(e)))
	}
	return errors.Join(os.RemoveAll(d.Path(layout.Table(e))), os.RemoveAll(d.Path(layout.Inputs(e))))
}

// OldestCatalog returns the oldest catalog version that a kept verdict was
// computed from, or 0 if none is known. Versions before it are not needed.
func (d *Dir) OldestCatalog() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range d.epochs {
		if head, err := d.Head(e); err == nil && len(head.Readable) > 0 {
			return head.Readable[0].Seq
		}
	}
	return 0
}
