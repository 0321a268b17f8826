package publish

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/inputs"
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
	if err := d.spareStaged(&table.Header, len(inputs) > 0); err != nil {
		return err
	}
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

// spareInputs names an input set that is never served, since nobody has checked it.
func spareInputs(h *verdict.Header) string {
	return fmt.Sprint(layout.Epoch(h.Epoch), "/spare-", h.Inputs)
}

// spareStaged moves a staged input set to its epoch's folder, unless one for the same
// epoch is about to replace it. Its verdict may have been certified unseen, and then
// this may be the last copy.
func (d *Dir) spareStaged(next *verdict.Header, withInputs bool) error {
	if _, err := os.Stat(d.Path(stagedDir + "/inputs")); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	staged, err := d.stagedHeader()
	if err != nil {
		staged = next // the likeliest, and a spare is checked before it is used
	}
	if withInputs && staged.Epoch == next.Epoch {
		return nil
	}
	if err := d.makeFolder(staged.Epoch); err != nil {
		return err
	}
	if err := os.Rename(d.Path(stagedDir+"/inputs"), d.Path(spareInputs(staged))); err != nil {
		return err
	}
	return durable.SyncDir(d.Path(layout.Epoch(staged.Epoch)))
}

func (d *Dir) stagedHeader() (*verdict.Header, error) {
	f, info, err := durable.OpenRegular(os.OpenFile, d.Path(stagedDir+"/table"))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	table, err := verdict.OpenFile(f, info.Size())
	if err != nil {
		return nil, err
	}
	return &table.Header, nil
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
	if err := d.refuseRival(head); err != nil {
		return err
	}
	if err := d.moveStaged(head.Epoch); err != nil {
		return fmt.Errorf("publishing verdict %d: %w", head.Epoch, err)
	}
	head = d.firstServed(head)
	if err := durable.WriteFile(d.Path(layout.Head(head.Epoch)), head.Encode()); err != nil {
		return fmt.Errorf("publishing verdict %d: %w", head.Epoch, err)
	}
	_ = os.Remove(d.Path(withheldHead(head.Epoch))) // or else it goes with its epoch
	d.mapped.forget(head.Epoch)
	d.announce(head)
	err := d.writeLatest()
	_ = d.prune() // Tidy tries again, and reports it
	return err
}

// firstServed returns the intact head that this folder has served for a verdict, or else the given
// one. Each auditor has its own certificate for the same root, and a published file never changes.
func (d *Dir) firstServed(head *verdict.Head) *verdict.Head {
	for _, name := range []string{layout.Head(head.Epoch), withheldHead(head.Epoch)} {
		data, err := os.ReadFile(d.Path(name))
		if err != nil {
			continue
		}
		if bytes.Equal(data, head.Encode()) {
			break
		}
		old, err := verdict.DecodeHead(data)
		if err != nil || old.Root() != head.Root() {
			continue
		}
		if charter, err := d.Charter(old.Terms.Charter); err == nil && verdict.NewPanel(old.Mesh, charter.Roster).VerifyHead(old) == nil {
			return old
		}
	}
	return head
}

// makeFolder also lists the epoch, to be dropped in its time.
func (d *Dir) makeFolder(e mesh.Epoch) error {
	if i, found := slices.BinarySearch(d.epochs, e); !found {
		d.epochs = slices.Insert(d.epochs, i, e)
	}
	return durable.MkdirAll(d.Path(layout.Epoch(e)))
}

func (d *Dir) moveStaged(e mesh.Epoch) error {
	if err := d.makeFolder(e); err != nil {
		return err
	}
	err := os.Rename(d.Path(stagedDir+"/inputs"), d.Path(layout.Inputs(e)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Rename(d.Path(stagedDir+"/table"), d.Path(layout.Table(e)))
}

// Mend stores checked files of a verdict that is no newer than the latest, each in place
// of what is there, and then its head, unless that is intact. Either may be nil. What is staged stays.
func (d *Dir) Mend(head *verdict.Head, table *verdict.Table, set *inputs.Set) error {
	if err := d.refuseRival(head); err != nil {
		return err
	}
	e := head.Epoch
	d.mu.Lock()
	err := d.makeFolder(e)
	d.mu.Unlock()
	defer d.mapped.forgetAll() // The table may be the base of others.
	// The large writes hold no lock, so that they delay no new verdict.
	if err == nil && table != nil {
		err = durable.WriteFile(d.Path(layout.Table(e)), table.Pieces()...)
	}
	if err == nil && set != nil {
		err = durable.WriteFile(d.Path(layout.Inputs(e)), set.Pieces()...)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	// The epoch may have been dropped meanwhile, and must then be dropped again.
	if err = errors.Join(err, d.makeFolder(e)); err == nil {
		err = durable.Ensure(d.Path(layout.Head(e)), d.firstServed(head).Encode())
	}
	if err != nil {
		return fmt.Errorf("storing verdict %d: %w", e, err)
	}
	if set != nil {
		_ = os.Remove(d.Path(spareInputs(&head.Header))) // or else it goes with its epoch
	}
	_ = os.Remove(d.Path(withheldHead(e))) // likewise
	return nil
}

func withheldHead(e mesh.Epoch) string { return layout.Head(e) + "-withheld" }

// Withdraw deletes a file of an epoch that was found damaged, named as in package layout.
// A table's head is first set aside, and durably, since it promises that the table is
// there. One that hands over the charter stays, since clients need it without its table.
func (d *Dir) Withdraw(e mesh.Epoch, name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.mapped.forget(e)
	if head, err := d.Head(e); name == layout.Table(e) && err == nil && !head.HandsOver() {
		if err := os.Rename(d.Path(layout.Head(e)), d.Path(withheldHead(e))); err != nil {
			return err
		}
		if err := durable.SyncDir(d.Path(layout.Epoch(e))); err != nil {
			return err
		}
	}
	if name == layout.Table(e) && !d.Has(name) && d.Has(deltaName(e)) {
		name = deltaName(e)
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
		if old, err := d.Head(head.Epoch); err == nil && old.Root() == head.Root() {
			continue
		}
		if err := d.refuseRival(head); err != nil {
			return err
		}
		if err := durable.WriteFile(d.Path(layout.Head(head.Epoch)), d.firstServed(head).Encode()); err != nil {
			return err
		}
	}
	return nil
}
