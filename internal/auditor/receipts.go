package auditor

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// maxUnwrittenReceipts bounds the receipts that wait for the disk.
const maxUnwrittenReceipts = 256

// A receiptFolder has the receipts for this auditor's batches. Agreement never reads them, so it does not wait for the disk.
type receiptFolder struct {
	dir       string
	log       *slog.Logger
	unwritten chan *exchange.Receipt
}

func (f *receiptFolder) path(e mesh.Epoch, slot mesh.Slot) string {
	return filepath.Join(f.dir, strconv.FormatUint(uint64(e), 10), strconv.Itoa(int(slot)))
}

// add queues a receipt for the disk, and never waits.
func (f *receiptFolder) add(receipt *exchange.Receipt) {
	select {
	case f.unwritten <- receipt:
	default:
		f.log.Warn("dropped a receipt, since the disk is too slow", "epoch", receipt.Batch.Epoch, "slot", receipt.Batch.Slot)
	}
}

// keepWriting writes the queued receipts, and deletes those from before the oldest kept epoch.
func (f *receiptFolder) keepWriting(ctx context.Context, oldestKept func() mesh.Epoch) {
	var pruned mesh.Epoch
	for {
		var receipt *exchange.Receipt
		select {
		case <-ctx.Done():
			return
		case receipt = <-f.unwritten:
		}
		err := durable.WriteFile(f.path(receipt.Batch.Epoch, receipt.Batch.Slot), receipt.Encode())
		if horizon := oldestKept(); horizon > pruned {
			err, pruned = errors.Join(err, f.prune(horizon)), horizon
		}
		if err != nil {
			f.log.Warn("cannot keep a receipt", "error", err)
		}
	}
}

func (f *receiptFolder) prune(horizon mesh.Epoch) error {
	entries, err := os.ReadDir(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if e, notNumber := strconv.ParseUint(entry.Name(), 10, 64); notNumber == nil && mesh.Epoch(e) < horizon {
			err = errors.Join(err, os.RemoveAll(filepath.Join(f.dir, entry.Name())))
		}
	}
	return err
}

func (f *receiptFolder) serve(w http.ResponseWriter, r *http.Request) {
	epoch, epochErr := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	slot, slotErr := strconv.ParseUint(r.PathValue("slot"), 10, 8)
	if epochErr != nil || slotErr != nil {
		answer(w, http.StatusBadRequest, "an epoch and a slot are numbers")
		return
	}
	serveFile(w, r, f.path(mesh.Epoch(epoch), mesh.Slot(slot)))
}

// keep takes a receipt for one of this auditor's batches, and never waits.
func (n *node) keep(receipt *exchange.Receipt) {
	n.metrics.receipts.Inc()
	n.runner.Acknowledged(receipt.Batch.Header)
	if b := &receipt.Batch; n.seams.Observe != nil {
		n.observe(Event{Step: ReceiptObtained, Epoch: b.Epoch, Slot: b.Slot, Hash: b.ID(n.mesh), Receipt: receipt.Encode()})
	}
	n.receipts.add(receipt)
}

// recallReceipts tells the runner again of the receipts for the slots of some batches, so that it goes on skipping the copies that those name.
func (n *node) recallReceipts(batches []*batch.Batch) {
	paths := map[string]bool{}
	for _, b := range batches {
		for range b.Statements() {
			paths[n.receipts.path(b.Epoch, b.Slot)] = true
		}
	}
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		data, _ := os.ReadFile(path) // without a receipt, the copies are only asked for again
		if receipt, err := exchange.DecodeReceipt(data); err == nil {
			n.runner.Acknowledged(receipt.Batch.Header)
		}
	}
}

// keepReceipts keeps receipts for as long as the verdicts that they can be held against.
func (n *node) keepReceipts(ctx context.Context) {
	n.receipts.keepWriting(ctx, func() mesh.Epoch { return n.shelf.Horizon(n.latest.Load().table.Epoch) })
}
