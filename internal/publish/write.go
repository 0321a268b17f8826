package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Prepare stores the pieces of the input set with a root, so that Stage need not if
// its verdict is of that set. It can thus overlap with computing the verdict.
func (d *Dir) Prepare(root mesh.Hash, inputs ...[]byte) error {
	d.preparing.Lock()
	defer d.preparing.Unlock()
	d.prepared = mesh.Hash{}
	err := durable.WriteFile(d.Path(preparedFile), inputs...)
	if err == nil {
		d.prepared = root
	}
	return err
}

// stageInputs waits for a Prepare that is in progress.
func (d *Dir) stageInputs(root mesh.Hash, inputs [][]byte) error {
	d.preparing.Lock()
	defer d.preparing.Unlock()
	path := d.Path(stagedDir + "/inputs")
	if d.prepared != root {
		return durable.WriteFile(path, inputs...)
	}
	d.prepared = mesh.Hash{}
	if err := os.Rename(d.Path(preparedFile), path); err != nil {
		return err
	}
	return durable.SyncDir(d.Path(stagedDir))
}

// Stage stores a verdict and the pieces of its input set (none if it is not held),
// in place of whatever was staged. An auditor stages before it signs, so the
// large writes overlap with voting, and a certificate implies stored copies.
func (d *Dir) Stage(table *verdict.Table, inputs ...[]byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.staged = mesh.Hash{}
	if err := os.RemoveAll(d.Path(stagedDir)); err != nil {
		return err
	}
	if err := durable.MkdirAll(d.Path(stagedDir)); err != nil {
		return err
	}
	var writes errgroup.Group
	writes.Go(func() error { return durable.WriteFile(d.Path(stagedDir+"/table"), table.Pieces()...) })
	if len(inputs) > 0 {
		writes.Go(func() error { return d.stageInputs(table.Inputs, inputs) })
	}
	if err := writes.Wait(); err != nil {
		return fmt.Errorf("storing verdict %d: %w", table.Epoch, err)
	}
	d.staged = table.Root()
	return nil
}

// Publish serves the staged verdict under its certified head, and drops what
// has grown too old. Verdicts may come in any order. The caller has added the
// charters that the head names. After an error, stage again.
//
// The head is written last. A crash before that leaves a folder that is not
// served, and that publishing the epoch again overwrites.
func (d *Dir) Publish(head *verdict.Head) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.staged != head.Certificate.Root {
		return fmt.Errorf("publishing verdict %d: its table is not the staged one", head.Epoch)
	}
	d.staged = mesh.Hash{}
	if err := d.moveStaged(head.Epoch); err != nil {
		return fmt.Errorf("publishing verdict %d: %w", head.Epoch, err)
	}
	if err := durable.WriteFile(d.Path(layout.Head(head.Epoch)), head.Encode()); err != nil {
		return fmt.Errorf("publishing verdict %d: %w", head.Epoch, err)
	}
	d.mapped.forget(head.Epoch)
	err := d.announce(head)
	return errors.Join(err, d.prune(d.Latest().Epoch))
}

func (d *Dir) moveStaged(e mesh.Epoch) error {
	folder := d.Path(layout.Epoch(e))
	if err := durable.MkdirAll(folder); err != nil {
		return err
	}
	if i, found := slices.BinarySearch(d.epochs, e); !found {
		d.epochs = slices.Insert(d.epochs, i, e)
	}
	err := os.Rename(d.Path(stagedDir+"/inputs"), d.Path(layout.Inputs(e)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Rename(d.Path(stagedDir+"/table"), d.Path(layout.Table(e)))
}

// Withdraw deletes a damaged file of an epoch, named as in package layout. A
// table's head goes first, and durably, since it promises that the table is there.
func (d *Dir) Withdraw(e mesh.Epoch, name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.mapped.forget(e)
	if name == layout.Table(e) {
		if err := errors.Join(os.RemoveAll(d.Path(layout.Head(e))), durable.SyncDir(d.Path(layout.Epoch(e)))); err != nil {
			return err
		}
	}
	return os.Remove(d.Path(name))
}

// AddCharter publishes a charter. It is kept for good.
func (d *Dir) AddCharter(c *mesh.Charter) error {
	return durable.Ensure(d.Path(layout.Charter(c.Hash())), c.Encode())
}

// AddPath publishes the heads and charters that lead to a verdict that was
// fetched, so that clients can follow the roster from this server alone.
func (d *Dir) AddPath(path *verdict.Path) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range path.Charters {
		if err := d.AddCharter(c); err != nil {
			return err
		}
	}
	for _, head := range path.Handovers {
		if _, err := d.Head(head.Epoch); err == nil {
			continue
		}
		if err := durable.WriteFile(d.Path(layout.Head(head.Epoch)), head.Encode()); err != nil {
			return err
		}
	}
	return nil
}
