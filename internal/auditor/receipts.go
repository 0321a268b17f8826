package auditor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// maxUnwrittenReceipts bounds the receipts that wait for the disk.
const maxUnwrittenReceipts = 256

func (n *node) receiptPath(e mesh.Epoch, slot mesh.Slot) string {
	return filepath.Join(n.cfg.DataDir, ReceiptsDir, strconv.FormatUint(uint64(e), 10), strconv.Itoa(int(slot)))
}

// keep queues a receipt for the disk, and never waits.
func (n *node) keep(receipt *exchange.Receipt) {
	n.metrics.receipts.Inc()
	n.runner.Acknowledged(receipt.Batch.Header)
	if b := &receipt.Batch; n.seams.Observe != nil {
		n.observe(Event{Step: ReceiptObtained, Epoch: b.Epoch, Slot: b.Slot, Hash: b.ID(n.mesh), Receipt: receipt.Encode()})
	}
	select {
	case n.receipts <- receipt:
	default:
		n.log.Warn("dropped a receipt, since the disk is too slow", "epoch", receipt.Batch.Epoch, "slot", receipt.Batch.Slot)
	}
}

// keepReceipts writes the receipts for this auditor's batches, and keeps them
// as long as the verdicts that they can be held against. The protocol never
// reads them, so it does not wait for this.
func (n *node) keepReceipts(ctx context.Context) {
	var pruned mesh.Epoch
	for {
		var receipt *exchange.Receipt
		select {
		case <-ctx.Done():
			return
		case receipt = <-n.receipts:
		}
		err := durable.WriteFile(n.receiptPath(receipt.Batch.Epoch, receipt.Batch.Slot), receipt.Encode())
		if horizon := n.shelf.Horizon(n.latest.Load().table.Epoch); horizon > pruned {
			err, pruned = errors.Join(err, n.pruneReceipts(horizon)), horizon
		}
		if err != nil {
			n.log.Warn("cannot keep a receipt", "error", err)
		}
	}
}

func (n *node) pruneReceipts(horizon mesh.Epoch) error {
	dir := filepath.Join(n.cfg.DataDir, ReceiptsDir)
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if e, notNumber := strconv.ParseUint(entry.Name(), 10, 64); notNumber == nil && mesh.Epoch(e) < horizon {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}
